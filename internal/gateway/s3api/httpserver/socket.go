package httpserver

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
)

// maxUnsentBytes bounds the data that waits in the kernel for a slow client. Without it
// each slow download holds a send buffer of several megabytes. Data in flight is not limited.
const maxUnsentBytes = 256 << 10

func (c *connection) limitUnsentBytes() {
	c.controlSocket(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // It fails only if the socket is not TCP.
	})
}

func (c *connection) GetInputAge() (age time.Duration) {
	c.controlSocket(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

func (c *connection) HasClientClosed() (hasClosed bool) {
	c.UseSocket(func(socket eventloop.Socket) { hasClosed = socket.HasPeerClosed() })
	return hasClosed
}

// isSocketReady reports whether the kernel has any of the poll events ready, so that a read or a write would not wait for the client.
func (c *connection) isSocketReady(events int16) (isReady bool) {
	c.controlSocket(func(descriptor int) {
		descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: events}}
		readyCount, err := unix.Poll(descriptors, 0)
		isReady = err == nil && readyCount > 0 && descriptors[0].Revents&events != 0
	})
	return isReady
}

// controlSocket calls action unless the connection is closed or has no descriptor.
func (c *connection) controlSocket(action func(descriptor int)) {
	c.UseSocket(func(socket eventloop.Socket) { socket.Control(action) })
}
