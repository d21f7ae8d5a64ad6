package controller

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// Each check of the possibly incomplete volumes follows a pause of minIncompleteCheckDelay and incompleteCheckFactor
// repair delays, so that the uploads in them can commit and their old disks can return.
const minIncompleteCheckDelay, incompleteCheckFactor = 30 * time.Second, 4

// checkIncompleteVolumes stops counting a volume as possibly incomplete once it has every chunk that an object refers to.
// That destroys nothing: the chunks of an old disk that returns later are still merged.
func (l *leader) checkIncompleteVolumes(ctx context.Context) error {
	candidates := l.volumes.GetRecentAssessment().RebuiltIncomplete
	if len(candidates) == 0 || l.getClusterVersion() < wire.ClusterVersion6 {
		_ = wait.Sleep(ctx, minReferencePause) // The caller sees a cancellation.
		return nil
	}
	if wait.Sleep(ctx, minIncompleteCheckDelay+incompleteCheckFactor*min(l.DescribeCluster().RepairDelay, maxUnknownVolumeDelay)) != nil {
		return nil
	}
	ids := sliceutil.Map(candidates, func(record *volumes.Record) blobapi.VolumeID { return record.ID })
	incomplete, err := l.config.ListVolumesWithMissingChunks(ctx, ids)
	if err != nil {
		return err
	}
	var changes []volumes.Record
	for _, record := range candidates {
		if !slices.Contains(incomplete, record.ID) {
			// The change has the revision from before the delay, so it is ignored if the volume has changed since.
			next := *record
			next.Unmerged = nil
			changes = append(changes, next)
		}
	}
	return l.volumes.CommitChanges(ctx, changes)
}
