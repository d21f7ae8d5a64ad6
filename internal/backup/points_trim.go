package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A chain keeps the blobs of replaced records until a rollup or a backup, and both need space. So in a full repository a prune
// with KeepLast trims the restore points: it keeps only the newest, closes its chains, and deletes the blobs that it does not need.

// spaceProbeBytes exceeds the size of a bundle, the largest file that a round or a backup writes.
const spaceProbeBytes = 24 << 20

// isRepositoryFull reports whether one of failures, the messages of the last round and backup, says so, and a write
// still confirms it. The repository may have been grown since.
func (s *Store) isRepositoryFull(ctx context.Context, failures ...string) bool {
	hasFailed := slices.ContainsFunc(failures, func(message string) bool { return strings.Contains(message, repository.ErrFull.Error()) })
	return hasFailed && repository.IsFull(repository.CheckSpace(ctx, s.Files, spaceProbeBytes))
}

// trimPoints returns the selection of a trim, which has no oldest restore point if there is none.
// No round runs until its release is called.
func (r *jobRun) trimPoints(ctx context.Context, ids []string) (selection pointSelection, _ error) {
	a := r.Archiver
	select {
	case a.roundSlot <- struct{}{}:
		selection.release = func() { <-a.roundSlot }
	case <-ctx.Done():
		return selection, ctx.Err()
	}
	queue := a.log.GetQueue()
	state, err := a.refreshState(ctx, r.Store, &queue)
	if err != nil || state.point == nil {
		return selection, err
	}
	point := *state.point
	point.Entries = slices.Clone(point.Entries)
	for index := range point.Entries {
		// The new SourceID also discards each rebase that has relied on the deleted blobs.
		point.Entries[index].Chain.IsClosed, point.Entries[index].Chain.SourceID = true, ""
	}
	if !r.job.Request.DryRun {
		a.mutex.Lock()
		state.isDiscarded, state.unconfirmed = true, map[string]layers.ChainHead{}
		a.mutex.Unlock()
		if err := a.writePoint(ctx, r.Coordinator, state, &point); err != nil {
			return selection, err
		}
	}
	selection.expiredIDs = slices.DeleteFunc(ids, func(id string) bool { return id >= point.ID })
	selection.setOldest(&point)
	selection.firstBlobRoundID = point.ID
	return selection, nil
}

// mayTrimPoints is false while deleting expired backups may free the space.
func (r *jobRun) mayTrimPoints(expired []storedBackup) bool {
	return r.job.Request.KeepLast > 0 && len(expired) == 0 && r.Archiver != nil && r.Cluster.GetClusterVersion() >= wire.ClusterVersion6
}
