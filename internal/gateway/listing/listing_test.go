package listing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

const testNow = 100

// modelStore implements the scans of a partition for one user.
type modelStore struct {
	mutex     sync.Mutex
	entries   map[string]*Entry
	changedAt map[string]uint64
	// index is the latest change, and horizon the oldest valid Since.
	index, horizon  uint64
	pageRecordCount int
	scannedCount    int
	// selectedCount is the number of key prefixes that scans have named.
	selectedCount       int
	supportsKeyPrefixes bool
	// beforeScan, if set, may change the store or fail the scan.
	beforeScan func() error
}

func newModelStore(pageRecordCount int) *modelStore {
	return &modelStore{entries: map[string]*Entry{}, changedAt: map[string]uint64{}, index: 1, pageRecordCount: pageRecordCount}
}

// setRecord stores entry, or deletes the record if entry is nil.
func (s *modelStore) setRecord(recordKey string, entry *Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index++
	s.changedAt[recordKey] = s.index
	delete(s.entries, recordKey)
	if entry != nil {
		entry.RecordKey = recordKey
		s.entries[recordKey] = entry
	}
}

func (s *modelStore) addName(name string) {
	s.setRecord(name, &Entry{Summary: envelope.Summary{Name: name}})
}

func (s *modelStore) SupportsKeyPrefixes() bool { return s.supportsKeyPrefixes }

func (s *modelStore) GetWorkerCount() int { return 1 }

func (s *modelStore) ScanBatches(_ context.Context, since storageapi.PartitionPosition, keyPrefixes []storageapi.KeyPrefix) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		s.mutex.Lock()
		s.selectedCount += len(keyPrefixes)
		s.mutex.Unlock()
		for after := ""; ; {
			if batch, err := s.scanPage(since, keyPrefixes, &after); !yield(batch, err) || !batch.More {
				return
			}
		}
	}
}

// scanPage returns the page that follows the key after, and advances that.
func (s *modelStore) scanPage(since storageapi.PartitionPosition, keyPrefixes []storageapi.KeyPrefix, after *string) (Batch, error) {
	if s.beforeScan != nil {
		if err := s.beforeScan(); err != nil {
			return Batch{}, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if since.Index != 0 && since.Index < s.horizon {
		return Batch{}, wire.ErrStale
	}
	batch := Batch{Position: storageapi.PartitionPosition{Index: s.index}}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s.changedAt)), func(key string) bool {
		_, isListed := slices.BinarySearch(keyPrefixes, storageapi.GetKeyPrefix([]byte(key)))
		return keyPrefixes != nil && !isListed || key <= *after || s.changedAt[key] <= since.Index || since.Index == 0 && s.entries[key] == nil
	})
	if len(keys) > s.pageRecordCount {
		keys = keys[:s.pageRecordCount]
		batch.More, *after = true, keys[len(keys)-1]
	}
	for _, key := range keys {
		if entry := s.entries[key]; entry != nil {
			batch.Entries = append(batch.Entries, entry)
		} else {
			batch.RemovedKeys = append(batch.RemovedKeys, key)
		}
	}
	s.scannedCount += len(keys)
	return batch, nil
}

func formatEntry(entry *Entry) string { return fmt.Sprintf("%s\x00%d", entry.Name, entry.Order[15]) }

// listExpected returns everything that query and its following pages must list.
func (s *modelStore) listExpected(query Query) []string {
	items := map[string]bool{}
	for _, entry := range s.entries {
		if !strings.HasPrefix(entry.Name, query.Prefix) || entry.DueAt == testNow {
			continue
		}
		if index := strings.Index(entry.Name[len(query.Prefix):], query.Delimiter); query.Delimiter != "" && index >= 0 {
			if commonPrefix := entry.Name[:len(query.Prefix)+index+len(query.Delimiter)]; commonPrefix > query.AfterName {
				items[commonPrefix] = true
			}
		} else if entry.Name > query.AfterName ||
			entry.Name == query.AfterName && query.AfterOrder != nil && bytes.Compare(entry.Order[:], query.AfterOrder[:]) > 0 {
			items[formatEntry(entry)] = true
		}
	}
	return slices.Sorted(maps.Keys(items))
}

func generateName(random *rand.Rand, length int) string {
	name := make([]byte, length)
	for index := range name {
		name[index] = "ab/\xff"[random.IntN(4)]
	}
	return string(name)
}

func (s *modelStore) changeRandomRecord(random *rand.Rand) {
	entry := &Entry{Summary: envelope.Summary{Name: generateName(random, 1+random.IntN(3))}, Order: envelope.ID{15: byte(random.IntN(3))}}
	recordKey := fmt.Sprint(entry.Order[15], entry.Name)
	switch random.IntN(8) {
	case 0, 1, 2:
		entry = nil
	case 3:
		entry.DueAt = testNow
	case 4:
		entry.DueAt = testNow + 1
	}
	s.setRecord(recordKey, entry)
}

func generateQuery(random *rand.Rand) Query {
	query := Query{
		Prefix: generateName(random, random.IntN(3)), Delimiter: generateName(random, random.IntN(3)),
		AfterName: generateName(random, random.IntN(4)), MaxCount: 1 + random.IntN(20), Now: testNow,
	}
	if random.IntN(2) == 0 {
		query.AfterOrder = &envelope.ID{15: byte(random.IntN(3))}
	}
	return query
}

func checkPage(page Page, query Query, expected []string) error {
	var entries []string
	for index := range page.GetEntryCount() {
		var entry Entry
		page.ReadEntry(index, &entry)
		entries = append(entries, formatEntry(&entry))
	}
	actual := slices.Sorted(slices.Values(slices.Concat(entries, page.CommonPrefixes)))
	isValid := slices.IsSorted(entries) && slices.IsSorted(page.CommonPrefixes) &&
		len(actual) <= min(query.MaxCount, len(expected)) && slices.Equal(actual, expected[:len(actual)]) &&
		(page.Truncated && len(actual) > 0 || !page.Truncated && len(actual) == len(expected))
	if !isValid {
		return fmt.Errorf("query %#v: listed %q with Truncated=%t, expected a prefix of %q", query, actual, page.Truncated, expected)
	}
	return nil
}

func TestMarkerIsDueOnlyWithoutOlderVersions(t *testing.T) {
	store, index := newModelStore(10), NewCache(1<<20).GetIndex(wire.StorageID{}, ViewVersions)
	for _, name := range []string{"covered", "sole"} {
		store.setRecord(name, &Entry{Summary: envelope.Summary{Name: name, DeleteMarker: true}, DueAt: testNow})
	}
	store.setRecord("older", &Entry{Summary: envelope.Summary{Name: "covered", SupersededAt: 1}, Order: envelope.ID{1}})
	store.setRecord("unlisted", &Entry{Summary: envelope.Summary{Name: "unlisted"}, DueAt: testNow})
	for query, expected := range map[Query][]string{
		{MaxCount: 1, Now: testNow}:                    nil,
		{MaxCount: 10, Now: testNow}:                   {"sole", "unlisted"},
		{MaxCount: 10, Now: testNow, Prefix: "sole"}:   {"sole"},
		{MaxCount: 10, Now: testNow, Delimiter: "ole"}: {"sole", "unlisted"},
		{MaxCount: 10, Now: testNow - 1}:               nil,
	} {
		if page, err := index.List(t.Context(), store, query); err != nil || !slices.Equal(page.DueKeys, expected) {
			t.Errorf("query %+v: DueKeys = %q, error = %v, expected %q", query, page.DueKeys, err, expected)
		}
	}
}

func listOnce(ctx context.Context, cache *Cache, user wire.StorageID, source Source, query Query) (Page, error) {
	index := cache.GetIndex(user, ViewVersions)
	defer index.Release()
	return index.List(ctx, source, query)
}

// listAfterExpiry deletes the due records that a page names until one names none.
func (s *modelStore) listAfterExpiry(ctx context.Context, cache *Cache, query Query) (Page, error) {
	for {
		page, err := listOnce(ctx, cache, wire.StorageID{}, s, query)
		if err != nil || len(page.DueKeys) == 0 {
			return page, err
		}
		for _, key := range page.DueKeys {
			if entry := s.entries[key]; entry == nil || entry.DueAt != testNow {
				return page, fmt.Errorf("DueKeys has %q, whose entry is %+v", key, entry)
			}
			s.setRecord(strings.Clone(key), nil)
		}
	}
}

// TestListMatchesModel changes records between the pages of each scan, fails
// scans and expires their history, with caches too small and large enough.
func TestListMatchesModel(t *testing.T) {
	selectedCount := 0
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		capacityBytes := []int{2 << 10, 12 << 10, 1 << 20}[seed%3]
		cache, store := NewCache(capacityBytes), newModelStore(4+random.IntN(40))
		store.supportsKeyPrefixes = seed >= 60
		store.beforeScan = func() error {
			for range random.IntN(3) {
				store.changeRandomRecord(random)
			}
			switch random.IntN(100) {
			case 0:
				store.horizon = store.index
			case 1:
				return wire.ErrUnavailable
			}
			return nil
		}
		for step := range 200 {
			query := generateQuery(random)
			page, err := store.listAfterExpiry(t.Context(), cache, query)
			if err == nil {
				err = checkPage(page, query, store.listExpected(query))
			}
			if err != nil && !errors.Is(err, wire.ErrUnavailable) {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
			if cache.GetUsedBytes() > capacityBytes {
				t.Fatalf("seed %d: cache uses %d bytes, limit is %d", seed, cache.GetUsedBytes(), capacityBytes)
			}
		}
		selectedCount += store.selectedCount
	}
	if selectedCount == 0 {
		t.Error("no listing used a directory")
	}
}

func TestPagesDoNotRescan(t *testing.T) {
	const objectCount = 1000
	for capacityBytes, maxScanCount := range map[int]int{1 << 20: 1, 200 << 10: 3} {
		cache, store := NewCache(capacityBytes), newModelStore(100)
		for index := range objectCount {
			store.addName(fmt.Sprintf("%04d", index))
		}
		listedCount := 0
		for query, isTruncated := (Query{MaxCount: 10}), true; isTruncated; {
			page, err := listOnce(t.Context(), cache, wire.StorageID{}, store, query)
			if err != nil {
				t.Fatal(err)
			}
			listedCount += page.GetEntryCount()
			query.AfterName, isTruncated = page.GetName(page.GetEntryCount()-1), page.Truncated
		}
		if listedCount != objectCount || store.scannedCount > maxScanCount*objectCount {
			t.Errorf("capacityBytes=%d: listed %d of %d objects by scanning %d records", capacityBytes, listedCount, objectCount, store.scannedCount)
		}
	}
}

func TestConcurrentListingsSeeEarlierWrites(t *testing.T) {
	cache, store := NewCache(1<<20), newModelStore(50)
	var writers sync.WaitGroup
	for writerIndex := range 8 {
		writers.Go(func() {
			for index := range 50 {
				name := fmt.Sprintf("%d/%03d", writerIndex, index)
				store.addName(name)
				page, err := listOnce(t.Context(), cache, wire.StorageID{}, store, Query{Prefix: name, MaxCount: 1})
				if err != nil || page.GetEntryCount() != 1 {
					t.Errorf("listing of %s has %d entries and error %v", name, page.GetEntryCount(), err)
				}
			}
		})
	}
	writers.Wait()
}

func TestCachedListingPassesFence(t *testing.T) {
	cache, store := NewCache(1<<20), newModelStore(50)
	store.addName("name")
	for _, expected := range []error{nil, wire.ErrErased, wire.ErrErased} {
		store.beforeScan = func() error { return expected }
		if _, err := listOnce(t.Context(), cache, wire.StorageID{}, store, Query{MaxCount: 1}); !errors.Is(err, expected) {
			t.Fatalf("error = %v, expected %v", err, expected)
		}
	}
}

func TestIndexDroppedDuringScanStaysDropped(t *testing.T) {
	cache, store, user := NewCache(1<<20), newModelStore(50), wire.StorageID{1}
	store.addName("name")
	store.beforeScan = func() error {
		cache.DropUsers([]wire.StorageID{user})
		return nil
	}
	if _, err := listOnce(t.Context(), cache, user, store, Query{MaxCount: 1}); err != nil {
		t.Fatal(err)
	}
	if cache.GetUsedBytes() != 0 || len(cache.indexes) != 0 {
		t.Errorf("cache holds %d indexes and %d bytes, expected none", len(cache.indexes), cache.GetUsedBytes())
	}
}
