package manifests

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func TestDefaultRestoreReplacesADamagedRecordAndKeepsNewerWrites(t *testing.T) {
	f, user := newFixture(t).start("halina"), "halina"
	savedName, rewrittenName := strings.Repeat("s", 1000), strings.Repeat("r", 1000)
	var backup struct{ ID string }
	f.put(user, "note", []byte("old"))
	f.put(user, rewrittenName, []byte("earlier write"))
	f.putAndDamageName(user, savedName, func() {
		harness.RequireNoError(t, json.Unmarshal([]byte(f.RunCLI("backup", "create", "--json")), &backup))
	})
	f.put(user, "note", []byte("new"))
	f.putWithDamagedName(user, rewrittenName)

	result := f.TryCLI("backup", "restore", backup.ID, "--user", user, "--yes")
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "repaired 1 versions, but 1 still") {
		t.Fatalf("restore = %+v, expected one repaired and one unrepaired version", result)
	}
	for name, expected := range map[string]string{savedName: "", "note": "new"} {
		if body, err := f.s3.Get(t.Context(), user, name); err != nil || string(body) != expected {
			t.Errorf("body of %.4s = %q, %v, expected %q", name, body, err, expected)
		}
	}
	var report client.DamageReport
	harness.RequireNoError(t, json.Unmarshal([]byte(f.TryCLI("damage", "list", "--json").Stdout), &report))
	if len(report.Damaged) != 1 || report.Damaged[0].Key != rewrittenName {
		t.Errorf("damage list = %+v, expected only the write that the backup lacks", report)
	}
}
