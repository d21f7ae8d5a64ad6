package keyclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// maxLookupBatchCount is small because the leader answers a batch on one core.
	maxLookupBatchCount   = 256
	maxInFlightBatchCount = 16
	maxQueuedLookupCount  = 1 << 16
	// Batches that are not full are spaced by the mean round trip divided by
	// batchesPerRoundTrip, so a busy leader or network gets fewer and larger ones
	// (journal/key-lookups.md).
	batchesPerRoundTrip    = 4
	minBatchInterval       = time.Millisecond
	maxBatchInterval       = 4 * time.Millisecond
	averagedRoundTripCount = 8
	// lookupAttemptTimeout bounds how long a batch outlives its callers.
	lookupAttemptTimeout = time.Second
)

type lookup struct {
	userID string
	// isClaimed is set by whichever comes first: the result or the cancellation.
	isClaimed atomic.Bool
	done      chan struct{}
	info      KeyInfo
	err       error
}

func (l *lookup) isFinished() bool { return l.isClaimed.Load() }

func (l *lookup) deliverResult(info KeyInfo, err error) {
	if l.isClaimed.Swap(true) {
		info.Key.Destroy()
		return
	}
	l.info, l.err = info, err
	close(l.done)
}

// lookupQueue combines concurrent lookups into batches.
type lookupQueue struct {
	// sendBatch delivers a result to every lookup of batch, or returns an error.
	sendBatch func(ctx context.Context, batch []*lookup) error
	// inFlight holds one element for each batch that is being sent.
	inFlight chan struct{}
	// batchFilled ends the dispatcher's delay.
	batchFilled chan struct{}

	mutex         sync.Mutex
	waiting       []*lookup
	isDispatching bool
	nextBatchAt   time.Time
	meanRoundTrip time.Duration
}

func newLookupQueue(sendBatch func(context.Context, []*lookup) error) *lookupQueue {
	return &lookupQueue{sendBatch: sendBatch, inFlight: make(chan struct{}, maxInFlightBatchCount), batchFilled: make(chan struct{}, 1)}
}

// lookupKey adds userID to the next batch and waits for its result.
func (q *lookupQueue) lookupKey(ctx context.Context, userID string) (KeyInfo, error) {
	request := &lookup{userID: userID, done: make(chan struct{})}
	if err := q.enqueueLookup(request); err != nil {
		return KeyInfo{}, err
	}
	select {
	case <-request.done:
	case <-ctx.Done():
		if !request.isClaimed.Swap(true) {
			return KeyInfo{}, fmt.Errorf("look up key: %w: %w", ctx.Err(), wire.ErrUnavailable)
		}
		<-request.done
	}
	return request.info, request.err
}

func (q *lookupQueue) enqueueLookup(request *lookup) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) >= maxQueuedLookupCount {
		return fmt.Errorf("lookup queue at limit %d: %w", maxQueuedLookupCount, wire.ErrOverloaded)
	}
	q.waiting = append(q.waiting, request)
	if len(q.waiting) == maxLookupBatchCount && len(q.batchFilled) == 0 {
		q.batchFilled <- struct{}{}
	}
	if !q.isDispatching {
		q.isDispatching = true
		go q.dispatchBatches()
	}
	return nil
}

// dispatchBatches runs until no lookup is waiting.
func (q *lookupQueue) dispatchBatches() {
	for {
		select {
		case <-time.After(q.getBatchDelay()):
		case <-q.batchFilled:
		}
		q.inFlight <- struct{}{}
		batch, hasMore := q.takeBatch()
		if !hasMore {
			q.completeBatch(batch)
			return
		}
		go q.completeBatch(batch)
	}
}

func (q *lookupQueue) getBatchDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) >= maxLookupBatchCount {
		return 0
	}
	return time.Until(q.nextBatchAt)
}

func (q *lookupQueue) takeBatch() (batch []*lookup, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.waiting), maxLookupBatchCount)
	batch, q.waiting = q.waiting[:count:count], q.waiting[count:]
	q.isDispatching = len(q.waiting) > 0
	q.nextBatchAt = time.Now().Add(min(max(q.meanRoundTrip/batchesPerRoundTrip, minBatchInterval), maxBatchInterval))
	return batch, q.isDispatching
}

// completeBatch sends batch until each lookup has a result or is canceled.
func (q *lookupQueue) completeBatch(batch []*lookup) {
	defer func() { <-q.inFlight }()
	for {
		if batch = slices.DeleteFunc(batch, (*lookup).isFinished); len(batch) == 0 {
			return
		}
		q.attemptBatch(batch)
	}
}

func (q *lookupQueue) attemptBatch(batch []*lookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupAttemptTimeout)
	defer cancel()
	sentAt := time.Now()
	if err := q.sendBatch(ctx, batch); err != nil && ctx.Err() == nil {
		for _, request := range batch {
			request.deliverResult(KeyInfo{}, err)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.meanRoundTrip += (time.Since(sentAt) - q.meanRoundTrip) / averagedRoundTripCount
}
