package gateway

import (
	"cmp"
	"errors"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// An object's newest version is in its current record, and every other version in
// a noncurrent record. A commit that moves a version between the two is
// conditional on the revisions of both.

// findVersion returns the version versionID of object, or its current version if
// versionID is empty.
func (r *userRequest) findVersion(object envelope.ObjectID, versionID string) (record, error) {
	current, err := r.loadRecord(envelope.RecordKey{Object: object})
	if err != nil {
		return record{}, err
	}
	if versionID == "" {
		if !current.exists() {
			return record{}, model.ErrNoSuchKey
		}
		return current, nil
	}
	id, err := parseVersionID(versionID)
	if err != nil {
		return record{}, err
	}
	// The version may move between the two reads. It did not if the current
	// record is unchanged afterwards.
	for checkedRevision := storageapi.AnyRevision; current.revision != checkedRevision; {
		if current.exists() && current.VersionID == id {
			return current, nil
		}
		noncurrent, err := r.loadRecord(getNoncurrentKey(object, id))
		if err != nil || noncurrent.exists() {
			return noncurrent, err
		}
		checkedRevision = current.revision
		if current, err = r.loadRecord(current.key); err != nil {
			return record{}, err
		}
	}
	return record{}, model.ErrNoSuchVersion
}

func (r *record) checkCondition(condition *model.Condition) error {
	return condition.Check(&model.ObjectInfo{
		Digest: model.Digest{ETag: r.ETag}, Size: r.Size, LastModified: r.getLastModified(), Revision: r.revision,
	})
}

func getNoncurrentKey(object envelope.ObjectID, id envelope.ID) envelope.RecordKey {
	return envelope.RecordKey{Object: object, Kind: envelope.KindNoncurrent, ID: id}
}

func getNoncurrentPrefix(object envelope.ObjectID) []byte {
	return getNoncurrentKey(object, envelope.ID{}).AppendPrefix(nil)
}

// newLabel returns the label of a version that is written under bucketFlags.
func (r *record) newLabel(bucketFlags cachedBucketFlags) storageapi.VersionLabel {
	label := storageapi.VersionLabel{
		ID: storageapi.VersionID(r.VersionID), TagChangeCount: r.tagChangeCount, IsBoundToNoncurrentKey: r.key.Kind == envelope.KindNoncurrent,
	}
	if label.ID.IsNull() && bucketFlags.isVersioned() {
		// Sequences count microseconds, so a version from before versioning sorts first.
		label.NullSequence = cmp.Or(r.Sequence, uint64(r.ModifiedMillis))
	}
	return label
}

// checkCurrentVersion checks condition and makes the transaction conditional on
// the version that it returns. It reads nothing, and returns no version, if
// neither condition nor the bucket's versioning needs it.
func (r *userRequest) checkCurrentVersion(object envelope.ObjectID, condition model.Condition) (record, error) {
	if condition.IsZero() && !r.transaction.bucketFlags.isVersioned() {
		return record{}, nil
	}
	current, err := r.loadRecord(envelope.RecordKey{Object: object})
	if err != nil {
		return record{}, err
	}
	r.transaction.requireRevision(current.key, current.revision)
	return current, current.checkCondition(&condition)
}

// planNewVersion adds to the transaction what makes version the current one. It
// assigns the version's ID, sequence and time.
func (r *userRequest) planNewVersion(version *record, condition model.Condition) error {
	previous, err := r.checkCurrentVersion(version.key.Object, condition)
	if err != nil {
		return err
	}
	now, bucketFlags := r.getWriteTime(), r.transaction.bucketFlags
	version.ModifiedMillis, version.VersionID = now.UnixMilli(), envelope.ID{}
	version.attributes = storageapi.WriteAttributes{ModifiedMillis: storageapi.CommitTime}
	if !bucketFlags.isVersioned() {
		return r.putScheduledRecord(version)
	}
	version.Sequence = max(previous.Sequence+1, uint64(now.UnixMicro()))
	if bucketFlags.hasFlag(flagVersioningEnabled) {
		version.chooseVersionID(previous.Sequence)
	} else {
		r.transaction.deleteRecord(getNoncurrentKey(version.key.Object, envelope.ID{}))
	}
	if !previous.exists() || previous.VersionID == version.VersionID {
		return r.putScheduledRecord(version)
	}
	previous.key, previous.SupersededAt = getNoncurrentKey(previous.key.Object, previous.VersionID), now.Unix()
	if err := r.putScheduledRecord(&previous); err != nil {
		return err
	}
	return r.putScheduledRecord(version)
}

// putScheduledRecord is putRecord for a version, which gets its hint first.
func (r *userRequest) putScheduledRecord(version *record) error {
	if err := r.scheduleRecord(version); err != nil {
		return err
	}
	return r.putRecord(version)
}

// planVersionDeletion adds to the transaction the removal of one version, which it returns.
func (r *userRequest) planVersionDeletion(object envelope.ObjectID, versionID string, condition model.Condition) (record, error) {
	version, err := r.findVersion(object, versionID)
	if errors.Is(err, model.ErrNoSuchVersion) {
		return r.planAbsentVersionDeletion(object, versionID, condition)
	} else if err != nil {
		return record{}, err
	}
	if err := version.checkCondition(&condition); err != nil {
		return version, err
	}
	r.transaction.requireRevision(version.key, version.revision)
	var successor record
	if version.key.Kind == envelope.KindCurrent {
		// The tombstone tells a restore, or the merge of a returned replica, which version was deleted.
		r.transaction.deleteRecord(getNoncurrentKey(object, version.VersionID))
		if successor, err = r.findNewestNoncurrent(object); err != nil {
			return record{}, err
		}
	}
	if !successor.exists() {
		r.transaction.deleteRecord(version.key)
		return version, r.planMarkerRetention(&version)
	}
	r.transaction.requireRevision(successor.key, successor.revision)
	r.transaction.deleteRecord(successor.key)
	successor.key, successor.SupersededAt = version.key, 0
	// A version that is overdue gets a day, or restoring it would have no effect.
	if !successor.DeleteMarker {
		successor.expiry.NotBefore = max(successor.expiry.NotBefore, r.getWriteTime().Unix()+expiry.SecondsPerDay)
	}
	return version, r.putScheduledRecord(&successor)
}

// planAbsentVersionDeletion leaves a tombstone, so that neither a running restore nor a returned
// replica brings the version back.
func (r *userRequest) planAbsentVersionDeletion(object envelope.ObjectID, versionID string, condition model.Condition) (version record, err error) {
	if version.VersionID, err = parseVersionID(versionID); err != nil {
		return record{}, err
	} else if storageapi.VersionID(version.VersionID) == export.OverwriteMarkerID {
		return version, version.checkCondition(&condition) // No version has this ID.
	}
	current, err := r.loadRecord(envelope.RecordKey{Object: object})
	if err != nil {
		return record{}, err
	}
	if current.exists() && current.VersionID == version.VersionID {
		return record{}, storageapi.ErrConditionFailed // It has just been restored.
	}
	r.transaction.requireRevision(envelope.RecordKey{Object: object}, current.revision)
	r.transaction.deleteRecord(getNoncurrentKey(object, version.VersionID))
	return version, version.checkCondition(&condition)
}

// findNewestNoncurrent relies on the order of the record keys: the null version,
// then all others newest first.
func (r *userRequest) findNewestNoncurrent(object envelope.ObjectID) (newest record, err error) {
	for stored, err := range r.scanRecords(storageapi.Scan{Prefix: getNoncurrentPrefix(object), Limit: olderVersionsPerPage, IncludeValues: true}) {
		if err != nil {
			return record{}, err
		}
		candidate, err := r.decryptRecord(stored)
		isExpired := false
		if err == nil && r.mayExpire(&candidate) {
			isExpired, err = r.evaluateAndExpire(&candidate)
		}
		if err != nil {
			return record{}, err
		} else if isExpired {
			continue
		}
		if candidate.Sequence >= newest.Sequence {
			newest = candidate
		}
		if candidate.VersionID != (envelope.ID{}) {
			break
		}
	}
	return newest, nil
}
