package database

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func openDatabase(t testing.TB, directory string) *Database {
	opened, err := Open(Config{ParentDirectory: directory, Logger: slog.Default(), OnCorruption: func(err error) { t.Error(err) }})
	testutil.RequireNoError(t, err)
	return opened
}

// encodeKey gives each ten indexes the same first 12 bytes.
func encodeKey(index int) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{1}, uint64(index/10)), make([]byte, index%10)...)
}

// requireScanEquals compares the records from the index first on with values.
func requireScanEquals(t *testing.T, store keytree.Store, first int, values [][]byte) {
	t.Helper()
	var expected []byte
	for index := first; index < len(values); index++ {
		if values[index] != nil {
			expected = append(append(expected, encodeKey(index)...), values[index]...)
		}
	}
	if !bytes.Equal(readRange(t, store, encodeKey(first), encodeKey(len(values))), expected) {
		t.Fatalf("the scan of keys %d to %d differs from the model", first, len(values))
	}
}

func TestSnapshotsAndScansSpanUnflushedBuffers(t *testing.T) {
	opened, random := openDatabase(t, t.TempDir()), rand.New(rand.NewPCG(1, 1))
	defer opened.Close()
	// A directory at the path of the next table fails every flush.
	pendingPath := opened.getPendingPath(0)
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(pendingPath, "child"), 0o700))
	current, models := make([][]byte, 2000), map[Snapshot][][]byte{}
	for step := range 5 {
		for count := range 1000 {
			index := random.IntN(len(current))
			current[index] = [][]byte{nil, bytes.Repeat([]byte{byte(step)}, random.IntN(200))}[random.IntN(2)]
			if count == 500 {
				current[index] = make([]byte, chunkBytes+1)
			}
			testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: encodeKey(index), Value: current[index]}}))
		}
		requireScanEquals(t, opened, 0, current)
		models[opened.OpenSnapshot()] = slices.Clone(current)
	}
	testutil.RequireNoError(t, os.Remove(filepath.Join(pendingPath, "child")))
	testutil.RequireNoError(t, opened.Flush(t.Context()))
	requireScanEquals(t, opened, 0, current)
	for snapshot, model := range models {
		requireScanEquals(t, snapshot, 0, model)
		testutil.RequireNoError(t, snapshot.Close())
	}
}

func TestReadsMatchAModelAcrossFlushesAndRestarts(t *testing.T) {
	const keyCount = 500
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	opened := openDatabase(t, directory)
	var current, flushed [keyCount][]byte
	for step := range 200 {
		for range 20 {
			index := random.IntN(keyCount)
			current[index] = [][]byte{nil, {}, bytes.Repeat([]byte{byte(step)}, random.IntN(1000))}[random.IntN(3)]
			testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: encodeKey(index), Value: current[index]}}))
		}
		switch random.IntN(10) {
		case 0:
			testutil.RequireNoError(t, opened.Close())
			opened, current = openDatabase(t, directory), flushed
		case 1, 2, 3:
			testutil.RequireNoError(t, opened.Flush(t.Context()))
			flushed = current
		}
		requireScanEquals(t, opened, random.IntN(keyCount/2), current[:keyCount-random.IntN(keyCount/2)])
		for readCount, index := 0, 0; readCount < keyCount; readCount, index = readCount+1, (index+random.IntN(8))%keyCount {
			value, found, err := opened.Get(nil, encodeKey(index))
			if err != nil || found != (current[index] != nil) || !bytes.Equal(value, current[index]) {
				t.Fatalf("step %d, key %d: value %v, found %t, error %v, expected %#v", step, index, value, found, err, current[index])
			}
		}
	}
	testutil.RequireNoError(t, opened.Close())
}

func TestReadsNeverGoBackInTime(t *testing.T) {
	const lastValue = 20_000
	opened := openDatabase(t, t.TempDir())
	defer opened.Close()
	var newestSeen atomic.Uint64
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for minimum := uint64(0); minimum < lastValue; minimum = newestSeen.Load() {
				encoded, _, err := opened.Get(nil, []byte{1})
				value, _ := binary.Uvarint(encoded)
				if err != nil || value < minimum {
					t.Errorf("read %d with error %v after %d was seen", value, err, minimum)
					return
				}
				newestSeen.CompareAndSwap(minimum, value)
			}
		})
	}
	for value := range uint64(lastValue + 1) {
		testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: []byte{1}, Value: binary.AppendUvarint(nil, value)}}))
		if newestSeen.Store(value); value%1000 == 0 {
			testutil.RequireNoError(t, opened.OpenSnapshot().Close()) // It starts a flush.
		}
	}
	readers.Wait()
}

func TestReadTableFindsDeletedValues(t *testing.T) {
	directory := t.TempDir()
	opened := openDatabase(t, directory)
	testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: []byte{1}, Value: []byte("deleted")}}))
	snapshot := opened.OpenSnapshot() // It keeps the value in the table.
	testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: []byte{1}}}))
	testutil.RequireNoError(t, opened.Flush(t.Context()))
	tables, err := filepath.Glob(filepath.Join(directory, DirectoryName, "*"+TableExtension))
	testutil.RequireNoError(t, err)
	var values []byte
	testutil.RequireNoError(t, ReadTable(tables[0], func(_, value []byte) { values = append(values, value...) }))
	if string(values) != "deleted" {
		t.Errorf("values = %q, expected the deleted one", values)
	}
	testutil.RequireNoError(t, snapshot.Close())
	testutil.RequireNoError(t, opened.Close())
}
