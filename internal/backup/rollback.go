package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// beginRollback commits the ID of a restore point that follows the start indexes. A rollback changes only
// objects that no request has changed since those, so that point has everything which it replaces.
func (r *jobRun) beginRollback(ctx context.Context, source *Manifest) error {
	if source.IsFormat1() {
		return fmt.Errorf("a rollback needs a backup of release 0.3.0 or later: %w", wire.ErrInvalid)
	}
	for deadline := time.Now().Add(stallTimeout); r.state.UndoID == "" && !r.job.Request.DryRun; {
		isOverdue := time.Now().After(deadline)
		point, err := r.Archiver.runBoundedRound(ctx, r.Coordinator, r.policy, isOverdue)
		if point != nil && r.acceptsUndoPoint(point, isOverdue) {
			r.updateState(func() { r.state.UndoID = point.ID })
			r.undoEntries = point.Entries
			return r.saveState(ctx)
		}
		if errors.Is(err, layers.ErrNeedsBackup) {
			err = fmt.Errorf("%w; run `shredstore backup create`", err)
		} else if !errors.Is(err, ErrNoBackup) && !isOverdue && wait.Sleep(ctx, time.Second) == nil {
			continue
		}
		return fmt.Errorf("a rollback first writes a restore point that can undo it: %w", errors.Join(err, ctx.Err()))
	}
	if r.state.UndoID == "" {
		return nil
	}
	undo, err := r.findRestoredBackup(ctx, r.state.UndoID)
	if err == nil {
		r.undoEntries = undo.Entries
	}
	return err
}

// acceptsUndoPoint requires that point has every write of the job's users. Once isOverdue, it may lack those of single
// users, whom OmitIrreversible then leaves. Storage nodes of release 0.6.0 would not.
func (r *jobRun) acceptsUndoPoint(point *Manifest, isOverdue bool) bool {
	ranges := r.job.listSelectedRanges()
	if point.mayLackKeys() { // The key archive also fails while a copy of the repository is mounted, with which point would vanish.
		return false
	} else if !point.isLagging(ranges) {
		return true
	}
	return isOverdue && r.Cluster.GetClusterVersion() >= wire.ClusterVersion6 &&
		slices.ContainsFunc(point.Entries, func(entry layers.Entry) bool { return !entry.IsUnavailable && overlapsAny(ranges, entry.Range) })
}

// setRollbackFields completes a TaskRestore.
func (r *jobRun) setRollbackFields(task *Task) (err error) {
	task.IsRollback, task.PreviousCreateID = true, r.job.PreviousCreateID
	task.UndoEntries = layers.ClipEntries(r.undoEntries, task.Range)
	task.Lineage, err = r.Cluster.GetLineage(task.Partition)
	return err
}

// rollBackUsers runs a TaskRestore with IsRollback for the first users of entry. It restores before
// it deletes, so that a renamed object is never absent under both names.
func (w *Worker) rollBackUsers(ctx context.Context, reader *layers.Reader, task Task, entry layers.Entry, index layers.Index) (_ layers.RestoreResult, err error) {
	comparison := layers.Comparison{Lineage: task.Lineage, LastCreateID: task.PreviousCreateID, StartIndex: task.StartIndex}
	if comparison.DueObjects, err = w.listDueObjects(ctx, task.Partition); err != nil {
		return layers.RestoreResult{}, err
	}
	var difference layers.Difference
	err = w.config.Exporter.UseBackupView(ctx, task.Partition, func(view export.View) (err error) {
		if !view.GetRange().Contains(entry.Range.Start) {
			return fmt.Errorf("the partition has range %s, which lacks the start of %s: %w", view.GetRange(), entry.Range, wire.ErrStale)
		}
		difference, err = reader.CompareWithView(ctx, index, view, comparison)
		return err
	})
	if err != nil {
		return layers.RestoreResult{}, err
	}
	difference.OmitUsers(entry.ListOutdatedUsers(index))
	if err := reader.OmitIrreversible(ctx, task.UndoEntries, &difference); err != nil {
		return layers.RestoreResult{}, err
	}
	removedCount, err := reader.CountRemoved(ctx, task.UndoEntries, &difference)
	if err != nil {
		return layers.RestoreResult{}, err
	}
	importItems := w.newImporter(task, entry.Range)
	restored, err := reader.RestoreChanged(ctx, index, &difference, importItems)
	if restored.IncompleteRanges = append(restored.IncompleteRanges, difference.IncompleteRanges...); err != nil {
		return restored, err
	}
	// A new object may be the only readable copy of one that could not be restored under its earlier name.
	added := slices.DeleteFunc(difference.Added, func(object storageapi.ObjectAddress) bool {
		return overlapsAny(restored.IncompleteRanges, layers.GetUserRange(object.User, object.User))
	})
	removed, err := importItems(ctx, &deletionSource{added})
	restored.Add(removed)
	restored.Add(export.ImportSummary{RestoredObjects: difference.RevertedCount, RemovedObjects: removedCount})
	return restored, err
}

// listDueObjects returns the objects of partition that have a version whose expiry has passed, but is not committed yet.
func (w *Worker) listDueObjects(ctx context.Context, partition wire.PartitionID) (addresses []storageapi.ObjectAddress, _ error) {
	clusterTime, err := w.config.Storage.GetClusterInterval()
	if err != nil {
		return nil, err
	}
	now := max(clusterTime.Latest.Unix(), w.config.Storage.GetClock().Now().Unix())
	err = w.config.Exporter.UseRestoreTarget(ctx, partition, func(_ context.Context, target export.Target) error {
		return target.VisitEntries(func(user wire.StorageID, record storageapi.Record) error {
			isDue := storageapi.HasPassed(record.Expiry.At, now) || storageapi.HasPassed(record.Expiry.MarkerAt, now)
			if isDue && !record.Deleted && !storageapi.IsUploadKey(record.Key) && !storageapi.IsRetainedKey(record.Key) {
				addresses = append(addresses, storageapi.NewPrefixSpan(user, record.Key[:storageapi.ObjectIDBytes]).First)
			}
			return ctx.Err()
		})
	})
	return addresses, err
}

// deletionSource is the export.Source of a deletion of each object.
type deletionSource struct{ objects []storageapi.ObjectAddress }

func (s *deletionSource) ReadChunk() ([]byte, error) { return nil, io.EOF }

func (s *deletionSource) Next() (export.Item, error) {
	if len(s.objects) == 0 {
		return export.Item{}, io.EOF
	}
	next := s.objects[0]
	s.objects = s.objects[1:]
	return export.Item{Kind: export.KindRecord, User: next.User, Record: storageapi.Record{Key: next.Object[:], Deleted: true}}, nil
}
