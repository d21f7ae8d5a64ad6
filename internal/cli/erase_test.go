package cli

import (
	"fmt"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/benchtest"
)

// startStubGateway points the client commands at an in-memory gateway.
func startStubGateway(t *testing.T) *benchtest.Server {
	gateway := benchtest.NewServer()
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)
	t.Setenv("SHREDSTORE_ENDPOINTS", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_CA_BUNDLE", "")
	return gateway
}

func assertCommandResult(t *testing.T, commandLine, input string, expectedStatus int, expectedOutput string) {
	t.Helper()
	var output strings.Builder
	status := Run(t.Context(), strings.Fields(commandLine), strings.NewReader(input), &output, &output)
	if status != expectedStatus || !strings.Contains(output.String(), expectedOutput) {
		t.Errorf("%s: status %d with output %q, expected %d with %q", commandLine, status, &output, expectedStatus, expectedOutput)
	}
}

func TestEraseChangesOnlyWhatWasValidatedAndConfirmed(t *testing.T) {
	var longList strings.Builder
	for index := range client.MaxBatchUsers + 1 {
		fmt.Fprintf(&longList, "user-%d\r\n", index)
	}
	for _, test := range []struct {
		commandLine, input  string
		expectedStatus      int
		expectedOutput      string
		expectedErasedCount int
	}{
		{"erase", "", 2, "expected either", 0},
		{"erase halina --file list --yes", "", 2, "expected either", 0},
		{"erase halina Marek --yes", "", 2, `"Marek"`, 0},
		{"erase halina --suspend --yes", "", 2, "--suspend needs --after", 0},
		{"erase halina", "", 1, "not confirmed", 0},
		{"erase halina", "no\n", 1, "not confirmed", 0},
		{"erase halina halina", "y\n", 0, "halina: erasure pending", 1},
		{"erase halina --yes --wait --json", "", 0, `"state": "complete"`, 1},
		{"erase halina --yes --dry-run", "", 0, "Would erase 1 user (halina)", 0},
		{"erase halina marek --yes", "", 1, "1 user (marek) of the 2 listed never existed", 0},
		{"erase halina marek --dry-run", "", 1, "never existed", 0},
		{"erase halina marek --yes --include-unknown", "", 0, "no such user existed", 2},
		{"erase --file -", "halina\ny\n", 2, "needs --yes", 0},
		{"erase --file - --yes", longList.String() + "Marek\n", 1, "line 10002", 0},
		{"erase --file - --yes --wait", longList.String(), 0, "10001 erasures: 10001 complete", 10001},
	} {
		gateway := startStubGateway(t)
		assertCommandResult(t, "user create --file -", longList.String()+"halina\n", 0, "10002 created")
		assertCommandResult(t, test.commandLine, test.input, test.expectedStatus, test.expectedOutput)
		if count := len(gateway.ListErasedUsers()); count != test.expectedErasedCount {
			t.Errorf("%s: erased %d users, expected %d", test.commandLine, count, test.expectedErasedCount)
		}
	}
}

func TestUserCreateFailsForErasedID(t *testing.T) {
	startStubGateway(t)
	assertCommandResult(t, "user create halina", "", 0, "halina: created")
	assertCommandResult(t, "user create halina", "", 0, "halina: exists")
	assertCommandResult(t, "erase halina --yes", "", 0, "halina: erasure pending\n")
	assertCommandResult(t, "user create marek halina", "", 1, "cannot be reused")
}

func TestBenchReportCanBeMerged(t *testing.T) {
	startStubGateway(t)
	for _, flags := range []string{"--size 1", "--size many", "--shard 2/2 --rate 1", "--shard 0/2", "--rate 1 --concurrency 1", "--user-prefix user", "--rate NaN"} {
		assertCommandResult(t, "bench "+flags, "", 2, "for usage")
	}
	path := filepath.Join(t.TempDir(), "report.json")
	assertCommandResult(t, "bench --bucket test --users 10 --rate 100 --duration 1s --warmup 0s --size 100..1KiB --report "+path, "", 0, "all checks passed")
	assertCommandResult(t, "bench merge --window first=..1s "+path, "", 0, "Window first, seconds 0 to 1")
}

func TestEveryNumericIDIsCheckedForRemovedZeros(t *testing.T) {
	userIDs := []string{"halina", "7", "007"}
	for index := range client.MaxBatchUsers + 1 {
		userIDs = append(userIDs, fmt.Sprint(1_000_000_000_000_000_000+index))
	}
	paddedIDs := slices.Concat(slices.Collect(listPaddedIDs(userIDs))...)
	const expectedCount = 1 + (maxPaddedDigits - len("007")) + client.MaxBatchUsers + 1
	if len(paddedIDs) != expectedCount || slices.Contains(paddedIDs, "007") || !slices.Contains(paddedIDs, "0"+userIDs[len(userIDs)-1]) {
		t.Errorf("%d padded IDs, expected %d that include the last ID and no listed one", len(paddedIDs), expectedCount)
	}
}
