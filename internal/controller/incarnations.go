package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// versionedIncarnations is recoveryState.MinIncarnations as of a version of the topology.
type versionedIncarnations struct {
	topology.MinIncarnations
	version placement.Version
}

// getMinIncarnations raises the incarnations that the key service has stored to those of the current
// records. Only the first call of a term needs the key service. It needs wire.ClusterVersion3.
func (l *leader) getMinIncarnations(ctx context.Context) (topology.MinIncarnations, error) {
	if l.minIncarnations.Load() == nil {
		saved, _, err := l.fetchRecoveryState(ctx)
		if err != nil {
			return nil, fmt.Errorf("get the partitions' incarnations from the key service: %w", err)
		}
		l.minIncarnations.CompareAndSwap(nil, &versionedIncarnations{MinIncarnations: saved.MinIncarnations})
	}
	previous := l.minIncarnations.Load()
	var partitions []*topology.Partition
	var version placement.Version
	l.machine.read(func() {
		if version = l.machine.topology.Version; version != previous.version {
			partitions = slices.Clone(l.machine.topology.Partitions)
		}
	})
	if partitions == nil {
		return previous.MinIncarnations, nil
	}
	raised := previous.RaiseTo(partitions)
	l.minIncarnations.CompareAndSwap(previous, &versionedIncarnations{MinIncarnations: raised, version: version})
	return raised, nil
}

// findSupersededReplicas returns the partitions of stored whose replica precedes a restore or recovery. Rebuilt records must not
// learn of such a replica, because they run every replica of a partition that is not placed, and adopt the first group
// that elects a leader. Its node keeps it unassigned, and as a returned replica once the partition is placed.
func (l *leader) findSupersededReplicas(ctx context.Context, node wire.NodeID, stored placement.StoredIncarnations) (map[wire.PartitionID]bool, error) {
	var isRebuilding bool
	l.machine.read(func() { isRebuilding = l.machine.topology.IsRebuilding() })
	if !isRebuilding || len(stored) == 0 || l.getClusterVersion() < wire.ClusterVersion3 {
		return nil, nil
	}
	minIncarnations, err := l.getMinIncarnations(ctx)
	if err != nil {
		return nil, err
	}
	superseded := map[wire.PartitionID]bool{}
	for id, incarnation := range stored {
		if minIncarnations.Supersedes(incarnation) {
			superseded[id] = true
		}
	}
	if len(superseded) > 0 {
		l.config.Logger.Warn("a node has replicas from before a restore or recovery, which will not run; "+
			"start the nodes with the current replicas, or restore a backup", "storage_node", node.String(), "replica_count", len(superseded))
	}
	return superseded, nil
}
