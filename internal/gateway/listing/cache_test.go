package listing

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestIdleSmallIndexIsPacked(t *testing.T) {
	cache, store, query := NewCache(1<<20), newModelStore(100), Query{MaxCount: 1000}
	for step := range 2 * maxPackedEntryCount {
		store.addName(fmt.Sprint("note-", step%maxPackedEntryCount))
		page := testutil.RequireValue(listOnce(t.Context(), cache, wire.StorageID{}, store, query))
		testutil.RequireNoError(t, checkPage(page, query, store.listExpected(query)))
		if cache.slots[1].index != nil || store.scannedCount != step+1 {
			t.Fatalf("step %d: index = %p after scans of %d records, expected a packed index and no repeated scan", step, cache.slots[1].index, store.scannedCount)
		}
	}
}

func TestCacheEvictsLeastRecentlyUsedIndex(t *testing.T) {
	const cachedCount = 5
	cache, random := NewCache(cachedCount<<10), rand.New(rand.NewPCG(1, 0))
	var expected []wire.StorageID // The most recently used is last.
	for step := range 1000 {
		user := wire.StorageID{byte(random.IntN(2 * cachedCount))}
		expected = slices.DeleteFunc(expected, func(other wire.StorageID) bool { return other == user })
		if random.IntN(4) == 0 {
			cache.DropUsers([]wire.StorageID{user})
		} else {
			cache.GetIndex(user, ViewObjects).Release()
			expected = append(expected[max(len(expected)+1-cachedCount, 0):], user)
		}
		var actual []wire.StorageID
		for at := cache.slots[0].newer; at != 0; at = cache.slots[at].newer {
			actual = append(actual, cache.slots[at].key.user)
		}
		if !slices.Equal(actual, expected) || len(cache.indexes) != len(expected) {
			t.Fatalf("step %d: users = %x, expected %x", step, actual, expected)
		}
	}
}

// BenchmarkCollectFullCache reports the CPU time of a garbage collection while the cache holds maxIndexCount users.
func BenchmarkCollectFullCache(b *testing.B) {
	cache, store := NewCache(1<<30), newModelStore(100)
	for index := range 10 {
		store.addName(fmt.Sprint("note-", index))
	}
	for range 3 * maxIndexCount {
		number := rand.IntN(4 * maxIndexCount)
		user := wire.StorageID{byte(number), byte(number >> 8), byte(number >> 16)}
		testutil.RequireValue(listOnce(b.Context(), cache, user, store, Query{MaxCount: 1}))
	}
	collect := func() (cpuSeconds float64) {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
		metrics.Read(samples)
		return samples[0].Value.Float64()
	}
	start, end := collect(), 0.0
	for b.Loop() {
		end = collect()
	}
	b.ReportMetric(1000*(end-start)/float64(b.N), "cpu-ms/op")
	runtime.KeepAlive(cache)
}
