package export

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// promotionGracePeriod is how long no lifecycle rule expires a version that has become current again.
const promotionGracePeriod = 24 * time.Hour

// OverwriteMarkerID belongs to no version. A tombstone at its key shows that a restore has replaced all versions.
var OverwriteMarkerID = storageapi.VersionID(bytes.Repeat([]byte{0xff}, len(storageapi.VersionID{})))

// VersionChanges describes what clients have done to the versions of an object after some entry.
type VersionChanges struct {
	// IsOverwritten means that a restore with ImportOptions.Overwrite has replaced all versions.
	IsOverwritten bool
	// IsCurrentChanged means that the current version was written or deleted.
	IsCurrentChanged bool
	// IsObjectDeleted means that it was deleted without a version ID, or has expired since.
	IsObjectDeleted bool
	// DeletedIDs holds the versions that were deleted by their ID, or have become current again.
	DeletedIDs map[storageapi.VersionID]bool
}

// FindVersionChanges returns the changes after the entry at index, given ObjectState.Records.
func FindVersionChanges(records []storageapi.Record, index uint64) VersionChanges {
	changes := VersionChanges{DeletedIDs: map[storageapi.VersionID]bool{}}
	var current storageapi.Record
	var lastDeletion storageapi.Revision
	for _, record := range records {
		switch id, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key); {
		case !record.IsChangedAfter(index):
		case len(record.Key) == storageapi.ObjectIDBytes:
			current, changes.IsCurrentChanged = record, true
		case id == OverwriteMarkerID:
			changes.IsOverwritten = true
		case isNoncurrent && record.Deleted:
			changes.DeletedIDs[id], lastDeletion = true, max(lastDeletion, record.GetChangeRevision())
		}
	}
	// The deletion of a current version by its ID also leaves a tombstone at its noncurrent key.
	changes.IsObjectDeleted = current.Deleted && (current.Expiry.PayloadRevision != 0 || lastDeletion < current.Revision)
	return changes
}

// Version is the record of a current or noncurrent version, with its label.
type Version struct {
	storageapi.Record
	Label    storageapi.VersionLabel
	HasLabel bool
	// EncryptedSummary is the rest of Meta. It is unique to a write, and stays the same in Move.
	EncryptedSummary []byte
}

// ParseVersion reads the label of record.
func ParseVersion(record storageapi.Record) Version {
	version := Version{Record: record}
	version.Label, version.EncryptedSummary, version.HasLabel = storageapi.SplitVersionLabel(record.Key, record.Meta)
	return version
}

// IsCurrent reports whether the version is at the key of the current one.
func (v *Version) IsCurrent() bool { return len(v.Key) == storageapi.ObjectIDBytes }

// IsSameWrite reports whether the two records have the same ciphertext.
func (v *Version) IsSameWrite(other *Version) bool {
	return len(v.EncryptedSummary) > 0 && bytes.Equal(v.EncryptedSummary, other.EncryptedSummary)
}

// Move returns the noncurrent record of a current version, or the reverse. A version that release 0.5.0 had hidden
// by now, or whose value has expired, stays due, and gateways evaluate the rules for any other again.
func (v *Version) Move(now time.Time) storageapi.Record {
	moved, label := v.Record, v.Label
	if expiresAt := cmp.Or(v.Expiry.ValueAt, v.Expiry.At); !v.Expiry.IsHint && storageapi.HasPassed(expiresAt, now.Unix()) {
		moved.Expiry.At, moved.Expiry.MarkerAt, moved.Expiry.ValueAt = expiresAt, 0, 0
	} else if valueAt := v.Expiry.GetFixedTimes().ValueAt; valueAt != 0 {
		moved.Expiry = storageapi.Expiry{IsHint: v.Expiry.IsHint, At: valueAt, HasNoValue: v.Expiry.HasNoValue, Source: storageapi.SourceFixed}
	} else {
		moved.Expiry = storageapi.Expiry{IsHint: v.Expiry.IsHint, SupersededAt: now.Unix(), NotBefore: v.Expiry.NotBefore}
		if v.Expiry.Source != storageapi.SourceFixed {
			moved.Expiry.Source = v.Expiry.Source
		}
	}
	if v.IsCurrent() {
		moved.Key, label.SupersededAt = storageapi.NewNoncurrentKey(v.Key, label.ID), now.Unix()
	} else {
		moved.Key, moved.Expiry.NotBefore = v.Key[:storageapi.ObjectIDBytes], max(v.Expiry.NotBefore, now.Add(promotionGracePeriod).Unix())
	}
	moved.Meta = append(label.Append(nil), v.EncryptedSummary...)
	return moved
}

// SelectSuccessor returns the one of the noncurrent versions that becomes current when the current one is
// deleted, or nil if all had expired at now. It fails with ErrUnordered if a null version has no sequence.
func SelectSuccessor(versions []*Version, now time.Time) (successor *Version, _ error) {
	versions = slices.DeleteFunc(slices.Clone(versions), func(version *Version) bool {
		return !version.Expiry.IsHint && storageapi.HasPassed(version.Expiry.At, now.Unix())
	})
	for _, version := range versions {
		if version.Label.GetSequence() == 0 && len(versions) > 1 {
			return nil, ErrUnordered
		} else if successor == nil || version.Label.GetSequence() > successor.Label.GetSequence() {
			successor = version
		}
	}
	return successor, nil
}

// omitVersions returns mutations as if clients had deleted the versions deletedIDs right after them. It fails with
// errChanged if no version remains, and with ErrUnordered if the ID of the current one is unknown.
func omitVersions(mutations []storageapi.Mutation, deletedIDs map[storageapi.VersionID]bool, now time.Time) (remaining []storageapi.Mutation, _ error) {
	var versions []*Version
	isCurrentOmitted := false
	for _, put := range mutations {
		version := ParseVersion(storageapi.Record{Key: put.Key, Meta: put.Meta, Value: put.Value, Blobs: put.Blobs, Expiry: put.Expiry, Attributes: put.Attributes})
		switch {
		case put.Operation != storageapi.OperationPut:
			remaining = append(remaining, put)
		case version.IsCurrent() && !version.HasLabel:
			return nil, ErrUnordered
		case deletedIDs[version.Label.ID]:
			isCurrentOmitted = isCurrentOmitted || version.IsCurrent()
		default:
			versions = append(versions, &version)
		}
	}
	if len(versions) == 0 {
		return nil, errChanged
	}
	if isCurrentOmitted {
		if successor, err := SelectSuccessor(versions, now); err != nil {
			return nil, err
		} else if successor != nil {
			successor.Record = successor.Move(now)
		}
	}
	for _, version := range versions {
		remaining = append(remaining, NewPut(&version.Record))
	}
	return remaining, nil
}
