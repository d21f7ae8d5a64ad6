package partition

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

const (
	// maxQueuedDeletions bounds the memory of a deletionQueue. The index holds the rest.
	maxQueuedDeletions     = 1 << 16
	maxUploadsPerDeletion  = 4096
	maxConcurrentDeletions = 32
	deletionTimeout        = 5 * time.Second
)

// deletionQueue is the leader's cache of the dead uploads in its index, and of the
// downloads that they wait for. A new leader starts with an empty one, and so waits
// for the leases that its predecessor granted.
type deletionQueue struct {
	mutex sync.Mutex
	dead  map[blobapi.UploadID]deadUpload
	// readAt is when a download last asked to retain each upload.
	readAt map[blobapi.UploadID]time.Time
}

type deadUpload struct {
	engine.UserUpload
	// The upload was dead at foundIndex, and this leader has known so since foundAt.
	foundIndex uint64
	foundAt    time.Time
}

func (q *deletionQueue) reset() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dead = nil
}

func (q *deletionQueue) add(report *engine.WorkReport, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.dead) == 0 {
		q.dead = make(map[blobapi.UploadID]deadUpload, len(report.DeadUploads))
	}
	for _, upload := range report.DeadUploads {
		if queued, isQueued := q.dead[upload.ID]; isQueued {
			queued.UserUpload = upload
			q.dead[upload.ID] = queued
		} else if len(q.dead) < maxQueuedDeletions {
			q.dead[upload.ID] = deadUpload{UserUpload: upload, foundIndex: report.Index, foundAt: now}
		}
	}
}

func (q *deletionQueue) retain(uploads []blobapi.UploadID, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.readAt == nil {
		q.readAt = make(map[blobapi.UploadID]time.Time)
	}
	for _, upload := range uploads {
		q.readAt[upload] = now
	}
}

func (q *deletionQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.dead)
}

// takeDue removes and returns the uploads that no download and no pin needs. If their
// deletion fails, a later report adds them again.
func (q *deletionQueue) takeDue(now time.Time, lease time.Duration, pins map[uint64]engine.Pin) (due []engine.UserUpload) {
	pinnedIndex := uint64(math.MaxUint64)
	for _, pin := range pins {
		pinnedIndex = min(pinnedIndex, storageapi.GetEntryIndex(pin.Revision))
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.readAt, func(_ blobapi.UploadID, readAt time.Time) bool { return now.Sub(readAt) >= lease })
	for id, upload := range q.dead {
		if _, isRead := q.readAt[id]; !isRead && now.Sub(upload.foundAt) >= lease && upload.foundIndex < pinnedIndex {
			due = append(due, upload.UserUpload)
			delete(q.dead, id)
		}
	}
	return due
}

// takeDueDeletions returns the uploads whose chunks may be deleted now.
func (r *replica) takeDueDeletions(now time.Time) []engine.UserUpload {
	due := r.deletions.takeDue(now, r.server.config.DownloadLease, r.partition.ListPins())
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
		queuedCount += r.deletions.getLength()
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
				commands = append(commands, newUploadCommand(storageapi.CommandForgetUpload, upload))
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
