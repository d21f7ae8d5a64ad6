package keyclient

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

func TestStalledLeaderGetsBoundedBatchesAndEveryLookupItsOwnResult(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var batchCount atomic.Int64
		resumed := make(chan struct{})
		queue := newLookupQueue(func(_ context.Context, batch []*lookup, _ bool) error {
			batchCount.Add(1)
			<-resumed
			for _, request := range batch {
				index, err := strconv.Atoi(request.userID)
				request.deliverResult(KeyInfo{Position: keyapi.FeedPosition(index)}, err)
			}
			return nil
		})
		var callers sync.WaitGroup
		for index := range 2 * maxInFlightBatchCount * maxLookupBatchCount {
			callers.Go(func() {
				if info, err := queue.lookupKey(t.Context(), strconv.Itoa(index)); err != nil || info.Position != keyapi.FeedPosition(index) {
					t.Errorf("lookup %d has position %d and error %v", index, info.Position, err)
				}
			})
		}
		if synctest.Wait(); batchCount.Load() > maxInFlightBatchCount {
			t.Errorf("%d batches are in flight, expected at most %d", batchCount.Load(), maxInFlightBatchCount)
		}
		close(resumed)
		callers.Wait()
	})
}

// delayedLeader answers each batch and each hedge after a delay.
type delayedLeader struct {
	delay, hedgeDelay atomic.Int64
	hedgeCount        atomic.Int64
}

func (l *delayedLeader) setDelays(delay, hedgeDelay time.Duration) {
	l.delay.Store(int64(delay))
	l.hedgeDelay.Store(int64(hedgeDelay))
}

func (l *delayedLeader) sendBatch(ctx context.Context, batch []*lookup, isHedge bool) error {
	delay := l.delay.Load()
	if isHedge {
		l.hedgeCount.Add(1)
		delay = l.hedgeDelay.Load()
	}
	if err := wait.Sleep(ctx, time.Duration(delay)); err != nil {
		return wire.ErrUnavailable
	}
	for _, request := range batch {
		request.deliverResult(KeyInfo{}, nil)
	}
	return nil
}

// runWithLeader passes a function that looks up one key and returns how long that took.
func runWithLeader(t *testing.T, test func(t *testing.T, leader *delayedLeader, lookUpKey func() (time.Duration, error))) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var leader delayedLeader
		queue := newLookupQueue(leader.sendBatch)
		test(t, &leader, func() (time.Duration, error) {
			startedAt := time.Now()
			_, err := queue.lookupKey(t.Context(), "halina")
			return time.Since(startedAt), err
		})
		if time.Sleep(2 * maxLookupTimeout); len(queue.inFlight) > 0 {
			t.Errorf("%d batches outlive their callers", len(queue.inFlight))
		}
	})
}

func TestLookupFailsWithinASecondWithoutALeader(t *testing.T) {
	runWithLeader(t, func(t *testing.T, leader *delayedLeader, lookUpKey func() (time.Duration, error)) {
		leader.setDelays(time.Hour, time.Hour)
		for range 50 {
			if duration, err := lookUpKey(); duration >= time.Second || !errors.Is(err, wire.ErrUnavailable) {
				t.Fatalf("error = %v after %s, expected %v within 1 s", err, duration, wire.ErrUnavailable)
			}
		}
	})
}

func TestLookupTimeoutFollowsASlowLeader(t *testing.T) {
	runWithLeader(t, func(t *testing.T, leader *delayedLeader, lookUpKey func() (time.Duration, error)) {
		leader.setDelays(2*time.Second, 2*time.Second)
		for startedAt := time.Now(); time.Since(startedAt) < time.Minute; {
			isMeasured := time.Since(startedAt) > 2*time.Second+recentRoundTripCount*minLookupTimeout
			if _, err := lookUpKey(); err != nil && isMeasured {
				t.Fatalf("lookup after %s: %v", time.Since(startedAt), err)
			}
		}
	})
}

func TestLateBatchesAreHedgedWithinTheBudget(t *testing.T) {
	runWithLeader(t, func(t *testing.T, leader *delayedLeader, lookUpKey func() (time.Duration, error)) {
		const lookupCount, stall = 1000, 200 * time.Millisecond
		leader.setDelays(stall, time.Millisecond)
		if duration, err := lookUpKey(); err != nil || duration > 2*minHedgeDelay {
			t.Fatalf("error = %v after %s, expected the answer of the hedge", err, duration)
		}
		for index := range lookupCount {
			leader.setDelays(time.Millisecond, stall)
			if index%10 == 0 {
				leader.setDelays(stall, stall)
			}
			testutil.RequireValue(lookUpKey())
		}
		const minCount = lookupCount / batchesPerHedge
		if count := leader.hedgeCount.Load(); count < minCount || count > minCount+maxHedgeBurstCount {
			t.Fatalf("hedgeCount = %d, expected %d to %d", count, minCount, minCount+maxHedgeBurstCount)
		}
	})
}

// The latency is that of a gateway which is descheduled for most of the time. A smaller window does not lower it.
func TestDescheduledGatewayRefusesNoLookupOfAClosedLoop(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const connectionCount, pause, period, retryDelay = 1000, 190 * time.Millisecond, 200 * time.Millisecond, 200 * time.Millisecond
		var refusedCount atomic.Int64
		startedAt := time.Now()
		queue := newLookupQueue(func(_ context.Context, batch []*lookup, _ bool) error {
			time.Sleep(5 * time.Millisecond)
			if elapsed := time.Since(startedAt); elapsed > time.Second {
				time.Sleep(pause - elapsed%period)
			}
			for _, request := range batch {
				request.deliverResult(KeyInfo{}, nil)
			}
			return nil
		})
		var connections sync.WaitGroup
		for range connectionCount {
			connections.Go(func() {
				for time.Since(startedAt) < 20*time.Second {
					if _, err := queue.lookupKey(t.Context(), "halina"); err != nil {
						refusedCount.Add(1)
						time.Sleep(retryDelay)
					}
				}
			})
		}
		if connections.Wait(); refusedCount.Load() > 0 {
			t.Errorf("refused %d lookups, expected none", refusedCount.Load())
		}
		time.Sleep(time.Second)
	})
}
