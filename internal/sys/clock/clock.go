// Package clock provides the clocks that differ between nodes, so that several nodes can share a
// process. Durations and deadlines need no Clock: they use package time, which testing/synctest virtualizes.
package clock

import (
	"sync/atomic"
	"time"
)

// Clock is the wall clock and the boot clock of one node. A nil Clock reads those of the operating
// system. It is safe for concurrent use.
type Clock struct {
	bootedAt   time.Time
	wallOffset atomic.Int64
}

// NewSimulated returns a Clock that follows package time, on a machine that booted an hour ago.
func NewSimulated() *Clock { return &Clock{bootedAt: time.Now().Add(-time.Hour)} }

// SetWallOffset steps the wall clock of a result of NewSimulated, to offset ahead of time.Now.
func (c *Clock) SetWallOffset(offset time.Duration) { c.wallOffset.Store(int64(offset)) }

// Now returns the node's wall time. Use it for each time that is stored, is sent to another node, or is
// compared with such a time. Never pass its result to time.Since or time.Until.
func (c *Clock) Now() time.Time { return c.ToWallTime(time.Now()) }

// ToWallTime returns the wall time that corresponds to reading, a recent result of time.Now.
func (c *Clock) ToWallTime(reading time.Time) time.Time {
	if c == nil {
		return reading
	}
	return reading.Add(time.Duration(c.wallOffset.Load()))
}

// ReadBootTime returns CLOCK_BOOTTIME, which includes a suspend. It measures leases and orders the
// processes of a session.
func (c *Clock) ReadBootTime() time.Duration {
	if c == nil {
		return readSystemBootTime()
	}
	return time.Since(c.bootedAt)
}

// EstimateBootTime returns ReadBootTime within a millisecond, usually without a system call.
func (c *Clock) EstimateBootTime() time.Duration {
	if c == nil {
		return estimateSystemBootTime()
	}
	return time.Since(c.bootedAt)
}
