package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A range is offered to maxDeltaAttemptCount nodes in a round. deltaRetryDelay precedes each attempt that follows no hint.
	maxDeltaAttemptCount = 5
	deltaRetryDelay      = 750 * time.Millisecond
)

// round collects one delta of each range.
type round struct {
	*Archiver
	state *archiveState
	base  *Manifest
	// run sends the tasks.
	run *jobRun
	// queue is that of the start of the round.
	queue        Queue
	id           string
	startedAt    time.Time
	allowsRebase bool
	// pending counts the tasks of this round.
	pending sync.WaitGroup

	// Archiver.mutex guards these. failure is why a range has got no delta.
	failure               error
	needsBackup, hasEnded bool
}

// deltaTask is a running task. Archiver.mutex guards ranges, the users for whom its result may still be of use.
type deltaTask struct {
	node   wire.NodeID
	ranges []wire.Range
	cancel context.CancelFunc
}

// collectDeltas returns once every range has a delta or has failed, or after deltaTimeout. A later
// restore point takes the results of the tasks that are then running, unless another node is faster.
func (r *round) collectDeltas(ctx context.Context) {
	r.startTasks([]wire.Range{{}}, 0)
	finished := make(chan struct{})
	go func() {
		r.pending.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	case <-time.After(deltaTimeout):
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasEnded = true
}

// describeLag returns why point lacks a write from before the round, or nil. It needs the mutex.
func (r *round) describeLag(point *Manifest) error {
	for index := range point.Entries {
		entry := &point.Entries[index]
		switch completeness := entry.GetCompleteness(r.id); {
		case completeness.CompleteBefore == r.id:
		case r.failure != nil:
			return r.failure
		case entry.Chain.CopiedFrom == r.id:
			return fmt.Errorf("the users of %d objects in range %s wait until those are copied: %w", completeness.PendingObjectCount, entry.Range, wire.ErrUnavailable)
		default:
			return fmt.Errorf("the changes of range %s are still being copied: %w", entry.Range, wire.ErrUnavailable)
		}
	}
	return nil
}

// findBusyNodes returns the nodes on which a task for one of users is running.
func (r *round) findBusyNodes(users ...wire.Range) (nodes []wire.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, task := range r.state.tasks {
		if slices.ContainsFunc(users, func(part wire.Range) bool { return overlapsAny(task.ranges, part) }) {
			nodes = append(nodes, task.node)
		}
	}
	return nodes
}

// startTasks sends each node one task for the parts of ranges that it is believed to lead.
func (r *round) startTasks(ranges []wire.Range, attemptIndex int) {
	byNode, unassigned := map[wire.NodeID][]PartitionDelta{}, ranges
	for _, partition := range r.run.Cluster.ListOverlapping(wire.Range{}) {
		parts := wire.SubtractRanges(ranges, wire.Range{}.ListGaps([]wire.Range{partition.Range}))
		if len(parts) == 0 {
			continue
		}
		unassigned = wire.SubtractRanges(unassigned, parts)
		lineage, err := r.run.Cluster.GetLineage(partition.ID)
		busyNodes := r.findBusyNodes(parts...)
		node := r.chooseNode(partition.ID, busyNodes)
		if err == nil && node == 0 && len(busyNodes) > 0 {
			continue
		} else if err == nil && node == 0 {
			err = fmt.Errorf("no node of partition %d is up: %w", partition.ID, wire.ErrUnavailable)
		}
		if err != nil {
			r.recordFailure(parts, err)
		} else {
			byNode[node] = append(byNode[node], r.listRequests(partition.ID, lineage, parts)...)
		}
	}
	r.recordFailure(unassigned, fmt.Errorf("no partition holds it: %w", wire.ErrUnavailable))
	for node, deltas := range byNode {
		r.pending.Go(func() { r.runTask(node, deltas, attemptIndex) })
	}
}

// chooseNode avoids busyNodes. Another node takes over if it has become the leader, and otherwise only names that.
func (r *round) chooseNode(partition wire.PartitionID, busyNodes []wire.NodeID) wire.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(r.run.Cluster.ListTaskNodes(partition)), func(node wire.NodeID) bool { return slices.Contains(busyNodes, node) })
	if last, isKnown := r.taskNodes.Load(partition); isKnown && slices.Contains(nodes, last.(wire.NodeID)) {
		return last.(wire.NodeID)
	}
	return cmp.Or(nodes...)
}

// listRequests divides ranges so that each part has one entry in the base and one chain.
func (r *round) listRequests(partition wire.PartitionID, lineage Lineage, ranges []wire.Range) (deltas []PartitionDelta) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, base := range layers.ClipEntries(r.base.Entries, ranges...) {
		for _, previous := range layers.ClipEntries(r.state.entries, base.Range) {
			deltas = append(deltas, PartitionDelta{Partition: partition, DeltaRequest: layers.DeltaRequest{
				Base: layers.ClipEntries([]layers.Entry{base}, previous.Range)[0], Previous: previous,
				Lineage: lineage, LastCreateID: r.queue.LastCreateID, TimeLimit: r.getInterval() * 2 / 3, Damage: r.queue.Damage.Select(previous.Range),
				// A running backup is already copying all the blobs of a range that has no copy.
				AllowsRebase: r.allowsRebase && (!previous.IsMissing() || r.queue.getLastFinishedCreateID() == r.queue.LastCreateID),
			}})
		}
	}
	return deltas
}

// getInterval returns the time within which a task should end.
func (r *round) getInterval() time.Duration {
	return min(max(time.Duration(r.run.policy.ContinuousBackupSeconds)*time.Second, time.Second), defaultRoundInterval)
}

func (r *round) runTask(node wire.NodeID, deltas []PartitionDelta, attemptIndex int) {
	task := &Task{
		JobID: rand.Text(), Kind: TaskWriteDeltas, Repository: r.state.location, BytesPerSecond: r.run.policy.BackupBytesPerSecond,
		StorageClass: r.run.policy.BackupStorageClass, RoundID: r.id, TimeLimit: r.getInterval(), Deltas: deltas,
	}
	result, taskErr := r.pollTask(node, task)
	defer r.reportLateResult()
	var retried []wire.Range
	var delay time.Duration
	for index, delta := range deltas {
		users, outcome, err := delta.Base.Range, DeltaOutcome{}, taskErr
		if err == nil {
			outcome = result.Deltas[index]
			err = outcome.getError()
		}
		if err == nil {
			err = r.run.checkLineage(&Task{Partition: delta.Partition, Lineage: delta.Lineage})
		}
		if err == nil {
			err = r.recordDelta(&delta.Previous, outcome.DeltaResult)
		} else if outcome.IsDamaged {
			r.recordDamage(delta.Previous)
		}
		switch {
		case err == nil:
			r.taskNodes.Store(delta.Partition, node)
		case slices.Contains(r.findBusyNodes(users), outcome.Leader):
		case outcome.NeedsBackup || attemptIndex == maxDeltaAttemptCount-1 || r.isOver():
			r.recordFailure([]wire.Range{users}, err)
		case outcome.Leader != 0 && outcome.Leader != node && attemptIndex == 0:
			r.taskNodes.Store(delta.Partition, outcome.Leader)
			retried = append(retried, users)
		default:
			r.taskNodes.Store(delta.Partition, cmp.Or(outcome.Leader, r.run.chooseNextNode(delta.Partition, node)))
			retried, delay = append(retried, users), max(delay, outcome.getRetryDelay(attemptIndex))
		}
	}
	if len(retried) > 0 && wait.Sleep(r.lifetime, delay) == nil && !r.isOver() {
		r.startTasks(wire.JoinRanges(retried...), attemptIndex+1)
	}
}

// getRetryDelay begins lower for a rebase, because that of a small range takes milliseconds.
func (o *DeltaOutcome) getRetryDelay(attemptIndex int) time.Duration {
	if o.IsRebasing && attemptIndex < maxDeltaAttemptCount/2 {
		return deltaRetryDelay / 4
	}
	return deltaRetryDelay
}

func (r *round) reportLateResult() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.HasLateResult = r.status.HasLateResult || r.hasEnded
}

func (r *round) isOver() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hasEnded || r.lifetime.Err() != nil
}

// pollTask runs task on node, until other nodes have written the deltas of all its ranges.
func (r *round) pollTask(node wire.NodeID, task *Task) (TaskResult, error) {
	ctx, cancel := context.WithCancel(r.lifetime)
	defer cancel()
	running := &deltaTask{node: node, cancel: cancel}
	for _, delta := range task.Deltas {
		running.ranges = append(running.ranges, delta.Base.Range)
	}
	running.ranges = wire.JoinRanges(running.ranges...)
	r.mutex.Lock()
	r.state.tasks = append(r.state.tasks, running)
	r.mutex.Unlock()
	result, err := r.run.pollTask(ctx, node, task)
	if err == nil {
		err = r.checkResult(task, &result)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.tasks = slices.DeleteFunc(r.state.tasks, func(other *deltaTask) bool { return other == running })
	return result, err
}

// checkResult reads back one new delta, since a node may write to another directory than the controller sees.
func (r *round) checkResult(task *Task, result *TaskResult) error {
	if len(result.Deltas) != len(task.Deltas) {
		return fmt.Errorf("a node has returned %d deltas, expected %d: %w", len(result.Deltas), len(task.Deltas), wire.ErrInvalid)
	}
	var written *layers.ChainHead
	for index := range result.Deltas {
		outcome := &result.Deltas[index]
		if users := task.Deltas[index].Base.Range; outcome.Error == "" && outcome.Entry.Range != users {
			return fmt.Errorf("a node has returned a delta of range %s, expected %s: %w", outcome.Entry.Range, users, wire.ErrInvalid)
		} else if outcome.Error == "" && outcome.Entry.Chain.Last != task.Deltas[index].Previous.Chain.Last {
			written = &outcome.Entry.Chain
		}
	}
	if written == nil {
		return nil
	}
	if err := written.CheckLastDelta(r.lifetime, r.run.Files); err != nil {
		return newReadBackError(err)
	}
	return nil
}

// recordDelta makes result the chain of its users, unless another task has extended previous first.
func (r *round) recordDelta(previous *layers.Entry, result layers.DeltaResult) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.state.isCurrent(previous) {
		return fmt.Errorf("another task has extended the chain: %w", wire.ErrStale)
	}
	r.state.replaceEntry(result.Entry)
	if head := result.Entry.Chain; head.Last != previous.Chain.Last {
		r.state.unconfirmed[head.Last.Name] = head
	}
	for _, task := range r.state.tasks {
		if task.ranges = wire.SubtractRanges(task.ranges, []wire.Range{previous.Range}); len(task.ranges) == 0 {
			task.cancel()
		}
	}
	r.needsBackup = r.needsBackup || result.IsRollupOverdue
	return nil
}

// recordDamage closes the chain of previous, so that neither a recovery point nor another leader relies on it.
func (r *round) recordDamage(previous layers.Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state.isCurrent(&previous) {
		previous.Chain.IsClosed, previous.Chain.IsDamaged = true, true
		r.state.replaceEntry(previous)
	}
}

// recordFailure leaves ranges with their chains, or with the base where that is newer.
func (r *round) recordFailure(ranges []wire.Range, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, previous := range layers.ClipEntries(r.state.entries, ranges...) {
		for _, base := range layers.ClipEntries(r.base.Entries, previous.Range) {
			if base.Chain.CopiedFrom > previous.Chain.CopiedFrom && base.GetCompleteness(r.id).CompleteBefore >= previous.GetCompleteness(r.id).CompleteBefore {
				r.state.replaceEntry(base)
			}
		}
		r.failure = cmp.Or(r.failure, fmt.Errorf("range %s: %w", previous.Range, cause))
		r.needsBackup = r.needsBackup || errors.Is(cause, layers.ErrNeedsBackup)
	}
}
