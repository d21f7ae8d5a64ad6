package transport

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/harbornote/shredstore/internal/wire"
)

const (
	maxRequestQueueBytes = 64 << 20
	// maxReplyQueueBytes is larger because exceeding it ends the connection.
	maxReplyQueueBytes = 512 << 20
)

var (
	errConnectionClosed = fmt.Errorf("connection closed: %w", wire.ErrUnavailable)

	// bufferPool is shared by all connections, so an idle one holds no buffer.
	bufferPool = sync.Pool{New: func() any { return new([]byte) }}
)

// sendQueue collects frames while the previous batch is being written, so that
// a busy connection sends many frames per system call.
type sendQueue struct {
	nonEmpty chan struct{}

	mu     sync.Mutex
	frames *[]byte // nil when empty
	closed bool
}

func newSendQueue() *sendQueue { return &sendQueue{nonEmpty: make(chan struct{}, 1)} }

// push copies a frame into the queue unless limitBytes are already queued.
func (q *sendQueue) push(header frameHeader, payload []byte, limitBytes int) error {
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
		q.frames = bufferPool.Get().(*[]byte)
	case len(*q.frames) >= limitBytes:
		q.mu.Unlock()
		return fmt.Errorf("send queue at limit of %d bytes: %w", limitBytes, wire.ErrOverloaded)
	}
	*q.frames = appendFrame(*q.frames, header, payload)
	q.mu.Unlock()
	if wasEmpty {
		q.nonEmpty <- struct{}{}
	}
	return nil
}

// drain writes batches to socket until ctx ends or a write fails.
func (q *sendQueue) drain(ctx context.Context, socket *secureSocket) error {
	for {
		select {
		case <-ctx.Done():
			return errConnectionClosed
		case <-q.nonEmpty:
		}
		// Runnable senders add their frames to this batch first.
		runtime.Gosched()
		q.mu.Lock()
		batch := q.frames
		q.frames = nil
		q.mu.Unlock()
		err := socket.writeBatch(*batch)
		*batch = (*batch)[:0]
		bufferPool.Put(batch)
		if err != nil {
			return err
		}
	}
}

func (q *sendQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}
