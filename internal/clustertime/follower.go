package clustertime

import (
	"sync/atomic"
	"time"
)

// maxAccurateRoundTrip is the longest round trip whose reading always replaces the previous one.
const maxAccurateRoundTrip = 100 * time.Millisecond

// Follower continues an Interval that another node reported, on this node's monotonic clock. The zero
// value has no reading. It is safe for concurrent use.
type Follower struct {
	reading atomic.Pointer[receivedReading]
}

type receivedReading struct {
	Interval
	receivedAt time.Time
}

// SetInterval records a reading that was just received in reply to a request from requestedAt. It ignores the zero
// value, and a slow reply whose lag behind the previous reading is within its round trip. If the reading has no
// estimate, as after an election of the key nodes, the previous one continues for as long as it is between the bounds.
func (f *Follower) SetInterval(reported Interval, requestedAt time.Time) {
	previous, roundTrip := f.GetInterval(), time.Since(requestedAt)
	lag := previous.Earliest.Sub(reported.Earliest)
	isDelayed := roundTrip > maxAccurateRoundTrip && lag > 0 && lag <= roundTrip
	if reported.IsZero() || isDelayed {
		return
	}
	reported.Latest = reported.Latest.Add(roundTrip)
	if clamped := reported.Clamp(previous.Estimate); reported.Estimate.IsZero() && clamped.Sub(previous.Estimate).Abs() <= MaxSpread {
		reported.Estimate = clamped
	}
	f.reading.Store(&receivedReading{Interval: reported, receivedAt: time.Now()})
}

// GetInterval returns no reading until SetInterval has recorded one.
func (f *Follower) GetInterval() Interval {
	if reading := f.reading.Load(); reading != nil {
		return reading.advance(time.Since(reading.receivedAt))
	}
	return Interval{}
}

// GetTime returns the Estimate of GetInterval.
func (f *Follower) GetTime() time.Time { return f.GetInterval().Estimate }
