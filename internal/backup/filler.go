package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// fillCommitInterval is how often the users that a sweep has completed begin to be served.
	fillCommitInterval = 250 * time.Millisecond
	// A node sweeps partitionTasksPerNode partitions at a time, and beside them restores up
	// to maxRequestedUserCount users who have sent a request.
	maxRequestedUserCount   = 32
	maxConcurrentResetCount = 32
)

// filler runs a TaskFill. A sweep restores the partition's users in order, and those who
// send a request are restored ahead of it. The partition records who is done, so a later
// filler continues on any node, in any job.
type filler struct {
	worker *Worker
	target export.Target
	task   Task
	files  *taskRepository
	// indexes is empty for a backup of format 1.
	indexes []layers.Index
	// leftoverUsers may have records of another backup.
	leftoverUsers []wire.StorageID

	// commitMutex orders the calls of commitCompleted.
	commitMutex sync.Mutex

	mutex sync.Mutex
	fill  storageapi.RecoveryState
	// completed holds the users that are not in fill.Done yet. report covers both.
	completed []wire.Range
	report    TaskResult
	// lostSpans holds those of the users in completed.
	lostSpans []storageapi.Span
	// These hold the users that are not in fill.Done, and that a request or the sweep has taken.
	requestedUsers map[wire.StorageID]bool
	sweptUsers     map[wire.StorageID]waitSignal
}

// waitSignal is a context that ends when a user whom the sweep has taken sends a request.
type waitSignal struct {
	context.Context
	cancel context.CancelFunc
}

func (w *Worker) fillPartition(ctx context.Context, files *taskRepository, task Task) (TaskResult, error) {
	f := &filler{worker: w, task: task, files: files, requestedUsers: map[wire.StorageID]bool{}, sweptUsers: map[wire.StorageID]waitSignal{}}
	files.getWaitSignal = f.getWaitSignal
	err := w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) (err error) {
		f.target, f.task.target = target, target
		f.task.locateBlobs = sync.OnceValue(func() storageclient.BlobLocations {
			return w.config.Storage.LocateBlobs(ctx, task.Range, func() { files.requestCount.Add(1) })
		})
		if f.fill, err = target.GetFill(ctx); err != nil || !f.fill.IsActive {
			return err
		}
		if task.Kind == TaskFinishFill {
			if err := removeUnusedSpans(ctx, target, &f.fill, task.UnusedSpans); err != nil {
				return err
			}
			return f.changeFill(ctx, storageapi.CommandFinishFill, storageapi.RecoveryState{Revision: f.fill.Revision, Report: f.fill.Report})
		}
		if f.task.watermarks, err = target.FetchWatermarks(ctx, task.Range); err != nil {
			return err
		}
		if err := f.beginFill(ctx); err != nil {
			return err
		}
		return f.restoreAllUsers(ctx)
	})
	return f.report, err
}

func (f *filler) changeFill(ctx context.Context, kind storageapi.CommandKind, change storageapi.RecoveryState) error {
	return f.target.ChangeFill(ctx, kind, f.task.Range.Start, change)
}

// beginFill reads the indexes first, so that an unreadable backup does not replace the current one.
func (f *filler) beginFill(ctx context.Context) (err error) {
	change, reader := storageapi.RecoveryState{BackupID: f.task.BackupID}, layers.NewReader(f.files.withPriority())
	var partialRanges []wire.Range
	version := f.worker.config.Endpoint.GetClusterVersion()
	for _, entry := range f.task.Entries {
		index, err := reader.ReadRestorableIndex(ctx, entry)
		if err != nil {
			return err
		}
		f.indexes = append(f.indexes, index)
		if entry.UnavailableObjects > 0 || len(index.IncompleteUsers) > 0 {
			partialRanges = append(partialRanges, entry.Range)
		}
		change.Sources = append(change.Sources, listFillSources(&index, version)...)
		for _, position := range index.Positions {
			if version >= wire.ClusterVersion5 && position.Range.Overlaps(index.Range) {
				change.Dates = change.Dates.Join(position.Dates)
			}
		}
	}
	if err := f.changeFill(ctx, storageapi.CommandBeginFill, change); err != nil {
		return err
	}
	if f.fill, err = f.target.GetFill(ctx); err == nil && len(f.fill.Report) > 0 {
		err = json.Unmarshal(f.fill.Report, &f.report)
	}
	f.task.fillRevision, f.report.Damage = f.fill.Revision, f.report.Damage.Add(reader.ListDamage()...)
	f.report.PartialRanges = wire.JoinRanges(partialRanges...)
	if err == nil && f.fill.HasLeftovers {
		err = f.keepWriters(ctx)
	}
	return err
}

// listFillSources gives the users of index their exact positions if index has them,
// and otherwise its lower bound.
func listFillSources(index *layers.Index, version wire.ClusterVersion) (sources []storageapi.FillSource) {
	addSource := func(users wire.Range, position layers.CopyPosition) {
		source := storageapi.FillSource{Range: users, Term: position.Term}
		source.Position = storageapi.PartitionPosition{Incarnation: placement.GetIncarnationOrder(index.Lineage.Incarnation), Index: position.LogIndex}
		if version >= wire.ClusterVersion5 {
			source.Coverage = position.Coverage.SelectUsers(users)
		}
		sources = append(sources, source)
	}
	var covered []wire.Range
	for _, position := range index.Positions {
		if position.Range.Overlaps(index.Range) {
			covered = append(covered, position.Range)
			addSource(position.Range.Intersect(index.Range), position)
		}
	}
	for _, users := range index.Range.ListGaps(covered) {
		addSource(users, layers.CopyPosition{LogIndex: index.LogIndex})
	}
	return sources
}

func (f *filler) restoreAllUsers(ctx context.Context) error {
	restores, ctx := errgroup.WithContext(ctx)
	sweepContext, endSweep := context.WithCancel(ctx)
	restores.Go(func() error {
		defer endSweep()
		return f.sweepUsers(ctx)
	})
	restores.Go(func() error {
		for wait.Sleep(sweepContext, fillCommitInterval) == nil {
			// Requests go to the new leader, and a sweep that waits for its turn would not notice.
			if !f.worker.config.Exporter.IsLeader(f.task.Partition) {
				return fmt.Errorf("partition %d has another leader: %w", f.task.Partition, wire.ErrNotLeader)
			}
			if err := f.commitCompleted(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	for len(f.indexes) > 0 && sweepContext.Err() == nil {
		select {
		case <-sweepContext.Done():
		case user := <-f.target.RequestedUsers():
			if f.worker.requestedUserSlots.Acquire(sweepContext, 1) == nil {
				restores.Go(func() error {
					defer f.worker.requestedUserSlots.Release(1)
					return f.restoreRequestedUser(ctx, user)
				})
			}
		}
	}
	return restores.Wait()
}

// claimUser reports whether the caller must restore user. The sweep asks for each item.
func (f *filler) claimUser(user wire.StorageID, isRequested bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	signal, isSwept := f.sweptUsers[user]
	switch {
	case !f.fill.IsAwaited(user) || f.requestedUsers[user]:
		return false
	case isRequested && isSwept:
		signal.cancel()
		return false
	case isRequested:
		f.requestedUsers[user] = true
	case !isSwept:
		signal.Context, signal.cancel = context.WithCancel(context.Background())
		f.sweptUsers[user] = signal
	}
	return true
}

// getWaitSignal requires that the sweep is restoring user.
func (f *filler) getWaitSignal(user wire.StorageID) context.Context {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sweptUsers[user].Context
}

func (f *filler) restoreRequestedUser(ctx context.Context, user wire.StorageID) error {
	if !f.claimUser(user, true) {
		return nil
	}
	if f.fill.HasLeftovers {
		if err := f.resetUser(ctx, user); err != nil {
			return err
		}
	}
	return f.restoreRange(ctx, f.files.withPriority(), f.task, layers.GetUserRange(user, user))
}

func (f *filler) sweepUsers(ctx context.Context) error {
	f.files.isQueued.Store(true)
	if err := f.worker.sweepSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.worker.sweepSlots.Release(1)
	f.files.isQueued.Store(false)
	if err := f.resetLeftoverUsers(ctx); err != nil {
		return err
	}
	f.mutex.Lock()
	remaining := f.task.Range.ListGaps(f.fill.Done)
	f.mutex.Unlock()
	if len(remaining) == 0 {
		return nil
	}
	task, users := f.task, wire.Range{Start: remaining[0].Start, End: remaining[len(remaining)-1].End}
	task.includeUser = func(user wire.StorageID) bool { return f.claimUser(user, false) }
	return f.restoreRange(ctx, f.files, task, users)
}

// restoreRange returns once the partition serves those of users that task includes.
func (f *filler) restoreRange(ctx context.Context, files *taskRepository, task Task, users wire.Range) error {
	isSweep := task.includeUser != nil
	if len(f.indexes) == 0 {
		task.Kind, task.Range = TaskImportChain, users
		result, err := f.worker.executeChainTask(ctx, files, task)
		if err != nil {
			return err
		}
		f.addCompleted(users, &result, nil, isSweep)
	}
	reader := f.worker.newRestoreReader(files)
	for _, index := range f.indexes {
		if !index.Range.Overlaps(users) {
			continue
		}
		selected := index.Range.Intersect(users)
		task.setReleases(&index)
		err := reader.RestoreEachUser(ctx, index, selected, f.worker.newImporter(task, selected), func(restored layers.RestoreResult) {
			f.addCompleted(restored.Range, new(describeRestore(restored, reader)), restored.LostSpans, isSweep)
		})
		if err != nil {
			return err
		}
	}
	return f.commitCompleted(ctx)
}

func (f *filler) addCompleted(users wire.Range, result *TaskResult, lostSpans storageapi.SpanSet, isSweep bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var skipped []wire.Range
	if isSweep {
		skipped = listUserRanges(maps.Keys(f.requestedUsers))
	}
	completed := users.ListGaps(skipped)
	f.completed = append(f.completed, completed...)
	f.lostSpans = append(f.lostSpans, lostSpans.SelectUsers(completed...)...)

	// An object of an awaited user exists only if an interrupted filler has restored it.
	result.RestoredObjects, result.ExistingObjects = result.RestoredObjects+result.ExistingObjects, 0
	report := &f.report
	report.Add(result.ImportSummary)
	if len(result.IncompleteRanges) > 0 {
		report.DamagedObjects += result.DamagedObjects
		report.IncompleteRanges, _ = parseRanges(appendRanges(nil, slices.Concat(report.IncompleteRanges, result.IncompleteRanges)))
		report.Damage = report.Damage.Add(result.Damage...)
	}
}

// commitCompleted lets the partition serve the users that were completed before the call.
func (f *filler) commitCompleted(ctx context.Context) (err error) {
	f.commitMutex.Lock()
	defer f.commitMutex.Unlock()
	f.mutex.Lock()
	change := storageapi.RecoveryState{Revision: f.task.fillRevision, Done: wire.JoinRanges(f.completed...), LostSpans: storageapi.JoinSpans(f.lostSpans...)}
	change.Report, err = json.Marshal(f.report)
	f.completed, f.lostSpans = nil, nil
	f.mutex.Unlock()
	if err != nil || len(change.Done) == 0 {
		return err
	}
	// The partition does not know these lost spans yet.
	lacksConfig := func(watermark keyapi.UserWatermark) bool {
		return change.LostSpans.Overlaps(storageapi.NewConfigSpan(watermark.User))
	}
	if err := f.target.SuspendOutdatedRules(slices.DeleteFunc(f.task.watermarks.SelectUsers(change.Done...), lacksConfig)); err != nil {
		return err
	}
	if err := f.changeFill(ctx, storageapi.CommandMarkFilled, change); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fill.Done = wire.JoinRanges(slices.Concat(f.fill.Done, change.Done)...)
	maps.DeleteFunc(f.requestedUsers, func(user wire.StorageID, _ bool) bool { return !f.fill.IsAwaited(user) })
	maps.DeleteFunc(f.sweptUsers, func(user wire.StorageID, _ waitSignal) bool { return !f.fill.IsAwaited(user) })
	f.files.doneFraction.Store(new(sumFractions(f.fill.Done)))
	return nil
}

// keepWriters serves the users who have written again, as they are, and reports those who
// came from another backup. It must precede the restore of any user.
func (f *filler) keepWriters(ctx context.Context) error {
	leftovers, err := f.target.GetPreRecoveryState()
	if err != nil {
		return err
	}
	f.leftoverUsers, f.report.DivergedUserCount, f.report.DivergedRanges = leftovers.Users, 0, nil
	for _, user := range slices.SortedFunc(maps.Keys(leftovers.Writers), wire.StorageID.Compare) {
		if leftovers.Writers[user] != f.task.BackupID {
			f.report.DivergedUserCount++
			f.report.DivergedRanges = appendBounded(f.report.DivergedRanges, layers.GetUserRange(user, user).String())
		}
	}
	f.completed = listUserRanges(maps.Keys(leftovers.Writers))
	f.lostSpans = f.fill.LostSpans.SelectUsers(f.completed...)
	return f.commitCompleted(ctx)
}

func (f *filler) resetLeftoverUsers(ctx context.Context) error {
	resets, ctx := errgroup.WithContext(ctx)
	resets.SetLimit(maxConcurrentResetCount)
	for _, user := range f.leftoverUsers {
		resets.Go(func() error { return f.resetUser(ctx, user) })
	}
	return resets.Wait()
}

func (f *filler) resetUser(ctx context.Context, user wire.StorageID) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return f.target.ChangeFill(ctx, storageapi.CommandResetUser, user, storageapi.RecoveryState{Revision: f.task.fillRevision})
}

func listUserRanges(users iter.Seq[wire.StorageID]) (ranges []wire.Range) {
	for user := range users {
		ranges = append(ranges, layers.GetUserRange(user, user))
	}
	return ranges
}
