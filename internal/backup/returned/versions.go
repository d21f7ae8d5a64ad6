package returned

import (
	"errors"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// unknownID stands for the ID of a current version without a label.
var unknownID = storageapi.VersionID{len(storageapi.VersionID{}) - 1: 1}

// version is a version in the returned replica or in the partition.
type version struct {
	export.Version
	// item is nil for a version in the partition.
	item *export.Item
	// changeRevision is zero unless a client has written the partition's record since the fill.
	changeRevision storageapi.Revision
}

// versionSet holds the versions of one object by ID.
type versionSet map[storageapi.VersionID]*version

// findCurrent returns nil if no version is current.
func (s versionSet) findCurrent() *version {
	for _, candidate := range s {
		if candidate.IsCurrent() {
			return candidate
		}
	}
	return nil
}

// versionMerge plans the versions of an object that has changed on both sides. Its result is what the
// partition's changes would have made of the returned versions.
type versionMerge struct {
	*comparison
	unit                     *unit
	changes                  export.VersionChanges
	returned, stored, merged versionSet
	// returnedDeletions holds the deletions by clients that the partition's first contents lacked.
	returnedDeletions map[storageapi.VersionID]bool
}

// mergeVersions sets written and replaced. It returns errChanged if both are empty.
func (u *unit) mergeVersions(c *comparison) error {
	m := versionMerge{
		comparison: c, unit: u, changes: export.FindVersionChanges(c.state.Records, c.filledIndex),
		returned: versionSet{}, stored: versionSet{}, merged: versionSet{}, returnedDeletions: map[storageapi.VersionID]bool{},
	}
	if m.changes.IsOverwritten {
		return errChanged
	}
	m.indexVersions()
	if err := errors.Join(m.addReturnedVersions(), m.addStoredVersions()); err != nil {
		return export.ErrUnordered
	}
	current, err := m.selectCurrent()
	if err == nil {
		err = m.planRecords(current)
	}
	if err == nil && len(u.written)+len(u.replaced) == 0 {
		return errChanged
	}
	return err
}

func (m *versionMerge) indexVersions() {
	addVersion := func(set versionSet, record storageapi.Record, item *export.Item) *version {
		added := &version{Version: export.ParseVersion(record), item: item}
		if added.IsCurrent() && !added.HasLabel && m.mayBeVersioned {
			added.Label.ID = unknownID
		}
		set[added.Label.ID] = added
		return added
	}
	for _, item := range m.unit.returned {
		if !item.Record.Deleted {
			addVersion(m.returned, item.Record, item)
		} else if item.Record.Expiry.PayloadRevision == 0 && !m.isSuperseded(item) {
			id, _ := storageapi.ParseNoncurrentKey(item.Record.Key) // Without an ID, a client deletes the null version.
			m.returnedDeletions[id] = true
		}
	}
	for _, entry := range m.unit.stored {
		if record, exists := m.current[string(entry.Key)]; exists {
			if added := addVersion(m.stored, record, nil); entry.IsChangedAfter(m.filledIndex) {
				added.changeRevision = entry.GetChangeRevision()
			}
		}
	}
}

// isSuperseded reports whether the partition's first contents had the change of item, or a later one.
func (m *versionMerge) isSuperseded(item *export.Item) bool {
	d := difference{user: item.User, key: item.Record.Key, returned: getReturnedRevision(&item.Record), isChanged: true, existsInPartition: true}
	return errors.Is(m.order.checkNewer(&d), errSuperseded)
}

// mayBeNew reports whether a client may have written stored since the fill. An expiry makes such a
// version noncurrent in an internal commit, so only the current key then shows the change.
func (m *versionMerge) mayBeNew(stored *version) bool {
	return stored.changeRevision != 0 || m.changes.IsCurrentChanged
}

func (m *versionMerge) addReturnedVersions() error {
	for id, returned := range m.returned {
		switch stored := m.stored[id]; {
		case stored != nil && (m.mayBeNew(stored) || stored.IsSameWrite(&returned.Version)):
			if m.merged[id] = m.selectLaterCopy(stored, returned); m.merged[id] == nil {
				return export.ErrUnordered
			}
		case m.changes.DeletedIDs[id], id.IsNull() && m.changes.IsObjectDeleted, m.changes.IsCurrentChanged && m.isSuperseded(returned.item):
		case m.changes.IsObjectDeleted, id.IsNull() && m.changes.IsCurrentChanged, id == unknownID && m.hasUnmatchedChange():
			// A client may have deleted this version, or hidden it behind a delete marker that has expired.
			return export.ErrUnordered
		default:
			m.merged[id] = returned
		}
		m.unit.omitsVersions = m.unit.omitsVersions || m.merged[id] != returned
	}
	return nil
}

// hasUnmatchedChange reports whether a client has changed any version but the returned noncurrent ones.
func (m *versionMerge) hasUnmatchedChange() bool {
	return slices.ContainsFunc(m.unit.stored, func(record *storageapi.Record) bool {
		id, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key)
		return record.IsChangedAfter(m.filledIndex) && (!isNoncurrent || m.returned[id] == nil)
	})
}

// isSameVersion reports whether the two records, which have the same ID, are proved to derive from one write.
func isSameVersion(stored, returned *version) bool {
	return stored.IsSameWrite(&returned.Version) ||
		stored.Label.ID != unknownID && stored.Label.GetSequence() != 0 && stored.Label.GetSequence() == returned.Label.GetSequence()
}

// selectLaterCopy returns one of two records with the same ID, or nil if their order is unknown.
func (m *versionMerge) selectLaterCopy(stored, returned *version) *version {
	storedSequence, returnedSequence := stored.Label.GetSequence(), returned.Label.GetSequence()
	isSame, isChanged := isSameVersion(stored, returned), stored.changeRevision != 0
	switch {
	case isSame && stored.Label.TagChangeCount >= returned.Label.TagChangeCount, m.isSuperseded(returned.item):
		return stored
	case stored.Label.ID == unknownID:
		return nil
	case isSame && (stored.Label.TagChangeCount == 0 || !isChanged), !isChanged && returnedSequence > storedSequence:
		return returned
	case storedSequence == 0 && m.isNullWrite(stored), returnedSequence != 0 && storedSequence > returnedSequence:
		return stored // A client has replaced the null version.
	default:
		return nil
	}
}

// isNullWrite reports whether a client is proved to have written stored as the current null version.
// A change of its tags, or the deletion of a newer version, also rewrites the record.
func (m *versionMerge) isNullWrite(stored *version) bool {
	mayBePromoted := stored.Label.NullSequence != 0 && m.changes.DeletedIDs[stored.Label.ID] && len(m.changes.DeletedIDs) > 1
	return stored.Label.ID.IsNull() && stored.IsCurrent() && stored.HasLabel && stored.Label.TagChangeCount == 0 && !mayBePromoted
}

// mayBeDeletedWithoutTombstone reports whether the replica may lack stored because a client deleted it while it was current.
// Below wire.ClusterVersion4 that left no tombstone under its ID, and a later write replaces the one at the current key.
func (m *versionMerge) mayBeDeletedWithoutTombstone(stored *version) bool {
	id := stored.Label.ID
	if !m.mayBeVersioned || stored.IsCurrent() && stored.HasLabel && stored.Label.TagChangeCount == 0 && !m.changes.DeletedIDs[id] {
		return false
	}
	var records []storageapi.Record
	for _, item := range m.unit.returned {
		if recordID, isNoncurrent := storageapi.ParseNoncurrentKey(item.Record.Key); isNoncurrent && recordID == id {
			return false
		}
		records = append(records, item.Record)
	}
	if current := m.returned.findCurrent(); current != nil {
		return !id.IsNull() && id != unknownID && current.HasLabel && current.Label.GetSequence() > stored.Label.GetSequence()
	}
	return m.returnedDeletions[storageapi.VersionID{}] && export.FindVersionChanges(records, 0).IsObjectDeleted
}

// addStoredVersions adds the versions that only the partition has.
func (m *versionMerge) addStoredVersions() error {
	for id, stored := range m.stored {
		switch {
		case m.returned[id] != nil, !m.mayBeNew(stored):
		case !m.returnedDeletions[id] && m.mayBeDeletedWithoutTombstone(stored):
			return export.ErrUnordered
		case !m.returnedDeletions[id], m.isNullWrite(stored):
			m.merged[id] = stored
		case id.IsNull(), stored.changeRevision != 0 && stored.Label.TagChangeCount > 0:
			// A client may have written or tagged it after the deletion, or only made it noncurrent.
			if stored.IsCurrent() || !m.isFilledCopy(&stored.Version) {
				return export.ErrUnordered
			}
		}
	}
	return nil
}

// selectCurrent returns the merged version that must be current, or nil.
func (m *versionMerge) selectCurrent() (*export.Version, error) {
	stored, returned := m.stored.findCurrent(), m.returned.findCurrent()
	if !m.changes.IsCurrentChanged {
		stored = nil
	}
	if stored != nil && m.merged[stored.Label.ID] == stored {
		if other := m.returned[stored.Label.ID]; other == nil || !isSameVersion(stored, other) {
			// A client has written it. Listings and later deletions rely on the order of the sequences.
			return &stored.Version, requireProof(!slices.ContainsFunc(slices.Collect(maps.Values(m.merged)), func(added *version) bool {
				return added.item != nil && (stored.Label.ID == unknownID || added.Label.GetSequence() >= stored.Label.GetSequence())
			}), nil)
		}
	}
	if returned != nil && m.merged[returned.Label.ID] != nil && !m.changes.IsObjectDeleted {
		return &m.merged[returned.Label.ID].Version, nil
	}
	var candidates []*export.Version
	if (stored != nil || returned != nil) && !m.changes.IsObjectDeleted {
		for _, candidate := range m.merged {
			candidates = append(candidates, &candidate.Version)
		}
	}
	return export.SelectSuccessor(candidates, m.now)
}

// planRecords stores each merged version at its key. Only current, which may be nil, gets the current key.
func (m *versionMerge) planRecords(current *export.Version) error {
	addsVersions := slices.ContainsFunc(slices.Collect(maps.Values(m.merged)), func(merged *version) bool { return merged.item != nil })
	u, replaced := m.unit, maps.Clone(m.stored)
	u.written, u.replaced, u.changeRevisions = nil, nil, map[string]storageapi.Revision{}
	for id, merged := range m.merged {
		record, isCurrent := merged.Record, &merged.Version == current
		switch {
		case !isCurrent && record.Expiry.HasNoValue:
			continue // Only the implicit delete marker of an expired version is left.
		case isCurrent != merged.IsCurrent():
			record = merged.Move(m.now)
		case merged.item != nil:
		case isCurrent && addsVersions && record.Expiry.At > m.now.Unix():
			record.Expiry.At = 0 // A delete marker stays as long as the older versions. A gateway sets the new time.
		default:
			delete(replaced, id)
			continue
		}
		if id == unknownID && !isCurrent {
			return export.ErrUnordered
		}
		u.written = append(u.written, &export.Item{Kind: export.KindRecord, Record: record, IsDamaged: len(merged.Meta) == 0})
		u.changeRevisions[string(record.Key)] = merged.changeRevision
	}
	for _, stored := range replaced {
		u.replaced = append(u.replaced, stored.Record)
	}
	return nil
}
