package gateway

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// watchStorageNodes has the gateway probe the nodes that hold partitions. Its readiness depends on the results.
func watchStorageNodes(config Config) {
	var listed *placement.Map
	var nodes []wire.NodeID
	config.Endpoint.GetMonitor().SetPartitions(func(yield func([]wire.NodeID) bool) {
		for _, partition := range config.Placement.GetMap().ListPartitions() {
			if !yield(partition.Nodes) {
				return
			}
		}
	})
	config.Endpoint.GetMonitor().Watch(wire.RoleStorage, func() []wire.NodeID {
		if current := config.Placement.GetMap(); current != listed {
			listed, nodes = current, nil
			for _, partition := range current.ListPartitions() {
				nodes = append(nodes, partition.Nodes...)
			}
			slices.Sort(nodes)
			nodes = slices.Compact(nodes)
		}
		return nodes
	})
}

// isReady decides the answer of /readyz on the S3 port.
func (b *backend) isReady() bool {
	return b.KeyCache.CheckLease() == nil && b.KeyCache.CanServeUsers() && !b.Placement.IsClockOutlier() && b.Endpoint.GetMonitor().GetImpairment() == ""
}
