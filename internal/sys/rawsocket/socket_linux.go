// Package rawsocket makes the small transfers of a TCP connection without announcing
// the system calls to Go's scheduler. In a busy process the scheduler gives the
// processor to another thread whenever the kernel has delayed a call by 20 µs, and
// in an idle one each call first wakes the runtime's monitor thread.
package rawsocket

import (
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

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
	// receivedAt is set only by attemptTimedRead.
	receivedAt time.Time
}

// timestampMessage is the control message of SO_TIMESTAMPNS.
type timestampMessage struct {
	header     unix.Cmsghdr
	receivedAt unix.Timespec
}

// attemptTimedRead is attemptTransfer for a read, and also sets receivedAt if the kernel reports it.
func (c *directCall) attemptTimedRead(descriptor uintptr) (isDone bool) {
	var control timestampMessage
	vector := unix.Iovec{Base: &c.buffer[0]}
	vector.SetLen(len(c.buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	for c.errno = unix.EINTR; c.errno == unix.EINTR; {
		c.count, _, c.errno = unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0)
	}
	if control.header.Level == unix.SOL_SOCKET && control.header.Type == unix.SCM_TIMESTAMPNS {
		c.receivedAt = time.Unix(control.receivedAt.Unix())
	}
	return c.errno != unix.EAGAIN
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

// EnableArrivalTimes asks the kernel for the times that GetArrivalTime returns. If it refuses, they are zero.
func (s *Socket) EnableArrivalTimes() {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		})
		s.receive.attempt = s.receive.attemptTimedRead
	}
}

// GetArrivalTime returns when the kernel received the input of the last Read, on the operating system's wall clock.
// It returns the zero time if that is unknown.
func (s *Socket) GetArrivalTime() time.Time { return s.receive.receivedAt }

func (s *Socket) isDirect(buffer []byte) bool {
	return !isRaceDetectorEnabled && s.raw != nil && len(buffer) > 0 && len(buffer) <= maxDirectBytes
}

func (s *Socket) Read(buffer []byte) (int, error) {
	s.receive.receivedAt = time.Time{}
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
