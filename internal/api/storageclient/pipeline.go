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
)

var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// pipelineLimits tune a pipeline.
type pipelineLimits struct {
	// headerBytes are reserved at the start of each payload.
	headerBytes        int
	maxBatchRequests   int
	maxBatchesInFlight int
}

// batch is a group of requests that share one call.
type batch[Reply any] struct {
	payload      *[]byte
	requestCount int
	createdAt    time.Time
	// resumers are resumed once isDone is set. initialResumers suffices when many partitions share the load.
	resumers        []steps.Resumer
	initialResumers [2]steps.Resumer

	// isDone is set after reply and err.
	isDone atomic.Bool
	reply  Reply
	err    error

	// done is created by the first goroutine that waits, and is closed after isDone is set.
	done atomic.Pointer[chan struct{}]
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
		if len(open.resumers) == len(open.initialResumers) {
			open.resumers = slices.Grow(open.resumers, p.lastRequestCount)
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
	b := &batch[Reply]{payload: payloadPool.Get().(*[]byte), createdAt: time.Now()}
	b.resumers = b.initialResumers[:0]
	return b
}

func (b *batch[Reply]) finish() {
	b.isDone.Store(true)
	if done := b.done.Load(); done != nil {
		close(*done)
	}
	for _, resumer := range b.resumers {
		resumer.Resume()
	}
}

// wait returns nil once b.reply is set.
func (b *batch[Reply]) wait(ctx context.Context) error {
	if !b.isDone.Load() && b.done.Load() == nil {
		b.done.CompareAndSwap(nil, new(make(chan struct{})))
	}
	// Either finish sees the channel, or this sees isDone.
	if !b.isDone.Load() {
		select {
		case <-*b.done.Load():
		case <-ctx.Done():
		}
	}
	if !b.isDone.Load() {
		return fmt.Errorf("%w: %w", wire.ErrUnavailable, context.Cause(ctx))
	}
	return b.err
}
