package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	partitionTasksPerNode = 4
	// An inspection holds the names of up to blobsPerInspection blobs in memory.
	inspectionsPerNode = 2
	blobsPerInspection = 250_000
	// A partition's first task is short, and each further one timeLimitFactor times
	// as long, so an interruption loses little and the fixed costs stay small.
	minTimeLimit    = 2 * time.Second
	maxTimeLimit    = 5 * time.Minute
	timeLimitFactor = 4
)

// partitionPhase is work that the leader of each partition does for its users.
type partitionPhase struct {
	name   string
	ranges []wire.Range
	// completeTask sets the fields of task that depend on the phase. The result of the
	// task for the users just before it, if any, is preceding.
	completeTask func(task *Task, preceding *TaskResult) error
	// checkResult and recordResult are optional. The latter runs under the mutex.
	checkResult  func(task *Task, result *TaskResult) error
	recordResult func(task *Task, result *TaskResult)
	// handleError returns nil if it has called addFailedRange for a task that failed, so that
	// the others continue. It defaults to recordFailure.
	handleError func(task *Task, err error) error
}

// runPartitionPhase runs tasks until they have covered the phase's users. A partition
// that splits meanwhile leaves users for another round.
func (r *jobRun) runPartitionPhase(ctx context.Context, phase partitionPhase) error {
	r.beginRangePhase(phase.name, phase.ranges)
	if phase.handleError == nil {
		phase.handleError = r.recordFailure
	}
	var previous []wire.Range
	for deadline := time.Now().Add(stallTimeout); ; {
		var remaining []wire.Range
		if r.updateState(func() { remaining = r.listRemaining() }); len(remaining) == 0 {
			return nil
		}
		if !slices.Equal(remaining, previous) {
			previous, deadline = remaining, time.Now().Add(stallTimeout)
		} else if err := wait.Sleep(ctx, retryDelay); err != nil {
			return err
		} else if time.Now().After(deadline) {
			for _, users := range remaining {
				err := fmt.Errorf("%s: no partition holds range %s: %w", phase.name, users, wire.ErrUnavailable)
				if err := phase.handleError(&Task{Range: users}, err); err != nil {
					return err
				}
			}
			return nil
		}
		var tasks []*Task
		for _, users := range remaining {
			for _, partition := range r.Cluster.ListOverlapping(users) {
				tasks = append(tasks, &Task{Partition: partition.ID, Range: users.Intersect(partition.Range)})
			}
		}
		err := r.dispatchTasks(ctx, tasks, partitionTasksPerNode, func(ctx context.Context, task *Task) error { return r.runSteps(ctx, &phase, task) })
		if err != nil {
			return err
		}
	}
}

// runSteps runs consecutive tasks for the users of whole.
func (r *jobRun) runSteps(ctx context.Context, phase *partitionPhase, whole *Task) error {
	var preceding *TaskResult
	for users, timeLimit := whole.Range, minTimeLimit; ; timeLimit = min(timeLimitFactor*timeLimit, maxTimeLimit) {
		task := &Task{Partition: whole.Partition, Range: users, TimeLimit: timeLimit}
		if err := phase.completeTask(task, preceding); err != nil {
			return phase.handleError(task, err)
		}
		result, err := r.runTask(ctx, task, true)
		if errors.Is(err, wire.ErrStale) {
			return nil
		} else if err != nil {
			return phase.handleError(task, err)
		}
		if phase.checkResult != nil {
			if err := phase.checkResult(task, &result); err != nil {
				return err
			}
		}
		covered := task.Range
		if result.Covered != nil {
			covered = *result.Covered
		}
		r.updateState(func() {
			if r.addResult(covered, &result); phase.recordResult != nil {
				phase.recordResult(task, &result)
			}
		})
		if covered.End == users.End {
			return nil
		}
		users.Start, preceding = covered.End, &result
	}
}

// recordFailure lets the other tasks of a job that reads a backup continue after one
// has found its part unreadable. It returns any other error.
func (r *jobRun) recordFailure(task *Task, err error) error {
	if !errors.Is(err, wire.ErrCorrupt) {
		return err
	}
	r.addFailedRange(task.Range, err)
	return nil
}

func (r *jobRun) addFailedRange(users wire.Range, cause error) {
	r.updateState(func() {
		r.failedRanges = append(r.failedRanges, users)
		if r.failure == nil {
			r.failure = fmt.Errorf("range %s: %w", users, cause)
		}
	})
}

// runRepositoryPhase runs tasks that need only the repository, and so any storage node.
func (r *jobRun) runRepositoryPhase(ctx context.Context, name string, tasks []*Task) error {
	partitions := r.Cluster.ListOverlapping(wire.Range{})
	if len(partitions) == 0 {
		return fmt.Errorf("%s: the controller knows no partition yet: %w", name, wire.ErrUnavailable)
	}
	ranges := make([]wire.Range, len(tasks))
	for index, task := range tasks {
		ranges[index], task.Partition = task.Range, partitions[index%len(partitions)].ID
	}
	r.beginRangePhase(name, ranges)
	tasks = slices.DeleteFunc(tasks, func(task *Task) bool { return len(task.Range.ListGaps(r.state.Done)) == 0 })
	return r.dispatchTasks(ctx, tasks, inspectionsPerNode, func(ctx context.Context, task *Task) error {
		var result TaskResult
		var err error
		if task.Kind == TaskFindUnneeded {
			result, err = r.deleteConfirmedFiles(ctx, task)
		} else {
			result, err = r.runTask(ctx, task, false)
		}
		if err != nil {
			return r.recordFailure(task, err)
		}
		if result.DeniedDeletion != "" {
			r.addFailedRange(task.Range, newDeniedDeletionError(result.DeniedDeletion))
			r.updateState(func() { r.state.Result.DeletedBytes += result.DeletedBytes })
			return nil // The range is not done, so a later attempt at the job reports it too.
		}
		r.updateState(func() { r.addResult(task.Range, &result) })
		return nil
	})
}

// countPrefixDigits returns the length of the prefixes by which to inspect manifests.
func countPrefixDigits(manifests []*Manifest) int {
	var maxBlobCount int64
	for _, manifest := range manifests {
		var blobCount int64
		for _, entry := range manifest.Entries {
			blobCount += entry.BlobCount
		}
		maxBlobCount = max(maxBlobCount, blobCount)
	}
	digitCount := 1
	for digitCount < layers.MaxPrefixDigits && maxBlobCount > blobsPerInspection*int64(countPrefixes(digitCount)) {
		digitCount++
	}
	return digitCount
}

func countPrefixes(digitCount int) int { return 1 << (4 * digitCount) }

// newInspections returns a task for each prefix of digitCount digits that overlaps
// ranges. The manifests are ordered newest first.
func newInspections(kind TaskKind, manifests []*Manifest, digitCount int, ranges []wire.Range) (tasks []*Task) {
	for value := range countPrefixes(digitCount) {
		inspection := &layers.Inspection{Prefix: layers.Prefix{Value: value, DigitCount: digitCount}}
		users := inspection.Prefix.GetRange()
		if !overlapsAny(ranges, users) {
			continue
		}
		for _, manifest := range manifests {
			var entries []layers.Entry
			for index := range manifest.Entries {
				if manifest.Entries[index].Extent.Overlaps(users) {
					entries = append(entries, manifest.Entries[index])
				}
			}
			inspection.Backups = append(inspection.Backups, entries)
		}
		tasks = append(tasks, &Task{Kind: kind, Range: users, Inspection: inspection})
	}
	return tasks
}
