package cluster

import (
	"time"
)

// EstimateClusterTime returns the cluster time or, if that is unknown, the local time. No deletion may depend on it.
func (c *Clients) EstimateClusterTime() time.Time {
	now := c.Clock.Now()
	offset, _ := c.Storage.GetClockOffset(now) // It is zero after an error.
	return now.Add(-offset)
}

// GetWriteTime returns the time from which an age counts. It is the later of the local and the
// cluster time, so nothing expires early unless both are behind.
func (c *Clients) GetWriteTime() time.Time {
	now := c.Clock.Now()
	offset, _ := c.Storage.GetClockOffset(now) // It is zero after an error.
	return now.Add(-min(offset, 0))
}
