package storageclient

// GetPendingCount returns the number of reads, scans and commits that are queued or in flight.
func (c *Client) GetPendingCount() int { return int(c.pacer.pendingCount.Load()) }
