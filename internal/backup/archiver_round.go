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
	// reofferInterval is the period at which a round starts tasks for the result of listIdleRanges.
	reofferInterval = 2 * time.Second
	// takeoverDelay is the age of a task from which a new leader repeats its work. A former leader can still finish its delta.
	takeoverDelay = 20 * time.Second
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
	// checkRate and maxTakeoverDeltaCount are as in Task.
	checkRate             float64
	maxTakeoverDeltaCount int
	// startMutex is held from the choice of a node until its task is in state.tasks.
	startMutex sync.Mutex
	// becameIdle receives a value when pendingCount reaches zero.
	becameIdle chan struct{}

	// Archiver.mutex guards these. pendingCount counts the tasks of this round.
	pendingCount int
	// failure is why the first of failedRanges has got no delta.
	failure      error
	failedRanges []wire.Range
	// delayedRanges wait for their next attempt.
	delayedRanges         []wire.Range
	needsBackup, hasEnded bool
}

// deltaTask is a running task. Archiver.mutex guards ranges, the users for whom its result may still be of use.
type deltaTask struct {
	node      wire.NodeID
	startedAt time.Time
	ranges    []wire.Range
	cancel    context.CancelFunc
}

// collectDeltas returns once every range has a delta or has failed, or after deltaTimeout. A later
// restore point takes the results of the tasks that are then running, unless another node is faster.
func (r *round) collectDeltas(ctx context.Context) {
	startedAt, ticker := time.Now(), time.NewTicker(reofferInterval)
	defer ticker.Stop()
	r.startTasks([]wire.Range{{}}, 0)
	for r.addPendingTasks(0) > 0 && ctx.Err() == nil && time.Since(startedAt) < deltaTimeout {
		select {
		case <-r.becameIdle:
		case <-ctx.Done():
		case <-ticker.C:
			if time.Since(startedAt) < deltaTimeout {
				r.startTasks(r.listIdleRanges(), 0)
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasEnded, r.state.isLate = true, time.Since(startedAt) > defaultRoundInterval
}

// addPendingTasks returns the new pendingCount.
func (r *round) addPendingTasks(count int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCount += count; r.pendingCount == 0 && len(r.becameIdle) == 0 {
		r.becameIdle <- struct{}{}
	}
	return r.pendingCount
}

// countTaskNodes returns the number of nodes that are expected to lead a partition.
func (r *round) countTaskNodes() int {
	nodes := map[wire.NodeID]bool{}
	for _, partition := range r.run.Cluster.ListOverlapping(wire.Range{}) {
		nodes[r.chooseNode(partition.ID, nil)] = true
	}
	return len(nodes)
}

// listIdleRanges returns the users who wait neither for an attempt, nor for a task below takeoverDelay. A task of an
// earlier round may have ended, and a running one may have refused some of its ranges.
func (r *round) listIdleRanges() []wire.Range {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	active := slices.Clone(r.delayedRanges)
	for _, task := range r.state.tasks {
		if time.Since(task.startedAt) < takeoverDelay {
			active = append(active, task.ranges...)
		}
	}
	return wire.Range{}.ListGaps(active)
}

// omitFinishedRanges returns the parts of ranges that have neither a delta of this round nor a failure.
func (r *round) omitFinishedRanges(ranges []wire.Range) []wire.Range {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	finished := slices.Clone(r.failedRanges)
	for index := range r.state.entries {
		if entry := &r.state.entries[index]; entry.Chain.CopiedFrom == r.id {
			finished = append(finished, entry.Range)
		}
	}
	return wire.SubtractRanges(ranges, wire.JoinRanges(finished...))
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

// startTasks sends each node one task for the unfinished parts of ranges that it is believed to lead.
func (r *round) startTasks(ranges []wire.Range, attemptIndex int) {
	r.startMutex.Lock()
	defer r.startMutex.Unlock()
	ranges = r.omitFinishedRanges(ranges)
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
		ctx, running := r.registerTask(node, deltas)
		r.addPendingTasks(1)
		go func() {
			defer r.addPendingTasks(-1)
			defer running.cancel()
			r.runTask(ctx, running, deltas, attemptIndex)
		}()
	}
}

// registerTask marks node as busy with deltas. The context ends once other nodes have written the deltas of all its ranges.
func (r *round) registerTask(node wire.NodeID, deltas []PartitionDelta) (context.Context, *deltaTask) {
	ctx, cancel := context.WithCancel(r.lifetime)
	running := &deltaTask{node: node, startedAt: time.Now(), cancel: cancel}
	for _, delta := range deltas {
		running.ranges = append(running.ranges, delta.Base.Range)
	}
	running.ranges = wire.JoinRanges(running.ranges...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.tasks = append(r.state.tasks, running)
	return ctx, running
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

func (r *round) runTask(ctx context.Context, running *deltaTask, deltas []PartitionDelta, attemptIndex int) {
	defer r.reportLateResult()
	outcomes, errs := r.writeDeltas(ctx, running, deltas)
	var retried []wire.Range
	var delay time.Duration
	for index, delta := range deltas {
		node, users, outcome := running.node, delta.Base.Range, &outcomes[index]
		if errs[index] == nil || slices.Contains(r.findBusyNodes(users), outcome.Leader) {
			continue
		}
		isSuperseded := r.isSuperseded(&delta.Previous)
		if !isSuperseded && !outcome.NeedsBackup { // The next round needs the hint too.
			r.taskNodes.Store(delta.Partition, cmp.Or(outcome.Leader, r.run.chooseNextNode(delta.Partition, node)))
		}
		switch {
		case outcome.NeedsBackup || attemptIndex == maxDeltaAttemptCount-1 || r.isOver():
			r.recordFailure([]wire.Range{users}, errs[index])
		case isSuperseded || outcome.Leader != 0 && outcome.Leader != node && attemptIndex == 0:
			retried = append(retried, users)
		default:
			retried, delay = append(retried, users), max(delay, outcome.getRetryDelay(attemptIndex))
		}
	}
	if len(retried) > 0 {
		r.retryRanges(wire.JoinRanges(retried...), delay, attemptIndex+1)
	}
}

func (r *round) retryRanges(ranges []wire.Range, delay time.Duration, attemptIndex int) {
	r.mutex.Lock()
	r.delayedRanges = append(r.delayedRanges, ranges...)
	r.mutex.Unlock()
	if wait.Sleep(r.lifetime, delay) == nil && !r.isOver() {
		r.startTasks(ranges, attemptIndex)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delayedRanges = wire.SubtractRanges(r.delayedRanges, ranges)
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

// isSuperseded reports whether another task has extended previous.
func (r *round) isSuperseded(previous *layers.Entry) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.state.isCurrent(previous)
}

// writeDeltas runs the task and records its results. It returns an outcome and an error for each of deltas. The node stays
// busy until the results are recorded, because a task that started earlier would repeat its work.
func (r *round) writeDeltas(ctx context.Context, running *deltaTask, deltas []PartitionDelta) ([]DeltaOutcome, []error) {
	task := &Task{
		JobID: rand.Text(), Kind: TaskWriteDeltas, Repository: r.state.location, BytesPerSecond: r.run.policy.BackupBytesPerSecond,
		StorageClass: r.run.policy.BackupStorageClass, RoundID: r.id, TimeLimit: r.getInterval(), Deltas: deltas,
		CheckRate: r.checkRate, MaxTakeoverDeltaCount: r.maxTakeoverDeltaCount,
	}
	task.reportRefusedRanges = func(ranges []wire.Range) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		running.ranges = wire.SubtractRanges(running.ranges, ranges)
	}
	result, taskErr := r.run.pollTask(ctx, running.node, task)
	if taskErr == nil {
		taskErr = r.checkResult(task, &result)
	}
	outcomes, errs := make([]DeltaOutcome, len(deltas)), make([]error, len(deltas))
	for index, delta := range deltas {
		err := taskErr
		if err == nil {
			outcomes[index] = result.Deltas[index]
			err = outcomes[index].getError()
		}
		if err == nil {
			err = r.run.checkLineage(&Task{Partition: delta.Partition, Lineage: delta.Lineage})
		}
		if err == nil {
			err = r.recordDelta(&delta.Previous, outcomes[index].DeltaResult)
		} else if outcomes[index].IsDamaged {
			r.recordDamage(delta.Previous)
		}
		if errs[index] = err; err == nil {
			r.taskNodes.Store(delta.Partition, running.node)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.tasks = slices.DeleteFunc(r.state.tasks, func(other *deltaTask) bool { return other == running })
	return outcomes, errs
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
	r.failedRanges = append(r.failedRanges, ranges...)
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
