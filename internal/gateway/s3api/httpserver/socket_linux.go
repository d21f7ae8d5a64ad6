package httpserver

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxDirectBytes bounds the time for which a direct call occupies a processor.
const maxDirectBytes = 16 << 10

// directCall is one direction of a non-blocking socket. Unlike net.Conn it does
// not announce its system calls to Go's scheduler, which gives the processor to
// another thread whenever the kernel has delayed a call by 20 µs.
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
		c.count, _, c.errno = unix.RawSyscall6(c.trap, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)), unix.MSG_NOSIGNAL, 0, 0)
	}
	return c.errno != unix.EAGAIN
}

func (c *directCall) takeResult(pollErr error) (int, error) {
	switch c.buffer = nil; {
	case pollErr != nil:
		return 0, pollErr
	case c.errno != 0:
		return 0, c.errno
	case c.count == 0:
		return 0, io.EOF
	}
	return int(c.count), nil
}

// directSocket makes the small transfers of a TCP connection with direct calls.
type directSocket struct {
	net.Conn
	// raw is nil if Conn is not a TCP connection.
	raw           syscall.RawConn
	receive, send directCall
}

func (s *directSocket) initialize(socket net.Conn) {
	s.Conn = socket
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		s.raw, _ = tcpSocket.SyscallConn() // Fails only for an uninitialized connection.
	}
	s.receive = directCall{trap: unix.SYS_RECVFROM, attempt: s.receive.attemptTransfer}
	s.send = directCall{trap: unix.SYS_SENDTO, attempt: s.send.attemptTransfer}
}

func (s *directSocket) isDirect(buffer []byte) bool {
	return s.raw != nil && len(buffer) > 0 && len(buffer) <= maxDirectBytes
}

func (s *directSocket) receiveBytes(buffer []byte) (int, error) {
	if !s.isDirect(buffer) {
		return s.Read(buffer)
	}
	s.receive.buffer = buffer
	return s.receive.takeResult(s.raw.Read(s.receive.attempt))
}

// sendBytes may send only a prefix of buffer.
func (s *directSocket) sendBytes(buffer []byte) (int, error) {
	if !s.isDirect(buffer) {
		return s.Write(buffer)
	}
	s.send.buffer = buffer
	return s.send.takeResult(s.raw.Write(s.send.attempt))
}
