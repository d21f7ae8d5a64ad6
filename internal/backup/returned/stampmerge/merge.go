// Package stampmerge merges two copies of an object by their stamps and coverage. It performs no I/O.
//
// Copies that are merged in any order yield the replay, in stamp order, of all commands that any of them has applied:
//
//  1. Each version ID, and each record of a multipart upload, is a slot that is merged by itself.
//  2. A write that the other copy covers but lacks is dropped, so a deletion needs no tombstone.
//  3. Otherwise the latest write or tombstone wins, and of two copies of one write the latest tags.
//  4. A record that is dropped leaves a tombstone, so that no earlier write takes its slot afterwards.
//  5. The surviving version with the highest sequence is current.
//
// If that would discard an acknowledged change that no later one has replaced, the merge fails instead.
package stampmerge

import (
	"bytes"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// Copy is one object in a partition or in a returned replica.
type Copy struct {
	// Records include the tombstones. Each has its stamps.
	Records []storageapi.Record
	// Coverage is a result of storageapi.Coverage.SelectAddress.
	Coverage storageapi.Coverage
}

// Input is the argument of MergeObject.
type Input struct {
	Stored, Returned Copy
	// CommittedTerm, unless zero, has the incarnation and the last term of a Returned that has every committed entry of that incarnation.
	CommittedTerm storageapi.Stamp
	// MayLackDeletions means that Returned is from an earlier release, and may have purged tombstones that Stored does not cover.
	MayLackDeletions bool
	// HasNewerRules means that Returned had replaced the lifecycle rules of Stored, whose expiries are therefore undone.
	HasNewerRules bool
	// Now is the time at which a version becomes current or noncurrent.
	Now time.Time
}

// Result is what the partition must commit. No key occurs twice in Changes and Tombstones.
type Result struct {
	// Changes holds the records to put, and the tombstones that replace records. They must be committed atomically.
	Changes []storageapi.Record
	// Tombstones have keys without a record. They change no object, but keep a later merge from undoing a deletion.
	Tombstones []storageapi.Record
	// Superseded holds the returned versions that the partition never had, and that its later changes replace.
	Superseded []storageapi.Record
	// HasNewChanges means that a client has changed the returned copy in a command that the partition does not cover.
	HasNewChanges bool
}

// objectMerge is the state of one call of MergeObject.
type objectMerge struct {
	*Input
	stored, returned *indexedCopy
	// survivors holds the merged versions and upload records by slot.
	survivors map[string]*version
	result    Result
}

// MergeObject returns what turns input.Stored into the merge of both copies, of which one must have a record.
// It fails with export.ErrUnordered if their stamps do not determine that.
func MergeObject(input *Input) (Result, error) {
	m := objectMerge{Input: input, survivors: map[string]*version{}}
	m.stored, m.returned = indexCopies(&input.Stored, &input.Returned)
	m.result.HasNewChanges = m.returned.hasChangesUnknownTo(m.stored)
	if err := m.selectSurvivors(); err != nil {
		return Result{}, err
	}
	if err := m.checkUnstampedChanges(); err != nil {
		return Result{}, err
	}
	if m.mayUndoLostChange() {
		return Result{}, export.ErrUnordered
	}
	if err := m.planRecords(); err != nil {
		return Result{}, err
	}
	return m.result, nil
}

// findLastLostCommand returns the last command of which stored has only an inexact coverage and returned has nothing, or zero.
func findLastLostCommand(stored, returned *Copy) (lastLost storageapi.Stamp) {
	for _, part := range stored.Coverage {
		for index := 0; index < len(part.Vector) && part.IsInexact; index++ {
			if stamp := part.Vector[index]; !stored.Coverage.Covers(stamp) && !returned.Coverage.Covers(stamp) {
				lastLost = storageapi.GetLaterStamp(lastLost, stamp)
			}
		}
	}
	return lastLost
}

// mayUndoLostChange reports whether a lost command may have replaced or deleted a returned survivor.
func (m *objectMerge) mayUndoLostChange() bool {
	lastLost := findLastLostCommand(&m.Stored, &m.Returned)
	for _, survivor := range m.survivors {
		if survivor.owner == m.returned && lastLost.IsAfter(survivor.getRank()) {
			return true
		}
	}
	return false
}

func (m *objectMerge) selectSurvivors() error {
	for slot := range listKeys(m.stored.versions, m.returned.versions) {
		stored, returned := m.stored.versions[slot], m.returned.versions[slot]
		survivor, err := m.selectSurvivor(slot, stored, returned)
		if err != nil {
			return err
		}
		if survivor != nil {
			m.survivors[slot] = survivor
		}
		isReplaced := returned != nil && (survivor == nil || survivor == stored && !isSameWrite(stored, returned))
		if isReplaced && !m.stored.covers(returned.stamps.GetPresence()) && !returned.isUpload() {
			m.result.Superseded = append(m.result.Superseded, returned.Record)
		}
	}
	m.dropOrphanedParts()
	m.dropOutdatedMarker()
	return nil
}

// selectSurvivor returns stored, returned or nil. One of the two may be nil.
func (m *objectMerge) selectSurvivor(slot string, stored, returned *version) (*version, error) {
	switch {
	case stored == nil:
		return m.selectUnlessDeleted(slot, returned, m.stored)
	case returned == nil:
		return m.selectUnlessDeleted(slot, stored, m.returned)
	case !isSameWrite(stored, returned):
		return m.selectLaterWrite(stored, returned)
	case m.HasNewerRules && stored.isExpired() && !returned.isExpired():
		return returned, nil
	}
	lastChange := returned.stamps.GetLastChange()
	if lastChange.IsAfter(stored.stamps.GetLastChange()) && !m.stored.covers(lastChange) {
		return returned, nil
	}
	return stored, nil
}

// isSameWrite reports whether two records of one slot differ at most in their tags and their key.
func isSameWrite(left, right *version) bool {
	hasUniqueID := !left.isUpload() && !left.Label.ID.IsNull() && left.Label.ID != unknownID
	return hasUniqueID || left.stamps.Write == right.stamps.Write || left.IsSameWrite(&right.Version) && bytes.Equal(left.Value, right.Value)
}

func (m *objectMerge) selectLaterWrite(stored, returned *version) (*version, error) {
	winner, loser := stored, returned
	switch {
	case m.stored.covers(returned.stamps.GetPresence()):
	case m.returned.covers(stored.stamps.GetPresence()), returned.stamps.Write.IsAfter(stored.stamps.Write):
		winner, loser = returned, stored
	}
	return winner, checkTagsAreReplaced(loser, winner.stamps.Write, winner.owner)
}

// checkTagsAreReplaced fails if a client has tagged dropped after the command at replacement, which the copy replacer has applied.
// That client saw the version, so neither dropping nor keeping it honors both requests.
func checkTagsAreReplaced(dropped *version, replacement storageapi.Stamp, replacer *indexedCopy) error {
	if dropped.stamps.Tags.IsAfter(replacement) && !replacer.covers(dropped.stamps.Tags) {
		return export.ErrUnordered
	}
	return nil
}

// selectUnlessDeleted returns only, which is alone in its slot, or nil if other proves that it was removed.
func (m *objectMerge) selectUnlessDeleted(slot string, only *version, other *indexedCopy) (*version, error) {
	presence := only.stamps.GetPresence()
	tombstone, hasTombstone := other.findTombstone(slot, only)
	// A copy that covers a later deletion, and still has the version, has had it restored.
	isReplaced := tombstone.Write.IsAfter(only.getRank()) && !only.owner.covers(tombstone.Write)
	switch {
	case hasTombstone && m.isUncommitted(tombstone.Write):
		return only, nil
	case isReplaced, hasTombstone && !tombstone.IsDerived && tombstone.Write == presence:
		return nil, checkTagsAreReplaced(only, tombstone.GetLastChange(), other)
	case hasTombstone && tombstone.IsDerived:
		return m.selectUnlessExpired(only, other), nil
	case other.covers(presence):
		return nil, checkTagsAreReplaced(only, storageapi.Stamp{}, other)
	case only.stamps.IsDerived && only.owner == m.returned && (!m.result.HasNewChanges || m.stored.hasChangesUnknownTo(m.returned)):
		return nil, nil // The partition's rules decide whether the version below this delete marker expires.
	case presence.Incarnation < other.Coverage.GetPurgedIncarnation():
		return nil, export.ErrUnordered
	default:
		return only, nil
	}
}

// isUncommitted reports whether stamp is that of a deposed leader's entry, which an earlier merge has taken and no client saw succeed.
func (m *objectMerge) isUncommitted(stamp storageapi.Stamp) bool {
	return stamp.Incarnation == m.CommittedTerm.Incarnation && stamp.Term != 0 && stamp.Term < m.CommittedTerm.Term && !m.returned.covers(stamp)
}

// selectUnlessExpired returns only or nil, given that an expiry or `damage delete` has removed its slot from other. That
// stands only if it knew the version's last change and rules. It is repeated in the partition only together with a client's change.
func (m *objectMerge) selectUnlessExpired(only *version, other *indexedCopy) *version {
	if m.HasNewerRules && only.owner == m.returned && !only.isUpload() {
		return only
	}
	isKnown := other.covers(only.stamps.GetLastChange()) && other.covers(only.stamps.Restore)
	if isKnown && (only.owner == m.returned || m.result.HasNewChanges) {
		return nil
	}
	return only
}

// dropOrphanedParts drops the parts of the uploads that either copy has completed or aborted.
func (m *objectMerge) dropOrphanedParts() {
	isEnded := map[string]bool{}
	for slot := range listKeys(m.stored.versions, m.returned.versions) {
		if key := []byte(slot); storageapi.IsUploadKey(key) && storageapi.IsHeadKey(key) {
			isEnded[string(storageapi.GetUploadID(key))] = m.survivors[slot] == nil
		}
	}
	for slot := range m.survivors {
		if isEnded[string(storageapi.GetUploadID([]byte(slot)))] {
			delete(m.survivors, slot)
		}
	}
}

// dropOutdatedMarker drops a delete marker with which the partition's rules have expired an object that the returned copy had changed,
// or whose rules it had replaced.
func (m *objectMerge) dropOutdatedMarker() {
	marker := m.stored.current
	if marker == nil || !marker.stamps.IsDerived || m.returned.versions[marker.slot] != nil {
		return
	}
	for _, survivor := range m.survivors {
		isChanged := survivor.owner == m.returned && survivor.stamps.GetLastChange().IsAfter(marker.stamps.Write)
		isHiddenByOldRules := m.HasNewerRules && !survivor.isExpired() && survivor.stamps.GetLastChange() == marker.stamps.Write
		if !survivor.isUpload() && (isChanged || isHiddenByOldRules) {
			delete(m.survivors, marker.slot)
		}
	}
}
