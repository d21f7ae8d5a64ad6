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
	run              *jobRun
	id, lastCreateID string
	// pending counts the tasks of this round.
	pending sync.WaitGroup
}

// collectDeltas returns once every range has a delta or has failed, or after deltaTimeout.
func (r *round) collectDeltas(ctx context.Context) {
	r.mutex.Lock()
	idle := wire.Range{}.ListGaps(r.state.busyRanges)
	r.state.busyRanges = []wire.Range{{}}
	r.mutex.Unlock()
	r.startTasks(idle, 0)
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
	if busy := r.state.busyRanges; len(busy) > 0 && r.state.failure == nil {
		r.state.failure = fmt.Errorf("the changes of range %s are still being copied: %w", busy[0], wire.ErrUnavailable)
	}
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
		node := r.chooseNode(partition.ID)
		if err == nil && node == 0 {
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

func (r *round) chooseNode(partition wire.PartitionID) wire.NodeID {
	nodes := r.run.Cluster.ListTaskNodes(partition)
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
				Lineage: lineage, LastCreateID: r.lastCreateID, TimeLimit: r.getInterval() * 2 / 3,
			}})
		}
	}
	return deltas
}

// getInterval returns the time within which a task should end.
func (r *round) getInterval() time.Duration {
	return min(max(time.Duration(r.run.policy.ContinuousBackupSeconds)*time.Second, time.Second), DefaultRoundInterval)
}

func (r *round) runTask(node wire.NodeID, deltas []PartitionDelta, attemptIndex int) {
	task := &Task{
		JobID: rand.Text(), Kind: TaskWriteDeltas, Repository: r.state.location, BytesPerSecond: r.run.policy.BackupBytesPerSecond,
		StorageClass: r.run.policy.BackupStorageClass, RoundID: r.id, TimeLimit: r.getInterval(), Deltas: deltas,
	}
	result, taskErr := r.run.pollTask(r.lifetime, node, task)
	if taskErr == nil {
		taskErr = r.checkResult(task, &result)
	}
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
		switch {
		case err == nil:
			r.taskNodes.Store(delta.Partition, node)
			r.recordDelta(outcome.DeltaResult)
		case outcome.NeedsBackup || attemptIndex == maxDeltaAttemptCount-1 || r.lifetime.Err() != nil:
			r.recordFailure([]wire.Range{users}, err)
		case outcome.Leader != 0 && outcome.Leader != node && attemptIndex == 0:
			r.taskNodes.Store(delta.Partition, outcome.Leader)
			retried = append(retried, users)
		default:
			r.taskNodes.Store(delta.Partition, cmp.Or(outcome.Leader, r.run.chooseNextNode(delta.Partition, node)))
			retried, delay = append(retried, users), deltaRetryDelay
		}
	}
	if len(retried) > 0 {
		_ = wait.Sleep(r.lifetime, delay) // After the end of the lifetime the next attempt fails at once.
		r.startTasks(wire.JoinRanges(retried...), attemptIndex+1)
	}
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

func (r *round) recordDelta(result layers.DeltaResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.replaceEntry(result.Entry)
	r.state.busyRanges = wire.SubtractRanges(r.state.busyRanges, []wire.Range{result.Entry.Range})
	r.state.needsBackup = r.state.needsBackup || result.IsRollupOverdue
	if count := result.Entry.Chain.DeferredObjects; count > 0 && r.state.failure == nil {
		r.state.failure = fmt.Errorf("the users of %d objects in range %s wait until those are copied: %w", count, result.Entry.Range, wire.ErrUnavailable)
	}
}

// recordFailure leaves ranges with their chains, or with the base where that is newer.
func (r *round) recordFailure(ranges []wire.Range, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, previous := range layers.ClipEntries(r.state.entries, ranges...) {
		for _, base := range layers.ClipEntries(r.base.Entries, previous.Range) {
			if base.Chain.CopiedFrom > previous.Chain.CopiedFrom {
				r.state.replaceEntry(base)
			}
		}
		r.state.failure = cmp.Or(r.state.failure, fmt.Errorf("range %s: %w", previous.Range, cause))
		r.state.needsBackup = r.state.needsBackup || errors.Is(cause, layers.ErrNeedsBackup)
	}
	r.state.busyRanges = wire.SubtractRanges(r.state.busyRanges, ranges)
}

// replaceEntry requires that one of the entries covers the range of entry.
func (s *archiveState) replaceEntry(entry layers.Entry) {
	index, isStart := slices.BinarySearchFunc(s.entries, entry.Range.Start, compareEntryStart)
	if !isStart {
		index--
	}
	parts := append(layers.ClipEntries(s.entries[index:index+1], s.entries[index].Range.ListGaps([]wire.Range{entry.Range})...), entry)
	slices.SortFunc(parts, func(a, b layers.Entry) int { return compareEntryStart(a, b.Range.Start) })
	s.entries = slices.Replace(s.entries, index, index+1, parts...)
}
