package httpconn

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// disableLinger keeps closed connections out of TIME_WAIT, where they would hold
// ephemeral ports and slow down the next phase's dials.
func disableLinger(_, _ string, connection syscall.RawConn) (err error) {
	controlErr := connection.Control(func(descriptor uintptr) {
		err = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	return cmp.Or(controlErr, err)
}

// dialDescriptor returns a non-blocking socket that Go's poller does not watch.
func dialDescriptor(endpoint *Endpoint) (int, error) {
	connection, err := endpoint.dial()
	if err != nil {
		return noDescriptor, err
	}
	defer connection.Close()
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return noDescriptor, fmt.Errorf("endpoint %s is not plain TCP", &endpoint.URL)
	}
	rawConnection, err := tcpConnection.SyscallConn()
	if err != nil {
		return noDescriptor, err
	}
	duplicate := noDescriptor
	controlErr := rawConnection.Control(func(descriptor uintptr) {
		duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return duplicate, cmp.Or(controlErr, err)
}

// transferBytes calls sendto or recvfrom on a non-blocking socket, which needs no
// notification of Go's scheduler.
func transferBytes(trap uintptr, descriptor int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(trap, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// pollEvents is epoll_wait with a timeout of zero, which needs no notification of Go's scheduler.
func pollEvents(epoll int, buffer []unix.EpollEvent) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// waitForEvents returns the ready events in buffer. It blocks in ppoll, because
// the timeout of epoll_wait has a resolution of only 1 ms. It may return early.
func waitForEvents(epoll int, buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	count, err := pollEvents(epoll, buffer)
	if count == 0 && timeout > 0 {
		timespec := unix.NsecToTimespec(int64(timeout))
		if count, err = unix.Ppoll([]unix.PollFd{{Fd: int32(epoll), Events: unix.POLLIN}}, &timespec, nil); count > 0 {
			count, err = pollEvents(epoll, buffer)
		}
	}
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("wait on epoll descriptor %d: %v", epoll, err))
	}
	return buffer[:max(count, 0)]
}
