package httpserver

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/rawsocket"
)

const (
	// minBytesPerSecond is the rate below which a client accumulates lag.
	minBytesPerSecond = 1024
	// lingerTimeout bounds the time spent discarding a refused request's body.
	lingerTimeout = 2 * time.Second
)

var expiredDeadline = time.Unix(1, 0)

// connection is a client's TCP connection. A request sets no timer: the
// connection only counts what it does, and the server samples the counters in
// checkTimeouts.
type connection struct {
	rawsocket.Socket

	// progress counts bytes transferred and calls of ReportProgress.
	progress atomic.Int64
	// isBlocked is set during a Read or Write.
	isBlocked atomic.Bool
	// isInterrupted is set once a deadline has been made to expire.
	isInterrupted atomic.Bool
	// hasUnreadBody is used only by the connection's goroutine.
	hasUnreadBody bool

	mutex sync.Mutex
	// requestContext is shared by successive requests until it is canceled.
	requestContext context.Context
	cancelRequest  context.CancelFunc
	phase          phase
}

// phase is the state of one request, or of the idle time between two.
type phase struct {
	isActive        bool
	sampledProgress int64
	// idleTime is the age of an idle phase.
	idleTime time.Duration
	// clientLag is how far the client is behind minBytesPerSecond.
	clientLag time.Duration
	// stallTime is how long the handler has made no progress.
	stallTime time.Duration
}

// timeouts are the limits for the three durations of a phase.
type timeouts struct {
	idle, client, stall time.Duration
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.isBlocked.Store(true)
	count, err := c.Socket.Read(buffer)
	c.progress.Add(int64(count))
	c.isBlocked.Store(false)
	return count, err
}

// Write reports progress in steps, so that a slow client that keeps reading is
// not taken for one that has stopped.
func (c *connection) Write(buffer []byte) (written int, err error) {
	const maxStepBytes = 256 << 10
	c.isBlocked.Store(true)
	for written < len(buffer) && err == nil {
		var count int
		count, err = c.Socket.Write(buffer[written:min(len(buffer), written+maxStepBytes)])
		c.progress.Add(int64(count))
		written += count
	}
	c.isBlocked.Store(false)
	return written, err
}

// Close first discards what the client is still sending. Closing a socket with
// unread data sends a TCP reset, which would discard the response too.
func (c *connection) Close() error {
	if socket, ok := c.Conn.(*net.TCPConn); ok && c.hasUnreadBody {
		_ = socket.CloseWrite()
		_ = socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, socket)
	}
	return c.Conn.Close()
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

// startPhase records that a request has begun or that its response was sent.
func (c *connection) startPhase(isActive bool) {
	c.mutex.Lock()
	c.phase = phase{isActive: isActive, sampledProgress: c.progress.Load()}
	if c.requestContext == nil || c.requestContext.Err() != nil {
		c.requestContext, c.cancelRequest = context.WithCancel(context.Background())
	}
	c.mutex.Unlock()
}

// checkTimeouts accounts for one sampling interval and enforces limits.
func (c *connection) checkTimeouts(interval time.Duration, limits timeouts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := &c.phase
	progress := c.progress.Load() - current.sampledProgress
	current.sampledProgress += progress
	current.clientLag = max(0, current.clientLag-time.Duration(progress)*(time.Second/minBytesPerSecond))
	if progress > 0 {
		current.stallTime = 0
	}
	switch {
	case !current.isActive:
		current.idleTime += interval
	case c.isBlocked.Load():
		current.clientLag += interval
	default:
		current.stallTime += interval
	}
	switch {
	case current.idleTime > limits.idle:
		_ = c.Conn.Close()
	case current.clientLag > limits.client:
		// Writes fail one interval after reads, which lets an error response out.
		if c.isInterrupted.Load() {
			c.InterruptWrite()
		}
		c.InterruptRead()
	case current.stallTime > limits.stall:
		c.cancelRequest()
	}
}

// abortRequest ends the connection and its request at once.
func (c *connection) abortRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelRequest()
	_ = c.Conn.Close()
}
