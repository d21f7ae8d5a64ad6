package state

import (
	"bytes"
	"cmp"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

func (a *Applier) applyHold(command *storageapi.Command, revision uint64) (storageapi.Status, error) {
	if a.transaction.GetUser(command.User).IsFenced() {
		return storageapi.StatusErased, nil
	}
	hold := engine.Hold{IsHeld: command.Kind == storageapi.CommandSetHold, Sequence: command.Argument}
	return storageapi.StatusOK, a.transaction.SetHold(command.User, revision, hold)
}

// retainRecord keeps the record at key, which the caller is about to replace, if its
// user is held or an expiry replaces it too early for a restore. The payload and the chunks stay where they are, so this takes only
// one index entry, and works on a full disk.
func (a *Applier) retainRecord(user wire.StorageID, key []byte, revision uint64) error {
	isHeld := a.transaction.GetUser(user).IsHeld()
	if !isHeld && !a.isExpiryAfterLoss() || a.decoder.Command.IsRepair {
		return nil
	}
	entry, err := a.transaction.Get(user, key)
	if err != nil || entry.Revision == 0 || entry.Expiry.HasNoValue {
		return err
	}
	mayBeUndone, err := a.mayExpiryBeUndone(user, &entry)
	if err != nil || !isHeld && !mayBeUndone && !a.mayBeNeededByRestore(&entry) {
		return err
	}
	if !isHeld || mayBeUndone {
		// isNeededByRestore compares the revision of the write.
		entry.Expiry.PayloadRevision = cmp.Or(entry.Expiry.PayloadRevision, int64(entry.Revision))
		entry.Expiry.IsRetainedByExpiry = true
	}
	entry.Revision = revision
	a.transaction.PutEntry(engine.KindRetained, user, NewRetainedKey(key, &entry), &entry)
	// The tombstone at key may be purged before the hold ends, so it cannot be what
	// queues the deletion. A blob that this commit has moved has another owner.
	return a.updateBlobUploads(user, entry.Blobs, revision, func(upload *engine.Upload) {
		if bytes.Equal(upload.Owner, key) {
			upload.Phase, upload.Owner = engine.UploadReleased, nil
		}
	})
}

// replaceRetainedPayload gives the retained record at key the payload and revision of intact. It keeps the blobs, which
// may have been relocated since the sender read the record, and ignores a record that a release has deleted.
func (a *Applier) replaceRetainedPayload(user wire.StorageID, key []byte, intact *engine.Entry) error {
	entry, err := a.transaction.GetEntry(engine.KindRetained, user, key)
	if err != nil || entry.Revision == 0 {
		return err
	}
	entry.Revision, entry.Pointer, entry.Meta = intact.Revision, intact.Pointer, intact.Meta
	a.transaction.PutEntry(engine.KindRetained, user, key, &entry)
	return nil
}

func (a *Applier) deleteRetainedRecord(user wire.StorageID, key []byte, revision uint64) error {
	if a.transaction.GetUser(user).IsHeld() {
		if entry, err := a.transaction.GetEntry(engine.KindRetained, user, key); !entry.Expiry.IsStaged() {
			return err
		}
	}
	a.transaction.PutEntry(engine.KindRetained, user, key, &engine.Entry{Revision: revision, Deleted: true})
	return nil
}

// NewRetainedKey returns the key under which entry, the record at key, is retained.
func NewRetainedKey(key []byte, entry *engine.Entry) []byte {
	return storageapi.NewRetainedKey(key, entry.Pointer.MetaChecksum, entry.Pointer.ValueChecksum)
}
