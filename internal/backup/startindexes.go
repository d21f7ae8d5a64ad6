package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// A restore undoes no change that follows the start index of its partition. From wire.ClusterVersion5 on,
// three rules make every such index precede the job's existence:
//
//  1. The submission carries the indexes, and is refused while a partition that should answer does not.
//  2. The job adds indexes only for re-created partitions, and those precede every write of a client.
//  3. The job restores nothing if any other partition lacks an index, such as one that seemed lost and has returned.
//
// A job from an earlier cluster version reads its indexes itself, and Job.IsStarting is true until it has committed all.
const (
	// availableStartTimeout bounds the wait for partitions that may be down or lost.
	availableStartTimeout = 3 * time.Second
	// startAttemptTimeout ends an attempt whose nodes neither answer nor refuse. The next one polls the same tasks.
	startAttemptTimeout = 2 * time.Second
	// startHedgeDelay is how long one node of a partition may be silent before the next one is asked too.
	startHedgeDelay = 200 * time.Millisecond
)

// needsStart is false for the jobs that replace nothing that a client has written.
func (j *Job) needsStart() bool {
	request := j.Request
	return request.Operation == adminapi.BackupRestore && !request.DryRun && !request.LostOnly && !request.FromReturned
}

// listSelectedRanges returns the users whom the request of a restore from a backup names.
func (j *Job) listSelectedRanges() []wire.Range {
	if requested, _ := parseRanges(j.Request.Ranges); len(requested) > 0 {
		return requested
	} else if len(j.Users) > 0 {
		return wire.JoinRanges(listUserRanges(slices.Values(j.Users))...)
	} else if !j.Request.All {
		return []wire.Range{layers.GetUserRange(j.User, j.User)}
	}
	return []wire.Range{{}}
}

// IsStarting reports whether j is a restore that may still undo a request which is acknowledged now.
func (j *Job) IsStarting() bool {
	if j.IsFinished || !j.needsStart() {
		return false
	}
	return j.State == nil || !j.State.HasSubmittedStart && len(listUnstarted(j.listSelectedRanges(), j.State.StartIndexes)) > 0
}

// listUnstarted returns the parts of ranges that have none of indexes.
func listUnstarted(ranges []wire.Range, indexes map[wire.Range]uint64) []wire.Range {
	return wire.SubtractRanges(ranges, slices.Collect(maps.Keys(indexes)))
}

// listServedPartitions returns the range of each partition that holds some of ranges and awaits no restore.
// A whole partition takes one task, however many of its users are listed.
func (r *jobRun) listServedPartitions(ranges []wire.Range) (served []wire.Range) {
	for _, partition := range r.Cluster.ListOverlapping(wire.Range{}) {
		if !partition.IsEmpty && overlapsAny(ranges, partition.Range) {
			served = append(served, partition.Range)
		}
	}
	return served
}

// excludeEmptyPartitions returns the parts of ranges whose partitions are unknown or await no restore.
func (r *jobRun) excludeEmptyPartitions(ranges []wire.Range) []wire.Range {
	var empty []wire.Range
	for _, partition := range r.Cluster.ListOverlapping(wire.Range{}) {
		if partition.IsEmpty {
			empty = append(empty, partition.Range)
		}
	}
	return wire.SubtractRanges(ranges, empty)
}

// beginRestoreOfIntact is beginRestore for the selected partitions that the job will not re-create. It precedes
// every read of the repository, so that the restore keeps what clients write meanwhile.
func (r *jobRun) beginRestoreOfIntact(ctx context.Context) (err error) {
	if !r.job.needsStart() {
		return nil
	}
	selected := r.job.listSelectedRanges()
	if !r.job.Request.All {
		return r.beginRestore(ctx, selected)
	}
	if r.state.StartIndexes == nil && !r.state.HasSubmittedStart {
		// It takes seconds to tell which partitions are lost, so the others begin first.
		if err := r.commitStartIndexes(ctx, r.listServedPartitions(selected), availableStartTimeout); err != nil && !errors.Is(err, wire.ErrUnavailable) {
			return err
		}
	}
	if len(listUnstarted(selected, r.state.StartIndexes)) == 0 {
		return nil
	}
	replaced, err := r.listReplacedRanges(ctx)
	if err != nil {
		return err
	}
	return r.beginRestore(ctx, wire.SubtractRanges(selected, replaced))
}

// beginRestore commits JobState.StartIndexes for those of ranges that have none.
func (r *jobRun) beginRestore(ctx context.Context, ranges []wire.Range) error {
	ranges = listUnstarted(ranges, r.state.StartIndexes)
	if len(ranges) == 0 || r.job.Request.DryRun {
		return nil
	}
	filling, begun := map[wire.Range]uint64{}, slices.Collect(maps.Keys(r.state.StartIndexes))
	for _, partition := range r.listFilling(ranges) {
		for _, users := range partition.Range.ListGaps(begun) {
			filling[users] = 1 // An attempt that follows the fill must keep everything.
		}
	}
	if len(filling) > 0 {
		if err := r.saveStartIndexes(ctx, filling); err != nil {
			return err
		}
	}
	ranges = listUnstarted(ranges, r.state.StartIndexes)
	if late := r.excludeEmptyPartitions(ranges); r.state.HasSubmittedStart && len(late) > 0 {
		// Clients may have written there since the job was accepted, and no index tells those writes from earlier ones.
		return fmt.Errorf("the partition of range %s was unavailable when the job was accepted, but is not lost; run the command again: %w",
			late[0], wire.ErrConflict)
	}
	return r.commitStartIndexes(ctx, append(r.listServedPartitions(ranges), ranges...), stallTimeout)
}

// commitStartIndexes saves each missing start index of ranges as it arrives, so that the next controller leader keeps it.
func (r *jobRun) commitStartIndexes(ctx context.Context, ranges []wire.Range, timeout time.Duration) error {
	return r.collectStartIndexes(ctx, listUnstarted(ranges, r.state.StartIndexes), timeout, func(indexes map[wire.Range]uint64) error {
		return r.saveStartIndexes(ctx, indexes)
	})
}

// saveStartIndexes adds indexes to the committed state, and takes ownership of the map.
func (r *jobRun) saveStartIndexes(ctx context.Context, indexes map[wire.Range]uint64) error {
	maps.Copy(indexes, r.state.StartIndexes)
	r.updateState(func() { r.state.StartIndexes = indexes })
	return r.saveState(ctx)
}

// readStartIndexes returns the applied index of the partition of each part of ranges. The child of a split continues it.
func (r *jobRun) readStartIndexes(ctx context.Context, ranges []wire.Range) (map[wire.Range]uint64, error) {
	all := map[wire.Range]uint64{}
	err := r.collectStartIndexes(ctx, ranges, stallTimeout, func(indexes map[wire.Range]uint64) error {
		maps.Copy(all, indexes)
		return nil
	})
	return all, err
}

// startAttempt is the outcome of one attempt to read the start index of users.
type startAttempt struct {
	users wire.Range
	index uint64
	err   error
}

// collectStartIndexes passes record the start indexes of ranges in disjoint batches. It asks all partitions at
// once, so one that is down delays no other. After timeout it fails with wire.ErrUnavailable.
func (r *jobRun) collectStartIndexes(ctx context.Context, ranges []wire.Range, timeout time.Duration, record func(map[wire.Range]uint64) error) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	attempts, retries := make(chan startAttempt), time.NewTicker(retryDelay)
	defer retries.Stop()

	missing, idle, lastFailure := wire.JoinRanges(ranges...), wire.JoinRanges(ranges...), errors.New("no partition holds them")
	startAttempts := func() {
		var started []wire.Range
		for _, users := range idle {
			for _, partition := range r.Cluster.ListOverlapping(users) {
				task := Task{Kind: TaskRecordDeletions, Partition: partition.ID, Range: users.Intersect(partition.Range)}
				started = append(started, task.Range)
				goroutines.Go(func() {
					select {
					case attempts <- r.readStartIndex(attemptContext, task):
					case <-attemptContext.Done():
					}
				})
			}
		}
		idle = wire.SubtractRanges(idle, started)
	}
	for startAttempts(); len(missing) > 0; {
		select {
		case <-retries.C:
			startAttempts()
		case first := <-attempts:
			indexes := map[wire.Range]uint64{}
			for _, attempt := range appendReady([]startAttempt{first}, attempts) {
				if attempt.err != nil {
					idle, lastFailure = append(idle, attempt.users), attempt.err
				} else {
					indexes[attempt.users] = attempt.index
				}
			}
			if len(indexes) == 0 {
				continue
			}
			missing = listUnstarted(missing, indexes)
			if err := record(indexes); err != nil {
				return err
			}
		case <-attemptContext.Done():
			return cmp.Or(ctx.Err(), fmt.Errorf("the users in range %s have no start index after %s (%s): %w", missing[0], timeout, lastFailure.Error(), wire.ErrUnavailable))
		}
	}
	return nil
}

// appendReady appends the values that channel delivers without blocking.
func appendReady[Value any](values []Value, channel <-chan Value) []Value {
	for {
		select {
		case value := <-channel:
			values = append(values, value)
		default:
			return values
		}
	}
}

// readStartIndex returns the first answer of the nodes of task.Partition. A follower forwards the
// task, so a cut link between the controller and the partition's leader costs only startHedgeDelay.
func (r *jobRun) readStartIndex(ctx context.Context, task Task) startAttempt {
	task.JobID, task.Repository, task.BytesPerSecond = r.job.ID, r.Location, r.policy.BackupBytesPerSecond
	ctx, cancel := context.WithTimeout(ctx, startAttemptTimeout)
	defer cancel()
	nodes := r.Cluster.ListTaskNodes(task.Partition)
	answers := make(chan startAttempt, len(nodes))
	for position, node := range nodes {
		go func() {
			var result TaskResult
			err := wait.Sleep(ctx, time.Duration(position)*startHedgeDelay)
			for result.IsRunning = true; err == nil && result.IsRunning; {
				result, err = transport.CallJSON[TaskResult](ctx, r.Endpoint.To(node), transport.LaneControl, methodRunTask, task)
			}
			answers <- startAttempt{users: task.Range, index: result.AppliedIndex, err: err}
		}()
	}
	answer := startAttempt{users: task.Range, err: fmt.Errorf("no node of partition %d is up: %w", task.Partition, wire.ErrUnavailable)}
	for range nodes {
		if answer = <-answers; answer.err == nil {
			break
		}
	}
	return answer
}

// recordDeletionsOnLeader runs a TaskRecordDeletions on the node that leads its partition.
func (w *Worker) recordDeletionsOnLeader(ctx context.Context, task Task) (TaskResult, error) {
	endpoint := w.config.Endpoint
	if endpoint.GetClusterVersion() >= wire.ClusterVersion5 {
		if leader := w.config.Exporter.GetLeader(task.Partition); leader != 0 && leader != endpoint.ID() {
			return transport.CallJSON[TaskResult](ctx, endpoint.To(leader), transport.LaneControl, methodRecordDeletions, task)
		}
	}
	return w.recordDeletions(ctx, task)
}

func (w *Worker) recordDeletions(ctx context.Context, task Task) (result TaskResult, _ error) {
	err := w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) (err error) {
		result.AppliedIndex, err = target.RecordDeletions(ctx, task.Range)
		return err
	})
	return result, err
}
