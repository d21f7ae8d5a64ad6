package controller

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// publishRemovals returns nil once the key service and its archive lock nodes out.
// Below wire.ClusterVersion2 it leaves that to a later followRemovals.
func (l *leader) publishRemovals(ctx context.Context, nodes ...wire.NodeID) error {
	if l.getClusterVersion() < wire.ClusterVersion2 {
		return nil
	}
	return l.keys.RemoveNodes(ctx, nodes)
}

// followRemovals publishes the removals that preceded an upgrade or were interrupted.
// Removals are permanent, so their count identifies them.
func (l *leader) followRemovals(ctx context.Context) error {
	var nodes []wire.NodeID
	l.machine.read(func() {
		for _, node := range l.machine.topology.ListRemovedNodes() {
			nodes = append(nodes, node.ID())
		}
	})
	if len(nodes) == l.publishedRemovalCount || l.getClusterVersion() < wire.ClusterVersion2 {
		return nil
	}
	err := l.publishRemovals(ctx, nodes...)
	if err == nil {
		l.publishedRemovalCount = len(nodes)
	}
	return err
}
