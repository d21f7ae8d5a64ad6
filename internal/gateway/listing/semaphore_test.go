package listing

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/progress"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestListingsThatWaitForLongScansDoNotStall(t *testing.T) {
	t.Run("progress between pages", func(t *testing.T) { testLongScans(t, 0) })
	t.Run("progress within pages", func(t *testing.T) { testLongScans(t, 15) })
}

// testLongScans lists from a slowSource.
func testLongScans(t *testing.T, readsPerPage int) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const nameCount, listingsPerUser = 30, 2
		cache, store := NewCache(1<<20), newModelStore(1)
		for index := range nameCount {
			store.addName(fmt.Sprint(index))
		}
		store.beforeScan = func() error {
			time.Sleep(time.Second)
			return nil
		}
		source := slowSource{store, readsPerPage}
		var listings sync.WaitGroup
		for index := range listingsPerUser * (maxConcurrentBuilds + 1) {
			listings.Go(func() {
				ctx, cancel := progress.WithStallTimeout(t.Context(), 10*time.Second)
				defer cancel()
				page, err := cache.GetIndex(wire.StorageID{byte(index / listingsPerUser)}, ViewObjects).List(ctx, source, Query{MaxCount: nameCount})
				if err != nil || ctx.Err() != nil || page.GetEntryCount() != nameCount {
					t.Errorf("listing %d: %d entries, error %v, context error %v", index, page.GetEntryCount(), err, ctx.Err())
				}
			})
		}
		listings.Wait()
	})
}

// slowSource reports progress after each of readsPerPage reads of 1 s.
type slowSource struct {
	*modelStore
	readsPerPage int
}

func (s slowSource) ScanBatches(ctx context.Context, since storageapi.PartitionPosition, keyPrefixes []storageapi.KeyPrefix) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		s.modelStore.ScanBatches(ctx, since, keyPrefixes)(func(batch Batch, err error) bool {
			for range s.readsPerPage {
				time.Sleep(time.Second)
				progress.Report(ctx)
			}
			return yield(batch, err)
		})
	}
}
