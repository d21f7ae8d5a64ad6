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
	nonEmpty chan struct{}

	mu     sync.Mutex
	frames *frameBatch // nil when empty
	closed bool
}

func newSendQueue() *sendQueue { return &sendQueue{nonEmpty: make(chan struct{}, 1)} }

// push copies a frame into the queue unless limitBytes are already queued.
func (q *sendQueue) push(header frameHeader, payload []byte, limitBytes int) error {
	return q.pushBorrowed(header, payload, nil, limitBytes)
}

// pushBorrowed is push without the copy, unless release is nil. It calls release
// if and when payload has been written.
func (q *sendQueue) pushBorrowed(header frameHeader, payload []byte, release func(), limitBytes int) error {
	if len(payload) > MaxPayloadBytes {
		return fmt.Errorf("payload of %d bytes exceeds limit %d: %w", len(payload), MaxPayloadBytes, wire.ErrInvalid)
	}
	q.mu.Lock()
	wasEmpty := q.frames == nil
	switch {
	case q.closed:
		q.mu.Unlock()
		return errConnectionClosed
	case wasEmpty:
		q.frames = batchPool.Get().(*frameBatch)
	case len(q.frames.encoded)+q.frames.borrowedBytes >= limitBytes:
		q.mu.Unlock()
		return fmt.Errorf("send queue at limit of %d bytes: %w", limitBytes, wire.ErrOverloaded)
	}
	q.frames.addFrame(header, payload, release)
	q.mu.Unlock()
	if wasEmpty {
		q.nonEmpty <- struct{}{}
	}
	return nil
}

// drain writes batches to socket until ctx ends or a write fails.
func (q *sendQueue) drain(ctx context.Context, socket *secureSocket, endpoint *Endpoint) error {
	for {
		select {
		case <-ctx.Done():
			return errConnectionClosed
		case <-q.nonEmpty:
		}
		if hold := endpoint.writeHold.Load(); hold != nil {
			<-*hold
		} else {
			runtime.Gosched() // Runnable senders add their frames to this batch first.
		}
		q.mu.Lock()
		batch := q.frames
		q.frames = nil
		q.mu.Unlock()
		if err := socket.writeBatch(batch); err != nil {
			return err
		}
		batchPool.Put(batch)
	}
}

func (q *sendQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}

// HoldWrites makes all connections collect their frames until ReleaseWrites, which must
// follow within about a millisecond. The calls of the two must alternate.
func (e *Endpoint) HoldWrites() { e.writeHold.Store(new(make(chan struct{}))) }

// ReleaseWrites ends HoldWrites.
func (e *Endpoint) ReleaseWrites() { close(*e.writeHold.Swap(nil)) }
