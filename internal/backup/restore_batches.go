package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

// restoreWholeBatches runs a TaskRestore that is no rollback for the first users of entry.
func (w *Worker) restoreWholeBatches(ctx context.Context, reader *layers.Reader, task Task, entry layers.Entry, index layers.Index) (restored layers.RestoreResult, _ error) {
	now := w.config.Storage.GetClock().Now()
	if clusterTime, err := w.config.Storage.GetClusterInterval(); err == nil && clusterTime.Latest.After(now) {
		now = clusterTime.Latest
	}
	err := w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) (err error) {
		check := &layers.BatchCheck{
			HasBatchRecords: func(user wire.StorageID) (bool, error) {
				state, err := target.ReadObjectState(user, storageapi.LastBatchID[:])
				return slices.ContainsFunc(state.Records, func(record storageapi.Record) bool { return !record.Deleted }), convertReadError(err)
			},
			ScanRecords: func(user wire.StorageID, visit func(*storageapi.Record)) error {
				return convertReadError(w.scanRestoredUser(ctx, user, visit))
			},
			IsSelected: func(objectID []byte) bool {
				return len(task.ObjectIDs) == 0 || containsObjectID(task.ObjectIDs, objectID)
			},
			Overwrite: task.Overwrite, StartIndex: task.StartIndex, LostSpans: task.lostSpans, BackupTime: task.getCopyTime(entry.Range.Start),
			Now: now,
		}
		restored, err = reader.RestoreWholeBatches(ctx, index, task.TimeLimit, check, w.newImporter(task, entry.Range))
		return err
	})
	return restored, err
}

// convertReadError leaves it to the import to skip and count the objects of an erased user.
func convertReadError(err error) error {
	if errors.Is(err, wire.ErrErased) {
		return nil
	}
	return convertImportError(err)
}

func (w *Worker) scanRestoredUser(ctx context.Context, user wire.StorageID, visit func(*storageapi.Record)) error {
	for scan := (storageapi.Scan{User: user, IsForRestore: true, ToleratesDamage: true}); ; {
		var page storageapi.ScanResult
		err := storageclient.RetryOverload(ctx, func() (err error) {
			page, err = w.config.Storage.Scan(ctx, scan)
			return err
		})
		for index := range page.Records {
			scan.After = page.Records[index].Key
			visit(&page.Records[index])
		}
		if err != nil || !page.More {
			return err
		}
	}
}

// getBatchError returns an error if the restore has omitted objects in order to keep batches whole.
func (r *jobRun) getBatchError() error {
	result := &r.state.Result
	if result.BatchedObjects == 0 {
		return nil
	}
	return fmt.Errorf("restored %d objects, but not %d others, because that would undo only part of a batch or rename; "+
		"--rollback undoes whole batches, and --split-batches restores these objects regardless: %w", result.RestoredObjects, result.BatchedObjects, wire.ErrConflict)
}
