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

// GetWriteTime returns the time to store with a write, from which lifecycle rules count its age. It is the later of
// the local and the cluster time, so the write expires early only if both are behind.
func (c *Clients) GetWriteTime() time.Time {
	now := c.Clock.Now()
	offset, _ := c.Storage.GetClockOffset(now) // It is zero after an error.
	return now.Add(-min(offset, 0))
}
