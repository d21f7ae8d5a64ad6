package userdata

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRefusedWritesSharePacedExpiryPasses(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var pacer expiryPacer
		var passCount, successCount atomic.Int64
		refuseWrites := func(user wire.StorageID, expectedPassCount, expectedSuccessCount int64) {
			t.Helper()
			var writes sync.WaitGroup
			for range 32 {
				writes.Go(func() {
					if pacer.runPass(t.Context(), user, func() error { passCount.Add(1); time.Sleep(time.Second); return nil }) {
						successCount.Add(1)
					}
				})
			}
			writes.Wait()
			if passes, successes := passCount.Swap(0), successCount.Swap(0); passes != expectedPassCount || successes != expectedSuccessCount {
				t.Errorf("%d passes served %d writes, expected %d and %d", passes, successes, expectedPassCount, expectedSuccessCount)
			}
		}
		refuseWrites(wire.StorageID{1}, 1, 32)
		refuseWrites(wire.StorageID{1}, 0, 0)
		refuseWrites(wire.StorageID{2}, 1, 32)
		time.Sleep(expiryPauseFactor * time.Second)
		refuseWrites(wire.StorageID{1}, 1, 32)
		time.Sleep(time.Minute)
	})
}
