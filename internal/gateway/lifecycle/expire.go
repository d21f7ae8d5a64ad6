package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// OlderVersionsPerPage is small because the first version that remains ends the scan.
const OlderVersionsPerPage = 4

var errRulesChanged = fmt.Errorf("the lifecycle rules have changed: %w", wire.ErrConflict)

// LoadRecord overwrites loaded with the decrypted record at key, which need not exist. If that is due, it expires it first.
func LoadRecord(r *userdata.Request, key envelope.RecordKey, loaded *userdata.Record) error {
	for {
		if err := r.ReadRecord(key, loaded); err != nil || !loaded.Exists() || !MayExpire(r, loaded) {
			return err
		}
		isExpired, err := EvaluateAndExpire(r, loaded)
		if !isExpired && !errors.Is(err, wire.ErrConflict) {
			return err
		}
	}
}

// ExpireWrittenVersion expires a version that was due when it was written, before the response announces that. If
// the rule has been removed, it updates the version's expiration instead. A failure only delays the expiry.
func ExpireWrittenVersion(r *userdata.Request, version *userdata.Record) {
	const timeout = 3 * time.Second
	outer := r.Context
	ctx, cancel := context.WithTimeout(outer, timeout)
	defer cancel()
	r.Context = ctx
	var current userdata.Record
	err := LoadRecord(r, version.Key, &current)
	r.Context = outer
	if isSameVersion := current.VersionID == version.VersionID && current.ModifiedMillis == version.ModifiedMillis; err == nil && isSameVersion && !current.DeleteMarker {
		version.AnnouncedExpiration = current.AnnouncedExpiration
	}
}

// EvaluateAndExpire is expireIfDue for a record that was read with its value. It also sets the record's expiration.
func EvaluateAndExpire(r *userdata.Request, stored *userdata.Record) (isExpired bool, _ error) {
	rules, err := r.LoadExpiryRules()
	if err != nil {
		return false, err
	}
	schedule := evaluateRecord(r, &rules, stored)
	stored.AnnouncedExpiration = describeExpiration(stored, &schedule)
	if stored.Key.Kind == envelope.KindUpload {
		stored.Expiry = schedule.Expiry
	}
	return expireIfDue(r, &rules, stored, &schedule)
}

// expireIfDue commits the expiry of stored if schedule is due. It fails with wire.ErrConflict if the record or
// the rules have changed. After wire.ErrUnavailable the outcome is unknown. It leaves the request's transaction as it is.
func expireIfDue(r *userdata.Request, rules *userdata.ExpiryRules, stored *userdata.Record, schedule *expiry.Schedule) (isExpired bool, _ error) {
	now, err := r.GetExpiryTime(schedule.DueAt)
	if err != nil || !storageapi.HasPassed(schedule.DueAt, now) {
		limitLegacyDeadline(r, &stored.Expiry, schedule, now)
		return false, err
	}
	outer := r.Transaction
	defer func() { r.Transaction = outer }()
	r.Transaction = userdata.Transaction{}
	beginExpiry(r, rules)
	if err := planExpiry(r, rules, stored, schedule); err != nil || len(r.Transaction.Commit.Mutations) == 0 {
		return false, err
	}
	err = commitExpiry(r, rules)
	return err == nil, err
}

// beginExpiry starts a transaction that commitExpiry ends.
func beginExpiry(r *userdata.Request, rules *userdata.ExpiryRules) {
	bucketFlags := r.GetBucketFlags()
	bucketFlags.ConfigRevision = rules.ConfigRevision
	r.Transaction.Begin(r.KeyHandle.StorageID(), bucketFlags)
	r.Transaction.Commit.IsInternal, r.Transaction.Commit.IsDeletion = true, true
}

// isPlainDeletion reports whether the expiry of stored deletes only that record, whatever other records exist.
func isPlainDeletion(rules *userdata.ExpiryRules, stored *userdata.Record, schedule *expiry.Schedule) bool {
	if stored.Key.Kind != envelope.KindCurrent {
		return stored.Key.Kind != envelope.KindUpload
	}
	return rules.Versioning == expiry.VersioningOff && schedule.MarkerAt == 0 && !stored.DeleteMarker
}

// planExpiry adds the expiry of a due record to the transaction. It adds no mutation for a marker that must stay.
func planExpiry(r *userdata.Request, rules *userdata.ExpiryRules, stored *userdata.Record, schedule *expiry.Schedule) error {
	t := &r.Transaction
	t.RequireRevision(stored.Key, stored.Revision)
	switch {
	case isPlainDeletion(rules, stored, schedule):
		t.DeleteRecord(stored.Key)
		return nil
	case stored.Key.Kind == envelope.KindUpload:
		t.DeleteUpload(stored)
		return nil
	}
	markerAt, valueAt := schedule.MarkerAt, schedule.ValueAt
	if markerAt == 0 {
		// The time was fixed before versioning was enabled, or is that of a marker.
		markerAt, valueAt = schedule.At, schedule.At
	}
	if !schedule.HasNoValue && valueAt != markerAt {
		if now, err := r.GetExpiryTime(valueAt); err != nil {
			return err
		} else if !storageapi.HasPassed(valueAt, now) {
			return cmp.Or(planDemotion(r, stored, markerAt), planExpirationMarker(r, stored, markerAt, valueAt))
		}
	}
	switch hasOlder, err := hasOlderVersion(r, rules, stored.Key.Object); {
	case err != nil:
		return err
	case !hasOlder:
		t.Commit.Conditions = append(t.Commit.Conditions, storageapi.Condition{Key: userdata.GetNoncurrentPrefix(stored.Key.Object), Prefix: true})
		t.DeleteRecord(stored.Key)
	case !stored.DeleteMarker:
		return planExpirationMarker(r, stored, markerAt, valueAt)
	}
	return nil
}

// planDemotion adds to the transaction the noncurrent record of the version current.
func planDemotion(r *userdata.Request, current *userdata.Record, supersededAt int64) error {
	demoted := *current
	if current.IsPartial() {
		if err := r.ReadRecord(current.Key, &demoted); err != nil {
			return err
		} else if demoted.Revision != current.Revision {
			return storageapi.ErrConditionFailed
		}
	}
	demoted.Key, demoted.SupersededAt = userdata.GetNoncurrentKey(current.Key.Object, current.VersionID), supersededAt
	return PutScheduledRecord(r, &demoted)
}

// planExpirationMarker replaces current with a delete marker, which goes with the last version below it.
// Its ID follows from markerAt, so that an expiry that a restore or a recovery repeats gives the same one.
func planExpirationMarker(r *userdata.Request, current *userdata.Record, markerAt, valueAt int64) error {
	expiredAt := time.Unix(markerAt, 0)
	marker := userdata.Record{Key: current.Key}
	marker.Name, marker.DeleteMarker, marker.ModifiedMillis = current.Name, true, expiredAt.UnixMilli()
	marker.Sequence = max(current.Sequence+1, uint64(expiredAt.UnixMicro()))
	// With versioning suspended, the marker replaces the null version and so has the null ID.
	if replacesNullVersion := valueAt == markerAt && current.VersionID == (envelope.ID{}); !replacesNullVersion {
		marker.VersionID = userdata.GetSortPrefix(^marker.Sequence)
	}
	marker.Expiry = legacy.ConvertHint(expiry.ConvertToHint(storageapi.Expiry{At: markerAt, Source: storageapi.SourceFixed}, true), r.GetClusterVersion())
	return r.PutRecord(&marker)
}

// hasOlderVersion expires the noncurrent versions of object up to the first that is not due, and reports whether there is one.
func hasOlderVersion(r *userdata.Request, rules *userdata.ExpiryRules, object envelope.ObjectID) (bool, error) {
	for stored, err := range r.ScanRecords(storageapi.Scan{Prefix: userdata.GetNoncurrentPrefix(object), Limit: OlderVersionsPerPage}) {
		isExpired := false
		if err == nil {
			isExpired, err = expireScannedRecord(r, rules, stored)
		}
		if errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrLostInBackup) {
			return true, nil // A restore may bring the version back.
		} else if err != nil || !isExpired {
			return true, err
		}
	}
	return false, nil
}

// expireScannedRecord is expireIfDue for a record of a scan without values. It zeroes the Meta of stored.
func expireScannedRecord(r *userdata.Request, rules *userdata.ExpiryRules, stored *storageapi.Record) (isExpired bool, _ error) {
	defer clear(stored.Meta)
	var version userdata.Record
	schedule, err := EvaluateScannedRecord(r.Context, r, rules, stored, &version)
	if err != nil {
		return false, err
	}
	return expireIfDue(r, rules, &version, &schedule)
}

// commitExpiry commits the transaction of beginExpiry, with the errors of expireIfDue.
func commitExpiry(r *userdata.Request, rules *userdata.ExpiryRules) error {
	commit, usesDefaults := &r.Transaction.Commit, rules.Source == storageapi.SourceDefaultRules
	if r.GetClusterVersion() >= wire.ClusterVersion5 {
		commit.IsExpiry, commit.ChecksDefaults, commit.DefaultsGeneration = true, usesDefaults, rules.DefaultsGeneration
	} else if usesDefaults {
		if err := confirmDefaults(r, rules.DefaultsGeneration); err != nil {
			return err
		}
	}
	err := commitUnderRules(r)
	if errors.Is(err, storageapi.ErrDefaultsDiffer) {
		return cmp.Or(synchronizeDefaults(r, rules.DefaultsGeneration), errRulesChanged)
	}
	return err
}

// commitUnderRules commits the request's transaction. If the config has changed, it caches its flags and returns errRulesChanged.
func commitUnderRules(r *userdata.Request) error {
	_, err := r.Storage.Commit(r.Context, &r.Transaction.Commit)
	if changed, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); isConfigChange {
		_, err = r.DecryptConfig(changed.Current)
		return cmp.Or(err, errRulesChanged)
	}
	return err
}

// PlanMarkerRetention extends a transaction that changes or deletes version. If version is noncurrent and the current
// record is the delete marker of an expiration, it replaces that marker's expiry with the one that the rules give.
// Otherwise the marker would be removed together with the last older version.
func PlanMarkerRetention(r *userdata.Request, version *userdata.Record) error {
	if version.Key.Kind != envelope.KindNoncurrent {
		return nil
	}
	var current userdata.Record
	err := LoadRecord(r, envelope.RecordKey{Object: version.Key.Object}, &current)
	if err != nil || !current.Exists() {
		return err
	}
	retained := current.Expiry
	if retained.IsHint && retained.Source == storageapi.SourceFixed || isLegacyExpirationMarker(&current) {
		err = scheduleRecord(r, &current)
		retained = current.Expiry
	} else if !clearLegacyMarkerTime(r, &current, &retained) {
		return nil
	}
	t := &r.Transaction
	t.RequireRevision(current.Key, current.Revision)
	t.AddMutation(storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: t.EncodeKey(current.Key), Expiry: retained})
	return err
}
