package returned

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

var objectHashSeed = maphash.MakeSeed()

// objectSet takes 8 bytes for each object. A collision of their hashes only keeps a deleted object.
type objectSet struct {
	hashes   []uint64
	isSorted bool
}

func hashObject(user wire.StorageID, objectID []byte) uint64 {
	return maphash.Bytes(objectHashSeed, slices.Concat(user[:], objectID))
}

func (s *objectSet) add(user wire.StorageID, objectID []byte) {
	s.hashes, s.isSorted = append(s.hashes, hashObject(user, objectID)), false
}

func (s *objectSet) contains(user wire.StorageID, objectID []byte) bool {
	if !s.isSorted {
		slices.Sort(s.hashes)
		s.isSorted = true
	}
	_, exists := slices.BinarySearch(s.hashes, hashObject(user, objectID))
	return exists
}

// mayLackDeletions reports whether the replica has purged tombstones from after the partition's source of user.
func (m *Merge) mayLackDeletions(user wire.StorageID) bool {
	source, _ := m.PartitionBase.FindSource(user)
	return m.TombstoneHorizon > source.Position.Index && m.Users.Contains(user) && m.continuesSource(user) && !m.IsDiverged
}

// visitPurgedDeletions passes visit the tombstones that the replica has purged: those of each object that the
// partition got from the replica's incarnation, that no client has changed, and that is not in returnedObjects.
func (m *Merge) visitPurgedDeletions(ctx context.Context, returnedObjects *objectSet, visit func([]*export.Item)) error {
	if !slices.ContainsFunc(m.PartitionBase.Sources, func(source storageapi.FillSource) bool { return m.TombstoneHorizon > source.Position.Index }) {
		return nil
	}
	var entries []*export.Item
	finishObject := func() error {
		deletions, err := m.inferDeletions(entries)
		if entries = nil; len(deletions) > 0 {
			visit(deletions)
		} else if err != nil {
			return m.countOutcome(err)
		}
		return ctx.Err()
	}
	err := m.Target.VisitEntries(func(user wire.StorageID, record storageapi.Record) (err error) {
		record.Key = bytes.Clone(record.Key)
		entry := &export.Item{Kind: export.KindRecord, User: user, Record: record}
		if len(entries) > 0 && !isSameObject(entry, entries[0]) {
			err = finishObject()
		}
		if m.mayLackDeletions(user) && !returnedObjects.contains(user, getObjectID(entry)) {
			entries = append(entries, entry)
		}
		return err
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	return finishObject()
}

// inferDeletions returns a tombstone for each record among the partition's entries of an object that the replica lacks.
func (m *Merge) inferDeletions(entries []*export.Item) (deletions []*export.Item, _ error) {
	user := entries[0].User
	filledIndex, err := m.Target.GetFilledIndex(user)
	if err != nil || slices.ContainsFunc(entries, func(entry *export.Item) bool { return entry.Record.IsChangedAfter(filledIndex) }) {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.Record.Deleted {
			tombstone := storageapi.Record{Key: entry.Record.Key, Revision: storageapi.NewRevision(m.TombstoneHorizon, 0), Deleted: true}
			deletions = append(deletions, &export.Item{Kind: export.KindRecord, User: user, Record: tombstone})
		}
	}
	// A survivor of an earlier term may have written the object in an entry that the replica never had.
	if source, _ := m.PartitionBase.FindSource(user); len(deletions) > 0 && m.PartitionBase.BackupID == "" && m.Replica.LastTerm != source.Term {
		return nil, export.ErrUnordered
	}
	return deletions, nil
}
