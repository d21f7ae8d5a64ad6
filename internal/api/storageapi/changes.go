package storageapi

import (
	"cmp"
	"slices"
)

// This file defines, for every kind of restore, whether a client has changed an object: a commit
// without Commit.IsInternal has written or deleted one of its versions.

// The byte after the object ID in a record key. The key of the current version is only the ID.
const (
	noncurrentKeyKind = 'v'
	uploadKeyKind     = 'u'
	partKeyKind       = 'p'
)

// IsUploadKey reports whether key is that of a multipart upload or of a part. Every other record is a version.
func IsUploadKey(key []byte) bool { return GetUploadID(key) != nil }

// GetUploadID returns the ID of the multipart upload to which key belongs, or nil.
func GetUploadID(key []byte) []byte {
	const start, end = ObjectIDBytes + 1, ObjectIDBytes + 1 + 16
	if len(key) < end || IsRetainedKey(key) || (key[ObjectIDBytes] != uploadKeyKind && key[ObjectIDBytes] != partKeyKind) {
		return nil
	}
	return key[start:end]
}

// IsHeadKey reports whether key is that of a current version or of a multipart upload, as opposed
// to a noncurrent version or a part.
func IsHeadKey(key []byte) bool {
	return len(key) == ObjectIDBytes || IsUploadKey(key) && key[ObjectIDBytes] == uploadKeyKind
}

// NewNoncurrentPrefix returns the prefix of the keys of an object's noncurrent versions.
func NewNoncurrentPrefix(objectID []byte) []byte {
	return append(slices.Clip(objectID), noncurrentKeyKind)
}

// The values of Expiry.PayloadRevision for contents that no client has written in the partition's
// incarnation. No command has such a revision.
const (
	// InitialRevision marks a record that is, or was derived from, part of the incarnation's first contents.
	InitialRevision = iota + 1
	// RestoredRevision marks a record that a later restore has added.
	RestoredRevision
	// StagedRevision marks a result of OperationStage.
	StagedRevision
	// MergedRevision marks a change that repeats one of a returned replica. It needs wire.ClusterVersion5.
	MergedRevision

	// recoveredRevisionFlag marks such a change by releases up to 0.5.0.
	recoveredRevisionFlag = 1 << 62
)

// IsStaged reports whether the record is a result of OperationStage, and not one that a hold keeps.
func (e *Expiry) IsStaged() bool { return e.PayloadRevision == StagedRevision }

// GetChangeRevision returns the revision at which a client last wrote or deleted the record. If
// none has, its entry index is zero.
func (r *Record) GetChangeRevision() Revision {
	if r.Expiry.PayloadRevision&recoveredRevisionFlag != 0 {
		return RestoredRevision
	}
	return cmp.Or(Revision(r.Expiry.PayloadRevision), r.Revision)
}

// IsChangedAfter reports whether a client has written or deleted the record in an entry after index.
func (r *Record) IsChangedAfter(index uint64) bool {
	return GetEntryIndex(r.GetChangeRevision()) > index
}

// NewUnchangedCondition returns the condition that no version of the object has been written after the entry at
// index, and that no commit without such a condition has deleted one. It also notices the deletion of an absent
// object, and may fail for that of another one. It needs wire.ClusterVersion4, and a partition that was
// re-created or recovered or has applied CommandRecordDeletions.
func NewUnchangedCondition(objectID []byte, index uint64) Condition {
	return Condition{Key: objectID, Prefix: true, Revision: NewRevision(index, MaxBatchCommands-1)}
}

// IsNoDeletion reports whether the condition is a result of NewUnchangedCondition, or its predecessor
// in the logs of release 0.4.0, which concerns only deletions.
func (c Condition) IsNoDeletion() bool {
	return len(c.Key) == ObjectIDBytes && c.Prefix && c.Revision != 0
}

// IsUnchanged reports whether the condition is a result of NewUnchangedCondition.
func (c Condition) IsUnchanged() bool { return c.IsNoDeletion() && c.Revision%MaxBatchCommands != 0 }
