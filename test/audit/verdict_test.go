package audit_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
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

	auditUser := func(userID string, seals []string) audit.Verdict {
		result := cluster.TryCLI(slices.Concat([]string{"audit", "--json", "--user", userID, cluster.Directory}, seals)...)
		var report audit.Report
		harness.RequireNoError(t, json.Unmarshal([]byte(result.Stdout), &report))
		if (result.ExitCode != 0) != (report.Users[0].Verdict == audit.VerdictInconclusive) {
			t.Errorf("audit reported %+v with exit status %d", report.Users[0], result.ExitCode)
		}
		return report.Users[0].Verdict
	}
	// An old root reaches a later user only if they share a tree node that no epoch has replaced.
	for _, userID := range []string{"live-before", "live-after", "second"} {
		if auditUser(userID, outdatedSeals) == audit.VerdictErased {
			t.Errorf("outdated seal stores gave the verdict erased for %s", userID)
		}
	}
	if live, erased := auditUser("live-after", seals), auditUser("second", seals); live != audit.VerdictRecovered || erased != audit.VerdictErased {
		t.Errorf("current seal stores gave the verdicts %s and %s, expected recovered and erased", live, erased)
	}
	// A running or killed key leader leaves an archive file that it has not renamed yet.
	unfinished := t.TempDir()
	harness.RequireNoError(t, os.WriteFile(filepath.Join(unfinished, ".tmp-SEGMENT"), []byte(archive.FileMagic), 0o600))
	if verdict := auditUser("second", append([]string{unfinished}, seals...)); verdict != audit.VerdictErased {
		t.Errorf("an unfinished archive file gave the verdict %s, expected erased", verdict)
	}
	harness.RequireNoError(t, os.Rename(filepath.Join(unfinished, ".tmp-SEGMENT"), filepath.Join(unfinished, "segment")))
	if verdict := auditUser("second", append([]string{unfinished}, seals...)); verdict != audit.VerdictInconclusive {
		t.Errorf("a truncated archive file gave the verdict %s, expected inconclusive", verdict)
	}
	damaged := copyDirectories(t, seals[0])
	files, _ := filepath.Glob(filepath.Join(damaged[0], "*")) // The pattern is well-formed.
	for _, path := range files {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		if len(content) == seal.FileBytes {
			copy(content[seal.FileBytes/seal.SlotCount*(seal.SlotCount-1):], bytes.Repeat([]byte("damage"), seal.SlotBytes))
			harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	if verdict := auditUser("second", append(damaged, seals[1:]...)); verdict != audit.VerdictInconclusive {
		t.Errorf("a damaged seal store gave the verdict %s, expected inconclusive", verdict)
	}
}
