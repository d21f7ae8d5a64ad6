package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxDeferredBytes is the size at which a connection's frames stop waiting for a Flush.
// It is below maxWriteBytes, so that a Flush never waits for a socket.
const maxDeferredBytes = 128 << 10

// FlushGroup defers frames until Flush, which then makes one system call for each connection.
// A deferred frame leaves earlier if another frame makes its connection write. A nil or
// closed group defers nothing, and the zero value is closed. It is safe for concurrent use.
type FlushGroup struct {
	intervalMicros atomic.Uint32

	mutex  sync.Mutex
	isOpen bool
	queues []*sendQueue
}

// Open starts to defer frames. The caller must call Flush regularly until it calls Close.
func (g *FlushGroup) Open() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isOpen = true
}

// Close writes the deferred frames and stops deferring.
func (g *FlushGroup) Close() {
	g.mutex.Lock()
	g.isOpen = false
	g.mutex.Unlock()
	g.Flush()
}

// AnnounceInterval sets the Reply.FlushInterval of the group's replies.
func (g *FlushGroup) AnnounceInterval(interval time.Duration) {
	g.intervalMicros.Store(uint32(interval.Microseconds()))
}

// Flush writes the deferred frames on the calling goroutine. It does not block: what a socket
// does not accept at once is left to the connection's own goroutine.
func (g *FlushGroup) Flush() {
	var buffer [16]*sendQueue
	g.mutex.Lock()
	queues := append(buffer[:0], g.queues...)
	clear(g.queues)
	g.queues = g.queues[:0]
	g.mutex.Unlock()
	for _, queue := range queues {
		queue.flush()
	}
}

// addQueue reports whether a Flush will follow.
func (g *FlushGroup) addQueue(queue *sendQueue) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isOpen {
		g.queues = append(g.queues, queue)
	}
	return g.isOpen
}
