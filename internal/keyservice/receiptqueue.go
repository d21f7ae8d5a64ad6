package keyservice

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
)

const (
	// receiptCoreDivisor limits the building of receipts to a share of the cores. The end
	// of a seal round wakes all waiting calls at once, and they would delay key lookups.
	receiptCoreDivisor = 4
	// maxQueuedReceiptsPerSlot is what one core builds in about receiptQueueTimeout if the log's hashes are not cached.
	maxQueuedReceiptsPerSlot = 8192
	// receiptQueueTimeout is far below the timeout of any caller, so that no receipt is built just before its call ends.
	receiptQueueTimeout = 2 * time.Second
)

// receiptQueue bounds the calls that build receipts, and the wait of the others.
// See journal/receipt-backlog-at-full-size.md.
type receiptQueue struct {
	// slots holds one element for each call that is building receipts.
	slots chan struct{}
	// queuedCount counts the receipts of the calls that wait for a slot.
	queuedCount atomic.Int64
}

func newReceiptQueue() *receiptQueue {
	return &receiptQueue{slots: make(chan struct{}, max(runtime.GOMAXPROCS(0)/receiptCoreDivisor, 1))}
}

// checkCapacity fails with wire.ErrOverloaded while the queue is full. It precedes all reads of a call.
func (q *receiptQueue) checkCapacity() error {
	if count, limit := q.queuedCount.Load(), int64(cap(q.slots))*maxQueuedReceiptsPerSlot; count >= limit {
		return fmt.Errorf("%d queued receipts, limit %d: %w", count, limit, wire.ErrOverloaded)
	}
	return nil
}

// acquireSlot fails with wire.ErrOverloaded after receiptQueueTimeout. After a success the caller must call releaseSlot.
func (q *receiptQueue) acquireSlot(ctx context.Context, receiptCount int) error {
	q.queuedCount.Add(int64(receiptCount))
	defer q.queuedCount.Add(-int64(receiptCount))
	select {
	case q.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return driver.NewCanceledError(ctx)
	case <-time.After(receiptQueueTimeout):
		return fmt.Errorf("no slot for %d receipts within %v: %w", receiptCount, receiptQueueTimeout, wire.ErrOverloaded)
	}
}

func (q *receiptQueue) releaseSlot() { <-q.slots }
