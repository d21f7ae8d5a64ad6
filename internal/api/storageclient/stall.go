package storageclient

import (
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
)

var errStalled = fmt.Errorf("the partition has left requests unanswered for %s: %w", maxQueueDelay, wire.ErrOverloaded)

// refuseIfStalled fails the batches that were never sent, and returns the same
// error. Those in flight go on, and the first answer ends the stall. It requires
// the pipeline's mutex.
func (p *pipeline[Reply]) refuseIfStalled() error {
	if p.pacer.pendingCount.Load() < maxStalledRequests || p.senderCount == 0 || p.waitingSince.IsZero() || time.Since(p.waitingSince) < maxQueueDelay {
		return nil
	}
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
func (p *pipeline[Reply]) observeOutcome(err error) {
	if errors.Is(err, wire.ErrUnavailable) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waitingSince = (time.Time{}); len(p.queue) > 0 {
		p.waitingSince = p.queue[0].createdAt
	}
}
