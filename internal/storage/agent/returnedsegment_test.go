package agent

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSegmentThatIsAddedOrOverwrittenDuringAnInspectionIsReported(t *testing.T) {
	for name, damageSegment := range map[string]func(path string, content []byte) error{
		"added": func(path string, _ []byte) error { return os.Remove(path) },
		"overwritten": func(path string, content []byte) error {
			return os.WriteFile(path, append([]byte("X"), content[1:]...), 0o600)
		},
	} {
		set := testutil.RequireValue(openStoreSet(vfs.Default, t.TempDir(), wire.ClusterID{}, 1))
		t.Cleanup(func() { set.close() })
		retired := testutil.RequireValue(set.ensureCurrent())
		directory := filepath.Join(retired.directory, "log")
		log := testutil.RequireValue(wal.Open(wal.Config{
			FS: vfs.Default, Directory: directory, SegmentBytes: 1 << 20, ObserveSync: func(int, time.Duration) {}, ObserveFailure: func(error) {},
		}))
		log.Append([]byte("record"), nil)
		testutil.RequireNoError(t, errors.Join(log.Sync(), log.Close()))
		path := filepath.Join(directory, "0000000001.wal")
		content := testutil.RequireValue(os.ReadFile(path))
		testutil.RequireNoError(t, damageSegment(path, content))
		hasReturned := set.watchSegments(retired)
		if hasReturned() {
			t.Errorf("%s: an unchanged log counts as returned", name)
		}
		if testutil.RequireNoError(t, os.WriteFile(path, content, 0o600)); !hasReturned() {
			t.Errorf("%s: the return of the segment is not reported", name)
		}
	}
}
