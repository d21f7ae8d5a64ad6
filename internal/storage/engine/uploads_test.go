package engine

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// putBlobRecord writes a record that owns a new upload.
func (f *fixture) putBlobRecord(user wire.StorageID, key []byte) blobapi.UploadID {
	id := blobapi.NewUploadID()
	f.update(func(transaction Transaction, revision uint64) {
		transaction.Put(user, key, &Entry{Revision: revision, Blobs: []storageapi.BlobRef{{Upload: id}}})
		transaction.PutUpload(user, id, revision, &Upload{Phase: UploadOwned, Owner: key, Volumes: []blobapi.VolumeID{1}})
	})
	return id
}

func (f *fixture) expectDeadUploads(expected ...blobapi.UploadID) {
	f.t.Helper()
	f.reclaim()
	report, _ := f.findWork(time.Now(), math.MaxInt32)
	dead := report.DeadUploads
	if len(dead) != len(expected) || slices.ContainsFunc(dead, func(upload UserUpload) bool { return !slices.Contains(expected, upload.ID) }) {
		f.t.Fatalf("dead uploads = %+v, expected %v", dead, expected)
	}
}

func TestUploadIsDeadOnlyWithEvidence(t *testing.T) {
	f, user, fenced := newFixture(t), wire.StorageID{1}, wire.StorageID{2}
	overwritten, deleted, erased := f.putBlobRecord(user, newKey(1)), f.putBlobRecord(user, newKey(2)), f.putBlobRecord(fenced, newKey(1))
	f.putBlobRecord(user, newKey(3))
	released := f.putBlobRecord(user, newKey(4))
	f.expectDeadUploads()

	// Neither an index that has lost a record nor a wrong phase may cause a deletion.
	f.update(func(transaction Transaction, revision uint64) {
		transaction.setEntryValue(KindRecord, user, newKey(3), nil)
		transaction.PutUpload(user, released, revision, &Upload{Phase: UploadReleased, Volumes: []blobapi.VolumeID{1}})
	})
	f.expectDeadUploads()

	f.put(user, newKey(1), newPayload(1))
	f.put(user, newKey(2), nil)
	f.update(func(transaction Transaction, revision uint64) { transaction.Fence(fenced, revision) })
	f.expectDeadUploads(overwritten, deleted, erased)

	// After a rename, an older version refers to an upload whose owner has been deleted.
	shared := f.putBlobRecord(user, newKey(5))
	f.update(func(transaction Transaction, revision uint64) {
		transaction.Put(user, newKey(6), &Entry{Revision: revision, Blobs: []storageapi.BlobRef{{Upload: shared}}})
	})
	f.put(user, newKey(5), nil)

	// The deletions outlive the purging of old tombstones and of the fenced user's records.
	for number := range minRetainedTombstones + 2 {
		f.put(user, newKey(10+number), nil)
	}
	f.reclaim()
	f.reopenEngine()
	f.expectDeadUploads(overwritten, deleted, erased)
	f.put(user, newKey(6), nil)
	f.expectDeadUploads(overwritten, deleted, erased, shared)
}
