package httpserver

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/progress"
	"github.com/harbornote/shredstore/internal/sys/rawsocket"
)

// lingerTimeout bounds the time spent discarding a refused request's body.
const lingerTimeout = 2 * time.Second

var expiredDeadline = time.Unix(1, 0)

// connection is a client's TCP connection. A request sets no timer: the
// connection only counts what it does, and the server samples the counters in
// checkTimeouts.
type connection struct {
	rawsocket.Socket

	// progress counts bytes transferred and calls of ReportProgress.
	progress             atomic.Int64
	isReading, isWriting atomic.Bool
	// isInterrupted is set once a deadline has been made to expire.
	isInterrupted atomic.Bool

	// receivedBytes counts the input since the httpConnection last zeroed its buffer. Only
	// the connection's goroutine uses it.
	receivedBytes int

	mutex sync.Mutex
	// requestContext is shared by successive requests until it is canceled.
	requestContext context.Context
	cancelRequest  context.CancelFunc
	phase          phase
	monitor        Monitor
	// acknowledgedBytes is the last reading of the kernel's counter.
	acknowledgedBytes uint64
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.isReading.Store(true)
	count, err := c.Socket.Read(buffer)
	c.progress.Add(int64(count))
	c.isReading.Store(false)
	c.receivedBytes += count
	return count, err
}

// Write reports progress in steps, so that a slow client that keeps reading is
// not taken for one that has stopped.
func (c *connection) Write(buffer []byte) (written int, err error) {
	const maxStepBytes = 256 << 10
	c.isWriting.Store(true)
	for written < len(buffer) && err == nil {
		var count int
		count, err = c.Socket.Write(buffer[written:min(len(buffer), written+maxStepBytes)])
		c.progress.Add(int64(count))
		written += count
	}
	c.isWriting.Store(false)
	return written, err
}

// discardInput ends the output, and reads into buffer until the client
// closes. Closing a socket with unread data sends a TCP reset, which would discard
// the response too.
func (c *connection) discardInput(buffer []byte) {
	socket, isTCP := c.Conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	c.startPhase(false)
	_ = socket.CloseWrite()
	_ = socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	for err := error(nil); err == nil; {
		_, err = socket.Read(buffer)
	}
	clear(buffer)
}

func (c *connection) InterruptRead() {
	c.isInterrupted.Store(true)
	_ = c.SetReadDeadline(expiredDeadline) // Fails only on a closed connection.
}

func (c *connection) InterruptWrite() {
	c.isInterrupted.Store(true)
	_ = c.SetWriteDeadline(expiredDeadline) // Fails only on a closed connection.
}

func (c *connection) ReportProgress() { c.progress.Add(1) }

func (c *connection) SetMonitor(monitor Monitor) {
	c.mutex.Lock()
	c.monitor = monitor
	c.mutex.Unlock()
}

// startPhase records that a request has begun or that its response was sent.
func (c *connection) startPhase(isActive bool) {
	c.mutex.Lock()
	c.phase = phase{isActive: isActive, sampledProgress: c.progress.Load()}
	if c.requestContext == nil || c.requestContext.Err() != nil {
		c.requestContext, c.cancelRequest = context.WithCancel(progress.WithReporter(context.Background(), c.ReportProgress))
	}
	c.mutex.Unlock()
}

// abortRequest ends the connection and its request at once.
func (c *connection) abortRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelRequest()
	_ = c.Close()
}
