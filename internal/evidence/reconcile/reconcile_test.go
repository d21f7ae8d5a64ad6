package reconcile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/crypto/receiptlog/receipttest"
	"github.com/harbornote/shredstore/receipt"
)

// issuerSource serves an issuer's log in pages of pageSize items.
type issuerSource struct {
	*receipttest.Issuer
	pageSize int
}

func (s issuerSource) GetSalts(_ context.Context, userIDs []string) (salts []client.UserSalt, _ error) {
	for _, userID := range userIDs {
		salts = append(salts, client.UserSalt{User: userID, Salt: s.DeriveSalt(userID)})
	}
	return salts, nil
}

func (issuerSource) GetErasures(context.Context, client.ReceiptsRequest, time.Duration) ([]client.ErasureStatus, error) {
	return nil, client.ErrUnavailable
}

// GetSchedules states a hold, a cancellation and a 30-day schedule for IDs that contain "held",
// "cancelled" and "scheduled".
func (s issuerSource) GetSchedules(_ context.Context, userIDs ...string) (schedules []client.Schedule, _ error) {
	december := time.Date(2026, 12, 5, 9, 30, 0, 0, time.UTC)
	for _, userID := range userIDs {
		schedule := client.Schedule{Erasure: client.Erasure{User: userID}}
		if strings.Contains(userID, "held") {
			schedule.IsHeld, schedule.HeldAt, schedule.ReleasedAt = true, december, december.Add(-day)
		}
		if strings.Contains(userID, "cancelled") {
			schedule.CancelledAt = december
		}
		if strings.Contains(userID, "scheduled") {
			schedule.Requests = []client.ScheduledRequest{{DueAt: december.Add(40 * day)}, {RequestedAt: december, DueAt: december.Add(30 * day)}}
		}
		schedules = append(schedules, schedule)
	}
	return schedules, nil
}

func (s issuerSource) ListCheckpoints(_ context.Context, afterSize uint64) (client.CheckpointsResponse, error) {
	page := client.CheckpointsResponse{SignerChain: s.SignerChain}
	for _, checkpoint := range s.Checkpoints {
		if checkpoint.Size > afterSize && len(page.Checkpoints) < s.pageSize {
			page.Checkpoints = append(page.Checkpoints, checkpoint)
		}
	}
	return page, nil
}

func (s issuerSource) ReadLogEntries(_ context.Context, start uint64) (client.LogEntriesResponse, error) {
	page := client.LogEntriesResponse{Size: s.Log.Size()}
	entries, err := s.Log.ReadEntries(start, min(s.pageSize, int(page.Size-start)))
	for _, entry := range entries {
		page.Entries = entry.AppendTo(page.Entries)
	}
	return page, err
}

func ignoreProgress(string, ...any) {}

func exportUsers(t testing.TB, source issuerSource, userIDs []string) Config {
	t.Helper()
	directory := t.TempDir()
	if _, err := Export(t.Context(), ExportConfig{Source: source, UserIDs: userIDs, Directory: directory, ReportProgress: ignoreProgress}); err != nil {
		t.Fatal(err)
	}
	return Config{
		Directory: directory, Trust: source.Trust, UserIDs: userIDs, Earlier: source.Checkpoints[0].Checkpoint,
		Deadline: 24 * time.Hour, ReportProgress: ignoreProgress,
	}
}

func exportEveryStatus(t *testing.T) Config {
	issuer := receipttest.NewIssuer(t, "cluster")
	issuer.EraseUser("complete")
	issuer.EraseUser("unlisted")
	lateRequest := issuer.AppendRequest("late")
	issuer.ReplaceMember(0, issuer.NewMember("key-6", receipt.StoreTPM))
	issuer.Now = issuer.Now.Add(24 * time.Hour)
	issuer.AppendRemoval(lateRequest)
	issuer.AppendRequest("requested")
	issuer.CompleteRound()
	issuer.AppendRemoval(issuer.AppendRequest("unsigned"))
	return exportUsers(t, issuerSource{issuer, 2}, []string{"missing", "late", "complete", "unsigned", "requested"})
}

func TestReportClassifiesUsersInEveryFormat(t *testing.T) {
	report, err := Reconcile(t.Context(), exportEveryStatus(t))
	if err != nil {
		t.Fatal(err)
	}
	var text, jsonText bytes.Buffer
	if err := errors.Join(report.WriteCSV(&text), report.WriteText(&text), report.WriteJSON(&jsonText)); err != nil {
		t.Fatal(err)
	}
	const expected = `user,status,existed,requested_at,completed_at,closed_at,unsigned_statement
missing,missing,,,,,
late,late,true,2027-01-04T09:30:00.25Z,2027-01-05T09:30:03Z,,
complete,complete,true,2027-01-04T09:30:00.25Z,2027-01-04T09:30:03Z,,
unsigned,pending,true,2027-01-05T09:30:00.25Z,,,
requested,pending,true,2027-01-05T09:30:00.25Z,,,
missing  missing
late     late  requested 2027-01-04T09:30:00.25Z, completed 24h0m2.75s later
pending  unsigned  requested 2027-01-05T09:30:00.25Z
pending  requested  requested 2027-01-05T09:30:00.25Z
5 accounts: 1 complete within 24h0m0s, 1 late, 2 pending, 1 missing, 0 unknown
Whole log: 8 signed entries verified, 5 requests, 3 receipts
Trust file fingerprint: d2e3 5922 74fb 7e1a f4ce 53cd 8b07 e56f 1bb9 6555 6ace 0f2e 2248 e8c6 9191 ad1b
`
	if text.String() != expected {
		t.Errorf("CSV and text output:\n%s\nexpected:\n%s", &text, expected)
	}
	var decoded struct{ Users []Row }
	if err := json.Unmarshal(jsonText.Bytes(), &decoded); err != nil || !reflect.DeepEqual(decoded.Users, slices.Collect(report.ListRows())) {
		t.Errorf("JSON output %s does not match the rows (error: %v)", &jsonText, err)
	}
}

func modifyFile(t *testing.T, config Config, name string, modify func([]byte) []byte) {
	t.Helper()
	path := filepath.Join(config.Directory, name)
	data, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, modify(data), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestAlteredExportYieldsNoReport(t *testing.T) {
	for _, testCase := range []struct {
		name, fileName string
		modify         func([]byte) []byte
		expected       error
	}{
		{"altered request time", logFileName, func(data []byte) []byte { data[6*receipt.EntryBytes+38]++; return data }, ErrInconsistent},
		{"removed entry", logFileName, func(data []byte) []byte { return data[receipt.EntryBytes:] }, ErrInconsistent},
		{"truncated log", logFileName, func(data []byte) []byte { return data[:5*receipt.EntryBytes] }, io.EOF},
		{"partial entry", logFileName, func(data []byte) []byte { return data[:len(data)-1] }, receipt.ErrMalformed},
		{"no signer chain", signerChainFileName, func([]byte) []byte { return nil }, receipt.ErrSignerChain},
		{"no checkpoints", checkpointsFileName, func([]byte) []byte { return nil }, ErrInconsistent},
		{"repeated checkpoints", checkpointsFileName, func(data []byte) []byte { return slices.Repeat(data, 2) }, ErrInconsistent},
		{"wrong signer", checkpointsFileName, func(data []byte) []byte {
			return bytes.Replace(data, []byte("key-2"), []byte("key-5"), 1)
		}, receipt.ErrSignature},
	} {
		config := exportEveryStatus(t)
		modifyFile(t, config, testCase.fileName, testCase.modify)
		if _, err := Reconcile(t.Context(), config); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", testCase.name, err, testCase.expected)
		}
	}
}

func TestForkedLogContradictsEarlierCheckpoint(t *testing.T) {
	config := exportEveryStatus(t)
	config.Earlier = receipttest.NewIssuer(t, "cluster").EraseUser("dropped").Checkpoint.Checkpoint
	if _, err := Reconcile(t.Context(), config); !errors.Is(err, ErrInconsistent) {
		t.Fatalf("error = %v, expected ErrInconsistent", err)
	}
}

func TestSaltOfAnotherUserProvesNothing(t *testing.T) {
	config := exportEveryStatus(t)
	modifyFile(t, config, receiptsFileName, func(data []byte) []byte {
		return []byte(strings.NewReplacer("complete", "missing", "missing", "complete").Replace(string(data)))
	})
	if report, err := Reconcile(t.Context(), config); err != nil || report.Summary.StatusCounts[StatusMissing] != 2 {
		t.Fatalf("report = %+v, error = %v, expected 2 missing users", report, err)
	}
}

func TestFailedExportLeavesNoFiles(t *testing.T) {
	parent := t.TempDir()
	_, err := Export(t.Context(), ExportConfig{
		Source: issuerSource{}, UserIDs: []string{"halina"}, Directory: filepath.Join(parent, "export"), IncludesFullReceipts: true,
		ReportProgress: ignoreProgress,
	})
	if remaining, _ := os.ReadDir(parent); !errors.Is(err, client.ErrUnavailable) || len(remaining) > 0 {
		t.Fatalf("error = %v, remaining files = %v", err, remaining)
	}
}

func TestParseCheckpointAcceptsSavedForms(t *testing.T) {
	issued := receipttest.NewIssuer(t, "cluster").EraseUser("halina")
	receiptJSON, err := json.Marshal(issued)
	if err != nil {
		t.Fatal(err)
	}
	note := issued.Checkpoint.String()
	for _, text := range []string{string(receiptJSON), note, strings.TrimSpace(note), "\ufeff" + strings.ReplaceAll(note, "\n", "\r\n")} {
		if actual, err := ParseCheckpoint([]byte(text)); err != nil || actual != issued.Checkpoint.Checkpoint {
			t.Errorf("ParseCheckpoint(%q) = %+v, %v", text, actual, err)
		}
	}
}

// BenchmarkReconcile has one checkpoint per 278 erasures: two rounds a second
// during a purge of 556 users a second.
func BenchmarkReconcile(b *testing.B) {
	const userCount, usersPerRound = 2_000_000, 278
	issuer := receipttest.NewIssuer(b, "cluster")
	userIDs := make([]string, userCount)
	for index := range userIDs {
		userIDs[index] = fmt.Sprintf("user-%09d", index)
	}
	for round := range slices.Chunk(userIDs, usersPerRound) {
		for _, userID := range round {
			issuer.AppendRemoval(issuer.AppendRequest(userID))
		}
		issuer.CompleteRound()
	}
	config := exportUsers(b, issuerSource{issuer, 10_000}, userIDs)
	for b.Loop() {
		if report, err := Reconcile(b.Context(), config); err != nil || report.Summary.StatusCounts[StatusComplete] != userCount {
			b.Fatalf("error = %v, or not every user is complete", err)
		}
	}
}
