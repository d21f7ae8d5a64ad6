package engine

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// UserUpload is an Upload with its key.
type UserUpload struct {
	User wire.StorageID
	ID   blobapi.UploadID
	Upload
}

// uploadClassifier decides which uploads of a view are dead. It must have seen every record
// and retained record of a user before that user's uploads.
type uploadClassifier struct {
	view *View
	// referenced holds the start of the ID of each upload that a record refers to. A collision
	// only delays a deletion.
	referenced map[uint64]struct{}
}

func newUploadClassifier(view *View) uploadClassifier {
	return uploadClassifier{view: view, referenced: map[uint64]struct{}{}}
}

func (c uploadClassifier) addReferences(record *Item) {
	for index := range record.Blobs {
		if blob := &record.Blobs[index]; !blob.IsInChunkFiles() {
			c.referenced[binary.BigEndian.Uint64(blob.Upload[:])] = struct{}{}
		}
	}
}

// classifiedUpload is zero for an upload that a record refers to.
type classifiedUpload struct {
	UserUpload
	isOpen, isDead bool
	// ownerRevision is that of the entry which has replaced the owner of a dead upload.
	ownerRevision uint64
}

// classifyUpload calls an upload dead only if no record refers to it and, in addition, its user is fenced, it was
// aborted, or its owner was replaced.
func (c uploadClassifier) classifyUpload(item *Item, isFenced bool) (classifiedUpload, error) {
	if _, isReferenced := c.referenced[binary.BigEndian.Uint64(item.Key)]; isReferenced {
		return classifiedUpload{}, nil
	}
	upload, err := decodeUpload(&item.Entry)
	if err != nil {
		return classifiedUpload{}, err
	}
	found := classifiedUpload{UserUpload: UserUpload{User: item.User, ID: blobapi.UploadID(item.Key), Upload: upload}}
	switch {
	case isFenced:
		found.isDead = true
	case upload.Phase == UploadOpen:
		found.isOpen = true
	case upload.IsOrphan && len(upload.Volumes) == 0:
	case upload.Phase == UploadOwned:
		owner, err := readValue(c.view.snapshot, appendRecordKey(nil, item.User, upload.Owner))
		if err != nil {
			return classifiedUpload{}, err
		}
		if owner == nil {
			c.view.partition.engine.config.Logger.Error("the index lacks the record that owns an upload, so its chunks are kept",
				"partition", c.view.partition.id, "upload", found.ID.String())
		}
		found.isDead, found.ownerRevision = owner != nil, decodeRevision(owner)
	default:
		found.isDead = true
	}
	return found, nil
}
