package manifests

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

// putDamagedHeldObject writes an object of a held user, backs it up, and damages its record on every replica.
// It returns the object's name and the CLI arguments that restore the user from that backup.
func (f *fixture) putDamagedHeldObject(userID string, beforeBackup func(name string)) (name string, restoreArguments []string) {
	name = strings.Repeat("h", 1000)
	var backup struct{ ID string }
	f.put(userID, "note", []byte("intact"))
	f.RunCLI("hold", "set", userID)
	f.putAndDamageName(userID, name, func() {
		beforeBackup(name)
		harness.RequireNoError(f.t, json.Unmarshal([]byte(f.RunCLI("backup", "create", "--json")), &backup))
	})
	return name, []string{"backup", "restore", backup.ID, "--user", userID, "--yes"}
}

// restoreDamagedRetainedVersion restores a user from a backup that has an intact copy of a damaged retained record.
func (f *fixture) restoreDamagedRetainedVersion(userID string) (restoreExitCode, damageListExitCode int, restoreStderr string) {
	_, restoreArguments := f.putDamagedHeldObject(userID, func(name string) { f.deleteObject(userID, name) })
	if result := f.TryCLI("damage", "list"); result.ExitCode != 1 {
		f.t.Fatalf("damage list = %+v, expected a damaged version", result)
	}
	result := f.TryCLI(restoreArguments...)
	return result.ExitCode, f.TryCLI("damage", "list").ExitCode, result.Stderr
}

func TestRestoreFailsIfARetainedVersionStaysDamaged(t *testing.T) {
	restoreExitCode, damageListExitCode, stderr := newFixture(t).start("halina").restoreDamagedRetainedVersion("halina")
	if restoreExitCode != damageListExitCode || restoreExitCode != 0 && !strings.Contains(stderr, "repaired 0 versions, but 1 still") {
		t.Fatalf("restore exited with %d and %q, damage list with %d; expected both to report the same damage", restoreExitCode, stderr, damageListExitCode)
	}
}
