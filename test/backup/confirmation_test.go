package backup

import (
	"strings"
	"testing"
)

func TestCommandsThatDeleteBackupsNeedConfirmation(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	oldest := d.createBackup()
	d.createBackup()
	expectQuestion := func(question string, arguments ...string) {
		t.Helper()
		if result := d.TryCLI(arguments...); result.ExitCode != 1 || !strings.Contains(result.Stderr, question) || !strings.Contains(result.Stderr, "not confirmed") {
			t.Fatalf("%v = %+v, expected exit code 1 and the question %q", arguments, result, question)
		}
	}
	expectQuestion("deletes 1 of the 2 existing backups ("+oldest.ID, "backup", "prune", "--keep-last", "1")
	expectQuestion("for 35m0s (now 35d)", "policy", "--backup-retention", "35m")
	expectQuestion("REPLACE the surviving replicas", "backup", "restore", oldest.ID, "--all", "--discard-minority")
	if output := d.RunCLI("policy", "--backup-retention", "36d"); !strings.Contains(output, " 36d\n") {
		t.Fatalf("policy printed %q, expected a retention of 36d", output)
	}
	if pruned := d.runJob("prune"); len(pruned.Result.DeletedBackups) != 0 {
		t.Fatalf("prune deleted %v after the refused commands", pruned.Result.DeletedBackups)
	}
}
