package database

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const crashKeyCount = 300

// lastKey is in another table of a flush than the results of encodeKey.
var lastKey = []byte{0xf0}

func openOnFilesystem(t *testing.T, filesystem vfs.FS) *Database {
	return testutil.RequireValue(Open(Config{
		FS: filesystem, CachedUserCount: 1, Logger: slog.New(slog.DiscardHandler), OnCorruption: func(err error) { t.Error(err) },
	}))
}

// readGeneration returns the value that all keys must share, or zero if none exists.
func readGeneration(t *testing.T, opened *Database) uint64 {
	value, _, err := opened.Get(nil, encodeKey(0))
	testutil.RequireNoError(t, err)
	requireScanEquals(t, opened, 0, slices.Repeat([][]byte{value}, crashKeyCount))
	if last, _, err := opened.Get(nil, lastKey); err != nil || !bytes.Equal(last, value) {
		t.Fatalf("the last table has value %x with error %v, expected %x", last, err, value)
	}
	generation, _ := binary.Uvarint(value)
	return generation
}

func writeGeneration(t *testing.T, opened *Database, generation uint64) {
	writes := make([]keytree.Write, crashKeyCount)
	for index := range writes {
		writes[index] = keytree.Write{Key: encodeKey(index), Value: binary.AppendUvarint(nil, generation)}
	}
	testutil.RequireNoError(t, opened.Write(append(writes, keytree.Write{Key: lastKey, Value: writes[0].Value})))
}

// crashRecorder keeps what a power loss and a kill would leave before each change
// to a filesystem, with the last generation whose flush was confirmed.
type crashRecorder struct {
	filesystem *testutil.CrashableFS
	mutex      sync.Mutex
	confirmed  uint64
	crashes    map[*testutil.CrashableFS]uint64
}

func (r *crashRecorder) recordCrashes(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, percent := range []int{0, 25, 50, 50, 75, 100} {
		random := rand.New(rand.NewPCG(1, uint64(len(r.crashes))))
		r.crashes[r.filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})] = r.confirmed
	}
	return nil
}

func TestCrashAtEveryOperationKeepsWholeWritesAndConfirmedFlushes(t *testing.T) {
	const restartCount, lastGeneration = 3, 5
	recorder := &crashRecorder{filesystem: testutil.NewCrashableFS(), crashes: map[*testutil.CrashableFS]uint64{}}
	recorded := errorfs.Wrap(recorder.filesystem, errorfs.InjectorFunc(recorder.recordCrashes))
	for range restartCount { // Each start replaces the manifest.
		testutil.RequireNoError(t, openOnFilesystem(t, recorded).Close())
	}
	opened := openOnFilesystem(t, recorded)
	for generation := uint64(1); generation <= lastGeneration; generation++ {
		writeGeneration(t, opened, generation)
		testutil.RequireNoError(t, opened.OpenSnapshot().Close()) // It starts a flush.
		if generation%2 == 1 {
			testutil.RequireNoError(t, opened.Flush(t.Context()))
			recorder.mutex.Lock()
			recorder.confirmed = generation
			recorder.mutex.Unlock()
		}
	}
	testutil.RequireNoError(t, opened.Close())
	for filesystem, confirmed := range recorder.crashes {
		reopened := openOnFilesystem(t, filesystem)
		// A later flush must not damage a table that the crash left under two names.
		testutil.RequireNoError(t, reopened.Write([]keytree.Write{{Key: []byte{2}, Value: []byte{}}}))
		testutil.RequireNoError(t, reopened.Flush(t.Context()))
		if generation := readGeneration(t, reopened); generation < confirmed {
			t.Errorf("generation = %d after a crash, expected at least the confirmed %d", generation, confirmed)
		}
		testutil.RequireNoError(t, reopened.Close())
	}
}

// A key node discards a corrupt database, and a full disk may affect all of them at once.
func TestFailureAtEveryOperationOfAFlushIsRetried(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var remainingCount atomic.Int64
		opened := openOnFilesystem(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// A failed write to the manifest ends the process.
			if !strings.Contains(operation.Path, "MANIFEST") && remainingCount.Add(-1) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})))
		defer opened.Close()
		for generation := uint64(1); remainingCount.Load() <= 0; generation++ {
			writeGeneration(t, opened, generation)
			remainingCount.Store(int64(generation))
			testutil.RequireNoError(t, opened.Flush(t.Context()))
		}
		remainingCount.Store(0)
		readGeneration(t, opened)
	})
}

// killedFS omits the syncs of manifests once isKilled is set, as a process does that
// is killed between a write and its sync.
type killedFS struct {
	vfs.FS
	isKilled atomic.Bool
}

func (f *killedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if strings.Contains(name, "MANIFEST") {
		file = killedFile{File: file, isKilled: &f.isKilled}
	}
	return file, err
}

type killedFile struct {
	vfs.File
	isKilled *atomic.Bool
}

func (f killedFile) Sync() error {
	if f.isKilled.Load() {
		return nil
	}
	return f.File.Sync()
}

// The Raft log is truncated up to the index that an opened database shows.
func TestContentsAtOpenSurviveAPowerLoss(t *testing.T) {
	disk := testutil.NewCrashableFS()
	filesystem := &killedFS{FS: disk}
	killed := openOnFilesystem(t, filesystem)
	for generation := uint64(1); generation <= 2; generation++ {
		writeGeneration(t, killed, generation)
		testutil.RequireNoError(t, killed.Flush(t.Context()))
		filesystem.isKilled.Store(true)
	}
	testutil.RequireNoError(t, killed.Close())
	restarted := openOnFilesystem(t, disk)
	defer restarted.Close()
	afterPowerLoss := openOnFilesystem(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer afterPowerLoss.Close()
	if actual, expected := readGeneration(t, afterPowerLoss), readGeneration(t, restarted); actual != expected {
		t.Fatalf("generation = %d after the power loss, expected %d", actual, expected)
	}
}
