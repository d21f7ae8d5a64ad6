package manifests

import (
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestKnownIssueRestoreDoesNotRepairARetainedRecord(t *testing.T) {
	_, damageListExitCode, stderr := newFixture(t).start("halina").restoreDamagedRetainedVersion("halina")
	testutil.ExpectKnownIssue(t, "RESTORE-95", damageListExitCode != 0, "the retained version is still damaged after the restore: %s", stderr)
}

func TestKnownIssueRepairUnderAHoldRetainsTheDamagedRecord(t *testing.T) {
	f := newFixture(t).start("halina")
	name, restoreArguments := f.putDamagedHeldObject("halina", func(string) {})
	f.RunCLI(restoreArguments...)
	f.expectObject("halina", name, nil)
	result := f.TryCLI("damage", "list")
	testutil.ExpectKnownIssue(t, "RESTORE-95", result.ExitCode != 0, "after the repair, damage list = %+v", result)
}
