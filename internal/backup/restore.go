package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

func (r *jobRun) restoreBackup(ctx context.Context) error {
	request := r.job.Request
	if request.FromReturned {
		return r.recoverReturned(ctx)
	}
	if err := r.beginRestoreOfIntact(ctx); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	stored, err := r.prepareSource(ctx)
	if err != nil {
		return err
	}
	var lost []wire.PartitionID
	if request.All && !request.Rollback {
		if lost, err = r.Cluster.RecreateLostPartitions(ctx, request); err != nil {
			return err
		}
	}
	ranges := r.selectRestoredRanges(lost)
	for _, partition := range r.listFilling(ranges) {
		if lost = append(lost, partition.ID); !request.All || request.Rollback {
			return fmt.Errorf("the restore of partition %d is unfinished; finish it with --all --lost-only, which restores first whoever sends a request: %w",
				partition.ID, wire.ErrConflict)
		}
	}
	if err := r.beginRestore(ctx, ranges); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	r.addDamage(stored.damage, nil)
	if request.All && !request.DryRun && len(ranges) > 0 {
		if err := r.reapplyFences(ctx, ranges); err != nil {
			return fmt.Errorf("reapply fences: %w", err)
		}
	}
	result := &r.state.Result
	result.Partial = stored.describePartial(ranges...)
	err = r.runWhileSaving(ctx, r.saveState, func() error {
		if r.state.Phase != phaseRepair {
			if err := r.importUsers(ctx, stored.Manifest, ranges, lost); err != nil {
				return err
			}
			r.updateState(func() {
				result.IncompleteRanges = appendRanges(result.IncompleteRanges, r.failedRanges)
				r.state.IsImportComplete = r.failure == nil
			})
		}
		// Where only some objects are damaged, a re-created partition serves all others.
		r.outcome.IsRestoreComplete = r.state.IsImportComplete
		return r.repairBlobs(ctx, stored.Manifest, r.selectRepairedRanges(ranges, lost))
	})
	if err != nil {
		if !request.DryRun {
			waitForImports(ctx)
		}
		return errors.Join(err, r.getDivergenceError())
	}
	if len(result.IncompleteRanges) > 0 {
		return errors.Join(r.getIncompletenessError(), cmp.Or(r.getRepairError(), r.getDamageError()), r.getDivergenceError())
	}
	return errors.Join(r.getRepairError(), r.getDivergenceError(), r.getUnorderedError())
}

// prepareSource returns the backup to restore, once the job may replace data with it.
func (r *jobRun) prepareSource(ctx context.Context) (storedBackup, error) {
	request := r.job.Request
	stored, err := r.findRestoredBackup(ctx, request.BackupID)
	if err == nil && request.DiscardMinority && request.All {
		err = r.verifyReplacement(ctx, stored.Manifest)
	}
	if err == nil && request.Rollback {
		err = r.beginRollback(ctx, stored.Manifest)
	}
	if err != nil && r.IsJobInherited {
		return stored, fmt.Errorf("the restore could not resume after a change of the controller leader, and may be unfinished: %w", err)
	} else if err != nil {
		return stored, fmt.Errorf("nothing was restored: %w", err)
	}
	return stored, nil
}

// findRestoredBackup is findBackup. For an inherited job it outlasts an outage, as the tasks of the previous leader would have.
func (r *jobRun) findRestoredBackup(ctx context.Context, id string) (storedBackup, error) {
	if !r.IsJobInherited {
		return r.findBackup(ctx, id)
	}
	return retryBackupRead(ctx, id, r.findBackup)
}

// retryBackupRead repeats read for id while it fails with a transient error, for at most stallTimeout.
func retryBackupRead(ctx context.Context, id string, read func(context.Context, string) (storedBackup, error)) (storedBackup, error) {
	for deadline := time.Now().Add(stallTimeout); ; {
		stored, err := read(ctx, id)
		if !wire.IsTransient(err) || time.Now().After(deadline) || wait.Sleep(ctx, retryDelay) != nil {
			return stored, err
		}
	}
}

// getIncompletenessError requires that the result has IncompleteRanges.
func (r *jobRun) getIncompletenessError() error {
	result := &r.state.Result
	ranges := strings.Join(result.IncompleteRanges, ",")
	if r.job.Request.Rollback {
		return fmt.Errorf("reverted %d objects and deleted %d, but some users are not fully rolled back; if the source is partial or damaged, "+
			"try another with --range %s; if the restore point that would undo this lacks their objects, first resolve what "+
			"`shredstore status` and `shredstore damage list` name, and run `shredstore backup create`: %w",
			result.RestoredObjects, result.RemovedObjects, ranges, wire.ErrConflict)
	}
	return fmt.Errorf("restored %d objects, but the backup is damaged for some users; an earlier one may help with --range %s: %w", result.RestoredObjects, ranges, wire.ErrCorrupt)
}

// getUnorderedError returns an error if the restore has skipped objects without knowing that they exist, or that a client changed them.
func (r *jobRun) getUnorderedError() error {
	count, reason := r.state.Result.UnorderedObjects, "they may have been deleted during the restore; run the command again"
	if count == 0 {
		return nil
	} else if r.job.HasUnsweptUsers {
		reason = "they may have been deleted during the restore, or expired by default rules that are still being applied; " +
			"after that, or for fewer users, run the command again"
	}
	return fmt.Errorf("%d objects were not restored, because %s, which with --overwrite also replaces what clients have written since: %w", count, reason, wire.ErrConflict)
}

// waitForImports returns once no task of a failed or canceled restore can write any more.
func waitForImports(ctx context.Context) {
	if errors.Is(context.Cause(ctx), ErrCanceled) {
		ctx = context.WithoutCancel(ctx)
	}
	_ = wait.Sleep(ctx, TaskExpiry)
}

// listReplacedRanges returns the users whose partitions the job would re-create.
func (r *jobRun) listReplacedRanges(ctx context.Context) ([]wire.Range, error) {
	dryRun := r.job.Request
	dryRun.DryRun = true
	lost, err := r.Cluster.RecreateLostPartitions(ctx, dryRun)
	var intact []wire.Range
	for _, partition := range r.Cluster.ListOverlapping(wire.Range{}) {
		if !slices.Contains(lost, partition.ID) {
			intact = append(intact, partition.Range)
		}
	}
	return wire.Range{}.ListGaps(intact), err
}

// verifyReplacement reads back the part of the backup that would replace surviving replicas.
func (r *jobRun) verifyReplacement(ctx context.Context, manifest *Manifest) error {
	replaced, err := r.listReplacedRanges(ctx)
	if err == nil && len(replaced) > 0 {
		for _, entry := range layers.ClipEntries(manifest.Entries, replaced...) {
			if entry.IsMissing() {
				return fmt.Errorf("the backup is partial, and has no copy of range %s: %w", entry.Range, wire.ErrConflict)
			}
		}
		return errors.Join(r.verifyRanges(ctx, manifest, replaced), r.getDamageError())
	}
	return err
}

// selectRestoredRanges returns the users to restore. It forgets the progress of an
// earlier attempt if a partition has been re-created since.
func (r *jobRun) selectRestoredRanges(lost []wire.PartitionID) (ranges []wire.Range) {
	var known []wire.Range
	var lineages []Lineage
	var incarnations uint64
	recreatedCount := 0
	for _, partition := range r.Cluster.ListOverlapping(wire.Range{}) {
		if known = append(known, partition.Range); partition.IsEmpty || slices.Contains(lost, partition.ID) {
			ranges, recreatedCount = append(ranges, partition.Range), recreatedCount+1
		}
		if !slices.Contains(lineages, partition.Lineage) {
			lineages, incarnations = append(lineages, partition.Lineage), incarnations+partition.Lineage.Incarnation+partition.Lineage.HistoryID
		}
	}
	if r.state.Incarnations != incarnations || (r.state.Phase != phaseImport && r.state.Phase != phaseRepair) {
		r.state = JobState{JobID: r.job.ID, Incarnations: incarnations, StartIndexes: r.state.StartIndexes, HasSubmittedStart: r.state.HasSubmittedStart, UndoID: r.state.UndoID}
	}
	if !r.job.Request.All {
		return r.job.listSelectedRanges()
	}
	if r.state.Result.RecreatedPartitions = max(r.state.Result.RecreatedPartitions, recreatedCount); r.job.Request.LostOnly {
		return ranges
	} else if r.job.Request.DryRun {
		return known // A rebuilt controller learns of the others only in a real run.
	}
	return []wire.Range{{}}
}

// setCopyTimes sets Task.BackupTime and Task.LaterCopyTimes for the range of task.
func (r *jobRun) setCopyTimes(task *Task, manifest *Manifest) {
	task.BackupTime, task.LaterCopyTimes = r.getCopyTime(manifest, task.Range), map[wire.Range]time.Time{}
	for _, entry := range layers.ClipEntries(manifest.Entries, task.Range) {
		if copyTime := r.getCopyTime(manifest, entry.Range); copyTime.After(task.BackupTime) {
			task.LaterCopyTimes[entry.Range] = copyTime
		}
	}
}

// getCopyTime returns when the oldest copy in manifest of any of users was made. It returns zero,
// before which nothing has expired, if a wrong clock has dated the backup after this job.
func (r *jobRun) getCopyTime(manifest *Manifest, users wire.Range) time.Time {
	oldest := cmp.Or(manifest.StartedAt, parseID(manifest.ID))
	for _, entry := range layers.ClipEntries(manifest.Entries, users) {
		if carriedAt := parseID(entry.CarriedFrom); !carriedAt.IsZero() && carriedAt.Before(oldest) {
			oldest = carriedAt
		}
	}
	if oldest.Sub(r.job.getTime()) > wire.MaxClockOffset {
		return time.Time{}
	}
	return oldest
}

func (r *jobRun) importUsers(ctx context.Context, manifest *Manifest, ranges []wire.Range, lost []wire.PartitionID) error {
	if err := r.fillPartitions(ctx, manifest, ranges); err != nil {
		return err
	}
	request := r.job.Request
	// A task of a restore point reads hundreds of layers, and one of a rollback flushes its node's index. So listed users share theirs.
	sharesTasks := len(r.job.Users) > 0 && (request.Rollback || isPointID(manifest.ID))
	if sharesTasks {
		ranges = r.selectRepairedRanges(ranges, nil)
	}
	return r.runPartitionPhase(ctx, partitionPhase{name: phaseImport, ranges: ranges, completeTask: func(task *Task, _ *TaskResult) error {
		r.setCopyTimes(task, manifest)
		task.BackupID, task.ObjectIDs, task.HasUnsweptUsers = manifest.getSourceID(task.Range), r.job.ObjectIDs, r.job.HasUnsweptUsers
		task.Overwrite, task.DryRun, task.IsLost = request.Overwrite, request.DryRun, request.DryRun && slices.Contains(lost, task.Partition)
		if users, index := findByUser(r.state.StartIndexes, task.Range.Start); index != 0 {
			task.Range, task.StartIndex = task.Range.Intersect(users), index
		}
		if err := r.setLaterFillEntries(ctx, task); err != nil {
			return err
		}
		if manifest.IsFormat1() {
			task.Kind, task.Layers, task.User = TaskImportChain, manifest.selectLayers(task.Range), r.job.User
			return nil
		}
		// A task has one entry, so that a failure affects no other.
		task.Kind, task.Entries = TaskRestore, layers.ClipEntries(manifest.Entries, task.Range)[:1]
		task.Range = task.Entries[0].Range
		if sharesTasks {
			task.RepairedUsers = r.job.listUsersIn(task.Range)
		}
		if task.StartIndex == 0 && !task.DryRun && (request.Rollback || sharesTasks) {
			return fmt.Errorf("range %s has no start index: %w", task.Range, wire.ErrConflict)
		} else if request.Rollback {
			return r.setRollbackFields(task)
		}
		if lineage, err := r.Cluster.GetLineage(task.Partition); err == nil && !task.IsLost {
			task.Lineage, task.PreviousCreateID = lineage, r.job.PreviousCreateID
		}
		return nil
	}})
}

// setLaterFillEntries sets Task.FillEntries if task may add versions to lost spans that a later backup has left.
func (r *jobRun) setLaterFillEntries(ctx context.Context, task *Task) error {
	if task.Overwrite || task.DryRun {
		return nil
	}
	fill, err := r.fetchFill(ctx, task)
	if err != nil || !fill.HasLostSpans || fill.FillBackupID <= task.BackupID {
		return err
	}
	return r.setFillEntries(ctx, task, fill.FillBackupID)
}
