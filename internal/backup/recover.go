package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ReturnedReplica is a returned replica and the node that keeps it.
type ReturnedReplica struct {
	placement.ReturnedReplica
	Node placement.Node `json:"node"`
	// These are as in returned.Merge.
	IsNewestOfMajority      bool `json:"newest_of_majority,omitempty"`
	IsOnlyUnorderedRestore  bool `json:"only_unordered_restore,omitempty"`
	PrecedesLostIncarnation bool `json:"precedes_lost_incarnation,omitempty"`
	IsDiscarded             bool `json:"discarded,omitempty"`
}

// FormatID returns the ID of the replica in the admin API.
func (r ReturnedReplica) FormatID() string { return r.Node.Name + "/" + r.FormatName() }

// MergeState says where the merge of the returned replicas of one incarnation began, so that
// an attempt also counts what an interrupted one has recovered.
type MergeState struct {
	IncarnationOrder uint64 `json:"incarnation"`
	// StartIndexes holds the applied index of each range's partition. The child of a split continues it.
	StartIndexes map[wire.Range]uint64 `json:"start_indexes"`
}

// ComputeComparisonDigest returns a value that changes when a replica returns or is discarded,
// and when a partition of such a replica's users is replaced.
func ComputeComparisonDigest(cluster Cluster) string {
	digest := sha256.New()
	for _, replica := range cluster.ListReturned() {
		var newest Lineage
		for _, partition := range cluster.ListOverlapping(replica.Range) {
			newest = Lineage{HistoryID: partition.Lineage.HistoryID, Incarnation: max(newest.Incarnation, placement.GetIncarnationOrder(partition.Lineage.Incarnation))}
		}
		fmt.Fprintln(digest, replica.Node.Name, replica.FormatName(), newest)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// recoverReturned merges the returned replicas into the current partitions. Of each
// incarnation only the newest replica of a user counts. Later incarnations go first, so
// that nothing which they have deleted appears in between.
func (r *jobRun) recoverReturned(ctx context.Context) error {
	if r.job.Request.DryRun {
		r.state.Result.ComparisonDigest = ComputeComparisonDigest(r.Cluster)
	}
	byIncarnation := map[uint64][]ReturnedReplica{}
	for _, replica := range r.Cluster.ListReturned() {
		if slices.ContainsFunc(r.Cluster.ListOverlapping(replica.Range), func(partition Partition) bool { return partition.IsEmpty }) {
			return fmt.Errorf("the restore of range %s is unfinished; first run `shredstore backup restore ID --all --lost-only`: %w", replica.Range, wire.ErrConflict)
		}
		replica.IsDiscarded = slices.Contains(r.job.Request.DiscardedIDs, replica.FormatID())
		byIncarnation[replica.IncarnationOrder] = append(byIncarnation[replica.IncarnationOrder], replica)
	}
	for _, incarnation := range slices.Backward(slices.Sorted(maps.Keys(byIncarnation))) {
		if r.state.Merge != nil && incarnation > r.state.Merge.IncarnationOrder {
			continue // An earlier attempt at the job has finished it.
		}
		if err := r.recoverReplicas(ctx, incarnation, selectNewestReplicas(byIncarnation[incarnation])); err != nil {
			waitForImports(ctx)
			return err
		}
	}
	r.state.Result.HasComparedAll = r.Cluster.GetClusterVersion() >= wire.ClusterVersion5
	return getRecoveryError(&r.state.Result, r.job.Request.DryRun)
}

// HasLostChanges reports whether comparison, the result of a dry run, has found changes that a discard would lose.
func HasLostChanges(comparison *adminapi.BackupResult) bool {
	return comparison.HasComparedAll && comparison.RestoredObjects+comparison.UnorderedObjects+comparison.DamagedObjects > 0
}

// getRecoveryError returns nil unless result has DamagedObjects or UnorderedObjects. The message omits zero counts.
func getRecoveryError(result *adminapi.BackupResult, isDryRun bool) error {
	if result.DamagedObjects+result.UnorderedObjects == 0 {
		return nil
	}
	successVerb, failureVerb := "recovered", "did not recover"
	if isDryRun {
		successVerb, failureVerb = "can recover", "cannot recover"
	}
	var clauses []string
	addClause := func(verb string, objectCount uint64, qualifier string) {
		if objectCount == 1 {
			clauses = append(clauses, verb+" 1 object"+qualifier)
		} else if objectCount > 1 {
			clauses = append(clauses, fmt.Sprintf("%s %d objects%s", verb, objectCount, qualifier))
		}
	}
	addClause(successVerb, result.RestoredObjects, "")
	addClause(failureVerb, result.DamagedObjects, " whose data is lost or unavailable")
	addClause(failureVerb, result.UnorderedObjects, " that may have been changed or deleted later")
	return fmt.Errorf("%s: %w", strings.Join(clauses, "; "), wire.ErrConflict)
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
			// Two are a majority of a partition's three voters.
			replica.IsNewestOfMajority = slices.ContainsFunc(replicas, func(other ReturnedReplica) bool {
				return other.Node.Name != replica.Node.Name && other.Range.Covers(users)
			})
			newest[users], covered = replica, append(covered, users)
		}
	}
	return newest
}

// beginMerge commits JobState.Merge.
func (r *jobRun) beginMerge(ctx context.Context, incarnation uint64, ranges []wire.Range) error {
	indexes, err := r.readStartIndexes(ctx, ranges)
	if err != nil {
		return err
	}
	r.state.Merge = &MergeState{IncarnationOrder: incarnation, StartIndexes: indexes}
	return r.saveState(ctx)
}

func (r *jobRun) recoverReplicas(ctx context.Context, incarnation uint64, replicas map[wire.Range]ReturnedReplica) error {
	ranges, isDryRun := slices.Collect(maps.Keys(replicas)), r.job.Request.DryRun
	if !isDryRun && (r.state.Merge == nil || r.state.Merge.IncarnationOrder != incarnation) {
		if err := r.beginMerge(ctx, incarnation, ranges); err != nil {
			return err
		}
	}
	r.state.Phase = ""
	err := r.runPartitionPhase(ctx, partitionPhase{name: phaseImport, ranges: ranges, completeTask: func(task *Task, _ *TaskResult) error {
		users, replica := findByUser(replicas, task.Range.Start)
		task.Kind, task.Range, task.Returned, task.DryRun = TaskRecover, task.Range.Intersect(users), &replica, isDryRun
		if !isDryRun {
			_, task.StartIndex = findByUser(r.state.Merge.StartIndexes, task.Range.Start)
		}
		return nil
	}})
	return cmp.Or(err, r.failure)
}

// findByUser returns the element of values whose range contains user, or zero values.
func findByUser[Value any](values map[wire.Range]Value, user wire.StorageID) (_ wire.Range, zero Value) {
	for users, value := range values {
		if users.Contains(user) {
			return users, value
		}
	}
	return wire.Range{}, zero
}

// recoverReplica runs a TaskRecover.
func (w *Worker) recoverReplica(ctx context.Context, files *taskRepository, task Task) (result TaskResult, _ error) {
	node, endpoint := task.Returned.Node, w.config.Endpoint
	if err := endpoint.GetClusterVersion().Require(wire.ClusterVersion5, "the recovery of returned replicas"); err != nil {
		return result, err
	}
	endpoint.SetPeer(transport.PeerInfo{ID: node.ID(), Role: node.Role, Address: node.Address})
	items, err := returned.NewReader(task.Returned.ReturnedReplica, func(request returned.BlockRequest) ([]byte, error) {
		block, err := transport.CallJSON[[]byte](ctx, endpoint.To(node.ID()), transport.LaneBulk, methodReadReturned, request)
		if err != nil {
			return nil, fmt.Errorf("read the returned replica on node %q: %w", node.Name, err)
		}
		files.requestCount.Add(1)
		files.transferredBytes.Add(int64(len(block)))
		return block, nil
	})
	if err != nil {
		return result, err
	}
	description, err := returned.DecodeDescription(items.Header())
	if err != nil {
		return result, err
	}
	err = w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) error {
		fill, err := target.GetFill(ctx)
		if err != nil {
			return err
		} else if fill.IsActive || fill.IsRecovering {
			return fmt.Errorf("the restore or recovery of partition %d is unfinished: %w", task.Partition, wire.ErrConflict)
		}
		merge := returned.Merge{
			Replica: description, IsNewestOfMajority: task.Returned.IsNewestOfMajority, IsOnlyUnorderedRestore: task.Returned.IsOnlyUnorderedRestore,
			Fill: fill, Users: task.Range, Target: target, Storage: w.config.Storage, StartIndex: task.StartIndex, IsDryRun: task.DryRun,
			IsDiscarded: task.Returned.IsDiscarded, PrecedesLostIncarnation: task.Returned.PrecedesLostIncarnation,
			LocateBlobs: sync.OnceValue(func() storageclient.BlobLocations {
				return w.config.Storage.LocateBlobs(ctx, task.Range, func() { files.requestCount.Add(1) })
			}),
		}
		summary, err := merge.Run(ctx, items)
		result.RestoredObjects, result.ExistingObjects = summary.RecoveredObjects, summary.ChangedObjects
		result.DamagedObjects, result.UnorderedObjects, result.LeftSpans = summary.UnreadableObjects, summary.UnorderedObjects, summary.LeftSpans
		if err != nil || task.DryRun {
			return err
		}
		return removeLostSpans(ctx, target, summary.CompleteSpans)
	})
	if errors.Is(err, wire.ErrDenied) || errors.Is(err, wire.ErrWrongRange) {
		err = fmt.Errorf("this node no longer leads all users of the task: %w", wire.ErrNotLeader)
	}
	return result, err
}
