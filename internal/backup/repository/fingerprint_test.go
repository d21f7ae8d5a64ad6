package repository_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestFingerprintFollowsARenameButNoCopy(t *testing.T) {
	const name = "identity-1/identity"
	original := filepath.Join(t.TempDir(), "original")
	files := testutil.RequireValue(repository.Open(original))
	testutil.RequireNoError(t, files.Put(t.Context(), name, []byte("content")))
	expected := testutil.RequireValue(files.(repository.Fingerprinter).GetFingerprint(t.Context(), name))
	expected.ChangeTime = "" // The copies may be made within one tick of the file system's clock.
	for _, flags := range []string{"-a", "-al"} {
		testutil.RequireNoError(t, exec.CommandContext(t.Context(), "cp", flags, original, original+flags).Run())
	}
	testutil.RequireNoError(t, os.Rename(original, original+"-renamed"))
	for suffix, isOriginal := range map[string]bool{"-a": false, "-al": false, "-renamed": true} {
		opened := testutil.RequireValue(repository.Open(original + suffix)).(repository.Fingerprinter)
		if matches, err := opened.MatchFingerprint(t.Context(), name, expected); err != nil || matches != isOriginal {
			t.Errorf("MatchFingerprint in original%s = %t, %v, expected %t", suffix, matches, err, isOriginal)
		}
	}
}
