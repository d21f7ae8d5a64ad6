package layers

import (
	"context"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func (v *inventory) addSuspectUsers(elements []element) {
	for _, next := range elements {
		if next.item != nil && next.item.isMissingBlobs() {
			if v.suspectUsers == nil {
				v.suspectUsers = map[wire.StorageID]bool{}
			}
			v.suspectUsers[next.item.User] = true
		}
	}
}

// findUsersWithMissingBlobs returns the suspect users whom a restore of entries would give a record without its blobs.
func (v *inventory) findUsersWithMissingBlobs(ctx context.Context, entries []Entry) (users []wire.Range, _ error) {
	suspectUsers := slices.SortedFunc(maps.Keys(v.suspectUsers), wire.StorageID.Compare)
	for _, entry := range entries {
		reader := NewReader(v.reader.files)
		if reader.Users = suspectUsers; len(reader.listSelected(entry.Range)) == 0 {
			continue
		}
		index, err := reader.ReadRestorableIndex(ctx, entry)
		if IsDamage(err) {
			continue // The inventory has reported that.
		} else if err != nil {
			return nil, err
		}
		for next, err := range reader.mergeRecords(ctx, index, entry.Range) {
			if err != nil {
				return nil, err
			} else if next.item != nil && next.item.isMissingBlobs() {
				users = append(users, GetUserRange(next.item.User, next.item.User))
			}
		}
	}
	return wire.JoinRanges(users...), nil
}

// isMissingBlobs ignores the copies that a hold keeps, which no restore repairs.
func (i *item) isMissingBlobs() bool {
	return len(i.blobs) == 0 && i.Record.IsMissingBlobs() && !storageapi.IsRetainedKey(i.Record.Key)
}
