package storageclient

import "github.com/harbornote/shredstore/internal/clustertime"

// GetClusterInterval is placement.Watcher.GetClusterInterval.
func (c *Client) GetClusterInterval() (clustertime.Interval, error) {
	return c.placement.GetClusterInterval()
}

// RequestClusterTime has the cluster time fetched again soon. It never blocks.
func (c *Client) RequestClusterTime() { c.placement.RequestRefresh() }
