package maintenance

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// maxQueuedDeletions bounds the memory of a DeletionQueue. The index holds the rest.
const maxQueuedDeletions = 1 << 16

// DeletionQueue is the leader's cache of the dead uploads in its index, and of the
// downloads that they wait for. A new leader starts with an empty one, and so waits
// for the leases that its predecessor granted.
type DeletionQueue struct {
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

// Reset forgets the dead uploads, after a change of leadership.
func (q *DeletionQueue) Reset() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dead = nil
}

// Add queues the dead uploads of report, which the leader has found at now.
func (q *DeletionQueue) Add(report *engine.WorkReport, now time.Time) {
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

// Retain records that a download has renewed its lease on uploads at now.
func (q *DeletionQueue) Retain(uploads []blobapi.UploadID, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.readAt == nil {
		q.readAt = make(map[blobapi.UploadID]time.Time)
	}
	for _, upload := range uploads {
		q.readAt[upload] = now
	}
}

// GetLength returns the number of queued uploads.
func (q *DeletionQueue) GetLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.dead)
}

// TakeDue removes and returns the uploads that no download and no pin needs. If their
// deletion fails, a later report adds them again.
func (q *DeletionQueue) TakeDue(now time.Time, lease time.Duration, pins map[uint64]engine.Pin) (due []engine.UserUpload) {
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
