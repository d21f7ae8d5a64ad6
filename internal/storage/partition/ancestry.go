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
	changeIDs, changeCount := map[wire.StorageID][][]byte{}, 0
	addIfChanged := func(user wire.StorageID, record *storageapi.Record) error {
		isChanged := record.IsChangedAfter(fill.GetFilledIndex(firstWrites[user]))
		if !users.Contains(user) || storageapi.IsRetainedKey(record.Key) || !isChanged && record.GetChangeRevision() != storageapi.RestoredRevision {
			return nil
		} else if changeCount++; changeCount > export.MaxAncestryChangeCount {
			return errTooManyChanges
		}
		label, _, _ := storageapi.SplitVersionLabel(record.Key, record.Meta)
		changeIDs[user] = append(changeIDs[user], export.NewChangeID(record.Key, isChanged && storageapi.IsHeadKey(record.Key) && label.ID.IsNull()))
		return nil
	}
	err = errors.Join(
		v.VisitUsers(users.Start, 0, func(user wire.StorageID, state engine.UserState, _ []byte) error {
			if state.IsFenced() {
				return nil
			}
			return addIfChanged(user, &storageapi.Record{Revision: state.GetRevision()})
		}),
		v.visitRange(users, func(item *engine.Item) error {
			return addIfChanged(item.User, &storageapi.Record{Key: item.Key, Revision: item.Revision, Meta: item.Meta, Expiry: item.Expiry})
		}),
	)
	if errors.Is(err, errTooManyChanges) {
		return nil, nil
	}
	ancestry := export.Ancestry{Range: users, Fill: fill.Append(nil)}
	for _, user := range slices.SortedFunc(maps.Keys(changeIDs), wire.StorageID.Compare) {
		ancestry.Changes = append(ancestry.Changes, export.UserChanges{User: user, IDs: changeIDs[user]})
	}
	return []export.Ancestry{ancestry}, err
}
