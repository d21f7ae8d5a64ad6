package manifests

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreRepairsTheDamagedRecordsOfAHeldUser(t *testing.T) {
	f, user := newFixture(t).start("halina"), "halina"
	name := func(letter string) string { return strings.Repeat(letter, 1000) }
	current, deletedBefore, overwrittenAfter, unsaved := name("c"), name("b"), name("a"), name("u")
	var backup struct{ ID string }
	f.RunCLI("hold", "set", user)
	f.putAndDamageName(user, current, func() {
		f.putAndDamageName(user, overwrittenAfter, func() {
			f.putAndDamageName(user, deletedBefore, func() {
				f.deleteObject(user, deletedBefore)
				harness.RequireNoError(t, json.Unmarshal([]byte(f.RunCLI("backup", "create", "--json")), &backup))
			})
		})
	})
	f.put(user, overwrittenAfter, []byte("newer"))
	f.RunCLI("backup", "restore", backup.ID, "--user", user, "--yes")
	f.RunCLI("damage", "list")
	f.expectObject(user, current, nil)
	held := f.exportHeldVersions(user)
	if len(held[deletedBefore]) != 1 || len(held[overwrittenAfter]) != 1 || len(held[current]) != 0 {
		t.Fatalf("the hold keeps %d, %d and %d versions, expected 1, 1 and 0",
			len(held[deletedBefore]), len(held[overwrittenAfter]), len(held[current]))
	}

	f.putWithDamagedName(user, unsaved)
	f.deleteObject(user, unsaved)
	result := f.TryCLI("backup", "restore", backup.ID, "--user", user, "--yes")
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "repaired 0 versions, but 1 still") {
		t.Fatalf("restore = %+v, expected the version that the backup lacks as unrepaired", result)
	}
	var report client.DamageReport
	harness.RequireNoError(t, json.Unmarshal([]byte(f.TryCLI("damage", "list", "--json").Stdout), &report))
	if len(report.Damaged) != 1 || report.Damaged[0].Key != unsaved {
		t.Errorf("damage list = %+v, expected only the version that the backup lacks", report)
	}
}
