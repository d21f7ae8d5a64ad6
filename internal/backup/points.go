package backup

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

// A restore point is a manifest whose entries extend those of backups with deltas. It has one copy, because the one before
// it is nearly the same. Its ID is a time before which all its users were copied, and pointSuffix. It needs wire.ClusterVersion5.
const (
	pointPrefix = "points/"
	// pointSuffix also ends the IDs of rounds, after which the files of deltas are named.
	pointSuffix = layers.RoundSuffix
)

// maxSelectionGap is the recovery point objective of the continuous backup.
const maxSelectionGap = time.Minute

func formatPointID(moment time.Time) string { return moment.UTC().Format(idLayout) + pointSuffix }

func isPointID(id string) bool { return strings.HasSuffix(id, pointSuffix) && !parseID(id).IsZero() }

// generatePointID returns the ID of now, unless that does not follow previousID.
func generatePointID(now time.Time, previousID string) string {
	return max(formatPointID(now), formatPointID(parseID(previousID).Add(time.Millisecond)))
}

func formatPointName(id string) string { return pointPrefix + id + documentSuffix }

// ListPointIDs returns the IDs of the restore points, oldest first.
func (s *Store) ListPointIDs(ctx context.Context) ([]string, error) {
	listed, err := s.Files.List(ctx, pointPrefix)
	ids := make([]string, 0, len(listed))
	for _, file := range listed {
		if id, isDocument := strings.CutSuffix(strings.TrimPrefix(file.Name, pointPrefix), documentSuffix); isDocument && isPointID(id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// readPoint is readBackup for a restore point, whose entries it returns as they are stored.
func (s *Store) readPoint(ctx context.Context, id string) (storedBackup, error) {
	stored, name := storedBackup{id: id}, formatPointName(id)
	encoded, err := s.Files.Get(ctx, name)
	if err == nil {
		stored.Manifest, err = s.decodeManifest(ctx, name, encoded)
	}
	// Format 1 is not authenticated, and no restore point has it.
	if err == nil && (stored.ID != id || stored.RoundID == "" || stored.IsFormat1()) {
		err = fmt.Errorf("file %s is not the manifest of restore point %s: %w", name, id, wire.ErrCorrupt)
	}
	if layers.IsDamage(err) {
		return storedBackup{id: id, err: fmt.Errorf("restore point %s: %w", id, err)}, nil
	}
	return stored, err
}

// getOldestID ignores empty IDs.
func getOldestID(ids ...string) (oldest string) {
	for _, id := range ids {
		oldest = min(cmp.Or(oldest, id), cmp.Or(id, oldest))
	}
	return oldest
}

// getSourceID returns the first restore point or backup that had what m has of users. A fill records that ID, so
// it continues when its command is repeated with a later restore point, in which only other partitions have changed.
func (m *Manifest) getSourceID(users wire.Range) (sourceID string) {
	for _, entry := range layers.ClipEntries(m.Entries, users) {
		sourceID = max(sourceID, entry.Chain.SourceID)
	}
	return cmp.Or(sourceID, m.ID)
}

// isID reports whether selector is the ID of a backup or of a restore point.
func isID(selector string) bool { return !parseID(selector).IsZero() }

// IsIndirect reports whether selector stands for an ID that SelectBackup must find.
func IsIndirect(selector string) bool {
	_, err := time.Parse(time.RFC3339, selector)
	return err == nil || selector == adminapi.LatestBackupID
}

// SelectBackup describes the backup or restore point that selector names: by its ID, as adminapi.LatestBackupID, or as the
// last one that ended by a time in RFC 3339. A listing may omit lastPointID, which is Queue.LastPointID. now is the cluster time.
func (s *Store) SelectBackup(ctx context.Context, selector, lastPointID string, status ArchiveStatus, now time.Time) (adminapi.Backup, error) {
	s = s.copyForRequest()
	if isID(selector) {
		stored, err := s.findBackup(ctx, selector)
		return stored.describe(), err
	}
	limit, err := time.Parse(time.RFC3339, selector)
	switch {
	case selector == adminapi.LatestBackupID:
	case err != nil:
		return adminapi.Backup{}, fmt.Errorf("backup %.64q is neither an ID of the form %s, nor %q, nor a time such as 2027-01-08T14:30:00Z: %w",
			selector, idLayout, adminapi.LatestBackupID, wire.ErrInvalid)
	case !now.IsZero() && limit.Sub(now) > time.Minute:
		return adminapi.Backup{}, fmt.Errorf("time %s is after the cluster time, %s: %w", selector, now.Format(time.RFC3339), wire.ErrInvalid)
	}
	isLatest := selector == adminapi.LatestBackupID
	pointIDs, err := s.ListPointIDs(ctx)
	if err != nil {
		return adminapi.Backup{}, err
	}
	if lastPointID != "" {
		pointIDs = slices.Compact(slices.Sorted(slices.Values(append(pointIDs, lastPointID))))
	}
	eligibleCount := sort.Search(len(pointIDs), func(index int) bool { return !isLatest && parseID(pointIDs[index]).After(limit) })
	selected, err := s.findFirstPoint(ctx, slices.Backward(pointIDs[:eligibleCount]))
	if err != nil {
		return adminapi.Backup{}, err
	}
	backups, err := s.readAllBackups(ctx)
	for _, stored := range backups {
		// A damaged manifest must not make the command select older data without a word.
		hasEnded := isLatest || stored.err != nil && !stored.getTime().After(limit) || stored.err == nil && !stored.FinishedAt.IsZero() && !stored.FinishedAt.After(limit)
		if hasEnded && (selected.id == "" || stored.isNewerThan(selected, status)) {
			selected = stored
		}
	}
	switch {
	case err != nil:
		return adminapi.Backup{}, err
	case selected.id == "" && isLatest:
		return adminapi.Backup{}, fmt.Errorf("the repository holds no backup: %w", wire.ErrNotFound)
	case selected.id == "":
		return adminapi.Backup{}, fmt.Errorf("no restore point or backup is known to have ended by %s; `shredstore backup list` shows the IDs: %w", selector, wire.ErrNotFound)
	case selected.err != nil:
		return adminapi.Backup{}, fmt.Errorf("%s; choose an earlier ID or time: %w", selected.err.Error(), wire.ErrConflict)
	}
	described := selected.describe()
	if isLatest {
		return described, nil
	}
	described.RecoveryPoint, err = s.findRecoveryPoint(ctx, selected, pointIDs[eligibleCount:], status)
	// An overwrite also restores the earlier copies in a partial source.
	if partial := described.Partial; partial != nil && !partial.OldestCopyAt.IsZero() && partial.OldestCopyAt.Before(described.RecoveryPoint) {
		described.RecoveryPoint = partial.OldestCopyAt
	}
	return described, err
}

// isNewerThan reports whether s, a backup, should replace other. A partial backup may have older copies than an earlier restore point. That
// is preferred only while rounds keep it current for the other users, since a restore warns of what a partial backup lacks, but not of an old restore point.
func (s storedBackup) isNewerThan(other storedBackup, status ArchiveStatus) bool {
	if s.err != nil || other.err != nil || !isPointID(other.id) {
		return s.id > other.id
	}
	isMaintained := status.PointID == other.id && parseID(s.id).Sub(parseID(status.RoundID)) <= status.Interval+maxSelectionGap
	return s.id > other.RoundID && (!isMaintained || s.getCompleteness(wire.Range{}).CompleteBefore >= other.getCompleteness(wire.Range{}).CompleteBefore)
}

// findFirstPoint returns the first of the restore points with ids that exists, which may be damaged, or the zero value.
func (s *Store) findFirstPoint(ctx context.Context, ids iter.Seq2[int, string]) (storedBackup, error) {
	for _, id := range ids {
		if stored, err := s.readBackup(ctx, id); err != nil || !stored.isAbsent() {
			return stored, err
		}
	}
	return storedBackup{}, nil
}

// findRecoveryPoint returns the adminapi.Backup.RecoveryPoint of selected, unless that is partial. A round without changes writes no
// restore point, so only status or the first of the restore points with laterIDs has the time of the last such round.
func (s *Store) findRecoveryPoint(ctx context.Context, selected storedBackup, laterIDs []string, status ArchiveStatus) (time.Time, error) {
	confirmedAt := status.RecoveryPoint
	if status.PointID != selected.id {
		next, err := s.findFirstPoint(ctx, slices.All(laterIDs))
		if err != nil || next.id == "" || next.err != nil || next.PreviousID != selected.id {
			return selected.getTime(), err
		}
		confirmedAt = next.PreviousRecoveryPoint
	}
	return slices.MaxFunc([]time.Time{selected.getTime(), confirmedAt}, time.Time.Compare), nil
}

// GetSelectionGap returns the period before the time in selector whose writes selected, the result of SelectBackup, may lack.
// It is zero if selector is not a time.
func GetSelectionGap(selector string, selected adminapi.Backup) time.Duration {
	moment, err := time.Parse(time.RFC3339, selector)
	if err != nil {
		return 0
	}
	return max(moment.Sub(selected.RecoveryPoint), 0)
}

// CheckSelectionGap fails if a restore that replaces objects with those of selected may undo writes from long before the time in selector.
func CheckSelectionGap(selector string, selected adminapi.Backup) error {
	gap := GetSelectionGap(selector, selected)
	if gap <= maxSelectionGap {
		return nil
	}
	return fmt.Errorf("%s is the last restore point or backup known to have ended by %s, but it may lack the writes of the %s before that time (limit %s), "+
		"which would be undone too; to accept that, give its ID instead of the time, or choose another from `shredstore backup list`: %w",
		selected.ID, selector, gap.Round(time.Second), maxSelectionGap, wire.ErrConflict)
}
