package eventloop

import (
	"net"
	"syscall"
	"time"
)

// ErrWouldBlock means that a socket has no input, or no space for output. It is a temporary net.Error, so crypto/tls
// keeps its state.
const ErrWouldBlock = syscall.EAGAIN

// Readiness is a set of changes of one socket.
type Readiness uint32

// The changes that a Poller reports.
const (
	Readable Readiness = 1 << iota
	Writable
	// InputEnded means that a read fails or returns io.EOF once the remaining input has been read.
	InputEnded
)

// Event reports that the socket of Conn has become ready.
type Event struct {
	Conn      *Conn
	Readiness Readiness
}

// Poller reports each change of its sockets at least once, as edge-triggered epoll does. Only the function that Run calls
// may call Poll and SetMuted.
type Poller interface {
	// Register takes over accepted, which the caller must not use again, and reports its events with conn.
	// It closes accepted if it fails.
	Register(accepted net.Conn, conn *Conn) (Socket, error)
	// Poll fills events, which has at most MaxPolledEvents elements, without waiting.
	Poll(events []Event) (eventCount int)
	// Run calls handle at once, and then whenever Poll may have an event or Wake has been called, until it returns true.
	Run(handle func() (isDone bool))
	// SetMuted(true) keeps events from waking a thread while handle runs. It must be undone before handle returns.
	SetMuted(isMuted bool)
	Wake()
	Close() error
}

// PollerSource is a net.Listener whose connections are not those of the operating system.
type PollerSource interface {
	NewPoller() Poller
}

// Socket is a registered TCP connection. No method blocks. Close is not called concurrently with another method.
type Socket interface {
	// TryRead fills buffer with all input that fits, or fails with ErrWouldBlock. It also returns when the machine
	// received the input, or the zero time.
	TryRead(buffer []byte) (int, time.Time, error)
	// TryWrite writes at least one byte, or fails with ErrWouldBlock.
	TryWrite(buffer []byte) (int, error)
	// HasPeerClosed reports whether the end of the input has arrived.
	HasPeerClosed() bool
	// Control calls action with the socket's descriptor, if it has one.
	Control(action func(descriptor int))
	CloseWrite() error
	Close() error
}
