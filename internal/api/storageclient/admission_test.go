package storageclient

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// failoverTime is the longest stall that must cause no refusal.
const failoverTime = 2 * time.Second

// newModelRoute returns a route of client whose partition answers each batch of writes with serve.
func newModelRoute(client *Client, serve func(ctx context.Context, requestCount int) error) *route {
	r := newRoute(client, 0)
	client.routes.Store(wire.PartitionID(1), newRoute(client, 1)) // It shows that a stall is not shared.
	replaceWriteCalls(r, func(ctx context.Context, requestCount int) (writeReply, error) {
		return writeReply{}, serve(ctx, requestCount)
	})
	return r
}

// startWrite sends a write as Commit does, and adds a refusal to refusedCount.
func startWrite(r *route, user wire.StorageID, sizeBytes int, refusedCount *atomic.Int64) {
	r.client.pacer.pendingCount.Add(1)
	go func() {
		defer r.client.pacer.pendingCount.Add(-1)
		ticket, err := r.admitRequest(context.Background(), classWrite, user, sizeBytes, nil)
		if err != nil {
			refusedCount.Add(1)
			return
		}
		pending, _, _ := r.writes.enqueue(0, func(payload []byte) []byte { return payload }, nil) // It has no bytes to refuse.
		ticket.Release(pending.wait(context.Background()))
	}()
}

// runLoad offers one request per millisecond, each of another user, and returns how many were refused.
func runLoad(r *route, duration time.Duration) int64 {
	var refusedCount atomic.Int64
	for index := range duration / time.Millisecond {
		startWrite(r, wire.StorageID{byte(index), byte(index >> 8)}, 0, &refusedCount)
		time.Sleep(time.Millisecond)
	}
	return refusedCount.Load()
}

func TestStalledPartitionHoldsFewRequests(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		recovered := make(chan struct{})
		r := newModelRoute(new(Client), func(ctx context.Context, _ int) error {
			select {
			case <-recovered:
				return nil
			case <-ctx.Done():
				return errors.Join(wire.ErrUnavailable, ctx.Err())
			}
		})
		if refusedCount := runLoad(r, failoverTime-time.Millisecond); refusedCount > 0 {
			t.Errorf("refused %d requests within the time of a failover, expected none", refusedCount)
		}
		for second := range 3 * requestTimeout / time.Second {
			if runLoad(r, time.Second); r.client.pacer.pendingCount.Load() > maxUncontendedRequests {
				t.Errorf("%d requests are pending in second %d of the stall, expected at most %d", r.client.pacer.pendingCount.Load(), second, maxUncontendedRequests)
			}
		}
		close(recovered)
		time.Sleep(maxTickInterval)
		r.client.pacer.pendingCount.Add(maxUncontendedRequests + 1) // Those of other partitions.
		if refusedCount := runLoad(r, 2*failoverTime); refusedCount > 0 {
			t.Errorf("refused %d requests after the partition recovered, expected none", refusedCount)
		}
		time.Sleep(time.Second)
	})
}

func TestSlowPartitionRefusesOnlyItsExcessAtOnce(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const measuredTime, maxPendingCount = 20 * time.Second, 300
		var requestTime, servedCount atomic.Int64
		requestTime.Store(int64(2 * time.Millisecond)) // The partition serves half of the load.
		disk := make(chan struct{}, 1)
		r := newModelRoute(new(Client), func(_ context.Context, requestCount int) error {
			disk <- struct{}{}
			time.Sleep(time.Duration(int64(requestCount) * requestTime.Load()))
			servedCount.Add(int64(requestCount))
			<-disk
			return nil
		})
		runLoad(r, 5*failoverTime)
		servedCount.Store(0)
		for range measuredTime / time.Second {
			if runLoad(r, time.Second); r.client.pacer.pendingCount.Load() > maxPendingCount {
				t.Errorf("%d requests are pending, expected at most %d", r.client.pacer.pendingCount.Load(), maxPendingCount)
			}
		}
		if capacity := int64(measuredTime) / requestTime.Load(); servedCount.Load() < capacity*99/100 {
			t.Errorf("served %d requests, expected at least 99%% of %d", servedCount.Load(), capacity)
		}
		requestTime.Store(int64(time.Millisecond / 2))
		runLoad(r, 2*time.Second)
		disk <- struct{}{}
		time.AfterFunc(time.Second, func() { <-disk })
		if refusedCount := runLoad(r, 2*failoverTime); refusedCount > 0 {
			t.Errorf("refused %d requests in a failover after the partition had recovered, expected none", refusedCount)
		}
		time.Sleep(time.Second)
	})
}

// newDiskRoute returns a route whose partition needs requestTime for each request.
func newDiskRoute(client *Client, requestTime time.Duration) *route {
	disk := make(chan struct{}, 1)
	return newModelRoute(client, func(_ context.Context, requestCount int) error {
		disk <- struct{}{}
		time.Sleep(time.Duration(requestCount) * requestTime)
		<-disk
		return nil
	})
}

// With so few connections, no request ever waits at the partition for as long as a failover.
func TestSlowPartitionLeavesConnectionsForTheOthers(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const connectionCount = 800
		client := new(Client)
		slow := newDiskRoute(client, 2*time.Millisecond)
		for step := range 10_000 {
			pendingCount := client.pacer.pendingCount.Load()
			if pendingCount < connectionCount {
				startWrite(slow, wire.StorageID{byte(step), byte(step >> 8)}, 0, new(atomic.Int64))
			}
			if step >= 5000 && pendingCount > connectionCount/4 {
				t.Errorf("the slow partition holds %d of %d connections after %d ms", pendingCount, connectionCount, step)
				break
			}
			time.Sleep(time.Millisecond)
		}
		time.Sleep(requestTimeout)
	})
}

// The abusive user sends as many requests as the others together, but much larger ones.
func TestLargeWritesOfOneUserCauseNoRefusalOfOthers(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		r := newDiskRoute(new(Client), 700*time.Microsecond)
		abusive, costs := wire.StorageID{0, 0, 1}, &r.client.userCosts[classWrite]
		var abusiveRefusalCount, otherRefusalCount atomic.Int64
		for step := range 15_000 {
			if step == 5000 { // The overload has settled.
				otherRefusalCount.Store(0)
			}
			startWrite(r, abusive, 32<<10, &abusiveRefusalCount)
			if other := (wire.StorageID{byte(step)}); costs.GetCounter(string(other[:])) != costs.GetCounter(string(abusive[:])) {
				startWrite(r, other, 0, &otherRefusalCount)
			}
			time.Sleep(time.Millisecond)
		}
		if abusiveRefusalCount.Load() == 0 || otherRefusalCount.Load() > 0 {
			t.Errorf("refused %d writes of the abusive user and %d of others, expected only the former", abusiveRefusalCount.Load(), otherRefusalCount.Load())
		}
		time.Sleep(requestTimeout)
	})
}
