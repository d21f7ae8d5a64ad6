package listing

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

func TestListingsThatWaitForLongScansDoNotStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameCount, listingsPerUser = 30, 2
		cache, store := NewCache(1<<20), newModelStore(1)
		for index := range nameCount {
			store.addName(fmt.Sprint(index))
		}
		store.beforeScan = func() error {
			time.Sleep(time.Second)
			return nil
		}
		var listings sync.WaitGroup
		for index := range listingsPerUser * (maxConcurrentBuilds + 1) {
			listings.Go(func() {
				ctx, cancel := progress.WithStallTimeout(t.Context(), 10*time.Second)
				defer cancel()
				page, err := cache.GetIndex(wire.StorageID{byte(index / listingsPerUser)}, ViewObjects).List(ctx, store.scanPages, Query{MaxCount: nameCount})
				if err != nil || ctx.Err() != nil || len(page.Entries) != nameCount {
					t.Errorf("listing %d: %d entries, error %v, context error %v", index, len(page.Entries), err, ctx.Err())
				}
			})
		}
		listings.Wait()
	})
}
