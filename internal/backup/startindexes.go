package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// availableStartTimeout bounds beginRestoreOfAvailable if a node neither answers nor refuses.
const availableStartTimeout = 10 * time.Second

// readStartIndexes returns the applied index of the partition of each part of ranges. The child of a split continues it.
func (r *jobRun) readStartIndexes(ctx context.Context, ranges []wire.Range) (map[wire.Range]uint64, error) {
	return r.collectStartIndexes(ctx, ranges, false)
}

// collectStartIndexes with skipsUnavailable omits a partition once each of its nodes has failed.
// It returns the indexes that it has read even after an error.
func (r *jobRun) collectStartIndexes(ctx context.Context, ranges []wire.Range, skipsUnavailable bool) (map[wire.Range]uint64, error) {
	phase, done := r.state.Phase, r.state.Done
	defer func() { r.state.Phase, r.state.Done = phase, done }()
	r.state.Phase = ""
	indexes := map[wire.Range]uint64{}
	err := r.runPartitionPhase(ctx, partitionPhase{
		name: phaseCheck, ranges: ranges,
		completeTask: func(task *Task, _ *TaskResult) error {
			if task.Kind = TaskRecordDeletions; skipsUnavailable {
				task.OutageTimeout = time.Nanosecond // Every attempt after the first then counts toward maxFailureCount.
			}
			return nil
		},
		recordResult: func(task *Task, result *TaskResult) { indexes[task.Range] = result.AppliedIndex },
		handleError: func(task *Task, err error) error {
			if !skipsUnavailable {
				return err
			}
			r.updateState(func() { r.addResult(task.Range, &TaskResult{}) })
			return nil
		},
	})
	return indexes, err
}

// beginRestoreOfIntact is beginRestore for the selected partitions that the job will not re-create. It precedes
// every read of the repository, so that the restore keeps what clients write meanwhile.
func (r *jobRun) beginRestoreOfIntact(ctx context.Context) (err error) {
	request := r.job.Request
	if r.state.StartIndexes != nil || request.DryRun || request.LostOnly || r.Endpoint.GetClusterVersion() < wire.ClusterVersion4 {
		return nil
	}
	var replaced []wire.Range
	selected := r.selectRestoredRanges(nil)
	if request.All {
		if err := r.beginRestoreOfAvailable(ctx); err != nil || len(r.listUnstarted(selected)) == 0 {
			return err
		}
		if replaced, err = r.listReplacedRanges(ctx); err != nil {
			return err
		}
	}
	return r.beginRestore(ctx, wire.Range{}.ListGaps(append(wire.Range{}.ListGaps(selected), replaced...)))
}

// beginRestoreOfAvailable commits JobState.StartIndexes for the partitions that answer at once,
// since it takes seconds to tell whether the others are lost.
func (r *jobRun) beginRestoreOfAvailable(ctx context.Context) error {
	var served []wire.Range
	for _, partition := range r.Cluster.ListOverlapping(wire.Range{}) {
		if !partition.IsFilling && !partition.IsEmpty {
			served = append(served, partition.Range)
		}
	}
	readContext, cancel := context.WithTimeout(ctx, availableStartTimeout)
	defer cancel()
	indexes, _ := r.collectStartIndexes(readContext, served, true) // beginRestore reads the missing ones.
	if len(indexes) == 0 {
		return ctx.Err()
	}
	r.state.StartIndexes = indexes
	return r.saveState(ctx)
}

// listUnstarted returns the parts of ranges that have no start index.
func (r *jobRun) listUnstarted(ranges []wire.Range) []wire.Range {
	return wire.Range{}.ListGaps(slices.AppendSeq(wire.Range{}.ListGaps(ranges), maps.Keys(r.state.StartIndexes)))
}

// beginRestore commits JobState.StartIndexes for those of ranges that have none.
func (r *jobRun) beginRestore(ctx context.Context, ranges []wire.Range) (err error) {
	begun := slices.Collect(maps.Keys(r.state.StartIndexes))
	ranges = r.listUnstarted(ranges)
	if len(ranges) == 0 || r.job.Request.DryRun || r.Endpoint.GetClusterVersion() < wire.ClusterVersion4 {
		return nil
	}
	// Whole partitions take one task each, however many of their users are listed.
	widened, filling := slices.Clone(ranges), []wire.Range{}
	for _, partition := range r.Cluster.ListOverlapping(wire.Range{}) {
		if partition.IsFilling {
			filling = append(filling, partition.Range.ListGaps(begun)...)
		} else if overlapsAny(ranges, partition.Range) {
			widened = append(widened, partition.Range)
		}
	}
	served := wire.Range{}.ListGaps(slices.Concat(wire.Range{}.ListGaps(widened), filling, begun))
	indexes, err := r.readStartIndexes(ctx, served)
	if err != nil {
		return err
	}
	for _, users := range filling {
		indexes[users] = 1 // An attempt that follows the fill must keep everything.
	}
	maps.Copy(indexes, r.state.StartIndexes)
	r.state.StartIndexes = indexes
	return r.saveState(ctx)
}

// recordDeletions runs a TaskRecordDeletions.
func (w *Worker) recordDeletions(ctx context.Context, task Task) (result TaskResult, _ error) {
	err := w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) (err error) {
		result.AppliedIndex, err = target.RecordDeletions(ctx, task.Range)
		return err
	})
	return result, err
}
