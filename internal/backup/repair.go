package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A repair looks up the chunks of this many records at a time.
	repairBatchRecordCount = 16384
	// maxConcurrentRepairs bounds the memory of a task: each repair holds one file of a blob.
	maxConcurrentRepairs = 8
	// maxRepairPassCount bounds the passes over users whose records change during their repair.
	maxRepairPassCount = 5
)

var errRepairTimeLimit = errors.New("the time limit of the task has passed")

// repairBlobs replaces the blobs of existing versions in ranges that have an unreadable chunk
// with their copies in the backup. Unless the job is only for lost partitions, it also replaces damaged records.
func (r *jobRun) repairBlobs(ctx context.Context, manifest *Manifest, ranges []wire.Range) error {
	return r.runPartitionPhase(ctx, partitionPhase{name: phaseRepair, ranges: ranges, completeTask: func(task *Task, _ *TaskResult) error {
		task.Kind, task.DryRun = TaskRepair, r.job.Request.DryRun
		task.RepairsRecords = !r.job.Request.LostOnly
		// A backup of format 1 has no catalog, so its tasks only count.
		if entries := layers.ClipEntries(manifest.Entries, task.Range); len(entries) > 0 {
			task.Entries, task.Range = entries[:1], entries[0].Range
		}
		task.RepairedUsers = r.job.listUsersIn(task.Range)
		return nil
	}})
}

// selectRepairedRanges returns the users whose blobs to repair after the import of imported.
// It omits the partitions in lost, whose blobs that import has just verified or written.
// Listed users share the tasks of their partition, because each task flushes its node's index.
func (r *jobRun) selectRepairedRanges(imported []wire.Range, lost []wire.PartitionID) (ranges []wire.Range) {
	isList := len(r.job.Users) > 0
	if !r.job.Request.All && !isList {
		return imported
	}
	for _, partition := range r.Cluster.ListOverlapping(wire.Range{}) {
		if !slices.Contains(lost, partition.ID) && (!isList || overlapsAny(imported, partition.Range)) {
			ranges = append(ranges, partition.Range)
		}
	}
	return ranges
}

// getRepairError fails if a version still has an unreadable chunk after repairBlobs.
func (r *jobRun) getRepairError() error {
	result := &r.state.Result
	if result.UnrepairedVersions == 0 {
		return nil
	}
	return errors.Join(fmt.Errorf("repaired %d versions, but %d still have a damaged record or lost, damaged or unavailable chunks of which this backup has no intact copy; "+
		"bring their disks back, try another backup, or see `shredstore damage list`; after `damage delete`, a restore adds the object's earlier content",
		result.RepairedVersions, result.UnrepairedVersions), r.getDamageError())
}

// repairUsers runs a TaskRepair. A write can move a version to another record while its blob is
// being copied. Another pass then finds it there.
func (w *Worker) repairUsers(ctx context.Context, files repository.Repository, task Task) (TaskResult, error) {
	reader := layers.NewReader(files)
	result := TaskResult{Covered: &task.Range}
	var replacedCount atomic.Uint64
	for range maxRepairPassCount {
		pass := &repairPass{storage: w.config.Storage, task: &task, replacedCount: &replacedCount}
		err := w.config.Exporter.UseBackupView(ctx, task.Partition, func(view export.View) error {
			if len(task.Entries) > 0 {
				pass.finder = reader.NewBlobFinder(task.Entries[0])
				defer pass.finder.Close()
				pass.visitFinder = reader.NewBlobFinder(task.Entries[0])
				defer pass.visitFinder.Close()
			}
			err := pass.repairView(ctx, view)
			if task.RepairedUsers == nil && !task.DryRun {
				result.IncompleteRanges = listSpanUsers(view.GetLostSpans().SelectUsers(task.Range))
			}
			return err
		})
		if err != nil {
			return result, err
		} else if !pass.hasConflict.Load() {
			result.RepairedVersions = pass.repairedCount.Load() + replacedCount.Load()
			result.UnrepairedVersions, result.Damage = pass.unrepairedCount.Load(), reader.ListDamage()
			return result, nil
		}
	}
	return result, fmt.Errorf("records changed during each of %d attempts to repair their blobs: %w", maxRepairPassCount, wire.ErrUnavailable)
}

// repairPass repairs the records of one view.
type repairPass struct {
	storage *storageclient.Client
	task    *Task
	// The finders are nil for a backup of format 1. visitFinder serves the visit, which is a batch ahead of the repairs.
	finder, visitFinder *layers.BlobFinder
	// outageDeadline is set when a volume first fails to answer.
	outageDeadline time.Time

	// repairedCount includes the records that earlier passes and attempts of the job have repaired.
	repairedCount   atomic.Uint64
	unrepairedCount atomic.Uint64
	hasConflict     atomic.Bool
	// replacedCount counts the records that all passes have repaired without a copy of a blob, which leaves no mark.
	replacedCount *atomic.Uint64
}

// repairItem is a record that has blobs or is damaged. Only one that has lost its blobs has Meta and Value.
type repairItem struct {
	*export.Item
	isDamaged bool
}

// blobRepair is a blob with an unreadable chunk, and its copy in the backup.
type blobRepair struct {
	storageapi.BlobRef
	readCopy func(index uint32) ([]byte, error)
}

// repairView reduces the range of the task to the users that it has covered.
func (p *repairPass) repairView(ctx context.Context, view export.View) error {
	users := &p.task.Range
	if !view.GetRange().Contains(users.Start) {
		return fmt.Errorf("the partition has range %s, which lacks the start of %s: %w", view.GetRange(), users, wire.ErrStale)
	}
	*users = users.Intersect(view.GetRange())
	deadline := time.Now().Add(p.task.TimeLimit)
	var batch []repairItem
	var previous *export.Item
	err := p.visitRecords(ctx, view, func(item *export.Item, isDamaged bool) error {
		if previous != nil && item.User != previous.User && time.Now().After(deadline) {
			users.End = item.User
			return errRepairTimeLimit
		}
		isMissingBlobs, err := p.isMissingBlobs(ctx, item)
		if err != nil {
			return err
		}
		if previous = item; storageapi.IsRetainedKey(item.Record.Key) || !isDamaged && !isMissingBlobs {
			item.Record.Meta, item.Record.Value = nil, nil
		} else {
			isDamaged, item.Record.Meta, item.Record.Value = true, slices.Clone(item.Record.Meta), slices.Clone(item.Record.Value)
		}
		if isDamaged || len(item.Record.Blobs) > 0 {
			batch = append(batch, repairItem{Item: item, isDamaged: isDamaged})
		}
		if len(batch) < repairBatchRecordCount {
			return nil
		}
		defer func() { batch = nil }()
		return p.repairBatch(ctx, batch)
	})
	if err != nil && !errors.Is(err, errRepairTimeLimit) {
		return err
	}
	return p.repairBatch(ctx, batch)
}

// visitRecords passes visit, in order, the records of the task's users that may need a repair.
func (p *repairPass) visitRecords(ctx context.Context, view export.View, visit func(item *export.Item, isDamaged bool) error) error {
	visitRange := func(users wire.Range) error {
		if p.task.RepairsRecords {
			return view.VisitItems(ctx, users, func(wire.StorageID, storageapi.Revision) bool { return true }, visit)
		}
		return view.VisitBlobRecords(users, func(item *export.Item) error { return visit(item, false) })
	}
	if p.task.RepairedUsers == nil {
		return visitRange(p.task.Range)
	}
	for _, user := range p.task.RepairedUsers {
		if !p.task.Range.Contains(user) {
			continue
		}
		if err := visitRange(layers.GetUserRange(user, user)); err != nil {
			return err
		}
	}
	return nil
}

// findUnreadable waits briefly for volumes that do not answer. Replacing their chunks afterwards
// destroys nothing, because the old chunks are deleted only once the same bytes are stored again.
func (p *repairPass) findUnreadable(ctx context.Context, items []repairItem) (map[blobapi.ChunkID]error, error) {
	var blobs []storageapi.BlobRef
	for _, item := range items {
		blobs = append(blobs, item.Record.Blobs...)
	}
	for {
		unreadable, err := p.storage.FindUnreadableChunks(ctx, blobs)
		if err != nil && p.outageDeadline.IsZero() {
			p.outageDeadline = time.Now().Add(repeatedOutageTimeout)
		}
		if err == nil || time.Now().After(p.outageDeadline) || wait.Sleep(ctx, time.Second) != nil {
			return unreadable, ctx.Err()
		}
	}
}

func (p *repairPass) repairBatch(ctx context.Context, items []repairItem) error {
	unreadable, err := p.findUnreadable(ctx, items)
	if err != nil {
		return err
	}
	isIncomplete := map[blobapi.UploadID]bool{}
	for chunk := range unreadable {
		isIncomplete[chunk.Upload] = true
	}
	copies, copyContext := errgroup.WithContext(ctx)
	copies.SetLimit(maxConcurrentRepairs)
	for index := 0; index < len(items) && copyContext.Err() == nil; index++ {
		item := items[index].Item
		if items[index].isDamaged && !storageapi.IsRetainedKey(item.Record.Key) {
			repair, err := p.planRecordRepair(ctx, item, isIncomplete)
			copies.Go(func() error { return p.repairRecord(copyContext, repair, err) })
			continue
		}
		repairs, err := p.findCopies(ctx, item, isIncomplete)
		if items[index].isDamaged {
			copied, planErr := p.findRetainedCopy(ctx, item)
			copies.Go(func() error {
				recordErr := planErr
				if recordErr == nil {
					recordErr = p.replaceRetainedPayload(copyContext, item, &copied)
				}
				return p.recordReplacement(cmp.Or(p.replaceBlobs(copyContext, item, repairs, unreadable), recordErr, err), repairs)
			})
			continue
		}
		if len(repairs) == 0 && err == nil {
			if slices.ContainsFunc(item.Record.Blobs, p.isRepairedByJob) {
				p.repairedCount.Add(1)
			}
			continue
		}
		// The blobs that the backup has are repaired even if it lacks another of the record.
		copies.Go(func() error {
			return p.recordOutcome(cmp.Or(p.replaceBlobs(copyContext, item, repairs, unreadable), err))
		})
	}
	return cmp.Or(copies.Wait(), ctx.Err())
}

func (p *repairPass) findCopies(ctx context.Context, item *export.Item, isIncomplete map[blobapi.UploadID]bool) (repairs []blobRepair, damage error) {
	for _, blob := range item.Record.Blobs {
		if !isIncomplete[blob.Upload] {
			continue
		}
		if p.finder == nil {
			return nil, wire.ErrNotFound
		}
		switch readCopy, err := p.finder.FindBlob(ctx, item.User, blob); {
		case err == nil:
			repairs = append(repairs, blobRepair{BlobRef: blob, readCopy: readCopy})
		case layers.IsDamage(err):
			damage = err
		default:
			return nil, err
		}
	}
	return repairs, damage
}

// getUploadPrefix returns how the ID begins of an upload with which the job replaces blob. The record thereby
// shows its repair to every later attempt, whichever node has failed meanwhile.
func (p *repairPass) getUploadPrefix(blob storageapi.BlobRef) blobapi.UploadPrefix {
	digest := sha256.Sum256(append(blob.ID[:], p.task.JobID...))
	return blobapi.UploadPrefix(digest[:])
}

func (p *repairPass) isRepairedByJob(blob storageapi.BlobRef) bool {
	return blobapi.UploadPrefix(blob.Upload[:]) == p.getUploadPrefix(blob)
}

// recordOutcome counts the repair of one record, and returns err if that must end the task.
func (p *repairPass) recordOutcome(err error) error {
	switch {
	case err == nil:
		p.repairedCount.Add(1)
	case errors.Is(err, wire.ErrErased):
	case errors.Is(err, storageapi.ErrConditionFailed):
		p.hasConflict.Store(true)
	case layers.IsDamage(err):
		p.unrepairedCount.Add(1)
	default:
		return err
	}
	return nil
}

// recordReplacement is recordOutcome for the replacement of a damaged record, for which the job has copied blobs.
func (p *repairPass) recordReplacement(err error, blobs []blobRepair) error {
	if err == nil && len(blobs) == 0 && !p.task.DryRun {
		p.replacedCount.Add(1)
		return nil
	}
	return p.recordOutcome(err)
}

func (p *repairPass) replaceBlobs(ctx context.Context, item *export.Item, repairs []blobRepair, unreadable map[blobapi.ChunkID]error) error {
	if p.task.DryRun {
		return nil
	}
	for _, repair := range repairs {
		err := p.storage.ReplaceBlob(ctx, item.User, &item.Record, repair.BlobRef, p.getUploadPrefix(repair.BlobRef), func(index uint32) ([]byte, error) {
			// A large blob spans volumes, and its other chunks cost no read of the repository.
			if unreadable[blobapi.ChunkID{Upload: repair.Upload, Index: index}] == nil {
				if chunk, err := p.storage.ReadChunkRange(ctx, item.User, repair.BlobRef, index, 0, blobapi.MaxChunkBytes); err == nil {
					return chunk.Bytes, nil
				}
			}
			return repair.readCopy(index)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
