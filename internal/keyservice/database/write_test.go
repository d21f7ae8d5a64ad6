package database

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/keytree"
	"github.com/harbornote/shredstore/internal/testutil"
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
	filesystem *vfs.MemFS
	mutex      sync.Mutex
	confirmed  uint64
	crashes    map[*vfs.MemFS]uint64
}

func (r *crashRecorder) recordCrashes(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, percent := range []int{0, 100} {
		random := rand.New(rand.NewPCG(1, 1))
		r.crashes[r.filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})] = r.confirmed
	}
	return nil
}

func TestCrashAtEveryOperationKeepsWholeWritesAndConfirmedFlushes(t *testing.T) {
	const lastGeneration = 5
	recorder := &crashRecorder{filesystem: vfs.NewCrashableMem(), crashes: map[*vfs.MemFS]uint64{}}
	testutil.RequireNoError(t, openOnFilesystem(t, recorder.filesystem).Close())
	opened := openOnFilesystem(t, errorfs.Wrap(recorder.filesystem, errorfs.InjectorFunc(recorder.recordCrashes)))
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

// BenchmarkWritePages writes what epochs of 200 removals do to the six lowest levels
// of the key tree. An operation is one removal.
func BenchmarkWritePages(b *testing.B) {
	const removalCount = 200
	opened, value := openDatabase(b, b.TempDir()), make([]byte, 244)
	defer opened.Close()
	for range b.N / removalCount {
		var positions []uint32
		for range removalCount {
			for position, level := 1<<20+rand.Uint32N(1<<20), 0; level < 6; position, level = position/4, level+1 {
				positions = append(positions, position)
			}
		}
		slices.Sort(positions)
		writes := make([]keytree.Write, len(positions))
		for index, position := range positions {
			writes[index] = keytree.Write{Key: binary.BigEndian.AppendUint32([]byte{2}, position), Value: value}
		}
		testutil.RequireNoError(b, opened.Write(writes))
	}
}
