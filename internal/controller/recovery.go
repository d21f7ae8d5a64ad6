package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const describeTimeout = 10 * time.Second

// describeReplicas asks each node that is not removed for its replicas of partitions.
func (l *leader) describeReplicas(ctx context.Context, records *topology.Records, partitions []*topology.Partition) (states []placement.ReplicaState, err error) {
	requests := map[wire.NodeID][]wire.PartitionID{}
	for _, partition := range partitions {
		for replica := range partition.Replicas() {
			if !records.Nodes[replica.Node()].IsRemoved {
				requests[replica.Node()] = append(requests[replica.Node()], partition.Partition)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	for _, node := range slices.Sorted(maps.Keys(requests)) {
		described, err := transport.CallJSON[[]placement.ReplicaState](ctx, l.config.Endpoint.To(node), transport.LaneControl, placement.MethodDescribeReplicas, requests[node])
		if err != nil {
			return nil, fmt.Errorf("node %q may hold a surviving replica but does not answer (%s); start it, or run `node remove --force` if it is lost: %w",
				cmp.Or(records.Nodes[node].Name, node.String()), err.Error(), wire.ErrConflict)
		}
		// A node that has not applied its map yet may still hold a replica of an earlier incarnation.
		states = append(states, slices.DeleteFunc(described, func(state placement.ReplicaState) bool {
			partition := records.GetPartition(state.Partition)
			return partition == nil || partition.FindReplica(node) != state.Replica
		})...)
	}
	return states, nil
}

// planRecovery returns what the operator must confirm, and the command that follows.
func (l *leader) planRecovery(ctx context.Context) (plan adminapi.RecoveryPlan, recovery topology.Recovery, err error) {
	if _, err := l.observeRecent(ctx); err != nil {
		return plan, recovery, err
	}
	records := l.machine.takeSnapshot().Records
	damage := topology.AssessDamage(records, l.assessHealth())
	states, err := l.describeReplicas(ctx, records, damage.Lost)
	if err != nil {
		return plan, recovery, err
	}
	for _, partition := range damage.Unreachable {
		plan.Skipped = append(plan.Skipped, adminapi.SkippedPartition{
			ID: uint32(partition.Partition), Reason: "its majority is on nodes that are down; start those, or run `node remove --force` on the ones that are lost",
		})
	}
	var stoppedReason string
	if l.checkStoppedReplicas(ctx) != nil {
		stoppedReason = "no replica runs, but storage nodes may keep stopped ones; see `partition adopt --dry-run`"
	}
	for _, partition := range damage.Lost {
		best, err := topology.ChooseSurvivor(partition, states)
		if errors.Is(err, wire.ErrNotFound) || (partition.IsRestoring && partition.RecoveredReplica == 0) {
			plan.Skipped = append(plan.Skipped, adminapi.SkippedPartition{ID: uint32(partition.Partition), Reason: cmp.Or(stoppedReason, l.describeLoss(records, partition))})
			continue
		} else if err != nil {
			return plan, recovery, fmt.Errorf("partition %d: %w", partition.Partition, err)
		}
		node := best.Replica.Node()
		recovery.Survivors = append(recovery.Survivors, topology.Survivor{Partition: partition.Partition, BaseIndex: partition.ModifiedIndex, Node: node})
		plan.Survivors = append(plan.Survivors, adminapi.Survivor{ID: uint32(partition.Partition), Node: records.Nodes[node].Name, LastIndex: best.LastIndex})
		plan.HasUnknownNodes = plan.HasUnknownNodes || slices.ContainsFunc(best.Voters, func(voter wire.ReplicaID) bool {
			return records.Nodes[voter.Node()].Name == ""
		})
	}
	return plan, recovery, nil
}

// isSurvivorConfirmed accepts a log that has grown, which loses no additional write. A leader appends until it detects the loss of its majority.
func isSurvivorConfirmed(confirmed, current adminapi.Survivor) bool {
	return current.ID == confirmed.ID && current.Node == confirmed.Node && current.LastIndex >= confirmed.LastIndex
}

// recoverPartitions carries out the current plan if request confirms exactly its survivors.
func (l *leader) recoverPartitions(ctx context.Context, request adminapi.RecoveryRequest) (adminapi.RecoveryPlan, error) {
	l.adminMutex.Lock()
	defer l.adminMutex.Unlock()
	plan, recovery, err := l.planRecovery(ctx)
	records := l.machine.takeSnapshot().Records
	isUnstarted := func(survivor adminapi.Survivor) bool {
		partition := records.GetPartition(wire.PartitionID(survivor.ID))
		return partition == nil || partition.RecoveredReplica.Node() != wire.NewNodeID(survivor.Node)
	}
	switch {
	case err != nil || len(request.Survivors) == 0:
		return plan, err
	case len(plan.Survivors) == 0 && !slices.ContainsFunc(request.Survivors, isUnstarted):
		plan.Survivors = request.Survivors // The reply to an earlier attempt was lost.
		return plan, nil
	case !slices.EqualFunc(request.Survivors, plan.Survivors, isSurvivorConfirmed):
		return plan, fmt.Errorf("the surviving replicas are no longer those that were confirmed; run the command again: %w", wire.ErrConflict)
	case records.CountUsableNodes() < l.getMinReplicaCount():
		return plan, fmt.Errorf("a recovered partition serves once it has %d replicas, and the cluster has %d storage nodes for them; add nodes first: %w",
			l.getMinReplicaCount(), records.CountUsableNodes(), wire.ErrConflict)
	}
	l.config.Logger.Warn("recovering partitions from surviving replicas", "partition_count", len(plan.Survivors))
	recovery.Incarnation, recovery.UsesGenerationRange = l.allocateIncarnation(), true
	recovery.RecordsReplacedOrder = l.getClusterVersion() >= wire.ClusterVersion5
	return plan, l.changeTopology(ctx, topology.Command{Recover: &recovery})
}

// finishRecoveries lets the recovered partitions that have all their replicas serve,
// once the key archive has their incarnation, and they have the fences that the survivor may have missed.
func (l *leader) finishRecoveries(ctx context.Context) error {
	var partitions []*topology.Partition
	recovered, ranges := map[wire.PartitionID]wire.ReplicaID{}, []wire.Range(nil)
	l.machine.read(func() {
		for _, partition := range l.machine.topology.Partitions {
			if partition.CanFinishRecovery(l.getMinReplicaCount()) {
				recovered[partition.Partition] = partition.RecoveredReplica
				partitions, ranges = append(partitions, partition), append(ranges, partition.Range)
			}
		}
	})
	if len(recovered) == 0 {
		return wait.Sleep(ctx, contactWindow/3)
	}
	if err := l.archiveIncarnations(ctx, partitions); err != nil {
		return err
	}
	startedAt := time.Now()
	l.config.Logger.Info("recovered partitions have their replicas; reapplying fences and holds", "partition_count", len(recovered))
	if err := backup.ReapplyUserState(ctx, l.keys, l.config.Storage, ranges); err != nil {
		return err
	}
	if err := l.liftGuards(ctx, storageapi.CommandFinishRecovery, partitions); err != nil {
		return err
	}
	l.config.Logger.Info("recovered partitions serve again", "partition_count", len(recovered), "fence_duration", time.Since(startedAt))
	return l.changeTopology(ctx, topology.Command{FinishRecovery: recovered})
}

// liftGuards commits the command of kind to each of partitions whose group stores its incarnation.
func (l *leader) liftGuards(ctx context.Context, kind storageapi.CommandKind, partitions []*topology.Partition) error {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var commands errgroup.Group
	for _, partition := range partitions {
		if partition.GetIncarnationOrder() != 0 {
			commands.Go(func() error { return l.config.Storage.CommitRecoveryStep(ctx, kind, partition.Assignment) })
		}
	}
	return commands.Wait()
}

// checkLastReplicas refuses to remove a running node that holds the only remaining
// voter of a partition.
func (l *leader) checkLastReplicas(ctx context.Context, node topology.Node) error {
	records := l.machine.takeSnapshot().Records
	for _, partition := range records.Partitions {
		remaining := slices.DeleteFunc(slices.Collect(partition.Replicas()), func(replica wire.ReplicaID) bool {
			return records.Nodes[replica.Node()].IsRemoved || (partition.IsPlaced() && !slices.Contains(partition.Voters, replica))
		})
		if len(remaining) == 1 && remaining[0].Node() == node.ID() {
			if !placement.DialStorageNode(ctx, l.config.Endpoint, node.Node) {
				return ctx.Err()
			}
			return fmt.Errorf("node %q runs the last replica of partition %d; run `partition recover` to keep its data, or stop the node first to give it up: %w",
				node.Name, partition.Partition, wire.ErrConflict)
		}
	}
	return nil
}
