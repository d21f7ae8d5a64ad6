package controller

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
)

// ListTaskNodes implements backup.Cluster.
func (l *leader) ListTaskNodes(id wire.PartitionID) (nodes []wire.NodeID) {
	l.machine.read(func() {
		state := l.machine.topology
		addIfUp := func(node wire.NodeID) {
			if record := state.Nodes[node]; record.Session != 0 && !record.IsRemoved && l.heartbeats.isUp(node) && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
		addIfUp(state.GetPartition(id).PreferredLeader)
		for replica := range state.GetPartition(id).Replicas() {
			addIfUp(replica.Node())
		}
		for node := range state.Nodes {
			if len(nodes) > 0 {
				break
			}
			addIfUp(node)
		}
	})
	return nodes
}

// GetLineage implements backup.Cluster.
func (l *leader) GetLineage(id wire.PartitionID) (lineage backup.Lineage, err error) {
	l.machine.read(func() {
		partition := l.machine.topology.GetPartition(id)
		lineage = backup.Lineage{HistoryID: l.machine.topology.Version.HistoryID, Incarnation: partition.Incarnation}
		if !partition.IsPlaced() {
			err = fmt.Errorf("partition %d is not placed: %w", id, wire.ErrUnavailable)
		} else if partition.IsIncomplete() {
			err = fmt.Errorf("partition %d awaits a restore: %w", id, wire.ErrConflict)
		}
	})
	return lineage, err
}
