package partition

import (
	"errors"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

var errTooManyChanges = errors.New("the changes exceed export.MaxAncestryChangeCount")

func (v *backupView) DescribeAncestry(users wire.Range) ([]export.Ancestry, error) {
	if !v.replica.hasEarlierReplicas() {
		return nil, nil
	}
	fill, firstWrites := v.GetFill(), map[wire.StorageID]storageapi.Revision{}
	oldestIndex := fill.GetFilledIndex(0)
	err := v.VisitFirstWrites(func(user wire.StorageID, revision uint64, _ string) {
		firstWrites[user], oldestIndex = revision, min(oldestIndex, fill.GetFilledIndex(revision))
	})
	if err != nil || len(fill.Sources) == 0 || !v.KnowsChangesSince(oldestIndex) {
		return nil, err
	}
	getFilledIndex := func(user wire.StorageID) uint64 { return fill.GetFilledIndex(firstWrites[user]) }
	ancestry := export.Ancestry{Range: users, Fill: fill.Append(nil)}
	if err = v.listChanges(&ancestry, getFilledIndex); errors.Is(err, errTooManyChanges) {
		ancestry.OmitsWrites = true
		err = v.listChanges(&ancestry, getFilledIndex)
	}
	if errors.Is(err, errTooManyChanges) {
		return nil, nil
	}
	return []export.Ancestry{ancestry}, err
}

// listChanges sets ancestry.Changes, or fails with errTooManyChanges.
func (v *backupView) listChanges(ancestry *export.Ancestry, getFilledIndex func(wire.StorageID) uint64) error {
	users := ancestry.Range
	changeIDs, changeCount := map[wire.StorageID][][]byte{}, 0
	addIfChanged := func(user wire.StorageID, record *storageapi.Record) error {
		isChanged := record.IsChangedAfter(getFilledIndex(user))
		isOmitted := ancestry.OmitsWrites && len(record.Key) > 0 && !record.Deleted && record.Expiry.At == 0
		if isOmitted || !users.Contains(user) || storageapi.IsRetainedKey(record.Key) || !isChanged && record.GetChangeRevision() != storageapi.RestoredRevision {
			return nil
		} else if changeCount++; changeCount > export.MaxAncestryChangeCount {
			return errTooManyChanges
		}
		label, _, _ := storageapi.SplitVersionLabel(record.Key, record.Meta)
		changeIDs[user] = append(changeIDs[user], export.NewChangeID(record.Key, isChanged && storageapi.IsHeadKey(record.Key) && label.ID.IsNull()))
		return nil
	}
	err := errors.Join(
		v.VisitUsers(users.Start, 0, func(user wire.StorageID, state engine.UserState, _ []byte) error {
			if state.IsFenced() {
				return nil
			}
			return addIfChanged(user, &storageapi.Record{Revision: state.GetRevision()})
		}),
		v.visitRange(users, func(item *engine.Item) error {
			return addIfChanged(item.User, &storageapi.Record{Key: item.Key, Revision: item.Revision, Deleted: item.Deleted, Meta: item.Meta, Expiry: item.Expiry})
		}),
	)
	if err != nil {
		return err
	}
	for _, user := range slices.SortedFunc(maps.Keys(changeIDs), wire.StorageID.Compare) {
		ancestry.Changes = append(ancestry.Changes, export.UserChanges{User: user, IDs: changeIDs[user]})
	}
	return nil
}
