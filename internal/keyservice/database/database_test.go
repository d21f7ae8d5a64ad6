package database

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/keytree"
	"github.com/harbornote/shredstore/internal/testutil"
)

func openDatabase(t *testing.T, directory string) *Database {
	opened, err := Open(Config{ParentDirectory: directory, Logger: slog.Default(), OnCorruption: func(err error) { t.Error(err) }})
	testutil.RequireNoError(t, err)
	return opened
}

func TestReadsMatchAModelAcrossFlushesAndRestarts(t *testing.T) {
	const keyCount = 500
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	opened := openDatabase(t, directory)
	encodeKey := func(index int) []byte { return binary.BigEndian.AppendUint32([]byte{1}, uint32(index)) }
	var current, flushed [keyCount][]byte
	for step := range 200 {
		for range 20 {
			index := random.IntN(keyCount)
			current[index] = [][]byte{nil, {}, {byte(step)}}[random.IntN(3)]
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
		newestSeen.Store(value)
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
