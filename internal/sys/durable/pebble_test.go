package durable

import (
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const databaseDirectory = "database"

func openPebble(t *testing.T, filesystem vfs.FS) *pebble.DB {
	database, err := pebble.Open(databaseDirectory, &pebble.Options{FS: filesystem, DisableWAL: true})
	testutil.RequireNoError(t, err)
	return database
}

// crashAfterOperation returns the synced part of disk with a creation or a removal as
// the only unsynced change.
func crashAfterOperation(disk *testutil.CrashableFS, operation errorfs.Op) *testutil.CrashableFS {
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	if operation.Kind == errorfs.OpRemove {
		_ = crashed.Remove(operation.Path) // Its creation may be unsynced too.
	} else {
		_ = testutil.RequireValue(crashed.Create(operation.Path, vfs.WriteCategoryUnspecified)).Close()
	}
	return crashed
}

func TestPebbleSurvivesReorderedDirectoryChanges(t *testing.T) {
	disk, key := testutil.NewCrashableFS(), []byte("key")
	database := openPebble(t, disk)
	testutil.RequireNoError(t, database.Set(key, nil, pebble.NoSync))
	testutil.RequireNoError(t, database.Flush())
	testutil.RequireNoError(t, database.Close())
	var mutex sync.Mutex
	crashes := map[*testutil.CrashableFS]string{}
	recordCrash := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpRemove}, operation.Kind) {
			mutex.Lock()
			defer mutex.Unlock()
			crashes[crashAfterOperation(disk, operation)] = operation.Path
		}
		return nil
	})
	testutil.RequireNoError(t, openPebble(t, NewPebbleFS(errorfs.Wrap(disk, recordCrash))).Close())
	for crashed, path := range crashes {
		t.Run(path, func(t *testing.T) {
			reopened := openPebble(t, crashed)
			defer reopened.Close()
			_, closer, err := reopened.Get(key)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, closer.Close())
		})
	}
}
