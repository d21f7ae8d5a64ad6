package userdata

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRefusedWritesSharePacedExpiryPasses(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const writeCount = 32
		var pacer expiryPacer
		refuseWrites := func(user wire.StorageID, passDuration time.Duration, expectedPassCount, expectedSuccessCount int64) {
			t.Helper()
			var passCount, successCount atomic.Int64
			var writes sync.WaitGroup
			for range writeCount {
				writes.Go(func() {
					err := pacer.runPass(t.Context(), user, func() error { passCount.Add(1); time.Sleep(passDuration); return nil })
					if err == nil {
						successCount.Add(1)
					} else if !errors.Is(err, errExpiryPending) {
						t.Errorf("a write without a pass got %v, expected errExpiryPending", err)
					}
				})
				time.Sleep(time.Microsecond)
			}
			writes.Wait()
			if passes, successes := passCount.Load(), successCount.Load(); passes != expectedPassCount || successes != expectedSuccessCount {
				t.Errorf("%d passes served %d writes, expected %d and %d", passes, successes, expectedPassCount, expectedSuccessCount)
			}
		}
		// The first write starts a pass, and the others share the next. Two passes of a second exceed the credit.
		refuseWrites(wire.StorageID{1}, time.Second, 2, writeCount)
		refuseWrites(wire.StorageID{1}, time.Second, 0, 0)
		refuseWrites(wire.StorageID{2}, time.Second, 2, writeCount)
		time.Sleep(15 * time.Second) // The rest of the first user's pause is short enough to wait for.
		refuseWrites(wire.StorageID{1}, time.Second, 1, writeCount)
		time.Sleep(time.Minute)
	})
}

func TestFailedExpiryPassConfirmsNoRefusal(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var pacer expiryPacer
		var writes sync.WaitGroup
		for range 3 { // The last two share a pass.
			writes.Go(func() {
				err := pacer.runPass(t.Context(), wire.StorageID{1}, func() error { time.Sleep(time.Second); return wire.ErrUnavailable })
				if !errors.Is(err, wire.ErrUnavailable) && !errors.Is(err, errExpiryPending) {
					t.Errorf("error = %v, expected one that is sent as 503", err)
				}
			})
			time.Sleep(time.Microsecond)
		}
		writes.Wait()
		time.Sleep(time.Minute)
	})
}
