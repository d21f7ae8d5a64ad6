package storageclient

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A partition is stalled once a request has waited for maxQueueDelay, which is
	// longer than a failover.
	maxQueueDelay = 2 * time.Second
	// Stalled partitions take no requests while maxStalledRequests are pending in
	// the whole client. They would occupy the connections and the admission slots
	// that the users of other partitions need.
	maxStalledRequests = 512
	// minBacklogDelay is the initial backlog.maxDelay, and backlogRecoveryTime the time
	// without a refusal that ends a backlog.
	minBacklogDelay     = 25 * time.Millisecond
	backlogRecoveryTime = time.Second
)

var errStalled = fmt.Errorf("the partition has left requests unanswered for %s: %w", maxQueueDelay, wire.ErrOverloaded)

// backlog limits the queue of a partition that has stalled, so that a slow partition
// stays busy and its excess is refused at once.
type backlog struct {
	// maxDelay is the age of the oldest unsent batch from which requests are refused. It is zero without a backlog.
	maxDelay  time.Duration
	refusedAt time.Time
	// hasDrained means that the partition has had no queue at some time since refusedAt.
	hasDrained bool
	// minLatency is that of the partition's quickest answer.
	minLatency time.Duration
}

func (b *backlog) restartLimit() {
	b.maxDelay, b.refusedAt, b.hasDrained = minBacklogDelay, time.Now(), false
}

func (b *backlog) refuseIfExceeded(oldestUnsent time.Time) error {
	if b.maxDelay == 0 {
		return nil
	}
	switch now := time.Now(); {
	case now.Sub(b.refusedAt) > backlogRecoveryTime:
		b.maxDelay = 0
	case now.Sub(oldestUnsent) > b.maxDelay:
		b.refusedAt, b.hasDrained = now, false
		return errStalled
	}
	return nil
}

// observeAnswer doubles maxDelay if a quick answer shows that refusals left the partition idle.
func (b *backlog) observeAnswer(createdAt time.Time) {
	latency := time.Since(createdAt)
	b.minLatency = min(cmp.Or(b.minLatency, latency), latency)
	if !b.hasDrained && latency < 2*b.minLatency+minBacklogDelay {
		b.maxDelay, b.hasDrained = 2*b.maxDelay, true
	}
}

// refuseIfStalled fails the batches that were never sent, and returns the same
// error. Those in flight go on. It requires the pipeline's mutex.
func (p *pipeline[Reply]) refuseIfStalled() error {
	isWaiting := p.senderCount > 0 && !p.waitingSince.IsZero()
	if p.pacer.pendingCount.Load() < maxStalledRequests || !isWaiting || time.Since(p.waitingSince) < maxQueueDelay {
		if len(p.queue) == 0 {
			return nil
		}
		return p.backlog.refuseIfExceeded(p.queue[0].createdAt)
	}
	p.backlog.restartLimit()
	for _, unsent := range p.queue {
		unsent.err = errStalled
		unsent.finish()
		payloadPool.Put(unsent.payload)
	}
	p.queue, p.queuedBytes = nil, 0
	return errStalled
}

// checkStall is refuseIfStalled for a request that is not batched.
func (p *pipeline[Reply]) checkStall() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.refuseIfStalled()
}

// observeOutcome restarts the wait if the partition has answered.
func (p *pipeline[Reply]) observeOutcome(sent *batch[Reply]) {
	if errors.Is(sent.err, wire.ErrUnavailable) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.backlog.observeAnswer(sent.createdAt)
	if time.Since(sent.createdAt) > maxQueueDelay && p.pacer.pendingCount.Load() >= maxStalledRequests {
		p.backlog.restartLimit() // Most of a slow partition's queue is in the batches in flight.
	}
	p.waitingSince = time.Time{}
	if len(p.queue) > 0 {
		p.waitingSince = p.queue[0].createdAt
	}
}
