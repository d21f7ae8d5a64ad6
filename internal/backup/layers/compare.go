package layers

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// maxComparedRecordCount ends a comparison after the user who is being read then.
	maxComparedRecordCount = 100_000
	// For more than maxVisitedUserCount selected users, a comparison scans the index of the partition once.
	maxVisitedUserCount = 256
)

// Difference lists the objects whose versions differ between a backup and a partition.
type Difference struct {
	// Range is the first part of the compared range.
	Range wire.Range
	// Changed holds the objects that the backup has, and Added, in order, those that it lacks.
	Changed map[ObjectAddress]bool
	Added   []ObjectAddress
	// IncompleteRanges hold the users with an object that may differ, and of which the backup may lack a record.
	IncompleteRanges []wire.Range
	// RevertedCount counts the objects that were made equal to the backup's after Comparison.StartIndex. Deleted holds, in order,
	// those that the backup lacks and that were deleted after it. An earlier attempt at a rollback leaves both.
	RevertedCount uint64
	Deleted       []ObjectAddress
}

// Comparison describes the partition that CompareWithView reads.
type Comparison struct {
	Lineage      Lineage
	LastCreateID string
	// StartIndex, unless zero, is the entry at which the rollback began.
	StartIndex uint64
	// DueObjects have a version whose expiry had passed before the view was opened. They differ although their records do not.
	DueObjects []ObjectAddress
}

// OmitUsers moves the objects of the users at positions from Changed and Added to IncompleteRanges.
func (d *Difference) OmitUsers(positions []ObjectAddress) {
	omitObject := func(address ObjectAddress) bool {
		isOmitted := slices.Contains(positions, ObjectAddress{User: address.User})
		if users := GetUserRange(address.User, address.User); isOmitted && !slices.Contains(d.IncompleteRanges, users) {
			d.IncompleteRanges = append(d.IncompleteRanges, users)
		}
		return isOmitted
	}
	maps.DeleteFunc(d.Changed, func(address ObjectAddress, _ bool) bool { return omitObject(address) })
	d.Added = slices.DeleteFunc(d.Added, omitObject)
}

// versionDigests maps the keys of an object's records to the digests of their contents, or for a tombstone to zero.
type versionDigests map[string]Digest

func isVersion(next *export.Item) bool {
	return next.Kind == export.KindRecord && !storageapi.IsUploadKey(next.Record.Key) && !storageapi.IsRetainedKey(next.Record.Key)
}

func digestVersion(record *storageapi.Record) Digest {
	if record.Deleted {
		return Digest{}
	}
	return sha256.Sum256(append(wire.AppendBytes(nil, record.Meta), record.Value...))
}

// IsOfHistory reports whether x was copied from the log of a partition with lineage, whose cluster last began the backup lastCreateID.
func (x *Index) IsOfHistory(lineage Lineage, lastCreateID string) bool {
	return x.Lineage == lineage && x.JobID <= lastCreateID
}

// IsCoveredBy reports whether a partition with coverage reflects every command that x does, whichever incarnation has applied it.
func (x *Index) IsCoveredBy(coverage storageapi.Coverage) bool {
	var covered []wire.Range
	for _, position := range x.Positions {
		if len(position.Coverage) > 0 && coverage.Includes(position.Coverage.SelectUsers(x.Range)) {
			covered = append(covered, position.Range)
		}
	}
	return len(x.Range.ListGaps(covered)) == 0
}

// CompareWithView compares the first users of index with view.
// If the two have one history, it reads only the records of view that have changed since index.
func (r *Reader) CompareWithView(ctx context.Context, index Index, view export.View, comparison Comparison) (Difference, error) {
	hasOnlyChanges := index.IsOfHistory(comparison.Lineage, comparison.LastCreateID) && view.KnowsChangesSince(index.LogIndex)
	if hasOnlyChanges {
		view = view.SelectChanges(index.LogIndex)
	}
	difference := Difference{Range: index.Range.Intersect(view.GetRange()), Changed: map[ObjectAddress]bool{}}
	current, isChangedSinceStart, err := r.readVersionDigests(ctx, view, &difference.Range, comparison.StartIndex)
	if err != nil {
		return difference, err
	}
	isDue := r.addDueObjects(current, comparison.DueObjects, difference.Range)
	if hasOnlyChanges && len(current) == 0 {
		return difference, nil
	}
	addresses, users := slices.SortedFunc(maps.Keys(current), ObjectAddress.Compare), difference.Range
	if hasOnlyChanges {
		users = GetUserRange(addresses[0].User, addresses[len(addresses)-1].User)
	}

	// This removes the records that the backup has from current.
	isStored, unknown := map[ObjectAddress]bool{}, slices.Clone(index.LostSpans)
	for next, err := range r.mergeRecords(ctx, index, users) {
		switch {
		case err != nil:
			return difference, err
		case next.item == nil:
			unknown = append(unknown, storageapi.Span{First: next.address, Last: next.lastAddress})
		case isVersion(&next.item.Item):
			digest, exists := current[next.address][string(next.item.Record.Key)]
			if current[next.address] != nil {
				isStored[next.address] = true
				delete(current[next.address], string(next.item.Record.Key))
			}
			if exists && digest != digestVersion(&next.item.Record) || !exists && !hasOnlyChanges {
				difference.Changed[next.address] = true
			}
		}
	}
	unknown = storageapi.JoinSpans(unknown...)
	var incomplete []wire.Range
	if !hasOnlyChanges {
		for _, span := range unknown.SelectUsers(difference.Range) {
			incomplete = append(incomplete, GetUserRange(span.First.User, span.Last.User))
		}
	}
	for _, address := range addresses {
		hasOtherVersion := slices.ContainsFunc(slices.Collect(maps.Values(current[address])), func(digest Digest) bool { return digest != Digest{} })
		isUnknown := unknown.Overlaps(storageapi.Span{First: address, Last: address})
		switch {
		case isUnknown, hasOtherVersion && !isStored[address] && slices.Contains(index.IncompleteUsers, ObjectAddress{User: address.User}):
			delete(difference.Changed, address)
			incomplete = append(incomplete, GetUserRange(address.User, address.User))
		case (hasOtherVersion || isDue[address]) && isStored[address]:
			difference.Changed[address] = true
		case hasOtherVersion:
			difference.Added = append(difference.Added, address)
		case !isChangedSinceStart[address] || difference.Changed[address]:
		case isStored[address]:
			difference.RevertedCount++
		default:
			difference.Deleted = append(difference.Deleted, address)
		}
	}
	difference.IncompleteRanges = wire.JoinRanges(incomplete...)
	return difference, nil
}

// addDueObjects adds those of due to current that belong to the selected users, and returns them.
func (r *Reader) addDueObjects(current map[ObjectAddress]versionDigests, due []ObjectAddress, users wire.Range) map[ObjectAddress]bool {
	isDue := map[ObjectAddress]bool{}
	for _, address := range due {
		if isDue[address] = users.Contains(address.User) && r.isSelected(address.User); isDue[address] && current[address] == nil {
			current[address] = versionDigests{}
		}
	}
	return isDue
}

// readVersionDigests reduces users to those that it has read. It also returns the objects that have changed after startIndex, unless that is zero.
func (r *Reader) readVersionDigests(ctx context.Context, view export.View, users *wire.Range, startIndex uint64,
) (map[ObjectAddress]versionDigests, map[ObjectAddress]bool, error) {
	current, isChanged, recordCount := map[ObjectAddress]versionDigests{}, map[ObjectAddress]bool{}, 0
	var lastUser wire.StorageID
	isSelected := func(user wire.StorageID, _ storageapi.Revision) bool { return r.isSelected(user) }
	// The digest of a damaged record is that of no version, so the backup replaces it.
	addItem := func(next *export.Item, _ bool) error {
		if recordCount >= maxComparedRecordCount && next.User != lastUser {
			users.End = next.User
			return errTimeLimit
		}
		if lastUser = next.User; isVersion(next) {
			address := (&item{Item: *next}).getAddress()
			if current[address] == nil {
				current[address] = versionDigests{}
			}
			current[address][string(next.Record.Key)] = digestVersion(&next.Record)
			if recordCount++; startIndex != 0 && next.Record.IsChangedAfter(startIndex) {
				isChanged[address] = true
			}
		}
		return nil
	}
	for _, group := range r.groupSelected(*users, maxVisitedUserCount) {
		if err := view.VisitItems(ctx, group, isSelected, addItem); errors.Is(err, errTimeLimit) {
			break
		} else if err != nil {
			return nil, nil, err
		}
	}
	return current, isChanged, nil
}

// RestoreChanged is Restore for the versions of difference.Changed.
func (r *Reader) RestoreChanged(ctx context.Context, index Index, difference *Difference, importItems ImportFunc) (RestoreResult, error) {
	if len(difference.Changed) == 0 {
		return RestoreResult{Range: difference.Range}, nil
	}
	addresses := slices.SortedFunc(maps.Keys(difference.Changed), ObjectAddress.Compare)
	users := GetUserRange(addresses[0].User, addresses[len(addresses)-1].User)
	elements := func(yield func(element, error) bool) {
		for next, err := range r.mergeStampedRecords(ctx, index, users, false) {
			// A config has the rules by which the versions that follow it may have expired.
			isSelected := next.item == nil || next.item.Kind == export.KindConfig || difference.Changed[next.address] && isVersion(&next.item.Item)
			if isSelected && !yield(next, err) {
				return
			}
		}
	}
	return r.restoreElements(ctx, elements, difference.Range, nil, 0, importItems)
}
