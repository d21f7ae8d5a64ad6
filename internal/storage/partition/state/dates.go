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
	var err error
	entry.Attributes.ModifiedMillis, err = a.transaction.ChooseDate(user, key)
	if entry.Attributes.ModifiedMillis != state.TimeMillis {
		a.timeMillis = storageapi.CommitTime
	}
	return err
}

// recordDate keeps what setDate needs to know of entry, which is about to replace the record at key.
func (a *Applier) recordDate(user wire.StorageID, key []byte, entry *engine.Entry) error {
	state := a.transaction.GetState()
	state.RecordDate(entry.Attributes.ModifiedMillis)
	// Only the key of a current version ever gets a new date.
	if !state.HasFutureDates() || len(key) != storageapi.ObjectIDBytes {
		return nil
	}
	return a.transaction.RecordReplacedDate(user, key, entry)
}
