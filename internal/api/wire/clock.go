package wire

import (
	"fmt"
	"sync/atomic"
	"time"
)

// MaxClockOffset is how far a node's wall clock may be from the key nodes' before it counts
// as wrong. S3 signatures tolerate the same.
const MaxClockOffset = 15 * time.Minute

// CheckClockOffset returns an error if offset exceeds MaxClockOffset in either direction.
func CheckClockOffset(offset time.Duration) error {
	if offset.Abs() > MaxClockOffset {
		return fmt.Errorf("the node's clock differs from the cluster's by %s, expected at most %s", offset.Round(time.Second), MaxClockOffset)
	}
	return nil
}

// RemoteClock continues a time that another node reported on this node's monotonic clock.
// It is safe for concurrent use.
type RemoteClock struct{ reading atomic.Pointer[clockReading] }

type clockReading struct{ reported, receivedAt time.Time }

// SetTime records a time that was just received. It ignores the zero time.
func (c *RemoteClock) SetTime(reported time.Time) {
	if !reported.IsZero() {
		c.reading.Store(&clockReading{reported: reported, receivedAt: time.Now()})
	}
}

// GetTime returns the zero time until SetTime has recorded one.
func (c *RemoteClock) GetTime() time.Time {
	if reading := c.reading.Load(); reading != nil {
		return reading.reported.Add(time.Since(reading.receivedAt))
	}
	return time.Time{}
}
