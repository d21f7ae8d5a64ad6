package httpserver

import (
	"time"

	"golang.org/x/sys/unix"
)

// minBytesPerSecond is the rate below which a client accumulates lag.
const minBytesPerSecond = 1024

// phase is the state of one request, or of the idle time between two.
type phase struct {
	isActive        bool
	sampledProgress int64
	// idleTime is the age of an idle phase.
	idleTime time.Duration
	// clientLag is how far the client is behind minBytesPerSecond. It is negative
	// while a download is ahead of that rate.
	clientLag time.Duration
	// stallTime is how long the handler has made no progress.
	stallTime time.Duration
}

// timeouts are the limits for the three durations of a phase.
type timeouts struct {
	idle, client, stall time.Duration
	// toleratedLag is below client while the connection limit is nearly reached. A clientLag between them ends
	// the request too, but as a refusal of the server.
	toleratedLag time.Duration
	// downloadCredit bounds a negative clientLag.
	downloadCredit time.Duration
}

// checkTimeouts accounts for one sampling interval and enforces limits.
func (c *connection) checkTimeouts(interval time.Duration, limits timeouts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.monitor != nil {
		c.monitor.CheckRequest()
	}
	current := &c.phase
	progress := c.progress.Load() - current.sampledProgress
	current.sampledProgress += progress
	if progress > 0 {
		current.stallTime = 0
	}
	isWriting, minLag := c.isWriting.Load(), time.Duration(0)
	if isWriting {
		// A blocked write returns only after a third of the send buffer, which grows
		// to megabytes, has drained. Acknowledgements show progress sooner.
		acknowledgedBytes, _ := c.sampleSendQueue()
		progress, minLag = max(progress, acknowledgedBytes), -limits.downloadCredit
	}
	current.clientLag = max(minLag, current.clientLag-time.Duration(progress)*(time.Second/minBytesPerSecond))
	switch {
	case !current.isActive:
		current.idleTime += interval
	case c.isWaitingForClient(isWriting):
		current.clientLag += interval
	default:
		current.stallTime += interval
	}
	if current.stallTime > limits.stall {
		c.cancelRequestLocked()
	}
	switch {
	case current.idleTime > limits.idle && !c.isSocketReady(unix.POLLIN):
		// The end of the last response may still be on its way to a slow client.
		if acknowledgedBytes, isEmpty := c.sampleSendQueue(); isEmpty || acknowledgedBytes == 0 {
			_ = c.Close()
		}
		current.idleTime = 0
	case current.clientLag > limits.toleratedLag:
		if current.clientLag > limits.client {
			c.isClientTooSlow.Store(true)
		}
		// Only a write that blocks fails, which lets an error response out however late the handler runs.
		if c.isInterrupted.Load() && isWriting {
			c.InterruptWrite()
		}
		c.InterruptRead()
	}
}

// isWaitingForClient asks the kernel, because a read or a write also stays blocked while a server that is short of
// CPU has yet to run its event loop or its goroutine.
func (c *connection) isWaitingForClient(isWriting bool) bool {
	if isWriting {
		return !c.isSocketReady(unix.POLLOUT)
	}
	return c.isReading.Load() && !c.isSocketReady(unix.POLLIN)
}

// sampleSendQueue returns the bytes that the client has acknowledged since the last
// call, and whether the kernel holds no others for it.
func (c *connection) sampleSendQueue() (acknowledgedBytes int64, isEmpty bool) {
	info := &unix.TCPInfo{Bytes_acked: c.acknowledgedBytes}
	c.controlSocket(func(descriptor int) {
		if current, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = current
		}
	})
	acknowledgedBytes, c.acknowledgedBytes = int64(info.Bytes_acked-c.acknowledgedBytes), info.Bytes_acked
	return acknowledgedBytes, info.Unacked == 0 && info.Notsent_bytes == 0
}
