package backup

import (
	"bytes"
	"context"
	"sync"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A partition keeps neither the deletions nor the original labels of the backup that has filled it.
// A task that needs them reads that backup again, if it still exists.

// maxCachedUserCount bounds fillSource.versions. Tasks visit users in order, a few at a time.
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
		if partition.ID == task.Partition && partition.Lineage.Incarnation != 0 && r.Cluster.GetClusterVersion() >= wire.ClusterVersion4 {
			return r.runTask(ctx, &Task{Kind: TaskReadFill, Partition: task.Partition, Range: task.Range}, false)
		}
	}
	return TaskResult{}, nil
}

// setFillEntries sets Task.FillEntries, unless backupID is pruned, unreadable or of format 1. It reads each manifest once.
func (r *jobRun) setFillEntries(ctx context.Context, task *Task, backupID string) error {
	read, _ := r.fillManifests.LoadOrStore(backupID, sync.OnceValues(func() (storedBackup, error) { return r.readBackup(ctx, backupID) }))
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

	mutex    sync.Mutex
	indexes  map[wire.Range]layers.Index
	versions map[wire.StorageID]filledVersions
}

func newFillSource(files repository.Repository, task Task) *fillSource {
	return &fillSource{
		reader: layers.NewReader(files), entries: task.FillEntries,
		indexes: map[wire.Range]layers.Index{}, versions: map[wire.StorageID]filledVersions{},
	}
}

// findVersion is an export.FindFilledFunc.
func (s *fillSource) findVersion(ctx context.Context, user wire.StorageID, noncurrentKey []byte) (_ export.FilledVersion, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	versions, isCached := s.versions[user]
	if !isCached {
		if versions, err = s.readVersions(ctx, user); dropPermanentError(ctx, err) != nil {
			return export.FilledVersion{}, err
		}
		if len(s.versions) == maxCachedUserCount {
			clear(s.versions)
		}
		s.versions[user] = versions
	}
	return versions.byKey[string(noncurrentKey)], nil
}

func (s *fillSource) readVersions(ctx context.Context, user wire.StorageID) (versions filledVersions, err error) {
	versions.byKey = map[string]export.FilledVersion{}
	for _, entry := range s.entries {
		if !entry.Range.Contains(user) {
			continue
		}
		index, isCached := s.indexes[entry.Range]
		if !isCached {
			if index, err = s.reader.ReadRestorableIndex(ctx, entry); err != nil {
				return versions, err
			}
			s.indexes[entry.Range] = index
		}
		err = s.reader.VisitIntactRecords(ctx, index, user, versions.addRecord)
	}
	return versions, err
}

// filledVersions holds the versions of one user by their noncurrent key.
type filledVersions struct {
	byKey map[string]export.FilledVersion
	// identifiedObjectID is the last object that is known to have no current version, or one with a label.
	identifiedObjectID []byte
}

// addRecord takes the records and deletions of the user in order.
func (v *filledVersions) addRecord(record storageapi.Record) {
	version := export.ParseVersion(record)
	if _, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key); !isNoncurrent && !version.IsCurrent() {
		return
	}
	objectID := record.Key[:storageapi.ObjectIDBytes]
	if version.IsCurrent() && (record.Deleted || version.HasLabel) {
		v.identifiedObjectID = objectID
	}
	switch key := string(storageapi.NewNoncurrentKey(objectID, version.Label.ID)); {
	case version.HasLabel:
		v.byKey[key] = export.FilledVersion{Label: version.Label, HasLabel: true}
	case record.Deleted && !version.IsCurrent() && bytes.Equal(objectID, v.identifiedObjectID) && !v.byKey[key].HasLabel:
		// A version that becomes current again leaves the same tombstone.
		v.byKey[key] = export.FilledVersion{IsDeleted: true}
	}
}
