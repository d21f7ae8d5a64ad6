package objects

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

const recordsPerPage = 100

// memoryScanner serves sorted records and counts the calls.
type memoryScanner struct {
	records   []storageapi.Record
	callCount atomic.Int32
}

func (s *memoryScanner) Scan(_ context.Context, scan storageapi.Scan) (storageapi.ScanResult, error) {
	s.callCount.Add(1)
	rest := s.records[sort.Search(len(s.records), func(index int) bool { return bytes.Compare(s.records[index].Key, scan.After) > 0 }):]
	return storageapi.ScanResult{Records: rest[:min(len(rest), recordsPerPage)], More: len(rest) > recordsPerPage}, nil
}

func TestKeyRangesVisitEachRecordOnceInFewCalls(t *testing.T) {
	compareKeys := func(left, right storageapi.Record) int { return bytes.Compare(left.Key, right.Key) }
	for _, recordCount := range []int{recordsPerPage + 1, 250, 450, 2000, 50_000} {
		storage, random := &memoryScanner{records: make([]storageapi.Record, recordCount)}, rand.NewChaCha8([32]byte{})
		for index := range storage.records {
			storage.records[index].Key = make([]byte, 16)
			_, _ = random.Read(storage.records[index].Key)
		}
		slices.SortFunc(storage.records, compareKeys)
		var mutex sync.Mutex
		visited := slices.Clone(storage.records[:recordsPerPage])
		err := scanKeyRanges(t.Context(), storage, storageapi.Scan{After: visited[recordsPerPage-1].Key}, maxKeyRanges, func(records []storageapi.Record) error {
			mutex.Lock()
			defer mutex.Unlock()
			visited = append(visited, records...)
			return nil
		})
		slices.SortFunc(visited, compareKeys)
		if err != nil || slices.CompareFunc(visited, storage.records, compareKeys) != 0 {
			t.Errorf("visited %d records, expected each of %d once; error = %v", len(visited), recordCount, err)
		}
		if callCount, limit := int(storage.callCount.Load()), recordCount/recordsPerPage+maxKeyRanges; callCount > limit {
			t.Errorf("%d records took %d calls, expected at most %d", recordCount, callCount, limit)
		}
	}
}
