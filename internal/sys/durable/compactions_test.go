package durable

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestOverdueCompactionStartsOnlyAfterASuccessfulOpen(t *testing.T) {
	disk := vfs.NewMem()
	database := testutil.RequireValue(OpenPebble(databaseDirectory, &pebble.Options{FS: disk, DisableWAL: true, DisableAutomaticCompactions: true}))
	for range 8 {
		testutil.RequireNoError(t, database.Set([]byte("key"), nil, pebble.NoSync))
		testutil.RequireNoError(t, database.Flush())
	}
	testutil.RequireNoError(t, database.Close())

	// The options file is the last that Open writes.
	failOptionsFile := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || filepath.Ext(operation.Path) != ".dbtmp" {
			return nil
		}
		time.Sleep(200 * time.Millisecond) // A compaction that was scheduled begins meanwhile.
		return syscall.ENOSPC
	})
	var hasCompacted atomic.Bool
	options := &pebble.Options{
		FS: errorfs.Wrap(disk, failOptionsFile), DisableWAL: true,
		EventListener: &pebble.EventListener{CompactionBegin: func(pebble.CompactionInfo) { hasCompacted.Store(true) }},
	}
	if _, err := OpenPebble(databaseDirectory, options); !errors.Is(err, syscall.ENOSPC) || hasCompacted.Load() {
		t.Fatalf("error = %v and hasCompacted = %t, expected ENOSPC and false", err, hasCompacted.Load())
	}

	options.FS = disk
	database = testutil.RequireValue(OpenPebble(databaseDirectory, options))
	defer database.Close()
	testutil.WaitUntil(t, time.Minute, "level 0 is compacted", func() bool { return database.Metrics().Levels[0].TablesCount == 0 })
}
