package partition

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/maintenance"
)

const (
	maxUploadsPerDeletion  = 4096
	maxConcurrentDeletions = 32
	deletionTimeout        = 5 * time.Second
)

// takeDueDeletions returns the uploads whose chunks may be deleted now.
func (r *replica) takeDueDeletions(now time.Time) []engine.UserUpload {
	due := r.deletions.TakeDue(now, r.server.config.DownloadLease, r.partition.ListPins())
	if len(due) == 0 {
		return nil
	}
	// Downloads renew their leases only with the current leader of their user.
	ctx, cancel := context.WithTimeout(r.ctx, deletionTimeout)
	defer cancel()
	if _, err := r.group.ReadIndexAndWait(ctx); err != nil {
		return nil
	}
	descriptor, _ := r.partition.GetDescriptor()
	return slices.DeleteFunc(due, func(upload engine.UserUpload) bool { return !descriptor.Range.Contains(upload.User) })
}

// newDeletion stamps the deletion of an upload that this or an earlier incarnation may have
// adopted. Any other takes less space without a stamp.
func (r *replica) newDeletion(upload *engine.UserUpload) blobapi.Decision {
	deletion := blobapi.Decision{Upload: upload.ID}
	if upload.IsAdopted || upload.IsOrphan {
		deletion.Stamp = blobapi.NewStamp(r.getIncarnationOrder(), upload.Revision)
	}
	return deletion
}

// deleteDeadUploads deletes chunks from their volumes, and then has each partition
// forget the uploads that are gone from all of theirs.
func (s *Server) deleteDeadUploads(now time.Time) {
	due, byVolume, queuedCount := map[*replica][]engine.UserUpload{}, map[blobapi.VolumeID][]blobapi.Decision{}, 0
	for _, r := range s.listRunningReplicas() {
		queuedCount += r.deletions.GetLength()
		for _, upload := range r.takeDueDeletions(now) {
			due[r] = append(due[r], upload)
			for _, volume := range upload.Volumes {
				byVolume[volume] = append(byVolume[volume], r.newDeletion(&upload))
			}
		}
	}
	s.metrics.queuedDeletions.Set(float64(queuedCount))
	hasFailed := s.deleteFromVolumes(byVolume)
	for r, uploads := range due {
		var commands []storageapi.Command
		for _, upload := range uploads {
			if !slices.ContainsFunc(upload.Volumes, func(volume blobapi.VolumeID) bool { return hasFailed[volume] }) {
				commands = append(commands, maintenance.NewUploadCommand(storageapi.CommandForgetUpload, upload))
			}
		}
		s.metrics.deletedUploads.Add(float64(len(commands)))
		r.proposeCommands(commands)
	}
}

func (s *Server) deleteFromVolumes(byVolume map[blobapi.VolumeID][]blobapi.Decision) (hasFailed map[blobapi.VolumeID]bool) {
	hasFailed = map[blobapi.VolumeID]bool{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentDeletions)
	for volume, deletions := range byVolume {
		for batch := range slices.Chunk(deletions, maxUploadsPerDeletion) {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(s.ctx, deletionTimeout)
				defer cancel()
				err := s.config.Client.GetVolumes().DeleteUploads(ctx, volume, batch)
				mutex.Lock()
				defer mutex.Unlock()
				hasFailed[volume] = hasFailed[volume] || err != nil
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil && s.ctx.Err() == nil {
		s.config.Logger.Warn("deleting chunks from a volume failed; it will be repeated", "error", err)
	}
	return hasFailed
}
