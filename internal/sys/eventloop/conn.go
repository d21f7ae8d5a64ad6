package eventloop

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/prefetch"
)

// stateOwned is set in Conn.state while the connection is not idle.
const stateOwned = uint32(InputEnded) << 1

// direction is the state of either the reads or the writes of a Conn.
type direction struct {
	// deadline is nil if there is none.
	deadline atomic.Pointer[time.Time]
	// changed gets an element after each event that may end a wait.
	changed chan struct{}
}

func (d *direction) notifyWaiter() {
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

func (d *direction) setDeadline(deadline time.Time) {
	if deadline.IsZero() {
		d.deadline.Store(nil)
	} else {
		d.deadline.Store(&deadline)
	}
	d.notifyWaiter()
}

func (d *direction) hasExpired() bool {
	deadline := d.deadline.Load()
	return deadline != nil && time.Until(*deadline) <= 0
}

func (d *direction) waitForChange() {
	if deadline := d.deadline.Load(); deadline != nil {
		defer time.AfterFunc(time.Until(*deadline), d.notifyWaiter).Stop()
	}
	<-d.changed
}

// Handler serves one connection, on its loop. It must not block. It owns the connection from HandleInput on, until it
// calls Release or has closed the connection, and may pass that ownership to another goroutine.
type Handler interface {
	// HandleInput is called when an idle connection may have input, or has been closed.
	HandleInput()
	// HandleResumption is called for the first Resume that follows Suspend, and possibly for an earlier one.
	HandleResumption()
	// Prefetch is called with rising depths while the connection is suspended, shortly before HandleResumption.
	prefetch.Target
}

// Conn is a net.Conn that a loop watches. Only its owner reads and writes, and on the loop only with ReadIfReady and
// TryWrite. The other methods of net.Conn are for any goroutine. It must not be copied after Group.AddConn.
type Conn struct {
	loop    *loop
	handler Handler
	// state holds stateOwned, and Readable and InputEnded if the socket may have input.
	state           atomic.Uint32
	isWriterWaiting atomic.Bool
	// isSuspended belongs to the loop's goroutine.
	isSuspended bool

	// mutex is held for reading during each use of socket, so that no call reaches a descriptor that has been reused.
	mutex    sync.RWMutex
	socket   Socket
	isClosed bool

	input, output               direction
	localAddress, remoteAddress net.Addr
}

// Suspend makes the loop call HandleResumption after Resume. Only the Handler's methods may call it.
func (c *Conn) Suspend() {
	c.isSuspended = true
	c.loop.suspendedCount++
}

// Resume may be called from any goroutine. It has no effect unless c is suspended when the loop gets to it.
func (c *Conn) Resume() { c.loop.addTask(task{conn: c, isResumption: true}) }

// recordReadiness reports whether the caller has become the owner.
func (c *Conn) recordReadiness(readiness Readiness) (isOwner bool) {
	if input := uint32(readiness & (Readable | InputEnded)); input != 0 {
		previous := c.state.Or(input | uint32(Readable) | stateOwned)
		if previous&stateOwned == 0 {
			return true
		}
		c.input.notifyWaiter()
	}
	if readiness&Writable != 0 && c.isWriterWaiting.Load() {
		c.output.notifyWaiter()
	}
	return false
}

// Release makes c idle, or has the loop call HandleInput again if input has arrived meanwhile.
func (c *Conn) Release() {
	for {
		state := c.state.Load()
		if state&uint32(Readable) != 0 {
			c.loop.addTask(task{conn: c})
			return
		}
		if c.state.CompareAndSwap(state, state&^stateOwned) {
			return
		}
	}
}

// ReadIfReady is ReadTimed, but fails with ErrWouldBlock instead of waiting. It makes no system call if no input has
// arrived since a read emptied the socket.
func (c *Conn) ReadIfReady(buffer []byte) (count int, receivedAt time.Time, err error) {
	if c.state.Load()&uint32(Readable) == 0 {
		return 0, receivedAt, ErrWouldBlock
	}
	return c.tryRead(buffer)
}

func (c *Conn) tryRead(buffer []byte) (count int, receivedAt time.Time, err error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	switch {
	case c.isClosed:
		return 0, receivedAt, net.ErrClosed
	case c.input.hasExpired():
		return 0, receivedAt, os.ErrDeadlineExceeded
	case len(buffer) == 0:
		return 0, receivedAt, nil
	}
	state := c.state.And(^uint32(Readable))
	count, receivedAt, err = c.socket.TryRead(buffer)
	// No further event announces the rest of a long input, or an end that arrived with the last bytes.
	if count == len(buffer) || state&uint32(InputEnded) != 0 && !errors.Is(err, ErrWouldBlock) {
		c.state.Or(uint32(Readable))
	}
	return count, receivedAt, err
}

func (c *Conn) Read(buffer []byte) (int, error) {
	count, _, err := c.ReadTimed(buffer)
	return count, err
}

// ReadTimed is Read, and also returns when the machine received the input, or the zero time.
func (c *Conn) ReadTimed(buffer []byte) (count int, receivedAt time.Time, err error) {
	for {
		if count, receivedAt, err = c.tryRead(buffer); !errors.Is(err, ErrWouldBlock) {
			return count, receivedAt, err
		}
		c.input.waitForChange()
	}
}

// TryWrite writes at least one byte, or fails. The error is ErrWouldBlock if Write would wait.
func (c *Conn) TryWrite(buffer []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	switch {
	case c.isClosed:
		return 0, net.ErrClosed
	case c.output.hasExpired():
		return 0, os.ErrDeadlineExceeded
	}
	return c.socket.TryWrite(buffer)
}

func (c *Conn) Write(buffer []byte) (written int, _ error) {
	defer c.isWriterWaiting.Store(false)
	for written < len(buffer) {
		count, err := c.TryWrite(buffer[written:])
		written += count
		if errors.Is(err, ErrWouldBlock) {
			// An event before the flag was set has notified nobody, so the first failure is followed by another attempt.
			if c.isWriterWaiting.Swap(true) {
				c.output.waitForChange()
			}
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

// UseSocket calls use, unless c is closed.
func (c *Conn) UseSocket(use func(Socket)) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if !c.isClosed {
		use(c.socket)
	}
}

// Close makes all reads and writes fail. If c is idle, its Handler gets it once more.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	if c.recordReadiness(InputEnded | Writable) {
		c.loop.addTask(task{conn: c})
	}
	return c.socket.Close()
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	c.output.setDeadline(deadline)
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.output.setDeadline(deadline)
	return nil
}
