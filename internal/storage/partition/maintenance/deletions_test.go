package maintenance

import (
	"reflect"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

func TestDeletionQueueWaitsForDownloadsAndPins(t *testing.T) {
	const lease = 10 * time.Second
	var queue DeletionQueue
	start, read, unread := time.Now(), engine.UserUpload{ID: blobapi.UploadID{1}}, engine.UserUpload{ID: blobapi.UploadID{2}}
	expectDue := func(elapsed time.Duration, pinIndex uint64, expected ...engine.UserUpload) {
		t.Helper()
		if due := queue.TakeDue(start.Add(elapsed), lease, map[uint64]engine.Pin{1: {Revision: storageapi.NewRevision(pinIndex, 0)}}); !reflect.DeepEqual(due, expected) {
			t.Fatalf("after %v with a pin at index %d: due = %v, expected %v", elapsed, pinIndex, due, expected)
		}
	}
	queue.Add(&engine.WorkReport{Index: 100, DeadUploads: []engine.UserUpload{read, unread}}, start)
	queue.Retain([]blobapi.UploadID{read.ID}, start.Add(lease-time.Second))
	expectDue(lease-time.Second, 101)
	expectDue(lease, 100)
	expectDue(lease, 101, unread)
	expectDue(2*lease, 101, read)
}
