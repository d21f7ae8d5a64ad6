package state

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestParallelExportListsEveryRecordInOrder(t *testing.T) {
	expected := []keytree.Write{{Key: []byte{1}, Value: []byte{1}}}
	for index := range 256 {
		expected = append(expected, keytree.Write{Key: []byte{keytree.UserRecordPrefix, byte(index), 0, 0, 0}, Value: []byte{byte(index)}})
	}
	expected = append(expected, keytree.Write{Key: []byte{progressPrefix}, Value: encodeFixed(&Progress{UserCount: 16 * rangeUserCount})})
	store := kvtest.NewStore(t)
	testutil.RequireNoError(t, store.Write(expected))
	var exported []keytree.Write
	chunkCount := 0
	testutil.RequireNoError(t, Export(store, func(chunk []byte) error {
		exported, chunkCount = append(exported, testutil.RequireValue(DecodeChunk(chunk))...), chunkCount+1
		return nil
	}))
	isEqual := func(left, right keytree.Write) bool {
		return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value, right.Value)
	}
	if !slices.EqualFunc(exported, expected, isEqual) || chunkCount != 16 {
		t.Errorf("%d chunks hold %x, expected 16 with %x", chunkCount, exported, expected)
	}
	errRefused := errors.New("refused")
	if err := Export(store, func([]byte) error { return errRefused }); !errors.Is(err, errRefused) {
		t.Errorf("Export = %v, expected the error of emit", err)
	}
}

// scanCounter counts its scans, each of which is empty.
type scanCounter struct {
	keytree.Store
	scanCount atomic.Int64
}

func (s *scanCounter) Scan(_, _ []byte, _ func(key, value []byte) error) error {
	s.scanCount.Add(1)
	return nil
}

func TestExportAddsOneWorkerForEachRange(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var store scanCounter
		var workerCounts []int
		testutil.RequireNoError(t, exportRanges(&store, listExportBounds(16), func([]byte) error {
			time.Sleep(time.Second)
			workerCounts = append(workerCounts, int(store.scanCount.Load())-len(workerCounts))
			return nil
		}))
		if expected := []int{1, 2, 3, 4, 5, 6, 6}; !slices.Equal(workerCounts[:len(expected)], expected) {
			t.Errorf("worker counts = %v, expected them to start with %v", workerCounts, expected)
		}
	})
}
