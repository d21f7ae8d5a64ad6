package controller

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// followRemovals publishes the removals that preceded an upgrade or were interrupted.
// Removals are permanent, so their count identifies them.
func (l *leader) followRemovals(ctx context.Context) error {
	var nodes []wire.NodeID
	l.machine.read(func() {
		for _, node := range l.machine.topology.ListRemovedNodes() {
			nodes = append(nodes, node.ID())
		}
	})
	if len(nodes) == l.publishedRemovalCount {
		return nil
	}
	err := l.keys.RemoveNodes(ctx, nodes)
	if err == nil {
		l.publishedRemovalCount = len(nodes)
	}
	return err
}
