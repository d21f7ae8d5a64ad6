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

// maxAccurateRoundTrip is the longest round trip whose reading always replaces the previous one.
const maxAccurateRoundTrip = 100 * time.Millisecond

// SetTime records a time that was just received in reply to a request from requestedAt. It ignores the zero
// time, and a slow reply whose lag behind the previous reading is within its round trip.
func (c *RemoteClock) SetTime(reported, requestedAt time.Time) {
	lag, roundTrip := c.GetTime().Sub(reported), time.Since(requestedAt)
	isDelayed := roundTrip > maxAccurateRoundTrip && lag > 0 && lag <= roundTrip
	if !reported.IsZero() && !isDelayed {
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
