package engine

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// VisitRecords passes visit the records of users that are not fenced in order, and
// then their retained records. The function must not retain the item.
func (v *View) VisitRecords(visit func(*Item) error) error {
	if err := v.VisitChanges(0, false, visit); err != nil {
		return err
	}
	return v.VisitEntries(KindRetained, wire.StorageID{}, 0, false, visit)
}

// VisitChanges is VisitEntries for the records of all users.
func (v *View) VisitChanges(sinceIndex uint64, includeTombstones bool, visit func(*Item) error) error {
	return v.VisitEntries(KindRecord, wire.StorageID{}, sinceIndex, includeTombstones, visit)
}

// VisitEntries passes visit, in order from the user first, the entries of kind that
// are newer than sinceIndex. Of a fenced user only the uploads remain.
func (v *View) VisitEntries(kind EntryKind, first wire.StorageID, sinceIndex uint64, includeTombstones bool, visit func(*Item) error) error {
	return v.visitEntries(kind, first, sinceIndex, func(item *Item, isFenced bool) error {
		if (isFenced && kind != KindUpload) || (item.Deleted && !includeTombstones) {
			return nil
		}
		return visit(item)
	})
}

// visitEntries is VisitEntries with tombstones and fenced users included.
func (v *View) visitEntries(kind EntryKind, first wire.StorageID, sinceIndex uint64, visit func(item *Item, isFenced bool) error) error {
	users, err := v.openIterator(first, sectionUsers)
	if err != nil {
		return err
	}
	users.First()
	item := Item{Kind: kind}
	var isFenced bool
	err = v.visitSection(first, kind.getSection(), sinceIndex, func(key, value []byte) (err error) {
		if user := decodeKeyUser(key); user != item.User || item.Key == nil {
			item.User = user
			if isFenced, err = seekFence(users, user); err != nil {
				return err
			}
		}
		item.Key = key[userKeyBytes:]
		if err := item.decode(value); err != nil {
			return err
		}
		return visit(&item, isFenced)
	})
	return errors.Join(err, users.Close())
}

// seekFence advances users to user, and reports whether that user is fenced.
func seekFence(users *pebble.Iterator, user wire.StorageID) (bool, error) {
	precedesUser := func() bool { return users.Valid() && bytes.Compare(users.Key()[sectionKeyBytes:], user[:]) < 0 }
	if precedesUser() && users.Next() && precedesUser() {
		users.SeekGE(appendUserKey(nil, user))
	}
	if !users.Valid() || decodeKeyUser(users.Key()) != user {
		return false, users.Error()
	}
	state, _, err := decodeUser(users.Value())
	return state.IsFenced(), err
}
