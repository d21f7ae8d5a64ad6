package simnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
)

// windowBytes is how much a writer may send that the reader has not read.
const windowBytes = 4 << 20

// segment carries data or, if err is set, the end of the stream.
type segment struct {
	data []byte
	err  error
	// dueAt is zero while the link is cut.
	dueAt time.Time
}

func (s *segment) hasArrived() bool { return !s.dueAt.IsZero() && !time.Now().Before(s.dueAt) }

// pipe is one direction of a connection.
type pipe struct {
	path    path
	reverse *pipe

	mutex       sync.Mutex
	changed     sync.Cond
	link        Link
	segments    []segment
	queuedBytes int
	// readErr and writeErr end the calls of each side.
	readErr, writeErr           error
	readDeadline, writeDeadline time.Time
	// isReaderRebooted means that the reader's machine answers a segment with a reset.
	isReaderRebooted bool
	// cutTimer runs while a cut link holds back a segment.
	cutTimer *time.Timer

	// notifyReader and notifyWriter are nil unless a poller watches that side.
	notifyReader    func(eventloop.Readiness)
	notifyWriter    func()
	isWriterWaiting bool
	nextReportAt    time.Time
}

func newPipe(direction path) *pipe {
	p := &pipe{path: direction}
	p.changed.L = &p.mutex
	return p
}

// update calls change under the mutex, and wakes the blocked calls.
func (p *pipe) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.announceChangeLocked()
}

func (p *pipe) announceChangeLocked() {
	p.changed.Broadcast()
	p.reportReadinessLocked()
}

// waitLocked returns after a change, or at the earliest of the times that are not zero.
func (p *pipe) waitLocked(times ...time.Time) {
	for _, at := range times {
		if !at.IsZero() {
			defer time.AfterFunc(time.Until(at), func() { p.update(func() {}) }).Stop()
		}
	}
	p.changed.Wait()
}

// setLink leaves the segments in flight as they are.
func (p *pipe) setLink(link Link) {
	p.update(func() {
		p.link = link
		if link.IsCut || link.MaxSegmentBytes > 0 || p.cutTimer == nil {
			return
		}
		p.cutTimer.Stop()
		p.cutTimer = nil
		for index := range p.segments {
			if p.segments[index].dueAt.IsZero() {
				p.segments[index].dueAt = time.Now().Add(link.drawDelay())
			}
		}
	})
}

func (p *pipe) sendLocked(sent segment) {
	isTooLarge := p.link.MaxSegmentBytes > 0 && len(sent.data) > p.link.MaxSegmentBytes
	if !p.link.IsCut && !isTooLarge && p.cutTimer == nil {
		sent.dueAt = time.Now().Add(p.link.drawDelay())
		if p.isReaderRebooted {
			time.AfterFunc(time.Until(sent.dueAt), func() { p.reverse.dropSegments(drawLatency()) })
		}
	} else if p.cutTimer == nil {
		p.cutTimer = time.AfterFunc(userTimeout, p.abortAfterCut)
	}
	p.segments, p.queuedBytes = append(p.segments, sent), p.queuedBytes+len(sent.data)
	p.announceChangeLocked()
}

// sendDataLocked sends as much of data as the window permits.
func (p *pipe) sendDataLocked(data []byte) (length int) {
	length = min(len(data), windowBytes-p.queuedBytes)
	p.sendLocked(segment{data: bytes.Clone(data[:length])})
	return length
}

// consumeSegmentLocked moves data from the first segment to buffer.
func (p *pipe) consumeSegmentLocked(buffer []byte) (length int) {
	first := &p.segments[0]
	length = copy(buffer, first.data)
	if first.data = first.data[length:]; len(first.data) == 0 {
		p.segments[0], p.segments = segment{}, p.segments[1:]
	}
	p.queuedBytes -= length
	p.changed.Broadcast()
	p.reportSpaceLocked()
	return length
}

// abortAfterCut fails the writer's side at once, and the reader's as its keep-alive probes would.
func (p *pipe) abortAfterCut() {
	p.dropSegments(userTimeout)
	p.reverse.update(func() { p.reverse.readErr = syscall.ETIMEDOUT })
}

// dropSegments ends the stream after the segments that have arrived. The reader notices after delay.
func (p *pipe) dropSegments(delay time.Duration) {
	p.update(func() {
		for index := range p.segments {
			if !p.segments[index].hasArrived() {
				p.segments = p.segments[:index]
				break
			}
		}
		p.segments = append(p.segments, segment{err: syscall.ECONNRESET, dueAt: time.Now().Add(delay)})
		p.writeErr = syscall.ETIMEDOUT
	})
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (p *pipe) read(buffer []byte) (length int, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		switch {
		case p.readErr != nil:
			return 0, p.readErr
		case hasPassed(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(p.segments) == 0:
			p.waitLocked(p.readDeadline)
		case !p.segments[0].hasArrived():
			p.waitLocked(p.readDeadline, p.segments[0].dueAt)
		case p.segments[0].err != nil:
			return 0, p.segments[0].err
		default:
			return p.consumeSegmentLocked(buffer), nil
		}
	}
}

func (p *pipe) write(data []byte) (length int, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for length < len(data) {
		switch {
		case p.writeErr != nil:
			return length, p.writeErr
		case hasPassed(p.writeDeadline):
			return length, os.ErrDeadlineExceeded
		case p.queuedBytes >= windowBytes:
			p.waitLocked(p.writeDeadline)
		default:
			length += p.sendDataLocked(data[length:])
		}
	}
	return length, nil
}

// connection implements net.Conn.
type connection struct {
	process       *Process
	local, remote netip.AddrPort
	input, output *pipe
}

func (c *connection) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *connection) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *connection) wrapError(operation string, err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // A reader must get io.EOF itself.
		return err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *connection) Read(buffer []byte) (int, error) {
	length, err := c.input.read(buffer)
	c.process.waitWhilePaused()
	return length, c.wrapError("read", err)
}

func (c *connection) Write(data []byte) (int, error) {
	c.process.waitWhilePaused()
	length, err := c.output.write(data)
	return length, c.wrapError("write", err)
}

// HasPeerClosed reports whether the end of the input has arrived, as POLLRDHUP does.
func (c *connection) HasPeerClosed() bool {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	for index := range c.input.segments {
		if next := &c.input.segments[index]; !next.hasArrived() || next.err != nil {
			return next.hasArrived()
		}
	}
	return false
}

func (c *connection) Close() error {
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	if _, isOpen := c.process.connections[c]; !isOpen {
		return
	}
	delete(c.process.connections, c)
	delete(c.process.network.pipes, c.input)
	var resetDelay time.Duration
	c.output.update(func() {
		if resetDelay = userTimeout; c.output.writeErr == nil {
			c.output.sendLocked(segment{err: io.EOF})
			if !c.output.link.IsCut {
				resetDelay = MaxRoundTripTime + c.output.link.Delay
			}
		}
		c.output.writeErr = net.ErrClosed
	})
	c.input.update(func() { c.input.readErr = net.ErrClosed })
	// The peer's writes succeed until a reset reaches it.
	time.AfterFunc(resetDelay, func() {
		c.input.update(func() { c.input.writeErr, c.input.segments = syscall.EPIPE, nil })
	})
}

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It never fails.
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() { c.input.readDeadline = deadline })
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return nil
}
