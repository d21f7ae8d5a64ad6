package audit_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/test/harness"
)

// damageLog returns a copy of a key node's data directory without the first
// batches of its log.
func damageLog(t *testing.T, dataDirectory string) []string {
	copies := copyDirectories(t, dataDirectory)
	segments, err := filepath.Glob(filepath.Join(copies[0], "*", "*", "*.wal"))
	if err != nil || len(segments) == 0 {
		t.Fatalf("segments = %v with error %v, expected at least one", segments, err)
	}
	content, err := os.ReadFile(segments[0])
	harness.RequireNoError(t, err)
	copy(content, bytes.Repeat([]byte{1}, 64))
	harness.RequireNoError(t, os.WriteFile(segments[0], content, 0o600))
	return copies
}

func TestAuditWithIncompleteSealStoresIsInconclusive(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1})
	keyNodes := cluster.ListNodes(wire.RoleKey)
	seals := listSealDirectories(keyNodes)
	cluster.CreateUsers("first", "live-before")
	outdatedSeals := copyDirectories(t, seals...)
	cluster.EraseUsers("first")
	cluster.CreateUsers("live-after", "second")
	cluster.EraseUsers("second")
	harness.KillNodes(cluster.ListNodes(wire.AllRoles))

	for _, test := range []struct {
		userID   string
		seals    []string
		expected audit.Verdict
	}{
		{"live-before", outdatedSeals, audit.VerdictRecovered},
		{"live-after", outdatedSeals, audit.VerdictInconclusive},
		{"second", outdatedSeals, audit.VerdictInconclusive},
		{"live-after", seals, audit.VerdictRecovered},
		{"second", seals, audit.VerdictErased},
	} {
		result := cluster.TryCLI(slices.Concat([]string{"audit", "--json", "--user", test.userID, cluster.Directory}, test.seals)...)
		var report audit.Report
		harness.RequireNoError(t, json.Unmarshal([]byte(result.Stdout), &report))
		if report.Users[0].Verdict != test.expected || (result.ExitCode != 0) != (test.expected == audit.VerdictInconclusive) {
			t.Errorf("audit reported %+v with exit status %d, expected %s", report.Users[0], result.ExitCode, test.expected)
		}
	}
}
