package state

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// setDate replaces storageapi.CommitTime in entry, which is about to be stored at key.
func (a *Applier) setDate(user wire.StorageID, key []byte, entry *engine.Entry) error {
	if entry.Attributes.ModifiedMillis != storageapi.CommitTime {
		return nil
	}
	state := a.transaction.GetState()
	if a.timeMillis == 0 || !state.HasFutureDates() {
		entry.Attributes.ModifiedMillis = a.timeMillis
		return nil
	}
	replaced, err := a.transaction.Get(user, key)
	entry.Attributes.ModifiedMillis = state.ChooseDate(user, key, &replaced)
	if entry.Attributes.ModifiedMillis != state.TimeMillis {
		a.timeMillis = storageapi.CommitTime
	}
	return err
}

// recordDate keeps what setDate needs to know of entry, which is about to replace the record at key.
func (a *Applier) recordDate(user wire.StorageID, key []byte, entry *engine.Entry) error {
	state := a.transaction.GetState()
	state.RecordDate(entry.Attributes.ModifiedMillis)
	// The delete marker of an expiry has no date among its attributes, like a tombstone.
	if entry.Attributes.ModifiedMillis != 0 || !state.HasFutureDates() {
		return nil
	}
	replaced, err := a.transaction.Get(user, key)
	state.RecordDeletedDate(user, key, &replaced)
	return err
}
