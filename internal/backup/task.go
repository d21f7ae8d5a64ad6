package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// TaskKind is the operation of a Task.
type TaskKind string

// The kinds of tasks. The first two read format 1.
const (
	TaskVerifyChain TaskKind = "verify"
	TaskImportChain TaskKind = "import"

	TaskCopy        TaskKind = "copy"
	TaskRestore     TaskKind = "restore"
	TaskCheckFiles  TaskKind = "check files"
	TaskVerifyFiles TaskKind = "verify files"
	TaskPruneFiles  TaskKind = "prune files"
	// The kinds below need wire.ClusterVersion3.
	TaskFill       TaskKind = "fill"
	TaskFinishFill TaskKind = "finish fill"
	TaskRecover    TaskKind = "recover"
	TaskRepair     TaskKind = "repair"
	// TaskRecordDeletions calls export.Target.RecordDeletions. It needs wire.ClusterVersion4.
	TaskRecordDeletions TaskKind = "record deletions"
	// TaskReadFill names the backup that has filled the partition. It needs wire.ClusterVersion4.
	TaskReadFill TaskKind = "read fill"
	// TaskWriteDeltas is a node's share of a round of the Archiver. It needs wire.ClusterVersion5.
	TaskWriteDeltas TaskKind = "write deltas"
	// TaskFindUnneeded names the files that a TaskPruneFiles would delete. It needs wire.ClusterVersion5.
	TaskFindUnneeded TaskKind = "find unneeded"
)

// Task is one node's share of a job. Running it again is harmless.
type Task struct {
	JobID string   `json:"job_id"`
	Kind  TaskKind `json:"kind"`
	// Partition selects the node, which for a copy or restore must lead it.
	Partition wire.PartitionID `json:"partition"`
	Range     wire.Range       `json:"range,omitzero"`
	// Repository defaults to that of the cluster's settings.
	Repository     string `json:"repository,omitempty"`
	BytesPerSecond int64  `json:"bytes_per_second"`
	// StorageClass is that of new blob files.
	StorageClass string `json:"storage_class,omitempty"`
	// TimeLimit ends a copy or restore early, so that its progress can be recorded.
	TimeLimit time.Duration `json:"time_limit,omitempty"`

	// These are as in layers.Request.
	Lineage          Lineage           `json:"lineage,omitzero"`
	PreviousCreateID string            `json:"previous_create_id,omitempty"`
	Preceding        *layers.Entry     `json:"preceding,omitempty"`
	Damage           layers.DamageList `json:"damage,omitempty"`
	IsFull           bool              `json:"full,omitempty"`
	OutageTimeout    time.Duration     `json:"outage_timeout,omitempty"`
	StoresLocations  bool              `json:"stores_locations,omitempty"`
	RestorePoint     []layers.Entry    `json:"restore_point,omitempty"`
	SkipsCheck       bool              `json:"skips_check,omitempty"`

	// RoundID and Deltas are the arguments of a TaskWriteDeltas.
	RoundID string           `json:"round_id,omitempty"`
	Deltas  []PartitionDelta `json:"deltas,omitempty"`
	// CheckRate is a result of getChainCheckRate. It is zero from release 0.6.0.
	CheckRate float64 `json:"check_rate,omitempty"`
	// MaxTakeoverDeltaCount is a result of getMaxTakeoverDeltaCount. It is zero from release 0.6.0.
	MaxTakeoverDeltaCount int `json:"max_takeover_delta_count,omitempty"`
	// IsRollback makes a TaskRestore change only the objects that differ, and delete those that the backup lacks.
	IsRollback bool `json:"rollback,omitempty"`
	// UndoEntries, of JobState.UndoID, make a rollback leave the users whose current objects those cannot restore.
	UndoEntries []layers.Entry `json:"undo_entries,omitempty"`

	// Entries are the parents of a copy, or the source of a restore.
	Entries    []layers.Entry     `json:"entries,omitempty"`
	Inspection *layers.Inspection `json:"inspection,omitempty"`
	// KnownBackupIDs are the backups that a prune has read. It is nil from release 0.3.0.
	KnownBackupIDs []string `json:"known_backup_ids,omitzero"`
	// FirstRoundID is the oldest round of the Archiver whose files a prune keeps although no manifest names them.
	FirstRoundID string `json:"first_round_id,omitempty"`
	// A TaskFindUnneeded considers the files after AfterName or, unless they are nil, only Candidates.
	AfterName  string                     `json:"after_name,omitempty"`
	Candidates []repository.VersionedFile `json:"candidates,omitempty"`
	// Layers holds the newest layer of each chain to verify or import from.
	Layers []string `json:"layers,omitempty"`

	// BackupTime is when the backup to restore began.
	BackupTime time.Time `json:"backup_time,omitzero"`
	// LaterCopyTimes replaces BackupTime for the users of a partial backup who were copied after the others.
	LaterCopyTimes map[wire.Range]time.Time `json:"later_copy_times,omitempty"`
	// User, unless zero, limits the import of a chain to that user.
	User      wire.StorageID `json:"user,omitzero"`
	Overwrite bool           `json:"overwrite,omitempty"`
	DryRun    bool           `json:"dry_run,omitempty"`
	// HasUnsweptUsers is as in export.ImportOptions.
	HasUnsweptUsers bool `json:"has_unswept_users,omitempty"`
	// ObjectIDs is as in Selection.
	ObjectIDs []byte `json:"object_ids,omitempty"`
	// RepairedUsers, unless nil, limits a repair or a restore to those users. They are sorted.
	RepairedUsers []wire.StorageID `json:"repaired_users,omitzero"`
	// RepairsRecords makes a repair also read each record, and replace the damaged ones.
	RepairsRecords bool `json:"repairs_records,omitempty"`
	// IsLost makes a dry run assume an empty partition.
	IsLost bool `json:"lost,omitempty"`
	// BackupID is the backup of a fill, a restore or a prune's check.
	BackupID string `json:"backup_id,omitempty"`
	// FillEntries, unless empty, are those of the backup that has filled the partition.
	FillEntries []layers.Entry `json:"fill_entries,omitempty"`
	// UnusedSpans belong to no user. A TaskFinishFill removes them from the lost spans.
	UnusedSpans storageapi.SpanSet `json:"unused_spans,omitempty"`
	// Returned is the source of a TaskRecover.
	Returned *ReturnedReplica `json:"returned,omitempty"`
	// StartIndex is as in returned.Merge or export.ImportOptions.
	StartIndex uint64 `json:"start_index,omitempty"`

	// excludedNode, unless zero, must not run the task.
	excludedNode wire.NodeID
	// reportRefusedRanges receives each TaskResult.RefusedRanges that is not empty.
	reportRefusedRanges func([]wire.Range)
	// The worker sets these for its imports, as in export.ImportOptions.
	fillRevision     storageapi.Revision
	includeUser      func(wire.StorageID) bool
	startedAt        time.Time
	skipsRetained    bool
	isReleased       func(wire.StorageID) bool
	mayPredateBackup bool
	locateBlobs      func() storageclient.BlobLocations
	target           export.Target
	// watermarks are those of Range when the task began.
	watermarks export.Watermarks
	// lostSpans are those of target when a restore of served users began.
	lostSpans          storageapi.SpanSet
	reportIncomplete   func(storageapi.ObjectAddress)
	findDeletion       export.FindDeletionFunc
	reportAddedVersion func(wire.StorageID, storageapi.VersionID)
}

func (t *Task) isFill() bool { return t.Kind == TaskFill || t.Kind == TaskFinishFill }

func (t *Task) writesToCluster() bool {
	return (t.Kind == TaskRestore || t.Kind == TaskImportChain || t.Kind == TaskRepair || t.Kind == TaskRecover) && !t.DryRun
}

// TaskResult is the result of a Task.
type TaskResult struct {
	// IsRunning means that the task must be polled again.
	IsRunning bool `json:"running,omitempty"`
	// IsQueued means that a running fill waits for those of other partitions.
	IsQueued bool `json:"queued,omitempty"`
	// DoneFraction is the part of all storage IDs that a running fill has completed.
	DoneFraction *float64 `json:"done_fraction,omitempty"`
	// RefusedRanges are those of a running TaskWriteDeltas that get no delta, because the node does not lead their partitions, or those were split.
	RefusedRanges []wire.Range `json:"refused_ranges,omitempty"`
	// Unneeded is the result of a TaskFindUnneeded.
	Unneeded []repository.VersionedFile `json:"unneeded,omitempty"`
	// DeniedDeletion is the error of a deletion that the repository denied, or empty.
	DeniedDeletion string `json:"denied_deletion,omitempty"`
	// TransferredBytes and RequestCount measure the task's use of the repository so far.
	TransferredBytes int64 `json:"transferred_bytes,omitempty"`
	RequestCount     int64 `json:"request_count,omitempty"`

	// Covered, if set, is the first part of Task.Range. The rest needs another task.
	Covered *wire.Range `json:"covered,omitempty"`
	// Entry is the result of a copy.
	Entry layers.Entry `json:"entry,omitzero"`
	// Deltas has an element for each of Task.Deltas.
	Deltas []DeltaOutcome `json:"deltas,omitempty"`

	WrittenBytes  int64 `json:"written_bytes,omitempty"`
	VerifiedBytes int64 `json:"verified_bytes,omitempty"`
	DeletedBytes  int64 `json:"deleted_bytes,omitempty"`
	export.ImportSummary
	DamagedObjects   uint64       `json:"damaged_objects,omitempty"`
	IncompleteRanges []wire.Range `json:"incomplete_ranges,omitempty"`
	// PreviouslyOmittedObjects counts the DamagedObjects of a copy that its base lacks too.
	PreviouslyOmittedObjects uint64 `json:"previously_omitted_objects,omitempty"`
	// PartialRanges covers the users of a fill of whom the backup has left out an object, or has an older copy.
	PartialRanges []wire.Range `json:"partial_ranges,omitempty"`
	// LeftSpans is as in returned.Summary.
	LeftSpans storageapi.SpanSet `json:"left_spans,omitempty"`
	// AppliedIndex is the result of a TaskRecordDeletions.
	AppliedIndex uint64 `json:"applied_index,omitempty"`
	// AppliedEntry follows every commit of a task that writes to its partition. It needs wire.ClusterVersion6.
	AppliedEntry storageapi.CommittedEntry `json:"applied_entry,omitzero"`
	// FillBackupID and HasLostSpans are the result of a TaskReadFill.
	FillBackupID string `json:"fill_backup_id,omitempty"`
	HasLostSpans bool   `json:"has_lost_spans,omitempty"`
	// These are as in client.BackupResult.
	RepairedVersions   uint64   `json:"repaired_versions,omitempty"`
	UnrepairedVersions uint64   `json:"unrepaired_versions,omitempty"`
	AddedVersionCount  uint64   `json:"added_version_count,omitempty"`
	AddedVersions      []string `json:"added_versions,omitempty"`
	DivergedUserCount  uint64   `json:"diverged_users,omitempty"`
	DivergedRanges     []string `json:"diverged_ranges,omitempty"`
	// Damage and OlderDamage are as in layers.InspectionResult.
	Damage      layers.DamageList `json:"damage,omitempty"`
	OlderDamage layers.DamageList `json:"older_damage,omitempty"`

	// node has run the task.
	node wire.NodeID
	// lostSpans is as in layers.RestoreResult.
	lostSpans storageapi.SpanSet
}

func (w *Worker) executeTask(ctx context.Context, files *taskRepository, task Task) (TaskResult, error) {
	task.startedAt = time.Now()
	var inspected layers.InspectionResult
	var err error
	switch {
	case (task.writesToCluster() || task.isFill()) && !w.config.Exporter.IsLeader(task.Partition):
		// The leader would refuse the commits, but only after their blobs were read and uploaded.
		err = fmt.Errorf("only the leader of partition %d may import: %w", task.Partition, wire.ErrNotLeader)
	case task.isFill():
		return w.fillPartition(ctx, files, task)
	case task.StartIndex != 0 && task.Kind != TaskRecover:
		return w.restoreServedUsers(ctx, files, task)
	case task.Kind == TaskRecordDeletions:
		return w.recordDeletionsOnLeader(ctx, task)
	case task.Kind == TaskReadFill:
		return w.readFill(ctx, task)
	case task.Kind == TaskRecover:
		return w.recoverReplica(ctx, files, task)
	case task.Kind == TaskWriteDeltas:
		return w.writeDeltas(ctx, files, task)
	case task.Kind == TaskCopy:
		return w.copyUsers(ctx, files, task)
	case task.Kind == TaskRestore:
		return w.restoreUsers(ctx, files, task)
	case task.Kind == TaskRepair:
		return w.repairUsers(ctx, files, task)
	case task.Inspection == nil:
		return w.executeChainTask(ctx, files, task)
	case task.Kind == TaskCheckFiles:
		inspected, err = task.Inspection.Check(ctx, files)
	case task.Kind == TaskVerifyFiles:
		inspected, err = task.Inspection.Verify(ctx, files)
	case task.Kind == TaskPruneFiles || task.Kind == TaskFindUnneeded:
		return pruneFiles(ctx, files, task)
	default:
		err = fmt.Errorf("task kind %q: %w", task.Kind, wire.ErrInvalid)
	}
	return TaskResult{VerifiedBytes: inspected.VerifiedBytes, Damage: inspected.Damage, OlderDamage: inspected.OlderDamage, IncompleteRanges: inspected.IncompleteRanges}, err
}

// newEarlierJobFilter returns a function that accepts the IDs of the jobs before jobID.
func newEarlierJobFilter(jobID string) func(string) bool {
	return func(otherID string) bool { return otherID < jobID && !parseID(otherID).IsZero() }
}

func (w *Worker) copyUsers(ctx context.Context, files repository.Repository, task Task) (result TaskResult, _ error) {
	request := layers.Request{
		JobID: task.JobID, StartedAt: cmp.Or(task.BackupTime, parseID(task.JobID)), Range: task.Range, Lineage: task.Lineage, Parents: task.Entries,
		PreviousCreateID: task.PreviousCreateID, Preceding: task.Preceding, Damage: task.Damage, IsFull: task.IsFull, TimeLimit: task.TimeLimit,
		OutageTimeout: task.OutageTimeout, StoresLocations: task.StoresLocations, RestorePoint: task.RestorePoint, SkipsCheck: task.SkipsCheck,
		StoresChecksums: w.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion5,
	}
	err := w.config.Exporter.UseBackupView(ctx, task.Partition, func(view export.View) error {
		written, err := layers.Write(ctx, files, view, request)
		result = TaskResult{
			Covered: &wire.Range{Start: task.Range.Start, End: written.Entry.Range.End}, Entry: written.Entry,
			WrittenBytes: written.WrittenBytes, DamagedObjects: uint64(written.LostRecordCount), Damage: written.Damage,
			PreviouslyOmittedObjects: uint64(written.PreviouslyLostCount),
		}
		return err
	})
	return result, err
}

// restoreServedUsers runs a TaskRestore or a TaskImportChain that has a StartIndex.
func (w *Worker) restoreServedUsers(ctx context.Context, files *taskRepository, task Task) (result TaskResult, _ error) {
	err := w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) (err error) {
		// A new leader may not have applied the entry at StartIndex yet.
		fill, err := target.GetFill(ctx)
		if err == nil && !task.DryRun {
			task.watermarks, err = target.FetchWatermarks(ctx, task.Range)
		}
		if err != nil {
			return err
		}
		var incomplete, foundUsers []storageapi.Span
		var mutex sync.Mutex
		task.reportIncomplete = func(address storageapi.ObjectAddress) {
			mutex.Lock()
			defer mutex.Unlock()
			incomplete = append(incomplete, storageapi.Span{First: address, Last: address})
		}
		task.includeUser = func(user wire.StorageID) bool {
			if span := storageapi.NewPrefixSpan(user, nil); fill.LostSpans.Overlaps(span) {
				mutex.Lock()
				defer mutex.Unlock()
				if len(foundUsers) == 0 || foundUsers[len(foundUsers)-1] != span {
					foundUsers = append(foundUsers, span)
				}
			}
			return true
		}
		var added TaskResult
		task.reportAddedVersion = func(user wire.StorageID, id storageapi.VersionID) {
			mutex.Lock()
			defer mutex.Unlock()
			if added.AddedVersionCount++; len(added.AddedVersions) < maxReportedVersionCount {
				added.AddedVersions = append(added.AddedVersions, fmt.Sprintf("%x/%x", user[:], id[:]))
			}
		}
		task.findDeletion = newFillSource(files, task).findDeletion
		if task.target, task.lostSpans = target, fill.LostSpans; task.Kind == TaskRestore {
			result, err = w.restoreUsers(ctx, files, task)
		} else {
			result, err = w.executeChainTask(ctx, files, task)
		}
		// The import may have added a config that a damaged backup had lost.
		err = cmp.Or(err, target.SuspendOutdatedRules(task.watermarks))
		result.IncompleteRanges = append(result.IncompleteRanges, listSpanUsers(incomplete)...)
		if w.config.Storage.StoresStamps() { // An earlier controller would refuse these fields in the job's result.
			result.AddedVersionCount, result.AddedVersions = added.AddedVersionCount, added.AddedVersions
		}
		if err != nil || len(task.lostSpans) == 0 || task.DryRun || task.IsRollback || len(task.ObjectIDs) > 0 || result.UnorderedObjects > 0 {
			return err
		}
		unresolved := storageapi.JoinSpans(append(incomplete, result.lostSpans...)...)
		covered := *cmp.Or(result.Covered, &task.Range)
		resolved := storageapi.NewRangeSpans(covered.ListGaps(task.listUnselected())...)
		if fill.BackupID == "" || task.BackupID < fill.BackupID {
			// An earlier backup that has nothing of a user may predate that user.
			resolved = storageapi.JoinSpans(foundUsers...).SelectUsers(covered)
		}
		return removeLostSpans(ctx, target, resolved.Subtract(unresolved))
	})
	return result, err
}

// restoreUsers restores from the first entry that holds users of the task.
func (w *Worker) restoreUsers(ctx context.Context, files *taskRepository, task Task) (TaskResult, error) {
	entries := layers.ClipEntries(task.Entries, task.Range)
	if len(entries) == 0 || entries[0].Range.Start != task.Range.Start {
		return TaskResult{}, fmt.Errorf("no entry holds the start of range %s: %w", task.Range, wire.ErrInvalid)
	}
	reader := w.newRestoreReader(files)
	reader.OmitsDamagedSpans, reader.Users = task.Overwrite, task.RepairedUsers
	restored, err := w.restoreEntry(ctx, reader, task, entries[0])
	restored.IncompleteRanges = wire.SubtractRanges(restored.IncompleteRanges, task.listUnselected())
	return describeRestore(restored, reader), err
}

func (w *Worker) restoreEntry(ctx context.Context, reader *layers.Reader, task Task, entry layers.Entry) (layers.RestoreResult, error) {
	if task.IsRollback && entry.IsUnavailable { // Its copies are older than the source, so writes from before that would be reverted.
		return layers.RestoreResult{Range: entry.Range, IncompleteRanges: []wire.Range{entry.Range}}, nil
	}
	index, err := reader.ReadRestorableIndex(ctx, entry)
	if err != nil {
		return layers.RestoreResult{}, err
	}
	isWithinLog := task.DryRun || index.LogIndex <= task.StartIndex
	task.skipsRetained = task.Lineage != Lineage{} && isWithinLog && index.IsOfHistory(task.Lineage, task.PreviousCreateID)
	// A recovered key service may have lost a hold, whose records the partition has then deleted without a release.
	if task.target != nil && task.Lineage.HistoryID == index.Lineage.HistoryID && task.Lineage != index.Lineage {
		task.skipsRetained = index.IsCoveredBy(task.target.GetCoverage())
	}
	if task.setReleases(&index); task.IsRollback {
		return w.rollBackUsers(ctx, reader, task, entry, index)
	}
	return reader.RestoreIndex(ctx, index, task.TimeLimit, w.newImporter(task, entry.Range))
}

// setReleases makes the imports of t skip the records that index has of a hold that was released later.
func (t *Task) setReleases(index *layers.Index) {
	watermarks := t.watermarks
	t.mayPredateBackup = index.JobID != t.BackupID
	t.isReleased = func(user wire.StorageID) bool {
		return watermarks.GetWatermark(user).IsReleasedSince(index.GetMaxPosition(user))
	}
}

// listUnselected returns the users whom RepairedUsers excludes.
func (t *Task) listUnselected() []wire.Range {
	if t.RepairedUsers == nil {
		return nil
	}
	return wire.Range{}.ListGaps(listUserRanges(slices.Values(t.RepairedUsers)))
}

func (w *Worker) newRestoreReader(files *taskRepository) *layers.Reader {
	reader := layers.NewReader(files)
	reader.CopyPart = files.delegatePartCopy
	return reader
}

func describeRestore(restored layers.RestoreResult, reader *layers.Reader) TaskResult {
	return TaskResult{
		Covered: &restored.Range, ImportSummary: restored.ImportSummary, lostSpans: restored.LostSpans,
		DamagedObjects: restored.DamagedObjects, IncompleteRanges: restored.IncompleteRanges, Damage: reader.ListDamage(),
	}
}

// getCopyTime returns when the backup copied user.
func (t *Task) getCopyTime(user wire.StorageID) time.Time {
	_, copyTime := findByUser(t.LaterCopyTimes, user)
	return cmp.Or(copyTime, t.BackupTime)
}

// newImporter requires that one entry of the backup holds all of users.
func (w *Worker) newImporter(task Task, users wire.Range) layers.ImportFunc {
	task.BackupTime = task.getCopyTime(users.Start)
	return func(ctx context.Context, source export.Source) (export.ImportSummary, error) {
		return w.importItems(ctx, source, task)
	}
}

func (w *Worker) importItems(ctx context.Context, source export.Source, task Task) (export.ImportSummary, error) {
	if len(task.ObjectIDs) > 0 {
		source = selectObjects(source, task.ObjectIDs)
	}
	if task.IsLost {
		return countObjects(source)
	}
	summary, err := export.Import(ctx, w.config.Storage, source, export.ImportOptions{
		Overwrite: task.Overwrite, RemovesObjects: task.IsRollback, DryRun: task.DryRun, BackupTime: task.BackupTime, HasUnsweptUsers: task.HasUnsweptUsers,
		FillRevision: task.fillRevision, IncludeUser: task.includeUser, StartTime: task.startedAt,
		Target: task.target, StartIndex: task.StartIndex, LocateBlobs: task.locateBlobs, LostSpans: task.lostSpans, ReportIncomplete: task.reportIncomplete,
		SkipsRetained: task.skipsRetained, IsReleased: task.isReleased, MayPredateBackup: task.mayPredateBackup,
		FindDeletion: task.findDeletion, ReportAddedVersion: task.reportAddedVersion,
	})
	// A leader accepts no commits from other storage nodes. That stops an import
	// on a node that was paused while another node finished the task.
	if errors.Is(err, wire.ErrDenied) || errors.Is(err, wire.ErrWrongRange) {
		err = fmt.Errorf("only the leader may import: %w", wire.ErrNotLeader)
	}
	return summary, err
}

func countObjects(source export.Source) (export.ImportSummary, error) {
	var summary export.ImportSummary
	previous := &export.Item{}
	err := export.VisitItems(source, func(item *export.Item) error {
		if storageapi.IsUploadKey(item.Record.Key) {
			return nil
		}
		if item.Kind == export.KindRecord &&
			(item.User != previous.User || !bytes.HasPrefix(previous.Record.Key, item.Record.Key[:storageapi.ObjectIDBytes])) {
			summary.RestoredObjects++
		}
		previous = item
		return nil
	})
	return summary, err
}
