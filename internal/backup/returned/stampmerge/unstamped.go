package stampmerge

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// checkUnstampedChanges fails if both copies have changed, and the result depends on what an earlier release did not record.
func (m *objectMerge) checkUnstampedChanges() error {
	switch {
	case m.hasSameVersions():
	case hasUnstampedChangeAfter(m.stored, m.returned), hasUnstampedChangeAfter(m.returned, m.stored):
		return export.ErrUnordered
	case m.MayLackDeletions && m.hasUnmatchedOldVersion():
		return export.ErrUnordered
	case (m.stored.hasUnknownID() || m.returned.hasUnknownID()) && m.changesVersions() && m.stored.hasChangesUnknownTo(m.returned):
		return export.ErrUnordered // The partition's change may concern the version whose ID is encrypted.
	}
	return nil
}

// hasUnmatchedOldVersion reports whether an earlier release has moved or tagged a version that only the partition
// has. Its stamp is then that of the later command, so it may be an old version that the replica has deleted.
func (m *objectMerge) hasUnmatchedOldVersion() bool {
	for slot, stored := range m.stored.versions {
		if stored.stamps.Write.Term != 0 || m.returned.covers(stored.stamps.Write) || m.returned.versions[slot] != nil || stored.isUpload() {
			continue
		}
		isPromoted := slices.ContainsFunc(m.Stored.Records, func(record storageapi.Record) bool { return string(record.Key) == slot })
		if isPromoted && !stored.Label.ID.IsNull() || !stored.IsCurrent() || stored.Label.TagChangeCount > 0 {
			return true
		}
	}
	return false
}

func (m *objectMerge) hasSameVersions() bool {
	for slot := range listKeys(m.stored.versions, m.returned.versions) {
		stored, returned := m.stored.versions[slot], m.returned.versions[slot]
		if stored == nil || returned == nil || !stored.IsSameWrite(&returned.Version) {
			return false
		}
	}
	return true
}

// hasUnstampedChangeAfter reports whether later has a change with term zero, in a later incarnation than a change of earlier, and neither
// covers the other's. Such a record may only have been restored, moved or tagged, so it does not prove that its version is the newer.
func hasUnstampedChangeAfter(later, earlier *indexedCopy) bool {
	var unstamped storageapi.Stamp
	for stamp := range later.listChangesUnknownTo(earlier) {
		if stamp.Term == 0 {
			unstamped = storageapi.GetLaterStamp(unstamped, stamp)
		}
	}
	for stamp := range earlier.listChangesUnknownTo(later) {
		if stamp.Incarnation < unstamped.Incarnation {
			return true
		}
	}
	return false
}
