package keyclient

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestStalledLeaderGetsBoundedBatchesAndEveryLookupItsOwnResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchCount atomic.Int64
		resumed := make(chan struct{})
		queue := newLookupQueue(func(_ context.Context, batch []*lookup) error {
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

func TestBatchIsRepeatedUntilItsCallersCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		queue := newLookupQueue(func(ctx context.Context, _ []*lookup) error {
			attemptCount.Add(1)
			<-ctx.Done()
			return wire.ErrUnavailable
		})
		ctx, cancel := context.WithTimeout(t.Context(), lookupAttemptTimeout*5/2)
		defer cancel()
		_, err := queue.lookupKey(ctx, "halina")
		for range maxInFlightBatchCount {
			queue.inFlight <- struct{}{} // The last send waits until the batch has ended.
		}
		if !errors.Is(err, context.DeadlineExceeded) || attemptCount.Load() != 3 {
			t.Fatalf("error = %v after %d attempts, expected a timeout after 3", err, attemptCount.Load())
		}
	})
}
