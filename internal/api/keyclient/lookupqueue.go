package keyclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// maxLookupBatchCount is small because the leader answers a batch on one core.
	maxLookupBatchCount   = 256
	maxInFlightBatchCount = 16
	maxQueuedLookupCount  = 1 << 16
	// A smaller window than minLookupWindow would not lower the latency of so few batches. It would shrink
	// to one lookup if the latency were the gateway's own, and then refuse nearly all of them.
	minLookupWindow = 4 * maxLookupBatchCount
	// Admission limits nothing while at most maxUncontendedLookupCount lookups are pending.
	maxUncontendedLookupCount = 512
)

var errLeaderSilent = fmt.Errorf("no key leader answers lookups: %w", wire.ErrUnavailable)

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

// batchSender delivers a result to every lookup of batch, or returns an error. A hedge should take another path.
type batchSender func(ctx context.Context, batch []*lookup, isHedge bool) error

// lookupQueue combines concurrent lookups into batches.
type lookupQueue struct {
	sendBatch batchSender
	admission *admission.Queue
	// pendingCount is the number of calls of lookupKey.
	pendingCount atomic.Int32
	// inFlight holds one element for each batch that is being sent.
	inFlight chan struct{}
	// batchFilled ends the dispatcher's delay.
	batchFilled chan struct{}

	mutex         sync.Mutex
	waiting       []*lookup
	isDispatching bool
	nextBatchAt   time.Time
	timing        lookupTiming
}

func newLookupQueue(sendBatch batchSender) *lookupQueue {
	q := &lookupQueue{sendBatch: sendBatch, inFlight: make(chan struct{}, maxInFlightBatchCount), batchFilled: make(chan struct{}, 1)}
	q.admission = admission.NewQueue(admission.Config{
		MinWindow: minLookupWindow, IsContended: func() bool { return q.pendingCount.Load() > maxUncontendedLookupCount },
	})
	return q
}

// lookupKey adds userID to the next batch and waits for its result.
func (q *lookupQueue) lookupKey(ctx context.Context, userID string) (_ KeyInfo, err error) {
	q.pendingCount.Add(1)
	defer q.pendingCount.Add(-1)
	ticket, err := q.admission.Admit(ctx, nil, 1)
	if err != nil {
		return KeyInfo{}, fmt.Errorf("look up key: %w", err)
	}
	defer func() { ticket.Release(err) }()
	request := &lookup{userID: userID, done: make(chan struct{})}
	if err := q.enqueueLookup(request); err != nil {
		return KeyInfo{}, err
	}
	for startedAt, timer := time.Now(), time.NewTimer(minLookupTimeout); ; {
		select {
		case <-request.done:
			timer.Stop()
			return request.info, request.err
		case <-ctx.Done():
			request.deliverResult(KeyInfo{}, fmt.Errorf("look up key: %w: %w", ctx.Err(), wire.ErrUnavailable))
		case <-timer.C:
			if remaining := time.Until(q.getTiming().getDeadline(startedAt)); remaining > 0 {
				timer.Reset(remaining)
			} else {
				request.deliverResult(KeyInfo{}, errLeaderSilent)
			}
		}
	}
}

func (q *lookupQueue) getTiming() *lookupTiming {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return new(q.timing)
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
	q.nextBatchAt = time.Now().Add(q.timing.getBatchInterval())
	return batch, q.isDispatching
}

// completeBatch sends batch until each lookup has a result or is canceled.
func (q *lookupQueue) completeBatch(batch []*lookup) {
	defer func() { <-q.inFlight }()
	for {
		// A hedge of the previous attempt may still read batch.
		if batch = slices.DeleteFunc(slices.Clone(batch), (*lookup).isFinished); len(batch) == 0 {
			return
		}
		q.attemptBatch(batch)
	}
}

// attemptBatch sends batch, and sends it again if the answer is late. The first answer ends both calls.
func (q *lookupQueue) attemptBatch(batch []*lookup) {
	ctx, cancel := context.WithTimeout(context.Background(), maxLookupTimeout)
	defer cancel()
	sentAt := time.Now()
	hedge := time.AfterFunc(q.getTiming().getHedgeDelay(), func() {
		if q.takeHedge() && q.sendBatch(ctx, batch, true) == nil {
			cancel()
		}
	})
	defer hedge.Stop()
	err := q.sendBatch(ctx, batch, false)
	if err == nil || errors.Is(ctx.Err(), context.Canceled) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.timing.recordAnswer(sentAt)
	} else if ctx.Err() == nil {
		for _, request := range batch {
			request.deliverResult(KeyInfo{}, err)
		}
	}
}

func (q *lookupQueue) takeHedge() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.timing.takeHedge()
}
