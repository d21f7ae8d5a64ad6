package returned

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// comparison holds the partition's copy of an object, and what orders it against the returned one.
type comparison struct {
	// current holds the records of state that exist, with their contents, by key.
	current map[string]storageapi.Record
	state   *export.ObjectState
	// filledIndex is a result of Merge.getBaseIndex.
	filledIndex uint64
	order       orderChecker
	// mayBeVersioned is false if a current version without a label is proved to be the null version.
	mayBeVersioned bool
	// isFilledCopy reports whether a noncurrent version of the partition is proved to have the write and the tags of its backup's copy.
	isFilledCopy func(*export.Version) bool
	now          time.Time
}

// mayHaveVersionID reports whether item may be a version that a later write would have kept.
func (c *comparison) mayHaveVersionID(item *export.Item) bool {
	version := export.ParseVersion(item.Record)
	return !version.Deleted && (!version.Label.ID.IsNull() || version.IsCurrent() && !version.HasLabel && c.mayBeVersioned)
}

// unit is the part of an object that is ordered as a whole: its versions, or one multipart upload.
type unit struct {
	returned []*export.Item
	// stored is the unit's part of export.ObjectState.Records.
	stored []*storageapi.Record

	// planChanges sets the fields below.

	// written are the returned records that the partition lacks, and replaced the partition's records that must go.
	written  []*export.Item
	replaced []storageapi.Record
	// changeRevisions holds, by key, the revision of a client's change that a written record carries over from the partition.
	changeRevisions map[string]storageapi.Revision
	// omitsVersions means that a later change supersedes some of the returned versions.
	omitsVersions bool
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
	d.isDeletionRecorded = d.recovered >= d.returned && !slices.ContainsFunc(u.stored, func(record *storageapi.Record) bool {
		return record.Expiry.GetRecoveredRevision() >= d.returned && !isRecordedDeletion(record)
	})
	return d
}

// planChanges returns nil if written and replaced must be committed, and otherwise the reason.
func (u *unit) planChanges(c *comparison) error {
	if !u.compareContents(c.current, nil) {
		return errIdentical
	}
	d := u.describeDifference(c.filledIndex)
	d.mayHaveVersionIDs = slices.ContainsFunc(u.returned, c.mayHaveVersionID)
	d.replacesNullVersion = u.replacesNullVersion(c)
	orderErr := c.order.checkNewer(&d)
	if errors.Is(orderErr, errSuperseded) || u.returned[0].Kind == export.KindRetained {
		// A retained record replaces nothing, so it needs no proof.
		if errors.Is(orderErr, export.ErrUnordered) {
			return nil
		}
		return orderErr
	}
	var err error
	if d.isChanged && storageapi.IsUploadKey(d.key) {
		err = u.excludeChangedParts(c)
	} else if d.isChanged {
		err = u.mergeVersions(c)
	}
	return cmp.Or(err, requireProof(c.state.TombstoneHorizon == 0 || c.state.KnowsChangesAfter(c.filledIndex), orderErr))
}

// replacesNullVersion returns difference.replacesNullVersion. A change of tags, which only a label shows, is no write.
func (u *unit) replacesNullVersion(c *comparison) bool {
	returned := export.ParseVersion(u.returned[0].Record)
	isWrite := !returned.Deleted && returned.HasLabel && returned.Label.ID.IsNull() && returned.Label.TagChangeCount == 0
	isDeletion := returned.Deleted && returned.Expiry.PayloadRevision == 0
	return len(u.returned) == 1 && returned.IsCurrent() && returned.IsChangedAfter(0) && (isWrite || isDeletion) &&
		!slices.ContainsFunc(u.replaced, func(record storageapi.Record) bool {
			return !storageapi.IsHeadKey(record.Key) || c.mayHaveVersionID(&export.Item{Record: record})
		})
}

// excludeChangedParts keeps the parts that a client has changed since the fill as they are. It returns
// errChanged unless the other records of the upload can be merged without them.
func (u *unit) excludeChangedParts(c *comparison) error {
	changedKeys := map[string]bool{}
	for _, record := range u.stored {
		if changedKeys[string(record.Key)] = record.IsChangedAfter(c.filledIndex); changedKeys[string(record.Key)] && storageapi.IsHeadKey(record.Key) {
			return errChanged
		}
	}
	if !u.compareContents(c.current, changedKeys) || !slices.ContainsFunc(u.returned, func(item *export.Item) bool { return !item.Record.Deleted }) {
		return errChanged
	}
	return nil
}

// listVersionDeletions repeats the returned deletions of versions that the partition lacks, so that the merge
// of an earlier incarnation does not add them.
func (u *unit) listVersionDeletions() (deletions []storageapi.Mutation) {
	exists := map[string]bool{}
	for _, record := range u.stored {
		exists[string(record.Key)] = !record.Deleted
	}
	for _, item := range u.returned {
		record := &item.Record
		if _, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key); isNoncurrent && record.Deleted && record.Expiry.PayloadRevision == 0 && !exists[string(record.Key)] {
			deletions = append(deletions, storageapi.Mutation{Operation: storageapi.OperationDelete, Key: record.Key})
		}
	}
	return deletions
}

// isWrittenAfter reports whether a client or a merge has changed the partition's copy in an entry after index.
func (u *unit) isWrittenAfter(index uint64) bool {
	returned := u.describeDifference(0).returned
	return slices.ContainsFunc(u.stored, func(record *storageapi.Record) bool {
		return record.IsChangedAfter(index) || record.Expiry.GetRecoveredRevision() == returned && storageapi.GetEntryIndex(record.Revision) > index
	})
}
