package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ReturnedReplica is a returned replica and the node that keeps it.
type ReturnedReplica struct {
	placement.ReturnedReplica
	Node placement.Node `json:"node"`
}

// recoverReturned merges the returned replicas into the current partitions. Of each
// incarnation only the newest replica of a user counts. Later incarnations go first, and
// what they write counts as a later change for the earlier ones.
func (r *jobRun) recoverReturned(ctx context.Context) error {
	r.state = JobState{JobID: r.job.ID}
	byIncarnation := map[uint64][]ReturnedReplica{}
	for _, replica := range r.Cluster.ListReturned() {
		if slices.ContainsFunc(r.Cluster.ListOverlapping(replica.Range), func(partition Partition) bool { return partition.IsEmpty }) {
			return fmt.Errorf("the restore of range %s is unfinished; first run `shredstore backup restore ID --all --lost-only`: %w", replica.Range, wire.ErrConflict)
		}
		byIncarnation[replica.IncarnationOrder] = append(byIncarnation[replica.IncarnationOrder], replica)
	}
	for _, incarnation := range slices.Backward(slices.Sorted(maps.Keys(byIncarnation))) {
		if err := r.recoverReplicas(ctx, selectNewestReplicas(byIncarnation[incarnation])); err != nil {
			waitForImports(ctx)
			return err
		}
	}
	if result := &r.state.Result; result.DamagedObjects+result.UnorderedObjects > 0 {
		return fmt.Errorf("recovered %d objects, but not %d with a lost or unavailable part or with over 8 MiB of changed records, "+
			"and not %d that may have been changed or deleted later: %w", result.RestoredObjects, result.DamagedObjects, result.UnorderedObjects, wire.ErrConflict)
	}
	return nil
}

// selectNewestReplicas returns the newest of replicas for each of some disjoint ranges.
func selectNewestReplicas(replicas []ReturnedReplica) map[wire.Range]ReturnedReplica {
	slices.SortFunc(replicas, func(a, b ReturnedReplica) int {
		return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(b.LastTerm, a.LastTerm), cmp.Compare(b.LastIndex, a.LastIndex))
	})
	newest := map[wire.Range]ReturnedReplica{}
	var covered []wire.Range
	for _, replica := range replicas {
		for _, users := range replica.Range.ListGaps(covered) {
			newest[users], covered = replica, append(covered, users)
		}
	}
	return newest
}

func (r *jobRun) recoverReplicas(ctx context.Context, replicas map[wire.Range]ReturnedReplica) error {
	r.state.Phase = ""
	ranges := slices.Collect(maps.Keys(replicas))
	err := r.runPartitionPhase(ctx, partitionPhase{name: phaseImport, ranges: ranges, completeTask: func(task *Task, _ *TaskResult) error {
		users := ranges[slices.IndexFunc(ranges, func(users wire.Range) bool { return users.Contains(task.Range.Start) })]
		task.Kind, task.Range, task.Returned = TaskRecover, task.Range.Intersect(users), new(replicas[users])
		return nil
	}})
	return cmp.Or(err, r.failure)
}

// recoverReplica runs a TaskRecover.
func (w *Worker) recoverReplica(ctx context.Context, progress *taskProgress, task Task) (result TaskResult, _ error) {
	node, endpoint := task.Returned.Node, w.config.Endpoint
	endpoint.SetPeer(transport.PeerInfo{ID: node.ID(), Role: node.Role, Address: node.Address})
	items, err := returned.NewReader(task.Returned.ReturnedReplica, func(request returned.BlockRequest) ([]byte, error) {
		block, err := transport.CallJSON[[]byte](ctx, endpoint.To(node.ID()), transport.LaneBulk, methodReadReturned, request)
		if err != nil {
			return nil, fmt.Errorf("read the returned replica on node %q: %w", node.Name, err)
		}
		progress.requestCount.Add(1)
		progress.transferredBytes.Add(int64(len(block)))
		return block, nil
	})
	if err != nil {
		return result, err
	}
	err = w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) error {
		merge := returned.Merge{Replica: task.Returned.ReturnedReplica, Users: task.Range, Target: target, Storage: w.config.Storage}
		summary, err := merge.Run(ctx, items)
		result.RestoredObjects, result.ExistingObjects = summary.RecoveredObjects, summary.ChangedObjects
		result.DamagedObjects, result.UnorderedObjects = summary.UnreadableObjects, summary.UnorderedObjects
		return err
	})
	if errors.Is(err, wire.ErrDenied) || errors.Is(err, wire.ErrWrongRange) {
		err = fmt.Errorf("this node no longer leads all users of the task: %w", wire.ErrNotLeader)
	}
	return result, err
}
