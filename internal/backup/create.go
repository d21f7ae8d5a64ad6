package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// lastProgressManifestTimeout bounds the wait for the progress manifest of a job that has failed.
const lastProgressManifestTimeout = 10 * time.Second

func (r *jobRun) createBackup(ctx context.Context) error {
	c := &backupWriter{jobRun: r, damage: r.job.Damage}
	if err := c.loadBase(ctx); err != nil {
		return err
	}
	if c.written != nil {
		return errors.Join(c.repairDuplicates(ctx), c.reportPartial(c.written))
	}
	if err := c.checkBase(ctx); err != nil {
		return err
	} else if err := c.loadRestorePoint(ctx); err != nil {
		return err
	}
	manifest, err := c.prepareManifest(ctx)
	if err == nil {
		err = r.completeBackup(ctx, manifest)
	}
	if err == nil {
		_ = repository.DeleteAllVersions(ctx, r.Files, progressManifestName) // A progress manifest that remains is ignored.
		return c.reportPartial(manifest)
	}
	if ctx.Err() == nil || errors.Is(context.Cause(ctx), ErrCanceled) {
		saveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastProgressManifestTimeout)
		defer cancel()
		_ = c.saveProgressManifest(saveContext) // The next backup otherwise continues from an earlier one.
	}
	return err
}

// prepareManifest copies the users, and records the result so that every later attempt writes the same entries. A deposed
// leader's write of its manifest may arrive at any time, and must neither name pruned files nor replace a complete backup.
func (c *backupWriter) prepareManifest(ctx context.Context) (*Manifest, error) {
	if inherited := c.job.State; inherited != nil && inherited.IsPartial {
		c.failure = fmt.Errorf("the previous controller leader found partitions unavailable: %w", wire.ErrUnavailable)
	} else if err := c.runWhileSaving(ctx, c.saveProgressManifest, func() error { return c.copyUsers(ctx) }); err != nil {
		return nil, err
	}
	manifest := c.buildManifest(false)
	if c.failure == nil {
		return manifest, c.saveProgressManifest(ctx)
	}
	if err := c.carryOver(ctx, manifest); err != nil {
		return nil, err
	}
	progressManifest := c.buildManifest(true)
	progressManifest.Entries = manifest.Entries
	if err := c.writeManifest(ctx, progressManifest); err != nil || c.Cluster.GetClusterVersion() < wire.ClusterVersion6 {
		return manifest, err
	}
	return manifest, c.Cluster.SaveJobState(ctx, JobState{JobID: c.job.ID, IsPartial: true})
}

func (r *jobRun) completeBackup(ctx context.Context, manifest *Manifest) error {
	if gaps := (wire.Range{}).ListGaps(manifest.ListRanges()); len(gaps) > 0 {
		return fmt.Errorf("the backup lacks the storage IDs in %v: %w", gaps, wire.ErrConflict)
	}
	keyContext, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	archived, err := r.Keys.WaitForArchivedUsers(keyContext)
	if err != nil {
		return fmt.Errorf("the key archive does not hold the keys of the backup's users: %w", err)
	}
	manifest.WrittenBytes, manifest.ListingChunkCount = r.state.Result.WrittenBytes, archived.ListingChunkCount
	if r.Archiver != nil {
		manifest.FinishedAt = r.Archiver.log.GetClusterTime()
	}
	if err := r.confirmIndexes(ctx, manifest); err != nil {
		return err
	}
	return r.writeManifest(ctx, manifest)
}

// confirmIndexes fails unless the repository, as it is mounted now, has the indexes that the job has written. The
// storage nodes may have written them while a copy of it was mounted.
func (r *jobRun) confirmIndexes(ctx context.Context, manifest *Manifest) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentManifestCount)
	for _, entry := range manifest.Entries {
		if strings.Contains(entry.Index, manifest.ID) {
			reads.Go(func() error {
				_, err := layers.ReadDuplicated(ctx, r.Files, entry.Index, false, func(string, []byte) error { return nil })
				if layers.IsDamage(err) {
					return newReadBackError(err)
				}
				return err
			})
		}
	}
	return reads.Wait()
}

// checkLineage fails if a restore has re-created the partition of task since the task
// was planned. The task may then have copied the new group before it was filled.
func (r *jobRun) checkLineage(task *Task) error {
	if lineage, err := r.Cluster.GetLineage(task.Partition); err != nil || lineage != task.Lineage {
		return fmt.Errorf("a restore re-created partition %d during the backup: %w", task.Partition, wire.ErrConflict)
	}
	return nil
}

func newReadBackError(err error) error {
	return fmt.Errorf("read back what a storage node wrote (all key and storage nodes must share the repository): %s: %w", err.Error(), wire.ErrConflict)
}

// backupWriter writes a backup of format 2.
type backupWriter struct {
	*jobRun
	// base is the newest manifest or progress manifest. It has no entries in a new repository.
	base                   *Manifest
	earlierIDs, format1IDs []string
	// baseCopyID is a backup that is no newer than the data of base, apart from carried data.
	baseCopyID string
	// point is the newest restore point, if the archiver had not read it when the job began.
	point *Manifest
	// written is the manifest, if an earlier attempt has written it.
	written *Manifest
	// damage lists the files that this backup replaces.
	damage layers.DamageList
	// entries holds the results so far by the start of their range. The mutex guards it.
	entries map[wire.StorageID]layers.Entry
	// hasUnavailableObjects means that a task has given up on a blob. The mutex guards it.
	hasUnavailableObjects bool
}

func (c *backupWriter) loadBase(ctx context.Context) error {
	backups, err := c.readAllBackups(ctx, c.job.CreateIDs...)
	if err != nil {
		return err
	}
	for _, stored := range backups {
		c.earlierIDs = append(c.earlierIDs, stored.id)
		if c.damage = c.damage.Add(stored.damage...); stored.err == nil && stored.IsFormat1() {
			c.format1IDs = append(c.format1IDs, stored.id)
		}
		if stored.id == c.job.ID && stored.err == nil {
			c.written, c.state.Result = stored.Manifest, adminapi.BackupResult{WrittenBytes: stored.WrittenBytes, DamagedObjects: stored.LostObjects}
		}
	}
	newest := findNewestManifest(backups)
	if c.base, err = c.readProgressManifest(ctx, newest); c.base == nil {
		c.base = newest
	}
	if c.base == nil {
		c.base = &Manifest{}
	}
	c.baseCopyID = cmp.Or(newest, c.base).ID
	return err
}

// checkBase finds the missing files of the base, so that the new backup depends on none.
// It then continues from the progress manifest, if that is this job's.
func (c *backupWriter) checkBase(ctx context.Context) error {
	if manifests := []*Manifest{c.base}; len(c.base.Entries) > 0 && !c.skipsCheck() {
		tasks := newInspections(TaskCheckFiles, manifests, countPrefixDigits(manifests), []wire.Range{{}})
		if err := errors.Join(c.runRepositoryPhase(ctx, phaseCheck, tasks), c.failure); err != nil {
			return err
		}
	}
	found, foundNames := c.state.Damage, c.state.Result.DamagedFiles
	c.damage, c.entries, c.state = c.damage.Add(found...), map[wire.StorageID]layers.Entry{}, JobState{JobID: c.job.ID, Phase: phaseExport}
	if c.state.Result.DamagedFiles = foundNames; c.base.ID == c.job.ID && len(found) == 0 {
		c.state.Done, c.state.Result = c.base.Done, adminapi.BackupResult{WrittenBytes: c.base.WrittenBytes, DamagedObjects: c.base.LostObjects}
		for _, entry := range layers.ClipEntries(c.base.Entries, c.base.Done...) {
			c.entries[entry.Range.Start] = entry
		}
	}
	return c.repairDuplicates(ctx)
}

// loadRestorePoint lets the backup reuse the blobs of restore points, which may be the only copies, whatever the archiver is doing.
func (c *backupWriter) loadRestorePoint(ctx context.Context) (err error) {
	if c.Archiver != nil && c.Archiver.listEntries(c.Location, wire.Range{}) == nil && c.Cluster.GetClusterVersion() >= wire.ClusterVersion5 {
		c.point, err = c.readNewestPoint(ctx)
	}
	return err
}

// listPointEntries returns the newest chains of users that have deltas, and whether their files are known to exist.
func (c *backupWriter) listPointEntries(users wire.Range) (entries []layers.Entry, isTrusted bool) {
	entries = c.Archiver.listEntries(c.Location, users)
	if isTrusted = entries != nil; !isTrusted && c.point != nil {
		entries = layers.ClipEntries(c.point.Entries, users)
	}
	entries = slices.DeleteFunc(entries, func(entry layers.Entry) bool { return !entry.Chain.HasDeltas() })
	return entries, isTrusted && !slices.ContainsFunc(entries, func(entry layers.Entry) bool { return entry.Chain.IsClosed })
}

// skipsCheck reports whether the prune after the base has listed its files. Another prune follows a scheduled backup, so
// the loss of a file is found just as soon with one listing in each interval as with two.
func (c *backupWriter) skipsCheck() bool {
	return c.job.isScheduledBackup() && c.job.LastPruneID > c.base.ID && !c.base.IsUnfinished && !c.job.IsRepair &&
		c.Cluster.GetClusterVersion() >= wire.ClusterVersion5
}

func (c *backupWriter) repairDuplicates(ctx context.Context) error {
	for _, damage := range c.damage {
		if damage.IsDuplicated() {
			if err := layers.RepairDuplicate(ctx, c.Files, damage.File); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *backupWriter) copyUsers(ctx context.Context) error {
	return c.runPartitionPhase(ctx, partitionPhase{
		name: phaseExport, ranges: []wire.Range{{}},
		completeTask: func(task *Task, preceding *TaskResult) (err error) {
			task.Kind, task.PreviousCreateID, task.IsFull = TaskCopy, c.job.PreviousCreateID, c.job.Request.Full
			task.Entries, task.Damage = layers.ClipEntries(c.base.Entries, task.Range), c.damage.Select(task.Range)
			task.RestorePoint, task.SkipsCheck = c.listPointEntries(task.Range)
			task.SkipsCheck = task.SkipsCheck && c.skipsCheck()
			if preceding != nil {
				task.Preceding = &preceding.Entry
			}
			task.OutageTimeout, task.StoresLocations, task.BackupTime = c.getOutageTimeout(), true, c.job.SubmittedAt
			task.Lineage, err = c.waitForLineage(ctx, task)
			return err
		},
		handleError: func(task *Task, err error) error { return c.skipUnavailable(ctx, task, err) },
		checkResult: func(task *Task, result *TaskResult) error {
			if _, err := layers.NewReader(c.Files).ReadIndex(ctx, result.Entry); err != nil {
				return newReadBackError(err)
			}
			return c.checkLineage(task)
		},
		recordResult: func(_ *Task, result *TaskResult) {
			if result.Entry.UnavailableObjects > 0 {
				c.hasUnavailableObjects = true
				result.Entry.CarriedFrom = c.findOldestCopy(layers.ClipEntries(c.base.Entries, result.Entry.Range)...)
			}
			// No command has reported what only a progress manifest omits.
			if !c.base.IsUnfinished && c.Cluster.GetClusterVersion() >= wire.ClusterVersion5 {
				c.state.Result.PreviouslyOmittedObjects += result.PreviouslyOmittedObjects
			}
			c.entries[result.Entry.Range.Start] = result.Entry
		},
	})
}

// waitForLineage waits for the outage timeout while the partition of task is not placed, as after
// the controller was rebuilt.
func (c *backupWriter) waitForLineage(ctx context.Context, task *Task) (Lineage, error) {
	for deadline := time.Now().Add(cmp.Or(task.OutageTimeout, stallTimeout)); ; {
		lineage, err := c.Cluster.GetLineage(task.Partition)
		if err == nil {
			return lineage, nil
		} else if !errors.Is(err, wire.ErrUnavailable) || time.Now().After(deadline) || wait.Sleep(ctx, retryDelay) != nil {
			return lineage, fmt.Errorf("%s: %w", err.Error(), wire.ErrUnavailable)
		}
	}
}

// buildManifest describes the users that are done, and in a progress manifest all others as in the base.
func (c *backupWriter) buildManifest(isUnfinished bool) *Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	manifest := &Manifest{
		ID: c.job.ID, ClusterID: c.Settings.ClusterID, WrittenBytes: c.state.Result.WrittenBytes, LostObjects: c.state.Result.DamagedObjects,
		StartedAt: c.job.SubmittedAt, EarlierIDs: c.earlierIDs, Format1IDs: c.format1IDs,
	}
	if isUnfinished {
		manifest.IsUnfinished, manifest.Done = true, c.state.Done
		manifest.Entries = layers.ClipEntries(c.base.Entries, wire.Range{}.ListGaps(c.state.Done)...)
	}
	for _, entry := range c.entries {
		manifest.Entries = append(manifest.Entries, entry)
		manifest.TotalBytes += entry.SizeBytes
	}
	manifest.sortEntries()
	return manifest
}

func (c *backupWriter) saveProgressManifest(ctx context.Context) error {
	if progressManifest := c.buildManifest(true); len(progressManifest.Done) > 0 {
		return c.writeManifest(ctx, progressManifest)
	}
	return nil
}
