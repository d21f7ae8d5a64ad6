package driver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// frozenScheduler waits for a single event, and lets no time pass.
type frozenScheduler struct{ Scheduler }

func (frozenScheduler) GetMonotonicTime() time.Duration { return 0 }

func (frozenScheduler) Wait(ctx context.Context, _ time.Duration, events ...<-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-events[0]:
	}
	return ctx.Err() == nil
}

func TestEpochWakesOnlyTheNextRequests(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const requestCount = 1000
		replica := &Replica{Environment: Environment{Scheduler: frozenScheduler{}}, ControlChanged: new(Signal)}
		var backlog pacing.RemovalBacklog
		var unremovedCount, attemptCount, admittedCount atomic.Int64
		countUnremoved := func() int {
			attemptCount.Add(1)
			return int(unremovedCount.Load())
		}
		commitEpoch := func(remainingCount int64) {
			attemptCount.Store(0)
			unremovedCount.Store(remainingCount)
			replica.ControlChanged.Broadcast()
			synctest.Wait()
		}
		commitEpoch(pacing.MaxUnremovedCount)
		for index := range requestCount {
			reservation := backlog.Enqueue([]int{100, 1}[index%2])
			go func() {
				defer reservation.Release()
				if replica.waitForAdmission(t.Context(), reservation, countUnremoved) == nil {
					admittedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		if commitEpoch(pacing.MaxUnremovedCount); attemptCount.Load() != 2 {
			t.Errorf("an epoch woke %d requests, expected 2", attemptCount.Load())
		}
		if commitEpoch(pacing.MaxUnremovedCount / 2); admittedCount.Load() != requestCount/2 {
			t.Errorf("admittedCount = %d, expected the %d requests for a single user", admittedCount.Load(), requestCount/2)
		}
		if commitEpoch(0); admittedCount.Load() <= requestCount/2+1 {
			t.Errorf("admittedCount = %d, expected that one epoch admits several batches", admittedCount.Load())
		}
	})
}
