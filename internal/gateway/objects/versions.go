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

// FindVersion overwrites version with the version versionID of object, or with its current version if
// versionID is empty. After an error, version is zero.
func FindVersion(r *userdata.Request, object envelope.ObjectID, versionID string, version *userdata.Record) error {
	err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object}, version)
	switch {
	case err != nil:
	case versionID != "":
		err = findNamedVersion(r, versionID, version)
	case !version.Exists():
		err = model.ErrNoSuchKey
	}
	if err != nil {
		*version = userdata.Record{}
	}
	return err
}

// findNamedVersion replaces version, which is an object's current record, with the object's version versionID.
func findNamedVersion(r *userdata.Request, versionID string, version *userdata.Record) error {
	id, err := parseVersionID(versionID)
	if err != nil {
		return err
	}
	// The version may move between the two reads. It did not if the current
	// record is unchanged afterwards.
	currentKey := version.Key
	for checkedRevision := storageapi.AnyRevision; version.Revision != checkedRevision; {
		if version.Exists() && version.VersionID == id {
			return nil
		}
		checkedRevision = version.Revision
		if err := lifecycle.LoadRecord(r, userdata.GetNoncurrentKey(currentKey.Object, id), version); err != nil || version.Exists() {
			return err
		}
		if err := lifecycle.LoadRecord(r, currentKey, version); err != nil {
			return err
		}
	}
	return model.ErrNoSuchVersion
}

func checkCondition(r *userdata.Record, condition *model.Condition) error {
	return condition.Check(&model.ObjectInfo{
		Digest: model.Digest{ETag: r.ETag}, Size: r.Size, LastModified: r.GetLastModified(), Revision: r.Revision,
		EarlierDates: model.DateRange(r.Attributes.EarlierDates),
	})
}

// checkCurrentVersion reads the current record of object into current, checks condition, and makes the transaction
// conditional on that record. It does nothing if neither condition nor the bucket's versioning needs the record.
func checkCurrentVersion(r *userdata.Request, object envelope.ObjectID, condition *model.Condition, current *userdata.Record) error {
	if condition.IsZero() && !r.Transaction.BucketFlags.IsVersioned() {
		return nil
	}
	if err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object}, current); err != nil {
		return err
	}
	r.Transaction.RequireRevision(current.Key, current.Revision)
	return checkCondition(current, condition)
}

// planNewVersion adds to the transaction what makes version the current one. It
// assigns the version's ID, sequence and time.
func planNewVersion(r *userdata.Request, version *userdata.Record, condition *model.Condition) error {
	var previous userdata.Record
	if err := checkCurrentVersion(r, version.Key.Object, condition, &previous); err != nil {
		return err
	}
	return planSuccessor(r, version, &previous)
}

// planSuccessor is planNewVersion for a caller that has read previous, and requires its revision. It modifies previous.
func planSuccessor(r *userdata.Request, version, previous *userdata.Record) error {
	now, bucketFlags := r.GetWriteTime(), r.Transaction.BucketFlags
	version.ModifiedMillis, version.VersionID = now.UnixMilli(), envelope.ID{}
	version.Attributes = storageapi.WriteAttributes{ModifiedMillis: chooseModifiedMillis(previous, now, r.GetClusterVersion())}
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
	if err := lifecycle.PutScheduledRecord(r, previous); err != nil {
		return err
	}
	return lifecycle.PutScheduledRecord(r, version)
}

// planVersionDeletion adds to the transaction the removal of one version, which it returns.
func planVersionDeletion(r *userdata.Request, object envelope.ObjectID, versionID string, condition *model.Condition) (userdata.Record, error) {
	var version userdata.Record
	err := FindVersion(r, object, versionID, &version)
	if errors.Is(err, model.ErrNoSuchVersion) {
		return planAbsentVersionDeletion(r, object, versionID, condition)
	} else if err != nil {
		return userdata.Record{}, err
	}
	if err := checkCondition(&version, condition); err != nil {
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
	return version, planPromotion(r, &successor)
}

// planPromotion adds to the transaction what makes the noncurrent version successor replace the current record. It modifies successor.
func planPromotion(r *userdata.Request, successor *userdata.Record) error {
	r.Transaction.RequireRevision(successor.Key, successor.Revision)
	r.Transaction.DeleteRecord(successor.Key)
	successor.Key, successor.SupersededAt = envelope.RecordKey{Object: successor.Key.Object}, 0
	// The successor stays for at least a day. If it were already due, making it current would only expire it.
	if !successor.DeleteMarker {
		successor.Expiry.NotBefore = max(successor.Expiry.NotBefore, r.GetWriteTime().Unix()+expiry.SecondsPerDay)
	}
	return lifecycle.PutScheduledRecord(r, successor)
}

// ReplaceDamagedVersion makes the newest noncurrent version of object replace its current record, which it does not decrypt. It changes
// nothing if there is no such version, and fails with wire.ErrConflict if the record no longer has revision. It is no change of a client.
func ReplaceDamagedVersion(r *userdata.Request, object envelope.ObjectID, revision storageapi.Revision) (isReplaced bool, _ error) {
	successor, err := findNewestNoncurrent(r, object)
	if err != nil || !successor.Exists() {
		return false, err
	}
	// The successor's expiry follows the rules, so the commit depends on the config.
	if _, err := r.LoadConfig(); err != nil {
		return false, err
	}
	transaction := &r.Transaction
	transaction.Begin(r.KeyHandle.StorageID(), r.GetBucketFlags())
	transaction.Commit.IsInternal, transaction.Commit.IsDeletion = true, true
	transaction.RequireRevision(envelope.RecordKey{Object: object}, revision)
	if err = planPromotion(r, &successor); err == nil {
		_, err = r.Storage.Commit(r.Context, &transaction.Commit)
	}
	return err == nil, err
}

// planAbsentVersionDeletion leaves a tombstone, so that neither a running restore nor a returned
// replica brings the version back.
func planAbsentVersionDeletion(r *userdata.Request, object envelope.ObjectID, versionID string, condition *model.Condition) (version userdata.Record, err error) {
	if version.VersionID, err = parseVersionID(versionID); err != nil {
		return userdata.Record{}, err
	} else if storageapi.VersionID(version.VersionID) == export.OverwriteMarkerID {
		return version, checkCondition(&version, condition) // No version has this ID.
	}
	var current userdata.Record
	if err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object}, &current); err != nil {
		return userdata.Record{}, err
	}
	if current.Exists() && current.VersionID == version.VersionID {
		return userdata.Record{}, storageapi.ErrConditionFailed // It has just been restored.
	}
	r.Transaction.RequireRevision(envelope.RecordKey{Object: object}, current.Revision)
	r.Transaction.DeleteRecord(userdata.GetNoncurrentKey(object, version.VersionID))
	return version, checkCondition(&version, condition)
}

// findNewestNoncurrent relies on the order of the record keys: the null version,
// then all others newest first.
func findNewestNoncurrent(r *userdata.Request, object envelope.ObjectID) (newest userdata.Record, err error) {
	for stored, err := range r.ScanRecords(storageapi.Scan{Prefix: userdata.GetNoncurrentPrefix(object), Limit: lifecycle.OlderVersionsPerPage, IncludeValues: true}) {
		if err != nil {
			return userdata.Record{}, err
		}
		var candidate userdata.Record
		err = r.DecryptCompleteRecord(stored, &candidate)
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
