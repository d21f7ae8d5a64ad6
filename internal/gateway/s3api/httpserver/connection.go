package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
	"github.com/harbornote/shredstore/internal/sys/progress"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// lingerTimeout bounds the time spent discarding a refused request's body.
const lingerTimeout = 2 * time.Second

var expiredDeadline = time.Unix(1, 0)

// connection is a client's TCP connection. A request sets no timer: the
// connection only counts what it does, and the server samples the counters in
// checkTimeouts.
type connection struct {
	eventloop.Conn
	server *Server
	// secure is nil without TLS.
	secure *secureStream

	// progress counts bytes transferred and calls of ReportProgress.
	progress             atomic.Int64
	isReading, isWriting atomic.Bool
	// isInterrupted is set once a deadline has been made to expire.
	isInterrupted atomic.Bool
	// isClientTooSlow is set before that if the cause is Config.ClientTimeout.
	isClientTooSlow atomic.Bool

	// The fields up to mutex belong to the connection's owner. state is nil while the connection is idle.
	state *requestState
	// Without mayBlock, Read fails with eventloop.ErrWouldBlock, and Write adds to unsent, instead of waiting.
	mayBlock bool
	unsent   []byte
	// hasSkippedLineEnd means that skipLineEnd has discarded the one empty line that may precede the next request.
	hasSkippedLineEnd bool
	// arrivedAt is when the machine received the input of the last Read, or the zero time.
	arrivedAt time.Time

	mutex sync.Mutex
	// requestContext is shared by successive requests until it is canceled.
	requestContext context.Context
	cancelRequest  context.CancelFunc
	// isCanceled spares each request a cache miss in requestContext.
	isCanceled bool
	phase      phase
	monitor    Monitor
	// acknowledgedBytes is the last reading of the kernel's counter.
	acknowledgedBytes uint64
}

// secureStream is the TLS state of a connection.
type secureStream struct {
	*tls.Conn
	input        tlsInput
	isHandshaken bool
}

// getStream returns the connection's plaintext.
func (c *connection) getStream() io.ReadWriter {
	if c.secure != nil {
		return c.secure.Conn
	}
	return c
}

func (c *connection) Read(buffer []byte) (count int, err error) {
	var arrivedAt time.Time
	if c.mayBlock {
		c.isReading.Store(true)
		count, arrivedAt, err = c.ReadTimed(buffer)
		c.isReading.Store(false)
	} else {
		count, arrivedAt, err = c.ReadIfReady(buffer)
	}
	if count > 0 {
		c.arrivedAt = arrivedAt
		c.progress.Add(int64(count))
	} else if c.isInterrupted.Load() && !c.isClientTooSlow.Load() && errors.Is(err, os.ErrDeadlineExceeded) {
		err = ErrReadInterrupted
	}
	return count, err
}

// Write reports progress in steps, so that a slow client that keeps reading is
// not taken for one that has stopped.
func (c *connection) Write(buffer []byte) (written int, err error) {
	const maxStepBytes = 256 << 10
	if !c.mayBlock {
		return len(buffer), c.writeOrDefer(buffer)
	}
	if err := c.sendUnsent(); err != nil {
		return 0, err
	}
	c.isWriting.Store(true)
	for written < len(buffer) && err == nil {
		var count int
		count, err = c.Conn.Write(buffer[written:min(len(buffer), written+maxStepBytes)])
		c.progress.Add(int64(count))
		written += count
	}
	c.isWriting.Store(false)
	return written, err
}

func (c *connection) writeOrDefer(buffer []byte) error {
	if len(c.unsent) == 0 {
		count, err := c.TryWrite(buffer)
		if err != nil && !errors.Is(err, eventloop.ErrWouldBlock) {
			return err
		}
		buffer = buffer[count:]
	}
	if len(buffer) > 0 {
		c.unsent = wipe.Append(c.unsent, buffer)
	}
	return nil
}

// sendUnsent requires mayBlock.
func (c *connection) sendUnsent() (err error) {
	if unsent := c.unsent; len(unsent) > 0 {
		c.unsent = nil
		_, err = c.Write(unsent)
		clear(unsent)
	}
	return err
}

// discardInput ends the output, and reads into buffer until the client
// closes. Closing a socket with unread data sends a TCP reset, which would discard
// the response too.
func (c *connection) discardInput(buffer []byte) {
	c.startPhase(false)
	var err error
	c.UseSocket(func(socket eventloop.Socket) { err = socket.CloseWrite() })
	_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
	for err == nil {
		_, err = c.Conn.Read(buffer)
	}
	clear(buffer)
}

func (c *connection) InterruptRead() {
	c.isInterrupted.Store(true)
	_ = c.SetReadDeadline(expiredDeadline) // It never fails.
}

func (c *connection) InterruptWrite() {
	c.isInterrupted.Store(true)
	_ = c.SetWriteDeadline(expiredDeadline) // It never fails.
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
	if c.requestContext == nil || c.isCanceled {
		c.isCanceled = false
		c.requestContext, c.cancelRequest = context.WithCancel(progress.WithReporter(context.Background(), c.ReportProgress))
	}
	c.mutex.Unlock()
}

// abortRequest ends the connection and its request at once.
func (c *connection) abortRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelRequestLocked()
	_ = c.Close()
}

// cancelRequestLocked also resumes a suspended request, which then waits with its canceled context.
func (c *connection) cancelRequestLocked() {
	c.cancelRequest()
	c.isCanceled = true
	c.Resume()
}
