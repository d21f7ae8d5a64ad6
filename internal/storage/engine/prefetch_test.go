package engine

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUpdateReadsNoFileAfterAPrefetch(t *testing.T) {
	const userCount, notesPerUser = 32, 1000
	var readCount atomic.Int64
	f := openFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
			time.Sleep(time.Millisecond)
		}
		return nil
	})), newMemoryLog())
	for number := range userCount * notesPerUser {
		f.put(newUser(number%userCount), newKey(number), []byte("note"))
	}
	countReadsOfUpdate := func() int64 {
		readCount.Store(0)
		started := time.Now()
		f.update(func(transaction Transaction, _ uint64) {
			for number := range userCount {
				testutil.RequireValue(transaction.Get(newUser(number), newKey(number)))
			}
		})
		t.Logf("the update took %s and %d reads", time.Since(started), readCount.Load())
		return readCount.Load()
	}
	f.reopenEngine()
	coldCount := countReadsOfUpdate()
	f.reopenEngine()
	for number := range userCount {
		f.engine.PrefetchIndex(KindRecord, newUser(number), newKey(number))
	}
	testutil.RequireNoError(t, f.engine.indexPrefetches.Wait())
	if prefetchedCount := countReadsOfUpdate(); coldCount < userCount/2 || prefetchedCount > 0 {
		t.Errorf("the update made %d reads after a prefetch and %d without, expected none and about %d", prefetchedCount, coldCount, userCount)
	}
}
