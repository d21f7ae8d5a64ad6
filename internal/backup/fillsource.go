package backup

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A partition does not keep the deletions of the backup that has filled it. The restore of
// an earlier backup into its lost spans reads that backup again, if it still exists.

// maxReportedVersionCount bounds adminapi.BackupResult.AddedVersions.
const maxReportedVersionCount = 1000

// maxCachedUserCount bounds fillSource.deletions. Tasks visit users in order, a few at a time.
const maxCachedUserCount = 64

// readFill runs a TaskReadFill.
func (w *Worker) readFill(ctx context.Context, task Task) (result TaskResult, _ error) {
	err := w.config.Exporter.UseRestoreTarget(ctx, task.Partition, func(ctx context.Context, target export.Target) error {
		fill, err := target.GetFill(ctx)
		// With leftovers, a user may have come from another backup.
		if !fill.HasLeftovers {
			result.FillBackupID, result.HasLostSpans = fill.BackupID, len(fill.LostSpans.SelectUsers(task.Range)) > 0
		}
		return err
	})
	return result, err
}

// fetchFill returns the result of a TaskReadFill for the partition of task, or zero if that was never re-created.
func (r *jobRun) fetchFill(ctx context.Context, task *Task) (TaskResult, error) {
	for _, partition := range r.Cluster.ListOverlapping(task.Range) {
		if partition.ID == task.Partition && partition.Lineage.Incarnation != 0 {
			return r.runTask(ctx, &Task{Kind: TaskReadFill, Partition: task.Partition, Range: task.Range}, false)
		}
	}
	return TaskResult{}, nil
}

// setFillEntries sets Task.FillEntries, unless backupID is pruned, unreadable or of format 1. It reads each manifest once.
func (r *jobRun) setFillEntries(ctx context.Context, task *Task, backupID string) error {
	read, _ := r.fillManifests.LoadOrStore(backupID, sync.OnceValues(func() (storedBackup, error) { return retryBackupRead(ctx, backupID, r.readBackup) }))
	stored, err := read.(func() (storedBackup, error))()
	if err == nil && stored.err == nil {
		task.FillEntries = layers.ClipEntries(stored.Entries, task.Range)
	}
	return dropPermanentError(ctx, err)
}

// dropPermanentError returns err, the result of a read of the backup that has filled a partition, only if a retry may
// succeed. That backup is damaged, and a file of it that stays unreadable must not fail the restore of an intact one.
func dropPermanentError(ctx context.Context, err error) error {
	if ctx.Err() != nil || wire.IsTransient(err) {
		return err
	}
	return nil
}

// fillSource reads Task.FillEntries. It is safe for concurrent use.
type fillSource struct {
	reader  *layers.Reader
	entries []layers.Entry

	mutex     sync.Mutex
	indexes   map[wire.Range]layers.Index
	deletions map[wire.StorageID]filledDeletions
}

func newFillSource(files repository.Repository, task Task) *fillSource {
	return &fillSource{
		reader: layers.NewReader(files), entries: task.FillEntries,
		indexes: map[wire.Range]layers.Index{}, deletions: map[wire.StorageID]filledDeletions{},
	}
}

// findDeletion is an export.FindDeletionFunc.
func (s *fillSource) findDeletion(ctx context.Context, user wire.StorageID, noncurrentKey []byte) (_ storageapi.Stamp, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deletions, isCached := s.deletions[user]
	if !isCached {
		if deletions, err = s.readDeletions(ctx, user); dropPermanentError(ctx, err) != nil {
			return storageapi.Stamp{}, err
		}
		if len(s.deletions) == maxCachedUserCount {
			clear(s.deletions)
		}
		s.deletions[user] = deletions
	}
	return deletions.byKey[string(noncurrentKey)], nil
}

func (s *fillSource) readDeletions(ctx context.Context, user wire.StorageID) (deletions filledDeletions, err error) {
	deletions.byKey = map[string]storageapi.Stamp{}
	for _, entry := range s.entries {
		if !entry.Range.Contains(user) {
			continue
		}
		index, isCached := s.indexes[entry.Range]
		if !isCached {
			if index, err = s.reader.ReadRestorableIndex(ctx, entry); err != nil {
				return deletions, err
			}
			s.indexes[entry.Range] = index
		}
		err = errors.Join(
			s.reader.VisitStampedTombstones(ctx, index, user, deletions.addStampedTombstone),
			s.reader.VisitIntactRecords(ctx, index, user, deletions.addRecord),
		)
	}
	return deletions, err
}

// unstampedDeletion stands for the stamp of a tombstone that has none. No intact or damaged layer supersedes that.
var unstampedDeletion = storageapi.Stamp{Incarnation: math.MaxUint64}

// filledDeletions holds the deletions of one user's versions by their noncurrent key.
type filledDeletions struct {
	byKey map[string]storageapi.Stamp
	// current is the last current record or tombstone that is known to have no version, or one with a label.
	current export.Version
}

// addStampedTombstone takes the tombstones of the user in any order.
func (d *filledDeletions) addStampedTombstone(tombstone storageapi.Record) {
	key, stamps := tombstone.Key, &tombstone.Attributes.Stamps
	if len(key) == storageapi.ObjectIDBytes {
		key = storageapi.NewNoncurrentKey(key, storageapi.VersionID{})
	}
	d.byKey[string(key)] = storageapi.GetLaterStamp(d.byKey[string(key)], stamps.Write)
}

// addRecord takes the records and deletions of the user in order, and adds the expiries and the deletions without stamps.
// A version that became current again left the same tombstone as a deleted one, so the current record must show another ID.
func (d *filledDeletions) addRecord(record storageapi.Record) {
	version := export.ParseVersion(record)
	_, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key)
	stamps := &record.Attributes.Stamps
	switch {
	case version.IsCurrent() && (record.Deleted || version.HasLabel):
		d.current = version
	case !isNoncurrent || !record.Deleted || stamps.IsVacated || stamps.Write.Term != 0 && !stamps.IsDerived:
	case bytes.Equal(record.Key[:storageapi.ObjectIDBytes], d.current.Key) && (d.current.Deleted || d.current.Label.ID != version.Label.ID):
		d.byKey[string(record.Key)] = unstampedDeletion
	}
}
