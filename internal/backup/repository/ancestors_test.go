package repository

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestOnlySettledAndUnchangedAncestorsSkipTheirSync(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(directory, "a", "b"), 0o700))
	root := testutil.RequireValue(os.OpenRoot(directory))
	defer root.Close()
	var synced syncedDirectories
	requireVersionCount := func(situation string, expected int) {
		t.Helper()
		time.Sleep(minSettledAge + 50*time.Millisecond)
		for range 2 {
			if testutil.RequireNoError(t, synced.syncAncestors(root, "a/b/file")); len(synced.versions) != expected {
				t.Fatalf("%s: %d versions were synced and recorded, expected %d", situation, len(synced.versions), expected)
			}
		}
	}
	requireVersionCount("at first", 2)
	// The new directory may get the inode of the old one, but its parent has changed.
	testutil.RequireNoError(t, root.Remove("a/b"))
	testutil.RequireNoError(t, root.Mkdir("a/b", 0o700))
	requireVersionCount("after another process has recreated the parent", 3)
}
