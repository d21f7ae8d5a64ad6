package simdisk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestPowerLossKeepsWhatIsSyncedAndAnyPartOfTheRest(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(64) {
		directory, disk := t.TempDir(), New()
		process, path, unsyncedPath := disk.StartProcess(), filepath.Join(directory, "log"), filepath.Join(directory, "new")
		log := testutil.RequireValue(process.Create(path, vfs.WriteCategoryUnspecified))
		testutil.RequireValue(log.Write([]byte(strings.Repeat("a", 2*pageBytes))))
		testutil.RequireNoError(t, errors.Join(log.Sync(), durable.SyncDirectory(process, directory)))
		testutil.RequireValue(log.WriteAt([]byte(strings.Repeat("b", 2*pageBytes)), pageBytes))
		testutil.RequireNoError(t, testutil.RequireValue(process.Create(unsyncedPath, vfs.WriteCategoryUnspecified)).Sync())
		testutil.RequireNoError(t, errors.Join(process.Kill(), disk.LosePower(rand.New(rand.NewPCG(seed, 0)))))

		var pages []byte
		for content := testutil.RequireValue(os.ReadFile(path)); len(content) > 0; content = content[pageBytes:] {
			pages = append(pages, content[0])
		}
		outcomes[string(pages)] = true
		if _, err := os.Stat(unsyncedPath); errors.Is(err, fs.ErrNotExist) {
			outcomes["no file"] = true
		}
	}
	expected := []string{"aa", "ab", "aa\x00", "ab\x00", "aab", "abb", "no file"}
	for _, outcome := range expected {
		if !outcomes[outcome] || len(outcomes) != len(expected) {
			t.Fatalf("outcomes = %#v, expected %q", outcomes, expected)
		}
	}
}

func TestKilledProcessLosesItsLocksAndPinnedPaths(t *testing.T) {
	directory, disk := t.TempDir(), New()
	killed, lockPath := disk.StartProcess(), filepath.Join(directory, "lock")
	pinnedPath := durable.GetPinnedPath(testutil.RequireValue(killed.OpenFile(directory, os.O_RDONLY, 0)))
	testutil.RequireValue(killed.Lock(lockPath))
	if _, err := disk.StartProcess().Lock(lockPath); err == nil {
		t.Fatal("two processes hold the lock")
	}
	testutil.RequireNoError(t, killed.Kill())
	testutil.RequireValue(disk.StartProcess().Lock(lockPath))
	if err := os.WriteFile(filepath.Join(pinnedPath, "late"), nil, 0o600); err == nil {
		t.Error("the killed process wrote through its pinned path")
	}
}
