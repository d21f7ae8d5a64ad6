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
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// stalledSource is a partition that fails after the first page of a scan.
type stalledSource struct{ *modelStore }

func (s stalledSource) ScanBatches(ctx context.Context, since storageapi.PartitionPosition, keyPrefixes []storageapi.KeyPrefix) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		if yield(s.scanPage(since, keyPrefixes, new(string))) {
			<-ctx.Done()
			yield(Batch{}, ctx.Err())
		}
	}
}

func TestStalledScansDoNotBlockTheListingsOfOtherUsers(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const nameCount = 30
		cache, store := NewCache(1<<20), newModelStore(1)
		for index := range nameCount {
			store.addName(fmt.Sprint(index))
		}
		listUser := func(userIndex int, source Source) error {
			ctx, cancel := progress.WithStallTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := listOnce(ctx, cache, wire.StorageID{byte(userIndex)}, source, Query{MaxCount: nameCount})
			return err
		}
		var listings sync.WaitGroup
		defer listings.Wait()
		for index := range maxConcurrentBuilds {
			listings.Go(func() { _ = listUser(index, stalledSource{store}) }) // It times out.
		}
		time.Sleep(2 * time.Second)
		startedAt := time.Now()
		testutil.RequireNoError(t, listUser(maxConcurrentBuilds, store))
		if delay := time.Since(startedAt); delay > 0 {
			t.Errorf("the listing of a healthy partition took %s, expected no delay", delay)
		}
	})
}
