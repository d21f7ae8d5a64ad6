package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// recordReturned commits the Returned and KeptCopyCount of a node's heartbeat if they differ from its record.
func (l *leader) recordReturned(ctx context.Context, node wire.NodeID, heartbeat *placement.Heartbeat) error {
	var recorded topology.Node
	l.machine.read(func() { recorded = l.machine.topology.Nodes[node] })
	report := topology.ReturnedReport{Node: node, Replicas: heartbeat.Returned, KeptCopyCount: heartbeat.KeptCopyCount}
	if slices.Equal(recorded.Returned, report.Replicas) && recorded.KeptCopyCount == report.KeptCopyCount {
		return nil
	}
	return l.changeTopology(ctx, topology.Command{Returned: &report})
}

// ListReturned implements backup.Cluster.
func (l *leader) ListReturned() (replicas []backup.ReturnedReplica) {
	l.machine.read(func() {
		for _, node := range l.machine.topology.Nodes {
			for _, replica := range node.Returned {
				replicas = append(replicas, backup.ReturnedReplica{ReturnedReplica: replica, Node: node.Node})
			}
		}
	})
	records := l.machine.takeSnapshot().Records
	for index := range replicas {
		replica := &replicas[index]
		partitions := records.ListOverlapping(replica.Range)
		replica.IsOnlyUnorderedRestore = !slices.ContainsFunc(partitions, func(partition *topology.Partition) bool {
			return !partition.IsOnlyUnorderedRestore()
		})
		replica.PrecedesLostIncarnation = slices.ContainsFunc(partitions, func(partition *topology.Partition) bool {
			return partition.MayFollowLaterIncarnation(replica.IncarnationOrder)
		})
	}
	slices.SortFunc(replicas, func(a, b backup.ReturnedReplica) int {
		return cmp.Or(a.Range.Start.Compare(b.Range.Start), cmp.Compare(a.FormatID(), b.FormatID()))
	})
	return replicas
}

// recoverAfterExports calls runRecovery once no node keeps a store or replica that has yet to become a returned replica.
// After a timeout it does so anyway, and the outcome is then an error.
func (l *leader) recoverAfterExports(ctx context.Context, runRecovery func() backup.Outcome) backup.Outcome {
	const exportTimeout = 15 * time.Second
	names := l.listUnexportedNodes()
	for deadline := time.Now().Add(exportTimeout); len(names) > 0 && time.Now().Before(deadline) && wait.Sleep(ctx, tickInterval) == nil; {
		names = l.listUnexportedNodes()
	}
	outcome := runRecovery()
	if len(names) > 0 {
		outcome.Error = strings.TrimSpace(fmt.Sprintf("%s\nnodes %q keep retired stores or replicas that they have not exported, so their writes were not recovered; "+
			"see the logs of those nodes and run the command again, or give the writes up with `shredstore partition returned discard --missing`", outcome.Error, names))
	}
	return outcome
}

// listUnexportedNodes returns no names once the missing replicas have been given up.
func (l *leader) listUnexportedNodes() (names []string) {
	records := l.machine.takeSnapshot().Records
	if len(records.ListWithMissingReplicas()) == 0 {
		return nil
	}
	for _, node := range records.Nodes {
		if !node.IsRemoved && l.getKeptCopyCount(node) > 0 {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (l *leader) describeReturned(context.Context, struct{}) (adminapi.ReturnedReplicasResponse, error) {
	response := adminapi.ReturnedReplicasResponse{Replicas: []adminapi.ReturnedReplica{}}
	for _, replica := range l.ListReturned() {
		response.Replicas = append(response.Replicas, adminapi.ReturnedReplica{
			ID: replica.FormatID(), Node: replica.Node.Name, Partition: uint32(replica.Partition), Range: replica.Range.String(),
			LastIndex: replica.LastIndex, SizeBytes: replica.SizeBytes,
		})
	}
	return response, nil
}

// checkComparison fails unless the job with jobID has compared the current returned replicas
// with the current partitions, and has found nothing that only those replicas have.
func (l *leader) checkComparison(jobID string) error {
	var job *backup.Job
	l.machine.read(func() { job = l.machine.jobs.FindJob(jobID) })
	var problem string
	switch {
	case job == nil || !job.IsFinished || !job.Request.FromReturned || !job.Request.DryRun:
		problem = fmt.Sprintf("comparison_job_id %.64q is not a finished restore with from_returned and dry_run", jobID)
	case job.Error != "":
		problem = job.Error
	case job.Result.RestoredObjects > 0:
		problem = fmt.Sprintf("the returned replicas have changes of %d objects that the cluster lacks", job.Result.RestoredObjects)
	case job.Result.ComparisonDigest != backup.ComputeComparisonDigest(l):
		return fmt.Errorf("a replica has returned or a partition was replaced since the comparison; run the command again: %w", wire.ErrConflict)
	default:
		return nil
	}
	return fmt.Errorf("nothing was discarded: %s; run `shredstore partition returned recover`, or accept the loss with --force: %w", problem, wire.ErrConflict)
}

// abandonMissingReplicas returns once no partition reports that it keeps chunks for such replicas.
func (l *leader) abandonMissingReplicas(ctx context.Context) error {
	for {
		partitions := l.machine.takeSnapshot().Records.ListWithMissingReplicas()
		if err := l.liftGuards(ctx, storageapi.CommandAbandonReplicas, partitions); err != nil || len(partitions) == 0 {
			return err
		}
		if err := wait.Sleep(ctx, 4*tickInterval); err != nil {
			return err
		}
	}
}

// discardReturned returns the remaining replicas once no heartbeat lists those of request.
func (l *leader) discardReturned(ctx context.Context, request adminapi.DiscardReturnedRequest) (adminapi.ReturnedReplicasResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	if isRepeated, _ := l.findOutcome(ctx); isRepeated { // admitRequest has returned any refusal.
		return l.describeReturned(ctx, struct{}{})
	}
	isRequested := func(replica backup.ReturnedReplica) bool {
		return slices.Contains(request.IDs, replica.FormatID())
	}
	if slices.ContainsFunc(l.ListReturned(), isRequested) {
		var err error
		if request.Force {
			err = l.recordLostChanges(ctx, request)
		} else {
			err = l.checkComparison(request.ComparisonJobID)
		}
		if err != nil {
			return adminapi.ReturnedReplicasResponse{}, err
		}
	}
	if request.Missing {
		if err := l.abandonMissingReplicas(ctx); err != nil {
			return adminapi.ReturnedReplicasResponse{}, err
		}
	}
	for {
		names := map[placement.Node][]string{}
		for _, replica := range l.ListReturned() {
			if isRequested(replica) {
				names[replica.Node] = append(names[replica.Node], replica.FormatName())
			}
		}
		if len(names) == 0 {
			return l.describeReturned(ctx, struct{}{})
		}
		for node, discarded := range names {
			_, err := transport.CallJSON[struct{}](ctx, l.config.Endpoint.To(node.ID()), transport.LaneControl, placement.MethodDiscardReplicas, discarded)
			if err != nil {
				return adminapi.ReturnedReplicasResponse{}, fmt.Errorf("node %q has not discarded its replicas (%s); start it, or remove it: %w",
					node.Name, err.Error(), wire.ErrConflict)
			}
		}
		_ = wait.Sleep(ctx, 4*tickInterval) // The next call reports the end of ctx.
	}
}
