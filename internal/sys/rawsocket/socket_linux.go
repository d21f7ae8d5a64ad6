// Package rawsocket makes the small transfers of a TCP connection without announcing
// the system calls to Go's scheduler. In a busy process the scheduler gives the
// processor to another thread whenever the kernel has delayed a call by 20 µs, and
// in an idle one each call first wakes the runtime's monitor thread. The package also
// implements eventloop.Poller with epoll.
package rawsocket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxDirectBytes bounds the time for which a direct call occupies a processor.
const maxDirectBytes = 64 << 10

// directCall is one direction of a non-blocking socket.
type directCall struct {
	trap uintptr
	// attempt is attemptTransfer, bound once so that a call does not allocate.
	attempt func(descriptor uintptr) bool
	buffer  []byte
	count   uintptr
	errno   syscall.Errno
}

func (c *directCall) attemptTransfer(descriptor uintptr) (isDone bool) {
	for c.errno = unix.EINTR; c.errno == unix.EINTR; {
		c.count, c.errno = transferDirectly(c.trap, descriptor, c.buffer)
	}
	return c.errno != unix.EAGAIN
}

func (c *directCall) takeResult(pollErr error) (int, error) {
	c.buffer = nil
	if pollErr != nil {
		return 0, pollErr
	}
	return convertResult(c.count, c.errno)
}

// Socket is a net.Conn that permits one Read and one Write at a time. It must not be
// copied after Initialize.
type Socket struct {
	net.Conn
	// raw is nil if Conn is not a TCP connection.
	raw           syscall.RawConn
	receive, send directCall
}

// Initialize makes s use socket, which may be of any type.
func (s *Socket) Initialize(socket net.Conn) {
	s.Conn = socket
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		s.raw, _ = tcpSocket.SyscallConn() // Fails only for an uninitialized connection.
	}
	s.receive = directCall{trap: unix.SYS_RECVFROM, attempt: s.receive.attemptTransfer}
	s.send = directCall{trap: unix.SYS_SENDTO, attempt: s.send.attemptTransfer}
}

func (s *Socket) isDirect(buffer []byte) bool {
	return s.raw != nil && canTransferDirectly(buffer)
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if !s.isDirect(buffer) {
		return s.Conn.Read(buffer)
	}
	s.receive.buffer = buffer
	return s.receive.takeResult(s.raw.Read(s.receive.attempt))
}

func (s *Socket) Write(buffer []byte) (written int, err error) {
	if !s.isDirect(buffer) {
		return s.Conn.Write(buffer)
	}
	for written < len(buffer) && err == nil {
		var count int
		s.send.buffer = buffer[written:]
		count, err = s.send.takeResult(s.raw.Write(s.send.attempt))
		written += count
	}
	return written, err
}
