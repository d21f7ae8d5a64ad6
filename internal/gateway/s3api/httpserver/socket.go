package httpserver

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the data that waits in the kernel for a slow client. Without it
// each slow download holds a send buffer of several megabytes. Data in flight is not limited.
const maxUnsentBytes = 256 << 10

func limitUnsentBytes(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // It fails only if the socket is not TCP.
	})
}

func (c *connection) GetInputAge() (age time.Duration) {
	controlSocket(c.Conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

func (c *connection) HasClientClosed() (hasClosed bool) {
	if simulated, isSimulated := c.Conn.(interface{ HasPeerClosed() bool }); isSimulated {
		return simulated.HasPeerClosed()
	}
	controlSocket(c.Conn, func(descriptor int) {
		eventCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		hasClosed = err == nil && eventCount > 0
	})
	return hasClosed
}

// controlSocket calls action unless connection is closed or has no descriptor.
func controlSocket(connection net.Conn, action func(descriptor int)) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { action(int(descriptor)) })
		}
	}
}
