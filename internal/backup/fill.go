package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// listFilling returns the partitions of ranges that await users.
func (r *jobRun) listFilling(ranges []wire.Range) []Partition {
	return slices.DeleteFunc(r.Cluster.ListOverlapping(wire.Range{}), func(partition Partition) bool {
		return !partition.IsFilling || !overlapsAny(ranges, partition.Range)
	})
}

// fillPartitions restores the re-created partitions of ranges. They finish together, so
// that after a cancellation a restore from another backup replaces the contents of all.
func (r *jobRun) fillPartitions(ctx context.Context, manifest *Manifest, ranges []wire.Range) error {
	partitions := r.listFilling(ranges)
	if len(partitions) == 0 || r.job.Request.DryRun {
		return nil
	}
	r.beginRangePhase(phaseImport, ranges)
	err := runForPartitions(partitions, func(partition Partition) error { return r.fillPartition(ctx, manifest, partition) })
	var unusedSpans storageapi.SpanSet
	if err == nil {
		unusedSpans, err = r.findUnusedSpans(ctx, manifest)
	}
	if err == nil {
		// A partition that has finished no longer has its report.
		err = r.saveState(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w; the users that are not restored yet get 503 until the command is repeated", err)
	}
	// What a failure halfway would leave could no longer be replaced from another backup.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	err = runForPartitions(partitions, func(partition Partition) error {
		if overlapsAny(r.failedRanges, partition.Range) {
			return nil
		}
		return r.finishFill(ctx, partition, unusedSpans.SelectUsers(partition.Range))
	})
	if err == nil && r.failure != nil {
		err = fmt.Errorf("the backup cannot fill %d partitions; restore an earlier one with --all --lost-only: %w", len(r.failedRanges), r.getDamageError())
	}
	return err
}

// finishTimeout bounds how long a job outlives its cancellation or its leader's term.
const finishTimeout = 20 * time.Second

// runForPartitions runs all at once, because each has users waiting, and lets none stop
// the others. It returns the first failure.
func runForPartitions(partitions []Partition, run func(Partition) error) error {
	var runs errgroup.Group
	for _, partition := range partitions {
		runs.Go(func() error {
			if err := run(partition); err != nil {
				return fmt.Errorf("restore partition %d: %w", partition.ID, err)
			}
			return nil
		})
	}
	return runs.Wait()
}

func (r *jobRun) fillPartition(ctx context.Context, manifest *Manifest, partition Partition) error {
	task := &Task{
		Kind: TaskFill, Partition: partition.ID, Range: partition.Range, BackupID: manifest.getSourceID(partition.Range),
		Entries: layers.ClipEntries(manifest.Entries, partition.Range), Layers: manifest.selectLayers(partition.Range),
	}
	r.setCopyTimes(task, manifest)
	var isDone bool
	if r.updateState(func() { isDone = len(partition.Range.ListGaps(r.state.Done)) == 0 }); isDone {
		return nil
	}
	r.updateState(func() { r.progress.TotalPartitions++ })
	getProgress := func() (fraction float64) {
		r.updateState(func() { fraction = r.filledFractions[partition.ID] })
		return fraction
	}
	for {
		previousProgress := getProgress()
		result, err := r.runTask(ctx, task, false)
		if err == nil {
			r.updateState(func() {
				r.progress.DonePartitions++
				delete(r.filledFractions, partition.ID)
				r.addResult(partition.Range, &result)
			})
			return nil
		}
		// The task may take hours, so only failures without progress between them end it.
		if !wire.IsTransient(err) || ctx.Err() != nil || getProgress() == previousProgress {
			return r.recordFailure(task, err)
		}
	}
}

// finishFill returns once the controller knows that partition has finished.
func (r *jobRun) finishFill(ctx context.Context, partition Partition, unusedSpans storageapi.SpanSet) error {
	_, err := r.runTask(ctx, &Task{Kind: TaskFinishFill, Partition: partition.ID, Range: partition.Range, UnusedSpans: unusedSpans}, false)
	isFilling := func(current Partition) bool { return current.IsFilling }
	for err == nil && slices.ContainsFunc(r.Cluster.ListOverlapping(partition.Range), isFilling) {
		err = wait.Sleep(ctx, retryDelay)
	}
	return err
}

// getDivergenceError returns an error if the restore has left users with the contents of another backup.
func (r *jobRun) getDivergenceError() error {
	result := &r.state.Result
	if result.DivergedUsers == 0 {
		return nil
	}
	return fmt.Errorf("%d users have written since another backup restored them, and keep its objects; --all adds the objects that they lack, "+
		"and --overwrite --range %s replaces those of the first %d: %w",
		result.DivergedUsers, strings.Join(result.DivergedRanges, ","), len(result.DivergedRanges), wire.ErrConflict)
}
