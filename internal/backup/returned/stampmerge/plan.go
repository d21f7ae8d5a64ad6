package stampmerge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// changesVersions reports whether the surviving versions differ from the partition's.
func (m *objectMerge) changesVersions() bool {
	for slot := range listKeys(m.stored.versions, m.survivors) {
		if !storageapi.IsUploadKey([]byte(slot)) && m.stored.versions[slot] != m.survivors[slot] {
			return true
		}
	}
	return false
}

// planRecords sets the Changes and the Tombstones of the result.
func (m *objectMerge) planRecords() (err error) {
	current := m.stored.current
	if m.changesVersions() {
		if current, err = m.selectCurrent(); err != nil {
			return err
		}
	}
	isOccupied := map[string]bool{}
	for slot, survivor := range m.survivors {
		record, isStored := m.placeVersion(survivor, survivor == current)
		if survivor.IsCurrent() && survivor != current && survivor.Expiry.HasNoValue {
			delete(m.survivors, slot) // Only the implicit delete marker of an expired version is left.
			continue
		} else if survivor.Label.ID == unknownID && survivor != current {
			return export.ErrUnordered
		}
		if isOccupied[string(record.Key)] = true; !isStored {
			m.result.Changes = append(m.result.Changes, record)
		}
	}
	m.planTombstones(isOccupied)
	for _, records := range [][]storageapi.Record{m.result.Changes, m.result.Tombstones, m.result.Superseded} {
		slices.SortFunc(records, func(left, right storageapi.Record) int { return bytes.Compare(left.Key, right.Key) })
	}
	return nil
}

// selectCurrent returns the survivor that must be current, or nil.
func (m *objectMerge) selectCurrent() (current *version, _ error) {
	versions := slices.DeleteFunc(slices.Collect(maps.Values(m.survivors)), (*version).isUpload)
	for _, side := range []*indexedCopy{m.stored, m.returned} {
		hasAll := !slices.ContainsFunc(versions, func(survivor *version) bool { return side.versions[survivor.slot] == nil })
		if hasAll && side.current != nil && m.survivors[side.current.slot] != nil && m.hasSameWrites(side, versions) {
			current = m.survivors[side.current.slot]
			return current, m.checkNotHidden(current)
		}
	}
	slices.SortFunc(versions, func(left, right *version) int {
		return cmp.Compare(left.Label.GetSequence(), right.Label.GetSequence())
	})
	if err := m.checkOrder(versions); err != nil || len(versions) == 0 {
		return nil, err
	}
	// Older versions can outlive an expired current one.
	if current = versions[len(versions)-1]; current.owner.current == nil && !m.hasSameWrites(m.getOtherCopy(current), []*version{current}) {
		return nil, nil
	}
	return current, m.checkNotHidden(current)
}

func (m *objectMerge) getOtherCopy(v *version) *indexedCopy {
	if v.owner == m.stored {
		return m.returned
	}
	return m.stored
}

// hasSameWrites reports whether side has the write of each of versions.
func (m *objectMerge) hasSameWrites(side *indexedCopy, versions []*version) bool {
	return !slices.ContainsFunc(versions, func(v *version) bool {
		own := side.versions[v.slot]
		return own == nil || !isSameWrite(own, v)
	})
}

// checkOrder fails if two of versions, which no copy has both of, have sequences in another order than their writes. Listings and
// deletions rely on the order of the sequences, which only the gateway of a user can change. versions is sorted by sequence.
func (m *objectMerge) checkOrder(versions []*version) error {
	lastExclusiveWrite := map[*indexedCopy]storageapi.Stamp{}
	for index, next := range versions {
		other, write := m.getOtherCopy(next), next.getRank()
		if m.hasSameWrites(other, versions[index:index+1]) {
			continue
		} else if index == len(versions)-1 {
			write = next.stamps.Write // The delete marker of an expiry must not hide a write that it has missed.
		}
		if lastExclusiveWrite[other].IsAfter(write) {
			return export.ErrUnordered
		}
		lastExclusiveWrite[next.owner] = storageapi.GetLaterStamp(lastExclusiveWrite[next.owner], next.stamps.Write)
	}
	return nil
}

// checkNotHidden fails if the object was deleted after the write of current, by a request without a version ID that left no
// delete marker, or whose marker has expired. Only a gateway could write the marker that would now have to hide current.
func (m *objectMerge) checkNotHidden(current *version) error {
	for _, side := range []*indexedCopy{m.stored, m.returned} {
		deletion := side.currentTombstone.Write
		if deletion.IsAfter(current.getRank()) && !current.owner.covers(deletion) && !m.isUncommitted(deletion) {
			return export.ErrUnordered
		}
	}
	return nil
}

// placeVersion returns the record of survivor at its new key, and whether the partition has exactly that.
func (m *objectMerge) placeVersion(survivor *version, isCurrent bool) (_ storageapi.Record, isStored bool) {
	stamps := *survivor.stamps
	if twin := m.getOtherCopy(survivor).versions[survivor.slot]; twin != nil && isSameWrite(survivor, twin) {
		stamps.Write, stamps.Restore = storageapi.GetLaterStamp(stamps.Write, twin.stamps.Write), storageapi.GetLaterStamp(stamps.Restore, twin.stamps.Restore)
		// A record that a gateway has moved has the right lifecycle times.
		hasSameTags := twin.stamps.GetLastChange() == survivor.stamps.GetLastChange() && len(twin.Meta) > 0
		isExpiryUndone := m.HasNewerRules && twin.isExpired()
		if hasSameTags && !isExpiryUndone && survivor.IsCurrent() != isCurrent && twin.IsCurrent() == isCurrent {
			survivor = twin
		}
	}
	record := survivor.Record
	switch {
	case survivor.IsCurrent() != isCurrent && len(survivor.Meta) == 0:
		record.Key = m.getKey(survivor, isCurrent) // The caller reports the damage.
	case survivor.IsCurrent() != isCurrent:
		record = survivor.Move(m.Now)
	case survivor.owner == m.returned:
	case isCurrent && record.Expiry.At > m.Now.Unix() && !record.Expiry.IsHint && m.addsVersions():
		record.Expiry.At = 0 // A delete marker stays as long as the older versions. A gateway sets the new time.
	case stamps.Restore != survivor.stamps.Restore && !stamps.IsDerived && !m.stored.covers(stamps.Restore):
		// Without that stamp, a replica from between the version's removal and its restore would drop it.
	default:
		return record, true
	}
	record.Attributes.Stamps = stamps
	return record, false
}

func (m *objectMerge) getKey(v *version, isCurrent bool) []byte {
	if isCurrent {
		return m.stored.objectID
	}
	return []byte(v.slot)
}

func (m *objectMerge) addsVersions() bool {
	for slot, survivor := range m.survivors {
		if m.stored.versions[slot] == nil && !survivor.isUpload() {
			return true
		}
	}
	return false
}

// planTombstones gives each key that is not in isOccupied the latest tombstone of its slot.
func (m *objectMerge) planTombstones(isOccupied map[string]bool) {
	tombstones := map[string]storageapi.Stamps{}
	for slot := range listKeys(m.stored.tombstones, m.returned.tombstones) {
		tombstones[slot] = m.selectTombstone(m.stored.tombstones[slot], m.returned.tombstones[slot])
	}
	for slot, stored := range m.stored.versions {
		rank := storageapi.Stamps{Write: stored.getRank(), Tags: stored.stamps.Tags}
		if presence := stored.stamps.GetPresence(); m.returned.covers(presence) {
			rank.Write = presence
		}
		tombstones[slot] = selectLaterTombstone(tombstones[slot], rank)
	}
	maps.DeleteFunc(tombstones, func(slot string, _ storageapi.Stamps) bool { return m.survivors[slot] != nil })
	delete(tombstones, m.stored.getSlot(unknownID))
	if currentKey, nullSlot := string(m.stored.objectID), m.stored.getSlot(storageapi.VersionID{}); !isOccupied[currentKey] {
		tombstones[currentKey] = m.selectTombstone(m.stored.currentTombstone, m.returned.currentTombstone)
		if tombstones[nullSlot] == tombstones[currentKey] {
			delete(tombstones, nullSlot)
		}
	}
	for index := range m.Stored.Records {
		record := &m.Stored.Records[index]
		key := string(record.Key)
		switch stamps := tombstones[key]; {
		case isOccupied[key]:
		case !record.Deleted:
			stamps.IsVacated = stamps.IsZero()
			m.result.Changes = append(m.result.Changes, newTombstone(key, stamps))
		case stamps.Write.IsAfter(record.Attributes.Stamps.Write):
			continue
		}
		delete(tombstones, key)
	}
	for key, stamps := range tombstones {
		// The tombstone of a version that leaves the current key is part of that change.
		if m.stored.versions[key] != nil || key == m.stored.getSlot(storageapi.VersionID{}) && len(m.result.Changes) > 0 && !stamps.IsZero() {
			m.result.Changes = append(m.result.Changes, newTombstone(key, stamps))
		} else if !stamps.IsZero() {
			m.result.Tombstones = append(m.result.Tombstones, newTombstone(key, stamps))
		}
	}
}

// selectTombstone returns the later of two tombstones, each of which may be zero. A returned one that the partition covers adds nothing.
func (m *objectMerge) selectTombstone(stored, returned storageapi.Stamps) storageapi.Stamps {
	if m.stored.covers(returned.GetLastChange()) {
		return stored
	}
	return selectLaterTombstone(stored, returned)
}

func newTombstone(key string, stamps storageapi.Stamps) storageapi.Record {
	return storageapi.Record{Key: []byte(key), Deleted: true, Attributes: storageapi.WriteAttributes{Stamps: stamps}}
}
