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
	entry.Attributes.EarlierDates = state.GetEarlierDates(entry.Attributes.ModifiedMillis)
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

// applyReplacedDate moves the WriteAttributes.ReplacedMillis of mutation into the index.
func (a *Applier) applyReplacedDate(user wire.StorageID, mutation *storageapi.Mutation, revision uint64) error {
	dateMillis := mutation.Attributes.ReplacedMillis
	mutation.Attributes.ReplacedMillis = 0
	if dateMillis == 0 || len(mutation.Key) < storageapi.ObjectIDBytes {
		return nil
	}
	a.transaction.GetState().RecordDate(dateMillis)
	return a.transaction.KeepReplacedDate(user, mutation.Key[:storageapi.ObjectIDBytes], dateMillis, revision)
}
