package returned

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxDeferredBytes bounds the memory of renameQueue.objects. Further objects are merged in the order of their addresses.
const maxDeferredBytes = 256 << 20

// errDeferred means that mergeDeferredObjects will merge and count the object.
var errDeferred = errors.New("the object may be the source of a rename")

type userBlobID struct {
	user wire.StorageID
	id   storageapi.BlobID
}

// deferredObject may be the source or the destination of a rename.
type deferredObject struct {
	*object
	// isUnreadable means that the last attempt to merge the object failed with errUnreadable.
	isUnreadable bool
	// addsBlobs means that the merge stores a blob besides replacedBlobs, which are those of the records that it replaces.
	addsBlobs     bool
	replacedBlobs []userBlobID
}

// renameQueue orders the two objects of a rename, which have a storageapi.BlobID in common. If the returned chunks
// are lost, the only copy is the one that the restore wrote for the source, so the destination must be merged first.
type renameQueue struct {
	mutex sync.Mutex
	// replacedBlobs has the partition's copy of each blob whose record the merge replaces.
	replacedBlobs map[userBlobID]storageapi.BlobRef
	objects       []deferredObject
	sizeBytes     int
	isClosed      bool
}

// deferReplacement reports whether it has queued returned, because changes replace one of stored that has blobs.
func (q *renameQueue) deferReplacement(returned *object, stored, changes []storageapi.Record) bool {
	user, changedKeys, replaced := returned.address.User, map[string]bool{}, map[userBlobID]storageapi.BlobRef{}
	for _, record := range changes {
		changedKeys[string(record.Key)] = true
	}
	for _, record := range stored {
		for _, blob := range record.Blobs {
			if changedKeys[string(record.Key)] {
				replaced[userBlobID{user, blob.ID}] = blob
			}
		}
	}
	if len(replaced) == 0 {
		return false
	}
	deferred := deferredObject{object: returned, addsBlobs: slices.ContainsFunc(listBlobIDs(user, changes), func(id userBlobID) bool {
		_, isReplaced := replaced[id]
		return !isReplaced
	})}
	q.mutex.Lock()
	if q.replacedBlobs == nil {
		q.replacedBlobs = map[userBlobID]storageapi.BlobRef{}
	}
	for id, blob := range replaced {
		q.replacedBlobs[id], deferred.replacedBlobs = blob, append(deferred.replacedBlobs, id)
	}
	q.mutex.Unlock()
	return q.addObject(deferred)
}

// addObject returns false after takeObjects, or if deferred would exceed maxDeferredBytes.
func (q *renameQueue) addObject(deferred deferredObject) bool {
	const recordOverheadBytes, blobBytes = 512, 128
	sizeBytes := blobBytes * (1 + len(deferred.replacedBlobs))
	for _, record := range deferred.records {
		sizeBytes += recordOverheadBytes + len(record.Meta) + len(record.Value) + blobBytes*len(record.Blobs)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || q.sizeBytes+sizeBytes > maxDeferredBytes {
		return false
	}
	q.objects, q.sizeBytes = append(q.objects, deferred), q.sizeBytes+sizeBytes
	return true
}

// takeObjects closes the queue.
func (q *renameQueue) takeObjects() (objects []deferredObject) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	objects, q.objects, q.isClosed = q.objects, nil, true
	return objects
}

// findReplacedBlob returns the partition's copy of blob, if a record that the merge replaces refers to one.
func (q *renameQueue) findReplacedBlob(user wire.StorageID, blob storageapi.BlobRef) (storageapi.BlobRef, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	replaced, exists := q.replacedBlobs[userBlobID{user, blob.ID}]
	return replaced, exists && replaced.ChunkCount == blob.ChunkCount
}

func (q *renameQueue) hasReplacedBlob(returned *object) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(listBlobIDs(returned.address.User, returned.records), func(id userBlobID) bool {
		_, exists := q.replacedBlobs[id]
		return exists
	})
}

func listBlobIDs(user wire.StorageID, records []storageapi.Record) (ids []userBlobID) {
	for _, record := range records {
		for _, blob := range record.Blobs {
			ids = append(ids, userBlobID{user, blob.ID})
		}
	}
	return ids
}

// mergeDeferredObjects merges the possible destinations of renames before the possible sources, so that a repeated
// merge still finds the source of each destination that an interrupted one has not stored.
func (m *Merge) mergeDeferredObjects(ctx context.Context) error {
	objects := m.renames.takeObjects()
	// neededBlobs has the blobs of the objects that have stayed unreadable. Their sources are kept, and count as unreadable too.
	neededBlobs := map[userBlobID]bool{}
	isNeeded := func(id userBlobID) bool { return neededBlobs[id] }
	for _, isSelected := range []func(*deferredObject) bool{
		func(deferred *deferredObject) bool { return len(deferred.replacedBlobs) == 0 },
		func(deferred *deferredObject) bool { return deferred.addsBlobs },
		func(deferred *deferredObject) bool { return len(deferred.replacedBlobs) > 0 && !deferred.addsBlobs },
	} {
		merges, ctx := errgroup.WithContext(ctx)
		merges.SetLimit(maxConcurrentObjectCount)
		for index := range objects {
			deferred := &objects[index]
			if !isSelected(deferred) {
				continue
			}
			merges.Go(func() error {
				err := errUnreadable
				if (!deferred.isUnreadable || m.renames.hasReplacedBlob(deferred.object)) && !slices.ContainsFunc(deferred.replacedBlobs, isNeeded) {
					err = m.mergeItems(ctx, deferred.object)
				}
				deferred.isUnreadable = errors.Is(err, errUnreadable)
				return m.countOutcome(deferred.address, err)
			})
		}
		if err := merges.Wait(); err != nil {
			return err
		}
		for _, deferred := range objects {
			if deferred.isUnreadable && deferred.kind == export.KindRecord {
				for _, id := range listBlobIDs(deferred.address.User, deferred.records) {
					neededBlobs[id] = true
				}
			}
		}
	}
	return nil
}
