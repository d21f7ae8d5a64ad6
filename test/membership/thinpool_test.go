package membership

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// mountThinDisk mounts ext4 on a sparse image in a tmpfs, whose size limit stands for a thin-provisioned pool.
func mountThinDisk(t *testing.T) (pool, directory string) {
	pool, directory = t.TempDir(), t.TempDir()
	t.Cleanup(func() { _, _ = unix.Unmount(directory, unix.MNT_DETACH), unix.Unmount(pool, unix.MNT_DETACH) })
	const script = `mount -t tmpfs -o size=256m pool "$1" && truncate -s 128M "$1/image" &&
		mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 "$1/image" && fallocate -l 128M "$1/image" && mount -o loop "$1/image" "$2" && fstrim "$2"`
	if output, err := exec.Command("sh", "-c", script, "sh", pool, directory).CombinedOutput(); err != nil {
		testutil.SkipOutsideCI(t, "cannot mount a loop device: %v: %s", err, output)
	}
	return pool, directory
}

func TestLogReopensWithoutARemountAfterAFailedAppend(t *testing.T) {
	t.Parallel()
	pool, directory := mountThinDisk(t)
	results, replayedCount, syncedCount := make(chan error, 2), 0, 0
	config := wal.Config{
		FS: vfs.Default, Directory: filepath.Join(directory, "log"), SegmentBytes: 32 << 20,
		Replay:      func(wal.Address, []byte) error { replayedCount++; return nil },
		ObserveSync: func(int, time.Duration) {}, ObserveFailure: func(err error) { results <- err },
	}
	log, err := wal.Open(config)
	harness.RequireNoError(t, err)
	filler := filepath.Join(pool, "filler")
	for ; syncedCount < 1000; syncedCount++ {
		if syncedCount == 100 && os.WriteFile(filler, make([]byte, 256<<20), 0o600) == nil {
			t.Fatal("the pool is not full")
		}
		if log.Append(fmt.Appendf(nil, "%6000d", syncedCount), func() { results <- nil }); <-results != nil {
			break
		}
	}
	_ = log.Close() // It may repeat the failure.
	harness.RequireNoError(t, os.Remove(filler))
	log, err = wal.Open(config)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, log.Close())
	if syncedCount == 1000 || replayedCount < syncedCount {
		t.Errorf("%d of %d synced records were replayed, expected all of them and a failed append", replayedCount, syncedCount)
	}
}
