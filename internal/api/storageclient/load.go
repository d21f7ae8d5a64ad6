package storageclient

// GetPendingCount returns the number of reads, scans and commits that are queued or in flight.
func (c *Client) GetPendingCount() int { return int(c.pacer.pendingCount.Load()) }

// GetOverlappingWriteCount returns how many batches of writes were sent while another was in flight to the same partition.
func (c *Client) GetOverlappingWriteCount() int64 { return c.overlappingWriteCount.Load() }
