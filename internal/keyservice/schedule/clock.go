package schedule

import (
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// MaxClockSpread is the largest difference at which clocks agree. It exceeds the age of the members' reports.
	MaxClockSpread = 10 * time.Second
	// A ClusterClock loses 1/driftDivisor of the elapsed time. That exceeds the frequency error of a
	// monotonic clock that NTP can correct, so a continued time is not ahead.
	driftDivisor = 1000
)

// ClusterClock continues the time on which a majority last agreed. If only a bare majority reports, and one of
// its clocks is wrong, nothing else shows which. The zero value has no time, and it is safe for concurrent use.
// Each monotonicTime is the current reading of this node's monotonic clock.
type ClusterClock struct {
	mutex    sync.Mutex
	agreedAt time.Duration
	agreed   time.Time
}

// GetMillis returns the continued time, or 0 if there is none.
func (c *ClusterClock) GetMillis(monotonicTime time.Duration) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.agreed.IsZero() {
		return 0
	}
	return c.continueLocked(monotonicTime).UnixMilli()
}

func (c *ClusterClock) continueLocked(monotonicTime time.Duration) time.Time {
	elapsed := monotonicTime - c.agreedAt
	return c.agreed.Add(elapsed - elapsed/driftDivisor)
}

// SetMillis adopts the result of GetMillis on another node, unless that is 0.
func (c *ClusterClock) SetMillis(unixMillis int64, monotonicTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if unixMillis != 0 {
		c.agreed, c.agreedAt = time.UnixMilli(unixMillis), monotonicTime
	}
}

// EstimateMillis returns the time between the bounds of now that is closest to the continued one. If the bounds
// do not agree, and there is no continued time near them, it returns now.PassedMillis and false.
//
// A report that was delayed in transit looks like a clock that is behind. So ownMillis, this node's
// own time, raises the upper bound if it agrees with the lower one.
func (c *ClusterClock) EstimateMillis(now AgreedTime, ownMillis int64, monotonicTime time.Duration) (unixMillis int64, isKnown bool) {
	if ownMillis-now.PassedMillis <= MaxClockSpread.Milliseconds() {
		now.UpcomingMillis = max(now.UpcomingMillis, ownMillis)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	estimate := time.UnixMilli(now.PassedMillis)
	if !c.agreed.IsZero() {
		continued := c.continueLocked(monotonicTime)
		offset := now.GetOffset(continued.UnixMilli())
		if isKnown = offset.Abs() <= wire.MaxClockOffset; isKnown {
			estimate = continued.Add(-offset)
		}
	}
	if !now.HasSpread() {
		c.agreed, c.agreedAt, isKnown = estimate, monotonicTime, true
	}
	return estimate.UnixMilli(), isKnown
}
