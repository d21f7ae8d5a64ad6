package storageclient

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// runLoad offers one request per millisecond, and returns how many were refused.
func runLoad(p *pipeline[struct{}], duration time.Duration) (refusedCount int) {
	for range duration / time.Millisecond {
		p.pacer.pendingCount.Add(1)
		pending, _, err := p.enqueue(0, func(payload []byte) []byte { return payload })
		if err != nil {
			refusedCount++
		}
		go func() {
			if err == nil {
				_ = pending.wait(context.Background()) // The pending count shows the outcome.
			}
			p.pacer.pendingCount.Add(-1)
		}()
		time.Sleep(time.Millisecond)
	}
	return refusedCount
}

func TestStalledPartitionHoldsFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recovered := make(chan struct{})
		p := &pipeline[struct{}]{limits: writeLimits, pacer: new(pacer)}
		p.send = func(ctx context.Context, _ *clientSession, _ []byte, _ int) (struct{}, error) {
			select {
			case <-recovered:
				return struct{}{}, nil
			case <-ctx.Done():
				return struct{}{}, errors.Join(wire.ErrUnavailable, ctx.Err())
			}
		}
		if refusedCount := runLoad(p, maxQueueDelay-time.Millisecond); refusedCount > 0 {
			t.Errorf("refused %d requests within the time of a failover, expected none", refusedCount)
		}
		for second := range 3 * requestTimeout / time.Second {
			if runLoad(p, time.Second); p.pacer.pendingCount.Load() > maxStalledRequests {
				t.Errorf("%d requests are pending in second %d of the stall, expected at most %d", p.pacer.pendingCount.Load(), second, maxStalledRequests)
			}
		}
		close(recovered)
		time.Sleep(maxPacingDelay)
		p.pacer.pendingCount.Add(maxStalledRequests) // Those of other partitions.
		if refusedCount := runLoad(p, 2*maxQueueDelay); refusedCount > 0 {
			t.Errorf("refused %d requests after the partition recovered, expected none", refusedCount)
		}
		time.Sleep(time.Second)
	})
}

func TestSlowPartitionRefusesOnlyItsExcessAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const measuredTime, maxPendingCount = 20 * time.Second, 300
		var requestTime, servedCount atomic.Int64
		requestTime.Store(int64(2 * time.Millisecond)) // The partition serves half of the load.
		disk := make(chan struct{}, 1)
		p := &pipeline[struct{}]{limits: writeLimits, pacer: new(pacer)}
		p.send = func(_ context.Context, _ *clientSession, _ []byte, requestCount int) (struct{}, error) {
			disk <- struct{}{}
			time.Sleep(time.Duration(int64(requestCount) * requestTime.Load()))
			servedCount.Add(int64(requestCount))
			return <-disk, nil
		}
		runLoad(p, 5*maxQueueDelay)
		servedCount.Store(0)
		for range measuredTime / time.Second {
			if runLoad(p, time.Second); p.pacer.pendingCount.Load() > maxPendingCount {
				t.Errorf("%d requests are pending, expected at most %d", p.pacer.pendingCount.Load(), maxPendingCount)
			}
		}
		if capacity := int64(measuredTime) / requestTime.Load(); servedCount.Load() < capacity*99/100 {
			t.Errorf("served %d requests, expected at least 99%% of %d", servedCount.Load(), capacity)
		}
		requestTime.Store(int64(time.Millisecond / 2))
		runLoad(p, 2*backlogRecoveryTime)
		disk <- struct{}{}
		time.AfterFunc(time.Second, func() { <-disk })
		if refusedCount := runLoad(p, 2*maxQueueDelay); refusedCount > 0 {
			t.Errorf("refused %d requests in a failover after the partition had recovered, expected none", refusedCount)
		}
		time.Sleep(time.Second)
	})
}
