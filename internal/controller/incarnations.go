package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// incarnationArchiveTimeout bounds one wait for the key archive, which may first have to write a base.
const incarnationArchiveTimeout = 2 * time.Minute

// versionedIncarnations is recoveryState.MinIncarnations and MinSuccessors as of a version of the topology.
type versionedIncarnations struct {
	topology.MinIncarnations
	minSuccessors topology.MinIncarnations
	version       placement.Version
}

// getMinIncarnations raises the incarnations that the key service has stored to those of the current
// records. Only the first call of a term needs the key service. It needs wire.ClusterVersion3.
func (l *leader) getMinIncarnations(ctx context.Context) (*versionedIncarnations, error) {
	if l.minIncarnations.Load() == nil {
		saved, _, err := l.fetchRecoveryState(ctx)
		if err != nil {
			return nil, fmt.Errorf("get the partitions' incarnations from the key service: %w", err)
		}
		l.savedStorageNodes.CompareAndSwap(nil, &saved.StorageNodes)
		l.minIncarnations.CompareAndSwap(nil, &versionedIncarnations{MinIncarnations: saved.MinIncarnations, minSuccessors: saved.MinSuccessors})
	}
	for {
		previous := l.minIncarnations.Load()
		var partitions []*topology.Partition
		var version placement.Version
		l.machine.read(func() {
			if version = l.machine.topology.Version; version != previous.version {
				partitions = slices.Clone(l.machine.topology.Partitions)
			}
		})
		if partitions == nil {
			return previous, nil
		}
		raised := &versionedIncarnations{
			MinIncarnations: previous.RaiseTo(partitions, l.getMinReplicaCount()), version: version,
			minSuccessors: previous.minSuccessors.RaiseSuccessors(partitions, l.getMinReplicaCount(), l.config.KeyIncarnation),
		}
		if l.minIncarnations.CompareAndSwap(previous, raised) {
			return raised, nil
		}
	}
}

// archiveIncarnations returns nil once the key archive has the incarnations of partitions. They must serve nobody
// before that: a controller that is rebuilt from the archive would run the replicas that they replace, which lack their writes.
func (l *leader) archiveIncarnations(ctx context.Context, partitions []*topology.Partition) error {
	if !slices.ContainsFunc(partitions, func(partition *topology.Partition) bool { return partition.GetIncarnationOrder() != 0 }) {
		return nil
	}
	l.config.Logger.Info("partitions serve once the key archive has their incarnation", "partition_count", len(partitions))
	ctx, cancel := context.WithTimeout(ctx, incarnationArchiveTimeout)
	defer cancel()
	minIncarnations, err := l.getMinIncarnations(ctx)
	if err != nil {
		return err
	}
	for _, partition := range partitions {
		if !minIncarnations.Covers(partition) {
			return fmt.Errorf("partition %d changed before its incarnation was saved: %w", partition.Partition, wire.ErrUnavailable)
		}
	}
	if err := l.saveRecoveryState(ctx); err != nil {
		return err
	}
	return l.keys.WaitUntilArchived(ctx)
}

// findSupersededReplicas returns the partitions of stored whose replica precedes a restore or recovery, or is of an abandoned one.
// Rebuilt records must not learn of such a replica, because they run every replica of a partition that is not placed, and adopt the
// first group that elects a leader. Its node keeps it unassigned, and as a returned replica once the partition is placed.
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
		if minIncarnations.Supersedes(incarnation) || minIncarnations.IsAbandoned(incarnation, minIncarnations.minSuccessors) {
			superseded[id] = true
		}
	}
	if len(superseded) > 0 {
		l.config.Logger.Warn("a node has replicas from before a restore or recovery, or from an abandoned one, which will not run; "+
			"start the nodes with the current replicas, or restore a backup", "storage_node", node.String(), "replica_count", len(superseded))
	}
	return superseded, nil
}
