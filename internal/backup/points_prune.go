package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// pointRetention is how long restore points are kept, unless the retention of backups is shorter.
	pointRetention = 72 * time.Hour
	// maxConcurrentPointDeletionCount bounds the requests that delete restore points.
	maxConcurrentPointDeletionCount = 16
)

// pointSelection says which restore points a prune keeps. A later point refers only to files of the oldest one,
// of later rounds and of later backups, so that one stands for all.
type pointSelection struct {
	expiredIDs []string
	// oldest is nil if no readable restore point is kept.
	oldest *Manifest
	// firstRoundID is the oldest round whose files are kept even if no manifest names them.
	firstRoundID string
	// firstBlobRoundID, unless empty, replaces it for blob files. release, unless nil, must follow the prune.
	firstBlobRoundID string
	release          func()
}

func (s *pointSelection) setOldest(point *Manifest) {
	s.oldest, s.firstRoundID = point, point.RoundID
	for _, entry := range point.Entries {
		// A rebase of a range that lags may have begun in any round since CopiedFrom.
		s.firstRoundID = getOldestID(s.firstRoundID, entry.Chain.FirstRoundID, entry.Chain.CopiedFrom)
	}
}

// selectPoints keeps the restore point that was the newest when the retention began, and all later ones.
// With KeepLast it keeps only those that need none of expired, and the newest.
func (r *jobRun) selectPoints(ctx context.Context, expired, kept []storedBackup) (selection pointSelection, _ error) {
	retention := min(pointRetention, time.Duration(r.policy.BackupRetentionSeconds)*time.Second)
	selection.firstRoundID = formatPointID(r.job.getTime().Add(-pointRetention))
	var roundErr error
	if r.job.Request.KeepLast > 0 && r.policy.ContinuousBackupSeconds > 0 {
		// A restore point on the newest backup frees the earlier one. The prune must also work where none can be written.
		_, roundErr = r.Archiver.RunRound(ctx, r.Coordinator, r.policy)
	}
	ids, err := r.ListPointIDs(ctx)
	if err != nil {
		return selection, err
	}
	if id := r.job.LastPointID; id != "" { // A listing may omit it.
		ids = slices.Compact(slices.Sorted(slices.Values(append(ids, id))))
	}
	if len(ids) == 0 {
		return selection, nil
	} else if r.mayTrimPoints(expired) && r.isRepositoryFull(ctx, fmt.Sprint(roundErr), r.Archiver.log.GetQueue().LastError) {
		trimmed, err := r.trimPoints(ctx, ids)
		if selection.release = trimmed.release; err != nil || trimmed.oldest != nil {
			return trimmed, err
		}
	}
	startID := formatPointID(r.job.getTime().Add(-retention))
	var minBaseID string
	if r.job.Request.KeepLast > 0 && len(expired) > 0 && len(kept) > 0 {
		startID, minBaseID = max(startID, formatPointID(kept[0].getFinishTime())), kept[0].id
	}
	oldestIndex, _ := slices.BinarySearch(ids, startID)
	isSuperseded := oldestIndex == len(ids) && r.policy.ContinuousBackupSeconds == 0 && slices.ContainsFunc(kept, func(stored storedBackup) bool {
		return stored.id > ids[len(ids)-1] && stored.isComplete()
	})
	if isSuperseded {
		selection.expiredIDs, selection.firstRoundID = ids, max(selection.firstRoundID, min(ids[len(ids)-1], startID))
		return selection, nil
	}
	if minBaseID == "" || oldestIndex == len(ids) {
		oldestIndex = max(oldestIndex-1, 0)
	}
	// An unreadable restore point can restore nothing, so the next one takes its place, or else an earlier one.
	candidates := slices.Concat(ids[oldestIndex:], ids[:oldestIndex])
	slices.Reverse(candidates[len(ids)-oldestIndex:])
	for _, id := range candidates {
		stored, err := r.readPoint(ctx, id)
		if err != nil {
			return selection, err
		} else if stored.err != nil || selection.oldest != nil && id < selection.oldest.ID {
			continue
		}
		selection.expiredIDs = ids[:slices.Index(ids, id)]
		selection.setOldest(stored.Manifest)
		if stored.BaseID >= minBaseID || id == ids[len(ids)-1] {
			break
		}
	}
	return selection, nil
}

// keepBases moves the backups from expired to kept that a kept restore point may extend.
func (s *pointSelection) keepBases(expired, kept []storedBackup) (_, _ []storedBackup) {
	if s.oldest == nil {
		return expired, kept
	}
	isBase, newestBaseID := map[string]bool{}, ""
	for _, entry := range s.oldest.Entries {
		isBase[entry.Chain.BaseID], newestBaseID = true, max(newestBaseID, entry.Chain.BaseID)
	}
	var remaining []storedBackup
	for _, stored := range expired {
		if stored.err == nil && (isBase[stored.id] || stored.id > newestBaseID) {
			kept = append(kept, stored)
		} else {
			remaining = append(remaining, stored)
		}
	}
	sortBackups(kept)
	return remaining, kept
}

// deletePoints deletes the expired restore points. If the repository denies that, it fails, because their files must then be kept.
func (r *jobRun) deletePoints(ctx context.Context, ids []string) error {
	if r.job.Request.DryRun {
		return nil
	}
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxConcurrentPointDeletionCount)
	for _, id := range ids {
		deletions.Go(func() error { return repository.DeleteAllVersions(ctx, r.Files, formatPointName(id)) })
	}
	err := deletions.Wait()
	if repository.IsDenied(err) {
		return newDeniedDeletionError(err.Error())
	}
	return err
}
