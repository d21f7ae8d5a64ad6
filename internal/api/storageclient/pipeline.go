package storageclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/steps"
)

const (
	// maxBatchBytes closes a batch, unless a single request is larger.
	maxBatchBytes = 512 << 10
	// maxQueuedBytes bounds the requests that wait in one pipeline.
	maxQueuedBytes = 64 << 20
	// cancellationDelay is the age from which the requests of a batch also watch
	// their contexts. Waiting on two channels costs three times as much as on one.
	cancellationDelay = 50 * time.Millisecond
)

var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// pipelineLimits tune a pipeline.
type pipelineLimits struct {
	// headerBytes are reserved at the start of each payload.
	headerBytes        int
	maxBatchRequests   int
	maxBatchesInFlight int
}

// batch is a group of requests that share one call, one timer and one wake-up.
type batch[Reply any] struct {
	payload      *[]byte
	requestCount int
	createdAt    time.Time
	// resumers are resumed once isDone is set.
	resumers []steps.Resumer
	isDone   atomic.Bool

	// doneOrSlow is closed after done, or earlier by slowTimer.
	done, doneOrSlow chan struct{}
	slowTimer        *time.Timer
	isSlow           bool
	reply            Reply
	err              error
}

// pipeline batches the requests to one partition. A request is sent at once if
// a sender is idle and the client is not busy, and otherwise joins the next batch, so batches grow with
// the load and cost a lone request nothing.
type pipeline[Reply any] struct {
	route    *route
	limits   pipelineLimits
	protocol batchProtocol[Reply]
	// startBatch is batchSender.startBatch, except in tests.
	startBatch func(*batchSender[Reply], *transport.FlushGroup, *batch[Reply])

	mutex         sync.Mutex
	queue         []*batch[Reply]
	queuedBytes   int
	idleSenders   []*batchSender[Reply]
	inFlightCount int
	// lastRequestCount is the size of the batch that left the queue last.
	lastRequestCount int
	// awaitsTick means that the pacer will call sendAtTick.
	awaitsTick bool
}

func (p *pipeline[Reply]) initialize(r *route, limits pipelineLimits, protocol batchProtocol[Reply]) {
	p.route, p.limits, p.protocol, p.startBatch = r, limits, protocol, (*batchSender[Reply]).startBatch
}

// enqueue adds the request that encode appends, of about sizeBytes, and returns
// its batch and its index there. resumer may be nil.
func (p *pipeline[Reply]) enqueue(sizeBytes int, encode func([]byte) []byte, resumer steps.Resumer) (*batch[Reply], int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queuedBytes >= maxQueuedBytes {
		return nil, 0, fmt.Errorf("partition queue at limit of %d bytes: %w", maxQueuedBytes, wire.ErrOverloaded)
	}
	open := p.getOpenBatch(sizeBytes)
	p.queuedBytes -= len(*open.payload)
	*open.payload = encode(*open.payload)
	p.queuedBytes += len(*open.payload)
	open.requestCount++
	if resumer != nil {
		if open.resumers == nil {
			open.resumers = make([]steps.Resumer, 0, p.lastRequestCount+1)
		}
		open.resumers = append(open.resumers, resumer)
	}
	return open, open.requestCount - 1, nil
}

func (p *pipeline[Reply]) getOpenBatch(sizeBytes int) *batch[Reply] {
	if len(p.queue) > 0 {
		last := p.queue[len(p.queue)-1]
		if last.requestCount < p.limits.maxBatchRequests && len(*last.payload)+sizeBytes <= maxBatchBytes {
			return last
		}
	}
	open := newBatch[Reply]()
	*open.payload = append((*open.payload)[:0], make([]byte, p.limits.headerBytes)...)
	p.queue = append(p.queue, open)
	p.queuedBytes += p.limits.headerBytes
	p.requestSendLocked()
	return open
}

// removeOldestBatch requires the pipeline's mutex.
func (p *pipeline[Reply]) removeOldestBatch() *batch[Reply] {
	oldest := p.queue[0]
	p.queue = slices.Delete(p.queue, 0, 1)
	p.queuedBytes -= len(*oldest.payload)
	p.lastRequestCount = oldest.requestCount
	return oldest
}

func newBatch[Reply any]() *batch[Reply] {
	b := &batch[Reply]{
		payload: payloadPool.Get().(*[]byte), createdAt: time.Now(),
		done: make(chan struct{}), doneOrSlow: make(chan struct{}),
	}
	b.slowTimer = time.AfterFunc(cancellationDelay, func() {
		b.isSlow = true
		close(b.doneOrSlow)
	})
	return b
}

func (b *batch[Reply]) finish() {
	close(b.done)
	if b.slowTimer.Stop() {
		close(b.doneOrSlow)
	}
	b.isDone.Store(true)
	for _, resumer := range b.resumers {
		resumer.Resume()
	}
}

// wait returns nil once b.reply is set.
func (b *batch[Reply]) wait(ctx context.Context) error {
	if b.isDone.Load() {
		return b.err
	}
	if <-b.doneOrSlow; !b.isSlow {
		return b.err
	}
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
	}
	select {
	case <-b.done:
		return b.err
	default:
		return fmt.Errorf("%w: %w", wire.ErrUnavailable, context.Cause(ctx))
	}
}
