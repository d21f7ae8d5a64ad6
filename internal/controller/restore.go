package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// ListTaskNodes implements backup.Cluster.
func (l *leader) ListTaskNodes(id wire.PartitionID) (nodes []wire.NodeID) {
	l.machine.read(func() {
		state := l.machine.topology
		addIfUp := func(node wire.NodeID) {
			if record := state.Nodes[node]; record.Session != 0 && !record.IsRemoved && l.contacts.isUp(node) && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
		addIfUp(state.Partitions[id].PreferredLeader)
		for replica := range state.Partitions[id].Replicas() {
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
		partition := l.machine.topology.Partitions[id]
		lineage = backup.Lineage{Epoch: l.machine.topology.Version.Epoch, Incarnation: partition.Incarnation}
		if !partition.IsPlaced() || partition.IsRestoring {
			err = fmt.Errorf("partition %d is not placed, or awaits a restore: %w", id, wire.ErrConflict)
		}
	})
	return lineage, err
}

// RecreateLostPartitions implements backup.Cluster.
func (l *leader) RecreateLostPartitions(ctx context.Context, request client.BackupRequest) ([]wire.PartitionID, error) {
	if damage := topology.AssessDamage(l.machine.takeSnapshot().Records, l.assessHealth()); len(damage.Lost)+len(damage.Unreachable) == 0 {
		return nil, nil
	}
	// Nodes may be restarting, or about to report that a group has recovered.
	if err := wait.Sleep(ctx, downTimeout); err != nil {
		return nil, err
	}
	records, health := l.machine.takeSnapshot().Records, l.assessHealth()
	damage := topology.AssessDamage(records, health)
	minNodeCount := min(topology.ReplicaCount, l.config.Settings.InitialStorageNodes)
	moves := topology.PlanCreation(records, health, damage.Lost, minNodeCount)
	switch {
	case len(damage.Unreachable) > 0:
		return nil, fmt.Errorf("%d partitions, such as partition %d, need nodes that are down; start those, or run `node remove --force` on the ones that are lost: %w",
			len(damage.Unreachable), damage.Unreachable[0].Partition, wire.ErrConflict)
	case len(damage.Lost) == 0:
		return nil, nil
	case damage.MayHoldData && !request.DiscardMinority:
		return nil, fmt.Errorf("%d partitions have no majority, but a replica with newer data may survive; --discard-minority deletes such replicas: %w",
			len(damage.Lost), wire.ErrConflict)
	case moves == nil:
		return nil, fmt.Errorf("re-creating %d lost partitions needs %d storage nodes that are up: %w", len(damage.Lost), minNodeCount, wire.ErrConflict)
	}
	ids := make([]wire.PartitionID, len(moves))
	for index, move := range moves {
		ids[index] = move.Partition
	}
	if request.DryRun {
		return ids, nil
	}
	l.config.Logger.Warn("re-creating lost partitions for a restore", "partition_count", len(ids))
	return ids, l.changeTopology(ctx, topology.Command{Create: &topology.Creation{Incarnation: rand.Uint64() | 1, Partitions: moves}})
}
