package rawsocket

import (
	"errors"
	"io"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
)

// polledSocket implements eventloop.Socket for a non-blocking descriptor, whose calls no signal interrupts.
type polledSocket struct {
	poller     *poller
	conn       *eventloop.Conn
	descriptor int
	// serial tells the socket's events from those of an earlier socket with the same descriptor.
	serial int32
}

// timestampMessage is the control message of SO_TIMESTAMPNS.
type timestampMessage struct {
	header     unix.Cmsghdr
	receivedAt unix.Timespec
}

func canTransferDirectly(buffer []byte) bool {
	return !isRaceDetectorEnabled && len(buffer) > 0 && len(buffer) <= maxDirectBytes
}

func transferDirectly(trap, descriptor uintptr, buffer []byte) (count uintptr, errno syscall.Errno) {
	count, _, errno = unix.RawSyscall6(trap, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return count, errno
}

// convertResult returns io.EOF for a transfer of no bytes.
func convertResult(count uintptr, errno syscall.Errno) (int, error) {
	switch {
	case errno != 0:
		return 0, errno
	case count == 0:
		return 0, io.EOF
	}
	return int(count), nil
}

func (s *polledSocket) TryRead(buffer []byte) (_ int, receivedAt time.Time, _ error) {
	if !canTransferDirectly(buffer) {
		count, err := syscall.Read(s.descriptor, buffer)
		if err != nil {
			return 0, receivedAt, err
		}
		count, err = convertResult(uintptr(count), 0)
		return count, receivedAt, err
	}
	var control timestampMessage
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	length, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&message)), 0)
	if control.header.Level == unix.SOL_SOCKET && control.header.Type == unix.SCM_TIMESTAMPNS {
		receivedAt = time.Unix(control.receivedAt.Unix())
	}
	count, err := convertResult(length, errno)
	return count, receivedAt, err
}

func (s *polledSocket) TryWrite(buffer []byte) (int, error) {
	if canTransferDirectly(buffer) {
		return convertResult(transferDirectly(unix.SYS_SENDTO, uintptr(s.descriptor), buffer))
	}
	count, err := syscall.Write(s.descriptor, buffer)
	return max(count, 0), err
}

func (s *polledSocket) HasPeerClosed() bool {
	eventCount, err := unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLRDHUP}}, 0)
	return err == nil && eventCount > 0
}

func (s *polledSocket) Control(action func(descriptor int)) { action(s.descriptor) }

func (s *polledSocket) CloseWrite() error { return unix.Shutdown(s.descriptor, unix.SHUT_WR) }

// Close also removes the socket from the epoll instance, which a descriptor that a child process has inherited
// would otherwise prevent.
func (s *polledSocket) Close() error {
	s.poller.storeSocket(s.descriptor, nil)
	return errors.Join(unix.EpollCtl(s.poller.socketEpoll, unix.EPOLL_CTL_DEL, s.descriptor, nil), unix.Close(s.descriptor))
}
