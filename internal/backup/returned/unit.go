package returned

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// unit is the part of an object that is ordered as a whole: its versions, or one multipart upload.
type unit struct {
	returned []*export.Item
	// stored is the unit's part of export.ObjectState.Records.
	stored []*storageapi.Record

	// compareContents sets the fields below.

	// written are the returned records that the partition lacks, and replaced the partition's records that must go.
	written  []*export.Item
	replaced []storageapi.Record
}

// groupUnits returns the units of which the returned replica has a record or a deletion, by upload ID.
func groupUnits(items []*export.Item, state *export.ObjectState) map[string]*unit {
	units := map[string]*unit{}
	for _, item := range items {
		id := string(storageapi.GetUploadID(item.Record.Key))
		units[id] = cmp.Or(units[id], &unit{})
		units[id].returned = append(units[id].returned, item)
	}
	for index := range state.Records {
		if u := units[string(storageapi.GetUploadID(state.Records[index].Key))]; u != nil {
			u.stored = append(u.stored, &state.Records[index])
		}
	}
	return units
}

// getReturnedRevision returns the revision of the last change of a returned record. A restore counts as one there.
func getReturnedRevision(record *storageapi.Record) storageapi.Revision {
	revision := record.GetChangeRevision()
	if revision == storageapi.RestoredRevision || storageapi.IsRetainedKey(record.Key) && revision != storageapi.InitialRevision {
		return record.Revision
	}
	return revision
}

// compareContents reports whether the copies differ in a record whose key is not in excluded.
func (u *unit) compareContents(current map[string]storageapi.Record, excluded map[string]bool) bool {
	u.written, u.replaced = nil, nil
	isIdentical := map[string]bool{}
	for _, item := range u.returned {
		switch key := string(item.Record.Key); {
		case item.Record.Deleted || excluded[key]:
		case containsRecord(current, &item.Record):
			isIdentical[key] = true
		default:
			u.written = append(u.written, item)
		}
	}
	for _, stored := range u.stored {
		if record, exists := current[string(stored.Key)]; exists && !isIdentical[string(stored.Key)] && !excluded[string(stored.Key)] {
			u.replaced = append(u.replaced, record)
		}
	}
	return len(u.written)+len(u.replaced) > 0
}

func (u *unit) describeDifference(filledIndex uint64) difference {
	d := difference{user: u.returned[0].User, key: u.returned[0].Record.Key}
	d.isObjectDeletion = !storageapi.IsUploadKey(d.key)
	for _, item := range u.returned {
		d.isObjectDeletion = d.isObjectDeletion && item.Record.Deleted
		d.returned, d.isRewritten = max(d.returned, getReturnedRevision(&item.Record)), d.isRewritten || item.Record.Expiry.PayloadRevision != 0
	}
	for _, record := range u.stored {
		d.stored, d.recovered = max(d.stored, record.GetChangeRevision()), max(d.recovered, record.Expiry.GetRecoveredRevision())
		d.isChanged = d.isChanged || record.IsChangedAfter(filledIndex)
		d.isRestored = d.isRestored || record.Expiry.PayloadRevision == storageapi.RestoredRevision
		d.isRewritten = d.isRewritten || record.Expiry.PayloadRevision != 0
		d.existsInPartition = d.existsInPartition || !record.Deleted
	}
	return d
}

// planChanges returns nil if written and replaced must be committed, and otherwise the reason.
func (u *unit) planChanges(current map[string]storageapi.Record, state *export.ObjectState, filledIndex uint64, order orderChecker) error {
	if !u.compareContents(current, nil) {
		return errIdentical
	}
	d := u.describeDifference(filledIndex)
	orderErr := order.checkNewer(&d)
	if errors.Is(orderErr, errSuperseded) || u.returned[0].Kind == export.KindRetained {
		// A retained record replaces nothing, so it needs no proof.
		if errors.Is(orderErr, export.ErrUnordered) {
			return nil
		}
		return orderErr
	}
	if d.isChanged {
		if err := u.excludeChangedRecords(current, filledIndex); err != nil {
			return err
		}
	}
	return requireProof(state.KnowsChangesAfter(filledIndex), orderErr)
}

// excludeChangedRecords keeps the noncurrent versions and parts that a client has changed after filledIndex
// as they are. It returns nil if the other records can be merged without them.
func (u *unit) excludeChangedRecords(current map[string]storageapi.Record, filledIndex uint64) error {
	changedKeys := map[string]bool{}
	var changedHead *storageapi.Record
	for _, record := range u.stored {
		if record.IsChangedAfter(filledIndex) {
			changedKeys[string(record.Key)] = true
			if storageapi.IsHeadKey(record.Key) {
				changedHead = record
			}
		}
	}
	live := slices.DeleteFunc(slices.Clone(u.returned), func(item *export.Item) bool { return item.Record.Deleted })
	isUpload := storageapi.IsUploadKey(u.returned[0].Record.Key)
	if changedHead != nil {
		// Each changed key accounts for one deleted version, so no client has deleted the returned versions beyond their count.
		return requireProof(isUpload || !changedHead.Deleted || len(live) <= len(changedKeys), errChanged)
	}
	if !u.compareContents(current, changedKeys) || isUpload && len(live) == 0 {
		return errChanged
	}
	// The ID of the returned current version is encrypted, so that may be a version which the client has deleted.
	knownCount := len(slices.DeleteFunc(live, func(item *export.Item) bool { return !changedKeys[string(item.Record.Key)] }))
	return requireProof(isUpload || knownCount == len(changedKeys), nil)
}

// isWrittenAfter reports whether a client or a merge has changed the partition's copy in an entry after index.
func (u *unit) isWrittenAfter(index uint64) bool {
	return slices.ContainsFunc(u.stored, func(record *storageapi.Record) bool {
		return record.IsChangedAfter(index) || record.Expiry.GetRecoveredRevision() != 0 && storageapi.GetEntryIndex(record.Revision) > index
	})
}
