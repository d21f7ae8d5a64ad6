package stampmerge

import (
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// unknownID stands for the ID of a current version without a label.
var unknownID = storageapi.VersionID{len(storageapi.VersionID{}) - 1: 1}

// version is a version, or a record of a multipart upload, in one copy.
type version struct {
	export.Version
	// slot is the key that a version has while it is noncurrent, or else the record's key.
	slot   string
	stamps *storageapi.Stamps
	owner  *indexedCopy
}

func (v *version) isUpload() bool { return storageapi.IsUploadKey(v.Key) }

// isExpired reports whether v is the delete marker of an expiry, or stands for one.
func (v *version) isExpired() bool { return v.stamps.IsDerived || v.Expiry.HasNoValue }

// getRank returns the stamp that a deletion must follow if the copy of v does not cover it. A restore undoes only the deletions that its copy covers.
func (v *version) getRank() storageapi.Stamp {
	if v.stamps.IsDerived {
		return v.stamps.GetPresence()
	}
	return v.stamps.Write
}

// indexedCopy is a Copy by slot.
type indexedCopy struct {
	*Copy
	objectID []byte
	versions map[string]*version
	// current is nil if no version is current.
	current *version
	// tombstones holds the latest one of each slot that is not in versions.
	tombstones map[string]storageapi.Stamps
	// currentTombstone is zero unless the current key has a tombstone that deletes a version.
	currentTombstone storageapi.Stamps
}

func indexCopies(stored, returned *Copy) (_, _ *indexedCopy) {
	first := stored
	if len(first.Records) == 0 {
		first = returned
	}
	objectID := first.Records[0].Key[:storageapi.ObjectIDBytes]
	left, right := indexVersions(stored, objectID), indexVersions(returned, objectID)
	left.identifyCurrent(right)
	right.identifyCurrent(left)
	left.indexTombstones()
	right.indexTombstones()
	return left, right
}

func (c *indexedCopy) getSlot(id storageapi.VersionID) string {
	return string(storageapi.NewNoncurrentKey(c.objectID, id))
}

func indexVersions(source *Copy, objectID []byte) *indexedCopy {
	c := &indexedCopy{Copy: source, objectID: objectID, versions: map[string]*version{}, tombstones: map[string]storageapi.Stamps{}}
	for _, record := range source.Records {
		if record.Deleted {
			continue
		}
		added := &version{Version: export.ParseVersion(record), slot: string(record.Key), owner: c}
		added.stamps = &added.Attributes.Stamps
		if added.IsCurrent() {
			if !added.HasLabel {
				added.Label.ID = unknownID
			}
			c.current, added.slot = added, c.getSlot(added.Label.ID)
		}
		c.versions[added.slot] = added
	}
	return c
}

// identifyCurrent gives a current version without a label the slot of the only version in other that has the same write.
func (c *indexedCopy) identifyCurrent(other *indexedCopy) {
	if !c.hasUnknownID() {
		return
	}
	var matches []*version
	for slot, candidate := range other.versions {
		if c.versions[slot] == nil && !candidate.isUpload() && candidate.stamps.Write == c.current.stamps.Write {
			matches = append(matches, candidate)
		}
	}
	if len(matches) == 1 && !other.hasUnknownID() {
		delete(c.versions, c.current.slot)
		c.current.slot, c.current.Label.ID = matches[0].slot, matches[0].Label.ID
		c.versions[c.current.slot] = c.current
	}
}

func (c *indexedCopy) hasUnknownID() bool { return c.current != nil && c.current.Label.ID == unknownID }

func (c *indexedCopy) indexTombstones() {
	for index := range c.Records {
		record := &c.Records[index]
		stamps, slot := record.Attributes.Stamps, string(record.Key)
		if !record.Deleted || stamps.IsVacated {
			continue
		}
		if len(record.Key) == storageapi.ObjectIDBytes {
			if c.isLegacyDeletionByID(&stamps) {
				continue
			}
			c.currentTombstone, slot = stamps, c.getSlot(storageapi.VersionID{})
		}
		if c.versions[slot] == nil && !stamps.HasVersionID {
			c.tombstones[slot] = selectLaterTombstone(c.tombstones[slot], stamps)
		}
	}
}

// isLegacyDeletionByID reports whether the tombstone at the current key lacks IsVacated only because it precedes stamps.
// The deletion of a current version by its ID also leaves a tombstone at the version's noncurrent key.
func (c *indexedCopy) isLegacyDeletionByID(current *storageapi.Stamps) bool {
	return current.Write.Term == 0 && !current.IsDerived && slices.ContainsFunc(c.Records, func(record storageapi.Record) bool {
		_, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key)
		return isNoncurrent && record.Deleted && record.Attributes.Stamps.Write == current.Write
	})
}

// selectLaterTombstone prefers left if both have the same stamp.
func selectLaterTombstone(left, right storageapi.Stamps) storageapi.Stamps {
	if right.Write.IsAfter(left.Write) {
		return right
	}
	return left
}

// findTombstone returns the latest tombstone that may concern absent, the version that the other copy has in slot.
func (c *indexedCopy) findTombstone(slot string, absent *version) (_ storageapi.Stamps, exists bool) {
	tombstone := c.tombstones[slot]
	if !absent.isUpload() {
		if c.currentTombstone.IsDerived && c.currentTombstone.Write == absent.stamps.Write {
			tombstone = selectLaterTombstone(tombstone, c.currentTombstone)
		}
		tombstone = selectLaterTombstone(tombstone, c.tombstones[c.getSlot(export.OverwriteMarkerID)])
	}
	return tombstone, !tombstone.IsZero()
}

func (c *indexedCopy) covers(stamp storageapi.Stamp) bool { return c.Coverage.Covers(stamp) }

// listChangesUnknownTo yields the stamps of the writes, tags, deletions and restores in c that other does not cover.
func (c *indexedCopy) listChangesUnknownTo(other *indexedCopy) iter.Seq[storageapi.Stamp] {
	return func(yield func(storageapi.Stamp) bool) {
		for index := range c.Records {
			stamps := c.Records[index].Attributes.Stamps
			if stamps.IsDerived {
				stamps.Restore = storageapi.Stamp{}
			}
			for _, stamp := range [...]storageapi.Stamp{stamps.Write, stamps.Tags, stamps.Restore} {
				if !other.covers(stamp) && !yield(stamp) {
					return
				}
			}
		}
	}
}

func (c *indexedCopy) hasChangesUnknownTo(other *indexedCopy) bool {
	for range c.listChangesUnknownTo(other) {
		return true
	}
	return false
}

// listKeys yields each key of the two maps once.
func listKeys[Value any](left, right map[string]Value) iter.Seq[string] {
	return func(yield func(string) bool) {
		for key := range left {
			if !yield(key) {
				return
			}
		}
		for key := range right {
			if _, isListed := left[key]; !isListed && !yield(key) {
				return
			}
		}
	}
}
