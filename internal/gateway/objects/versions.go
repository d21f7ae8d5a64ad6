package objects

import (
	"errors"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// An object's newest version is in its current record, and every other version in
// a noncurrent record. A commit that moves a version between the two is
// conditional on the revisions of both.

// FindVersion returns the version versionID of object, or its current version if
// versionID is empty.
func FindVersion(r *userdata.Request, object envelope.ObjectID, versionID string) (userdata.Record, error) {
	current, err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object})
	if err != nil {
		return userdata.Record{}, err
	}
	if versionID == "" {
		if !current.Exists() {
			return userdata.Record{}, model.ErrNoSuchKey
		}
		return current, nil
	}
	id, err := parseVersionID(versionID)
	if err != nil {
		return userdata.Record{}, err
	}
	// The version may move between the two reads. It did not if the current
	// record is unchanged afterwards.
	for checkedRevision := storageapi.AnyRevision; current.Revision != checkedRevision; {
		if current.Exists() && current.VersionID == id {
			return current, nil
		}
		noncurrent, err := lifecycle.LoadRecord(r, userdata.GetNoncurrentKey(object, id))
		if err != nil || noncurrent.Exists() {
			return noncurrent, err
		}
		checkedRevision = current.Revision
		if current, err = lifecycle.LoadRecord(r, current.Key); err != nil {
			return userdata.Record{}, err
		}
	}
	return userdata.Record{}, model.ErrNoSuchVersion
}

func checkCondition(r *userdata.Record, condition *model.Condition) error {
	return condition.Check(&model.ObjectInfo{
		Digest: model.Digest{ETag: r.ETag}, Size: r.Size, LastModified: r.GetLastModified(), Revision: r.Revision,
		EarlierDates: model.DateRange(r.Attributes.EarlierDates),
	})
}

// checkCurrentVersion checks condition and makes the transaction conditional on
// the version that it returns. It reads nothing, and returns no version, if
// neither condition nor the bucket's versioning needs it.
func checkCurrentVersion(r *userdata.Request, object envelope.ObjectID, condition model.Condition) (userdata.Record, error) {
	if condition.IsZero() && !r.Transaction.BucketFlags.IsVersioned() {
		return userdata.Record{}, nil
	}
	current, err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object})
	if err != nil {
		return userdata.Record{}, err
	}
	r.Transaction.RequireRevision(current.Key, current.Revision)
	return current, checkCondition(&current, &condition)
}

// planNewVersion adds to the transaction what makes version the current one. It
// assigns the version's ID, sequence and time.
func planNewVersion(r *userdata.Request, version *userdata.Record, condition model.Condition) error {
	previous, err := checkCurrentVersion(r, version.Key.Object, condition)
	if err != nil {
		return err
	}
	now, bucketFlags := r.GetWriteTime(), r.Transaction.BucketFlags
	version.ModifiedMillis, version.VersionID = now.UnixMilli(), envelope.ID{}
	version.Attributes = storageapi.WriteAttributes{ModifiedMillis: chooseModifiedMillis(&previous, now, r.GetClusterVersion())}
	if !bucketFlags.IsVersioned() {
		return lifecycle.PutScheduledRecord(r, version)
	}
	version.Sequence = max(previous.Sequence+1, uint64(now.UnixMicro()))
	if bucketFlags.HasFlag(userdata.FlagVersioningEnabled) {
		chooseVersionID(version, previous.Sequence)
	} else {
		r.Transaction.DeleteRecord(userdata.GetNoncurrentKey(version.Key.Object, envelope.ID{}))
	}
	if !previous.Exists() || previous.VersionID == version.VersionID {
		return lifecycle.PutScheduledRecord(r, version)
	}
	previous.Key, previous.SupersededAt = userdata.GetNoncurrentKey(previous.Key.Object, previous.VersionID), now.Unix()
	if err := lifecycle.PutScheduledRecord(r, &previous); err != nil {
		return err
	}
	return lifecycle.PutScheduledRecord(r, version)
}

// planVersionDeletion adds to the transaction the removal of one version, which it returns.
func planVersionDeletion(r *userdata.Request, object envelope.ObjectID, versionID string, condition model.Condition) (userdata.Record, error) {
	version, err := FindVersion(r, object, versionID)
	if errors.Is(err, model.ErrNoSuchVersion) {
		return planAbsentVersionDeletion(r, object, versionID, condition)
	} else if err != nil {
		return userdata.Record{}, err
	}
	if err := checkCondition(&version, &condition); err != nil {
		return version, err
	}
	r.Transaction.RequireRevision(version.Key, version.Revision)
	var successor userdata.Record
	if version.Key.Kind == envelope.KindCurrent {
		// The tombstone tells a restore, or the merge of a returned replica, which version was deleted.
		r.Transaction.DeleteRecord(userdata.GetNoncurrentKey(object, version.VersionID))
		if successor, err = findNewestNoncurrent(r, object); err != nil {
			return userdata.Record{}, err
		}
	}
	if !successor.Exists() {
		r.Transaction.DeleteRecord(version.Key)
		return version, lifecycle.PlanMarkerRetention(r, &version)
	}
	r.Transaction.RequireRevision(successor.Key, successor.Revision)
	r.Transaction.DeleteRecord(successor.Key)
	successor.Key, successor.SupersededAt = version.Key, 0
	// The successor stays for at least a day. If it were already due, making it current would only expire it.
	if !successor.DeleteMarker {
		successor.Expiry.NotBefore = max(successor.Expiry.NotBefore, r.GetWriteTime().Unix()+expiry.SecondsPerDay)
	}
	return version, lifecycle.PutScheduledRecord(r, &successor)
}

// planAbsentVersionDeletion leaves a tombstone, so that neither a running restore nor a returned
// replica brings the version back.
func planAbsentVersionDeletion(r *userdata.Request, object envelope.ObjectID, versionID string, condition model.Condition) (version userdata.Record, err error) {
	if version.VersionID, err = parseVersionID(versionID); err != nil {
		return userdata.Record{}, err
	} else if storageapi.VersionID(version.VersionID) == export.OverwriteMarkerID {
		return version, checkCondition(&version, &condition) // No version has this ID.
	}
	current, err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object})
	if err != nil {
		return userdata.Record{}, err
	}
	if current.Exists() && current.VersionID == version.VersionID {
		return userdata.Record{}, storageapi.ErrConditionFailed // It has just been restored.
	}
	r.Transaction.RequireRevision(envelope.RecordKey{Object: object}, current.Revision)
	r.Transaction.DeleteRecord(userdata.GetNoncurrentKey(object, version.VersionID))
	return version, checkCondition(&version, &condition)
}

// findNewestNoncurrent relies on the order of the record keys: the null version,
// then all others newest first.
func findNewestNoncurrent(r *userdata.Request, object envelope.ObjectID) (newest userdata.Record, err error) {
	for stored, err := range r.ScanRecords(storageapi.Scan{Prefix: userdata.GetNoncurrentPrefix(object), Limit: lifecycle.OlderVersionsPerPage, IncludeValues: true}) {
		if err != nil {
			return userdata.Record{}, err
		}
		candidate, err := r.DecryptRecord(stored)
		isExpired := false
		if err == nil && lifecycle.MayExpire(r, &candidate) {
			isExpired, err = lifecycle.EvaluateAndExpire(r, &candidate)
		}
		if err != nil {
			return userdata.Record{}, err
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
