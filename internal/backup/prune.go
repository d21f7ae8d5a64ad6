package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// pruneBackups deletes the expired manifests, and then every file that no remaining
// backup or progress manifest needs. It needs no space outside the reserve, so it works in a full repository.
//
// A later backup reuses files only through the manifests and the progress manifest that are
// kept here, and writes new ones under its own ID. So a prune is harmless even if it
// continues on a deposed leader or a paused node.
func (r *jobRun) pruneBackups(ctx context.Context) error {
	backups, err := r.readAllBackups(ctx, r.job.CreateIDs...)
	if err != nil {
		return err
	}
	expired, kept := r.selectExpired(backups)
	points, err := r.selectPoints(ctx, expired, kept)
	if points.release != nil {
		defer points.release()
	}
	if err != nil {
		return fmt.Errorf("nothing was pruned: %w", err)
	}
	expired, kept = points.keepBases(expired, kept)
	if expired, kept, err = r.keepSourcesOfLostSpans(ctx, expired, kept); err != nil {
		return fmt.Errorf("nothing was pruned: %w", err)
	}
	progressManifest, err := r.readProgressManifest(ctx, findNewestManifest(backups))
	if err == nil {
		err = r.checkEvidence(backups, kept)
	}
	if err == nil && len(expired) > 0 {
		err = errors.Join(r.checkLostObjects(expired, kept), r.checkKeptBackups(ctx, expired, kept))
	}
	if err != nil {
		return fmt.Errorf("nothing was pruned: %w", err)
	}
	if err := r.deletePoints(ctx, points.expiredIDs); err != nil {
		return err
	}
	undeleted, err := r.deleteManifests(ctx, expired)
	if err != nil {
		return err
	}
	kept = append(undeleted, kept...)
	sortBackups(kept)
	var manifests []*Manifest
	for _, stored := range slices.Backward(kept) {
		if !stored.IsFormat1() {
			manifests = append(manifests, stored.Manifest)
		}
	}
	if progressManifest != nil {
		manifests = slices.Insert(manifests, 0, progressManifest)
	}
	if points.oldest != nil {
		manifests = append(manifests, points.oldest)
	}
	if len(manifests) > 0 {
		tasks := newInspections(r.selectPruneKind(), manifests, countPrefixDigits(manifests), []wire.Range{{}})
		knownIDs := make([]string, len(backups))
		for index, stored := range backups {
			knownIDs[index] = stored.id
		}
		for _, task := range tasks {
			task.DryRun, task.KnownBackupIDs, task.FirstRoundID = r.job.Request.DryRun, knownIDs, points.firstRoundID
			task.Inspection.FirstBlobRoundID = points.firstBlobRoundID
		}
		err = r.runWhileSaving(ctx, r.saveState, func() error { return r.runRepositoryPhase(ctx, phasePrune, tasks) })
	}
	if err != nil {
		return errors.Join(err, r.failure)
	}
	if len(kept) > 0 && r.selectPruneKind() == TaskFindUnneeded {
		err = errors.Join(r.deleteHiddenVersions(ctx, manifestPrefix, kept[0].id), r.deleteHiddenVersions(ctx, pointPrefix, points.firstRoundID))
	}
	return errors.Join(r.failure, err, r.pruneChains(ctx, kept))
}

// selectExpired splits backups. It keeps the newest complete one at any age, even if later ones are partial.
// Any later one whose manifest is unreadable may be that backup, so it is kept too.
func (r *jobRun) selectExpired(backups []storedBackup) (expired, kept []storedBackup) {
	expiredCount, lastCompleteIndex := r.countExpired(backups), -1
	for index, stored := range backups {
		if stored.isComplete() {
			lastCompleteIndex = index
		}
	}
	for index, stored := range backups {
		mayBeLastComplete := index == lastCompleteIndex || index > lastCompleteIndex && stored.err != nil
		if index < expiredCount && !mayBeLastComplete {
			expired = append(expired, stored)
		} else {
			kept = append(kept, stored)
		}
	}
	return expired, kept
}

// isComplete reports whether the backup is readable and has every write from before its start.
func (s storedBackup) isComplete() bool { return s.err == nil && !s.isLagging([]wire.Range{{}}) }

// countExpired returns how many of the oldest backups are beyond the retention.
func (r *jobRun) countExpired(backups []storedBackup) int {
	var startTimes []time.Time
	for _, stored := range backups {
		if stored.id < r.job.ID {
			startTimes = append(startTimes, stored.getTime())
		}
	}
	if keepLast := r.job.Request.KeepLast; keepLast > 0 {
		return max(0, len(startTimes)-keepLast)
	}
	return CountExpired(startTimes, r.policy, r.job.getTime())
}

// checkEvidence fails unless the repository shows what must be kept.
func (r *jobRun) checkEvidence(backups, kept []storedBackup) error {
	for _, stored := range backups {
		if errors.Is(stored.err, errForeignBackup) {
			return stored.err
		}
	}
	for _, stored := range kept {
		if stored.err != nil {
			return fmt.Errorf("the files of a kept backup are unknown; repair or delete its manifest: %w", stored.err)
		}
	}
	if id := r.job.LastBackupID; id != "" && !slices.ContainsFunc(backups, func(stored storedBackup) bool { return stored.id == id }) {
		return fmt.Errorf("the repository lacks the newest backup, %s, so it may be an old copy; create a backup first: %w", id, wire.ErrCorrupt)
	}
	if r.job.Request.KeepLast > 0 && len(kept) < len(backups) && len(r.job.Damage) > 0 {
		return fmt.Errorf("the backups that would remain may depend on damaged files, such as %q; create a backup first: %w", r.job.Damage[0].File, wire.ErrConflict)
	}
	return nil
}

// checkLostObjects refuses KeepLast if a backup of expired lacks fewer objects than each of kept, since it may
// have their only copy. A prune by age uses keepSourcesOfLostSpans, or one lost object would suspend the retention of all users.
func (r *jobRun) checkLostObjects(expired, kept []storedBackup) error {
	for _, stored := range slices.Backward(expired) {
		if r.job.Request.KeepLast > 0 && stored.err == nil &&
			!slices.ContainsFunc(kept, func(other storedBackup) bool { return other.LostObjects <= stored.LostObjects }) {
			return fmt.Errorf("the backups that would remain lack damaged objects that backup %s may have; "+
				"restore or delete what `shredstore damage list` names, and create a backup first: %w", stored.id, wire.ErrConflict)
		}
	}
	return nil
}

// checkKeptBackups fails if the oldest and the newest complete backups of kept are both damaged. A prune by age
// continues if the newest of expired lacks the same files, because a full repository cannot take a new backup without it.
func (r *jobRun) checkKeptBackups(ctx context.Context, expired, kept []storedBackup) error {
	candidates := slices.DeleteFunc(slices.Clone(kept), func(stored storedBackup) bool { return !stored.isComplete() })
	if len(candidates) == 0 {
		candidates = kept
	}
	// The expired backups share the kept files up to this job, so damage to one of those is no reason to keep them.
	lastSharedJobID := expired[0].id
	if len(candidates) > 1 {
		if names, _, err := r.findDamagedFiles(ctx, candidates[0].Manifest, lastSharedJobID); err != nil || len(names) == 0 {
			return err
		}
	}
	newest := candidates[len(candidates)-1]
	damagedFiles, damage, err := r.findDamagedFiles(ctx, newest.Manifest, lastSharedJobID)
	if r.addDamage(damage, nil); err != nil || len(damagedFiles) == 0 {
		return err
	}
	if last := expired[len(expired)-1]; r.job.Request.KeepLast == 0 && last.err == nil {
		names, _, err := r.findDamagedFiles(ctx, last.Manifest, "")
		if err != nil || !slices.ContainsFunc(damagedFiles, func(name string) bool { return !slices.Contains(names, name) }) {
			return err
		}
	}
	return fmt.Errorf("backup %s would remain, but has damaged or missing files, such as %q; create a backup first: %w", newest.id, damagedFiles[0], wire.ErrConflict)
}

// findDamagedFiles returns the files of manifest that fail layers.Inspection.Check, without adding them to the job's result.
func (r *jobRun) findDamagedFiles(ctx context.Context, manifest *Manifest, verifyAfterJobID string) (names []string, _ layers.DamageList, err error) {
	saved := r.state
	defer func() { r.state = saved }()
	r.state = JobState{JobID: r.job.ID}
	if manifests := []*Manifest{manifest}; manifest.IsFormat1() {
		err = r.verifyChains(ctx, manifest, []wire.Range{{}})
	} else {
		tasks := newInspections(TaskCheckFiles, manifests, countPrefixDigits(manifests), []wire.Range{{}})
		for _, task := range tasks {
			task.BackupID, task.Inspection.VerifyAfterJobID = manifest.ID, verifyAfterJobID
		}
		err = r.runRepositoryPhase(ctx, phaseCheck, tasks)
	}
	// Damage names more files than DamagedFiles.
	names = slices.Clone(r.state.Result.DamagedFiles)
	for _, damage := range r.state.Damage {
		if !slices.Contains(names, damage.File) {
			names = append(names, damage.File)
		}
	}
	return names, r.state.Damage, errors.Join(err, r.failure)
}

// deleteManifests returns the backups whose deletion the repository denies, and records that as the job's
// failure. They are still listed, so their files must be kept.
func (r *jobRun) deleteManifests(ctx context.Context, expired []storedBackup) (undeleted []storedBackup, _ error) {
	for _, stored := range expired {
		err := r.deleteManifest(ctx, stored.id)
		if err == nil {
			continue
		} else if !repository.IsDenied(err) || stored.err != nil { // The files of an unreadable manifest are unknown.
			return nil, err
		}
		r.updateState(func() { r.failure = newDeniedDeletionError(err.Error()) })
		undeleted = append(undeleted, stored)
	}
	return undeleted, nil
}

func newDeniedDeletionError(message string) error {
	return fmt.Errorf("the repository denied a deletion, so the prune has deleted only what it may: %s", message)
}

func (r *jobRun) deleteManifest(ctx context.Context, id string) error {
	if !r.job.Request.DryRun {
		for _, name := range []string{formatManifestName(id), formatManifestName(id) + layers.DuplicateSuffix} {
			if err := repository.DeleteAllVersions(ctx, r.Files, name); err != nil {
				return err
			}
		}
	}
	if deleted := r.state.Result.DeletedBackups; !slices.Contains(deleted, id) {
		r.state.Result.DeletedBackups = append(slices.Clone(deleted), id)
	}
	return nil
}

// newPruneFilter returns a function that says whether task may delete the unneeded files of a
// job. It fails if that job has a manifest which the coordinator did not find.
func newPruneFilter(ctx context.Context, files repository.Repository, task Task) func(jobID string) (bool, error) {
	isEarlier, store := newEarlierJobFilter(task.JobID), &Store{Files: files}
	return func(jobID string) (bool, error) {
		if isPointID(jobID) {
			return jobID < task.FirstRoundID, nil
		}
		if !isEarlier(jobID) || task.KnownBackupIDs == nil || slices.Contains(task.KnownBackupIDs, jobID) {
			return isEarlier(jobID), nil
		}
		switch err := store.CheckBackupExists(ctx, jobID); {
		case err == nil:
			return false, fmt.Errorf("backup %s exists, but the listing omitted its manifest; prune again later: %w", jobID, wire.ErrConflict)
		case errors.Is(err, wire.ErrNotFound):
			return true, nil
		default:
			return false, err
		}
	}
}
