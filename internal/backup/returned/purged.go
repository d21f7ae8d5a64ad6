package returned

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// unknownHorizon means that any tombstone may have been purged. Missing objects are then reported and never deleted.
const unknownHorizon = math.MaxUint64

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

// replicaContents holds the object IDs and the record keys of a returned replica, including those of tombstones.
type replicaContents struct {
	objects, keys objectSet
}

// addObject also adds the noncurrent key of the current version among items.
func (c *replicaContents) addObject(items []*export.Item) {
	c.objects.add(items[0].User, getObjectID(items[0]))
	for _, item := range items {
		c.keys.add(item.User, item.Record.Key)
		if version := export.ParseVersion(item.Record); !version.Deleted && version.IsCurrent() {
			c.keys.add(item.User, storageapi.NewNoncurrentKey(version.Key, version.Label.ID))
		}
	}
}

// objectReader is Merge.readObject.
type objectReader func(context.Context, *export.Item) (map[string]storageapi.Record, error)

// mayLackDeletions reports whether the replica has purged tombstones from after the partition's source of user.
func (m *Merge) mayLackDeletions(user wire.StorageID) bool {
	source, _ := m.PartitionBase.FindSource(user)
	return min(m.TombstoneHorizon, m.Replica.LastIndex) > source.Position.Index && m.Users.Contains(user) && m.continuesSource(user) && !m.IsDiverged
}

// visitPurgedDeletions passes visit the tombstones that the replica has purged: those of each object that the
// partition got from the replica's incarnation, that no client has changed, and that is not in contents.
// It counts any other object as unordered if the replica may have deleted one of its versions.
func (m *Merge) visitPurgedDeletions(ctx context.Context, contents *replicaContents, readObject objectReader, visit func([]*export.Item)) error {
	if !slices.ContainsFunc(m.PartitionBase.Sources, func(source storageapi.FillSource) bool { return m.TombstoneHorizon > source.Position.Index }) {
		return nil
	}
	var entries []*export.Item
	finishObject := func() error {
		deletions, err := m.inferDeletions(entries, contents)
		if len(deletions) == 0 && err == nil {
			err = m.checkUnmatchedVersions(ctx, entries, contents, readObject)
		}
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
		if m.mayLackDeletions(user) {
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
func (m *Merge) inferDeletions(entries []*export.Item, contents *replicaContents) (deletions []*export.Item, _ error) {
	user := entries[0].User
	if contents.objects.contains(user, getObjectID(entries[0])) {
		return nil, nil
	}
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
	source, _ := m.PartitionBase.FindSource(user)
	if len(deletions) > 0 && (m.TombstoneHorizon == unknownHorizon || m.PartitionBase.BackupID == "" && m.Replica.LastTerm != source.Term) {
		return nil, export.ErrUnordered
	}
	return deletions, nil
}

// checkUnmatchedVersions returns export.ErrUnordered if entries, which are those of one object, have a version
// that may be among the partition's first contents, and of which contents has neither a record nor a tombstone.
func (m *Merge) checkUnmatchedVersions(ctx context.Context, entries []*export.Item, contents *replicaContents, readObject objectReader) error {
	user, limit := entries[0].User, cmp.Or(m.PartitionBase.SequenceLimit, math.MaxUint64)
	filledIndex, err := m.Target.GetFilledIndex(user)
	if err != nil {
		return err
	}
	var records map[string]storageapi.Record
	for _, entry := range entries {
		key, isChanged := entry.Record.Key, entry.Record.IsChangedAfter(filledIndex)
		// The key of a current version that a client has written, tagged or promoted does not identify it.
		needsLabel := isChanged && len(key) == storageapi.ObjectIDBytes
		if entry.Record.Deleted || storageapi.IsUploadKey(key) || entry.Record.GetChangeRevision() == storageapi.RestoredRevision ||
			!needsLabel && contents.keys.contains(user, key) {
			continue
		}
		if records == nil {
			if records, err = readObject(ctx, entry); err != nil {
				return err
			}
		}
		record, exists := records[string(key)]
		label := export.ParseVersion(record).Label
		isMatched := needsLabel && (label.ID.IsNull() || contents.keys.contains(user, storageapi.NewNoncurrentKey(key, label.ID)))
		if exists && !isMatched && label.GetSequence() < limit {
			return export.ErrUnordered
		}
	}
	return nil
}
