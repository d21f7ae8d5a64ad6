package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// RecreateLostPartitions implements backup.Cluster.
func (l *leader) RecreateLostPartitions(ctx context.Context, request adminapi.BackupRequest) ([]wire.PartitionID, error) {
	ids, err := l.replaceLostPartitions(ctx, request)
	if err != nil || request.DryRun {
		return ids, err
	}
	// These include the partitions of an earlier attempt. finishRecoveries archives the recovered ones.
	filling := slices.DeleteFunc(l.machine.takeSnapshot().Records.ListPartitions(), func(partition *topology.Partition) bool {
		return !partition.IsFilling || partition.IsRecoveryUnfinished()
	})
	if err := l.archiveIncarnations(ctx, filling); err != nil {
		return nil, fmt.Errorf("%d re-created partitions are restored only once the key archive records them; repair it, and run the command again: %w", len(filling), err)
	}
	return ids, nil
}

func (l *leader) replaceLostPartitions(ctx context.Context, request adminapi.BackupRequest) ([]wire.PartitionID, error) {
	if isIntact, err := l.waitForMajorities(ctx); isIntact || err != nil {
		return nil, err
	}
	records, health := l.machine.takeSnapshot().Records, l.assessHealth()
	damage := topology.AssessDamage(records, health)
	if err := l.checkRecreation(ctx, records, damage, request); err != nil {
		return nil, err
	}
	if len(damage.Gaps) > 0 && !request.DryRun {
		if err := l.changeTopology(ctx, topology.Command{FillGaps: true}); err != nil {
			return nil, err
		}
		records = l.machine.takeSnapshot().Records
		damage = topology.AssessDamage(records, health)
	}
	if len(damage.Lost) == 0 {
		return nil, nil
	}
	moves := topology.PlanCreation(records, health, damage.Lost, l.getMinReplicaCount())
	if moves == nil {
		return nil, fmt.Errorf("re-creating %d lost partitions needs %d storage nodes that are up: %w", len(damage.Lost), l.getMinReplicaCount(), wire.ErrConflict)
	}
	ids := make([]wire.PartitionID, len(moves))
	for index, move := range moves {
		ids[index] = move.Partition
	}
	if request.DryRun {
		return ids, nil
	}
	l.config.Logger.Warn("re-creating lost partitions for a restore", "partition_count", len(ids))
	creation := &topology.Creation{Incarnation: l.allocateIncarnation(), Partitions: moves, OriginIndex: placement.NewOriginIndex(l.clock.Now())}
	creation.RecordsReplacedOrder = l.getClusterVersion() >= wire.ClusterVersion5
	if l.getClusterVersion() >= wire.ClusterVersion6 {
		creation.GraceEnd = cmp.Or(l.getClusterTime(), l.clock.Now()).Add(export.RestoreGracePeriod).Unix()
	}
	return ids, l.changeTopology(ctx, topology.Command{Create: creation})
}

// allocateIncarnation returns the incarnation of the partitions that are re-created or recovered next.
func (l *leader) allocateIncarnation() (incarnation uint64) {
	l.machine.read(func() { incarnation = placement.NewIncarnation(l.config.KeyIncarnation, l.machine.appliedIndex) })
	return incarnation
}

// waitForMajorities reports whether heartbeats that arrive after the call show a majority
// of every partition. Earlier ones may be from disks that have been lost since. It waits
// for downTimeout, because nodes may be restarting, and then the silent ones count as down.
func (l *leader) waitForMajorities(ctx context.Context) (bool, error) {
	for since := time.Now(); time.Since(since) < downTimeout; {
		if err := wait.Sleep(ctx, 2*tickInterval); err != nil {
			return false, err
		}
		o := l.observe(since)
		lacksMajority := func(partition *topology.Partition) bool {
			return o.countHealthyVoters(partition) < partition.GetMajority()
		}
		if !slices.ContainsFunc(o.Records.Partitions, lacksMajority) && len(o.Records.ListGaps()) == 0 {
			return true, nil
		}
	}
	return false, nil
}

// getMinReplicaCount returns how many replicas a new incarnation needs to serve users.
func (l *leader) getMinReplicaCount() int {
	return min(topology.ReplicaCount, l.config.Settings.InitialStorageNodes)
}

// checkRecreation refuses to replace a partition of which any replica may hold data,
// unless request says to delete such replicas.
func (l *leader) checkRecreation(ctx context.Context, records *topology.Records, damage topology.Damage, request adminapi.BackupRequest) error {
	if len(damage.Unreachable) > 0 {
		return fmt.Errorf("%d partitions, such as partition %d, need nodes that are down; start those, or run `node remove --force` on the ones that are lost: %w",
			len(damage.Unreachable), damage.Unreachable[0].Partition, wire.ErrConflict)
	}
	if request.DiscardMinority {
		return nil
	}
	if names := records.ListDisplacingNodes(damage.Lost); len(names) > 0 {
		return fmt.Errorf("nodes %q run on data directories from before the last restore or recovery, and only the directories that they used since have the later writes; "+
			"start them on those again, and return the old ones one node at a time; --discard-minority restores without the later writes: %w", names, wire.ErrConflict)
	}
	if err := l.checkStoppedReplicas(ctx); err != nil {
		return err
	}
	if !damage.MayHoldData {
		states, err := l.describeReplicas(ctx, records, damage.Lost)
		if err != nil {
			return err
		}
		damage.MayHoldData = len(states) > 0
	}
	if damage.MayHoldData {
		return fmt.Errorf("%d partitions have no majority, but a replica with newer data than the backup may survive; "+
			"`partition recover` continues from such replicas, and --discard-minority keeps them only as returned replicas: %w", len(damage.Lost)+len(damage.Gaps), wire.ErrConflict)
	}
	return nil
}
