package transport

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxRequestQueueBytes = 64 << 20
	// maxReplyQueueBytes is larger because exceeding it ends the connection.
	maxReplyQueueBytes = 512 << 20
	// A payload under minBorrowedBytes is always copied, which frees its buffer at once.
	minBorrowedBytes = 128 << 10
)

var (
	errConnectionClosed = fmt.Errorf("connection closed: %w", wire.ErrUnavailable)

	// batchPool is shared by all connections, so an idle one holds no buffer.
	batchPool = sync.Pool{New: func() any { return new(frameBatch) }}
)

// frameBatch is a sequence of frames that are written together.
type frameBatch struct {
	// encoded lacks the borrowed payloads.
	encoded       []byte
	borrowed      []borrowedPayload
	borrowedBytes int
}

// borrowedPayload is a sender's buffer that belongs at offset in frameBatch.encoded.
type borrowedPayload struct {
	offset  int
	payload []byte
	release func()
}

func (b *frameBatch) getSizeBytes() int { return len(b.encoded) + b.borrowedBytes }

// addFrame copies payload if release is nil, and otherwise borrows it.
func (b *frameBatch) addFrame(header frameHeader, payload []byte, release func()) {
	if release == nil {
		b.encoded = appendFrame(b.encoded, header, payload)
		return
	}
	b.encoded = appendFrameHeader(b.encoded, header, len(payload))
	b.borrowed = append(b.borrowed, borrowedPayload{offset: len(b.encoded), payload: payload, release: release})
	b.borrowedBytes += len(payload)
}

// writeTo empties the batch unless it fails.
func (b *frameBatch) writeTo(writer io.Writer) error {
	start := 0
	for _, next := range b.borrowed {
		if _, err := writer.Write(b.encoded[start:next.offset]); err != nil {
			return err
		}
		if _, err := writer.Write(next.payload); err != nil {
			return err
		}
		next.release()
		start = next.offset
	}
	_, err := writer.Write(b.encoded[start:])
	clear(b.borrowed)
	*b = frameBatch{encoded: b.encoded[:0], borrowed: b.borrowed[:0]}
	return err
}

// sendQueue collects frames while the previous batch is being written, so that
// a busy connection sends many frames per system call.
type sendQueue struct {
	// wakeWriter has one value for each time that isWriterDue is set.
	wakeWriter chan struct{}

	// writeMutex is held from taking a batch until it is written.
	writeMutex sync.Mutex
	// socket is nil unless drain runs.
	socket *secureSocket

	mu     sync.Mutex
	frames *frameBatch // nil when empty
	closed bool
	// isWriterDue means that drain will take the frames.
	isWriterDue bool
	// deferringGroup, unless nil, will flush the frames.
	deferringGroup *FlushGroup
}

func newSendQueue() *sendQueue { return &sendQueue{wakeWriter: make(chan struct{}, 1)} }

// push copies a frame into the queue unless limitBytes are already queued. group may be nil.
func (q *sendQueue) push(group *FlushGroup, header frameHeader, payload []byte, limitBytes int) error {
	return q.pushBorrowed(group, header, payload, nil, limitBytes)
}

// pushBorrowed is push without the copy, unless release is nil. It calls release
// if and when payload has been written.
func (q *sendQueue) pushBorrowed(group *FlushGroup, header frameHeader, payload []byte, release func(), limitBytes int) error {
	if len(payload) > MaxPayloadBytes {
		return fmt.Errorf("payload of %d bytes exceeds limit %d: %w", len(payload), MaxPayloadBytes, wire.ErrInvalid)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.closed:
		return errConnectionClosed
	case q.frames == nil:
		q.frames = batchPool.Get().(*frameBatch)
	case q.frames.getSizeBytes() >= limitBytes:
		return fmt.Errorf("send queue at limit of %d bytes: %w", limitBytes, wire.ErrOverloaded)
	}
	q.frames.addFrame(header, payload, release)
	mayDefer := group != nil && !q.isWriterDue && q.frames.getSizeBytes() < maxDeferredBytes
	if mayDefer && (q.deferringGroup == group || group.addQueue(q)) {
		q.deferringGroup = group
	} else {
		q.wakeWriterLocked()
	}
	return nil
}

func (q *sendQueue) wakeWriterLocked() {
	if !q.isWriterDue {
		q.isWriterDue = true
		q.wakeWriter <- struct{}{}
	}
}

// takeFramesLocked also requires writeMutex.
func (q *sendQueue) takeFramesLocked() *frameBatch {
	batch := q.frames
	q.frames, q.deferringGroup = nil, nil
	return batch
}

// flush writes the deferred frames without blocking, or else wakes drain.
func (q *sendQueue) flush() {
	isIdle := q.writeMutex.TryLock()
	if isIdle {
		defer q.writeMutex.Unlock()
	}
	var batch *frameBatch
	q.mu.Lock()
	switch {
	case q.frames == nil || q.isWriterDue:
	case isIdle && q.socket != nil && q.socket.canTryWrite():
		batch = q.takeFramesLocked()
	default:
		q.wakeWriterLocked()
	}
	q.mu.Unlock()
	if batch != nil && !q.socket.tryWriteBatch(batch) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.wakeWriterLocked()
	}
}

// drain writes batches to socket until ctx ends or a write fails.
func (q *sendQueue) drain(ctx context.Context, socket *secureSocket) error {
	q.writeMutex.Lock()
	q.socket = socket
	q.writeMutex.Unlock()
	for {
		select {
		case <-ctx.Done():
			return errConnectionClosed
		case <-q.wakeWriter:
		}
		runtime.Gosched() // Runnable senders add their frames to this batch first.
		if err := q.writeFrames(); err != nil {
			return err
		}
	}
}

func (q *sendQueue) writeFrames() error {
	q.writeMutex.Lock()
	defer q.writeMutex.Unlock()
	q.mu.Lock()
	batch := q.takeFramesLocked()
	q.isWriterDue = false
	q.mu.Unlock()
	if batch == nil { // Only the rest of a flush is left.
		batch = batchPool.Get().(*frameBatch)
	}
	err := q.socket.writeBatch(batch)
	if err != nil {
		q.socket = nil
	}
	return err
}

func (q *sendQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}
