package gateway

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
)

// olderVersionsPerPage is small because the first version that remains ends the scan.
const olderVersionsPerPage = 4

var errRulesChanged = fmt.Errorf("the lifecycle rules have changed: %w", wire.ErrConflict)

// loadRecord reads and decrypts the record at key, which need not exist. If it is due, it expires it first.
func (r *userRequest) loadRecord(key envelope.RecordKey) (record, error) {
	for {
		loaded, err := r.readRecord(key)
		if err != nil || !loaded.exists() || !r.mayExpire(&loaded) {
			return loaded, err
		}
		isExpired, err := r.evaluateAndExpire(&loaded)
		if !isExpired && !errors.Is(err, wire.ErrConflict) {
			return loaded, err
		}
	}
}

// expireWrittenVersion expires a version that was due when it was written, before the response announces that. If
// the rule has been removed, it updates the version's expiration instead. A failure only delays the expiry.
func (r *userRequest) expireWrittenVersion(version *record) {
	const timeout = 3 * time.Second
	outer := r.ctx
	ctx, cancel := context.WithTimeout(outer, timeout)
	defer cancel()
	r.ctx = ctx
	current, err := r.loadRecord(version.key)
	r.ctx = outer
	if isSameVersion := current.VersionID == version.VersionID && current.ModifiedMillis == version.ModifiedMillis; err == nil && isSameVersion && !current.DeleteMarker {
		version.expiration = current.expiration
	}
}

// evaluateAndExpire is expireIfDue for a record that was read completely. It also sets the record's expiration.
func (r *userRequest) evaluateAndExpire(stored *record) (isExpired bool, _ error) {
	rules, err := r.loadExpiryRules()
	if err != nil {
		return false, err
	}
	schedule := r.evaluateRecord(&rules, stored)
	stored.expiration = describeExpiration(stored, &schedule)
	return r.expireIfDue(&rules, stored, &schedule)
}

// expireIfDue commits the expiry of stored if schedule is due. It fails with wire.ErrConflict if the record or
// the rules have changed. After wire.ErrUnavailable the outcome is unknown. It leaves the request's transaction as it is.
func (r *userRequest) expireIfDue(rules *expiryRules, stored *record, schedule *expiry.Schedule) (isExpired bool, _ error) {
	now, err := r.getExpiryTime(schedule.DueAt)
	if err != nil || !storageapi.HasPassed(schedule.DueAt, now) {
		r.limitLegacyDeadline(&stored.expiry, schedule, now)
		return false, err
	}
	outer := r.transaction
	defer func() { r.transaction = outer }()
	r.transaction = transaction{}
	r.beginExpiry(rules)
	if err := r.planExpiry(rules, stored, schedule); err != nil || len(r.transaction.commit.Mutations) == 0 {
		return false, err
	}
	err = r.commitExpiry(rules)
	// A full disk must not fail reads, so the version stays until its marker has room. One that release 0.5.0 has hidden cannot.
	if errors.Is(err, wire.ErrDiskFull) && !rules.legacy.AppliesTo(&stored.expiry) {
		return false, nil
	}
	return err == nil, err
}

// beginExpiry starts a transaction that commitExpiry ends.
func (r *userRequest) beginExpiry(rules *expiryRules) {
	bucketFlags := r.getBucketFlags()
	bucketFlags.configRevision = rules.configRevision
	r.transaction.begin(r.keyHandle.StorageID(), bucketFlags)
	r.transaction.commit.IsInternal, r.transaction.commit.IsDeletion = true, true
}

// isPlainDeletion reports whether the expiry of stored deletes only that record, whatever other records exist.
func isPlainDeletion(rules *expiryRules, stored *record, schedule *expiry.Schedule) bool {
	if stored.key.Kind != envelope.KindCurrent {
		return stored.key.Kind != envelope.KindUpload
	}
	return rules.Versioning == expiry.VersioningOff && schedule.MarkerAt == 0 && !stored.DeleteMarker
}

// planExpiry adds the expiry of a due record to the transaction. It adds no mutation for a marker that must stay.
func (r *userRequest) planExpiry(rules *expiryRules, stored *record, schedule *expiry.Schedule) error {
	t := &r.transaction
	t.requireRevision(stored.key, stored.revision)
	switch {
	case isPlainDeletion(rules, stored, schedule):
		t.deleteRecord(stored.key)
		return nil
	case stored.key.Kind == envelope.KindUpload:
		t.deleteUpload(stored)
		return nil
	}
	markerAt, valueAt := schedule.MarkerAt, schedule.ValueAt
	if markerAt == 0 {
		// The time was fixed before versioning was enabled, or is that of a marker.
		markerAt, valueAt = schedule.At, schedule.At
	}
	if !schedule.HasNoValue && valueAt != markerAt {
		if now, err := r.getExpiryTime(valueAt); err != nil {
			return err
		} else if !storageapi.HasPassed(valueAt, now) {
			return cmp.Or(r.planDemotion(stored, markerAt), r.planExpirationMarker(stored, markerAt, valueAt))
		}
	}
	switch hasOlder, err := r.hasOlderVersion(rules, stored.key.Object); {
	case err != nil:
		return err
	case !hasOlder:
		t.commit.Conditions = append(t.commit.Conditions, storageapi.Condition{Key: getNoncurrentPrefix(stored.key.Object), Prefix: true})
		t.deleteRecord(stored.key)
	case !stored.DeleteMarker:
		return r.planExpirationMarker(stored, markerAt, valueAt)
	}
	return nil
}

// planDemotion adds to the transaction the noncurrent record of the version current.
func (r *userRequest) planDemotion(current *record, supersededAt int64) (err error) {
	demoted := *current
	if current.isSummaryOnly {
		if demoted, err = r.readRecord(current.key); err != nil {
			return err
		} else if demoted.revision != current.revision {
			return storageapi.ErrConditionFailed
		}
	}
	demoted.key, demoted.SupersededAt = getNoncurrentKey(current.key.Object, current.VersionID), supersededAt
	return r.putScheduledRecord(&demoted)
}

// planExpirationMarker replaces current with a delete marker, which goes with the last version below it.
// Its ID follows from markerAt, so that an expiry that a restore or a recovery repeats gives the same one.
func (r *userRequest) planExpirationMarker(current *record, markerAt, valueAt int64) error {
	expiredAt := time.Unix(markerAt, 0)
	marker := record{key: current.key}
	marker.Name, marker.DeleteMarker, marker.ModifiedMillis = current.Name, true, expiredAt.UnixMilli()
	marker.Sequence = max(current.Sequence+1, uint64(expiredAt.UnixMicro()))
	// With versioning suspended the marker takes the place of the null version.
	if replacesNullVersion := valueAt == markerAt && current.VersionID == (envelope.ID{}); !replacesNullVersion {
		marker.VersionID = getSortPrefix(^marker.Sequence)
	}
	if r.getClusterVersion() >= wire.ClusterVersion5 {
		marker.expiry = expiry.ConvertToHint(storageapi.Expiry{At: markerAt, Source: storageapi.SourceFixed}, true)
	}
	return r.putRecord(&marker)
}

// hasOlderVersion expires the noncurrent versions of object up to the first that is not due, and reports whether there is one.
func (r *userRequest) hasOlderVersion(rules *expiryRules, object envelope.ObjectID) (bool, error) {
	for stored, err := range r.scanRecords(storageapi.Scan{Prefix: getNoncurrentPrefix(object), Limit: olderVersionsPerPage}) {
		isExpired := false
		if err == nil {
			isExpired, err = r.expireScannedRecord(rules, stored)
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
func (r *userRequest) expireScannedRecord(rules *expiryRules, stored *storageapi.Record) (isExpired bool, _ error) {
	defer clear(stored.Meta)
	version, schedule, err := r.evaluateScannedRecord(r.ctx, rules, stored)
	if err != nil {
		return false, err
	}
	return r.expireIfDue(rules, &version, &schedule)
}

// commitExpiry commits the transaction of beginExpiry, with the errors of expireIfDue.
func (r *userRequest) commitExpiry(rules *expiryRules) error {
	commit, usesDefaults := &r.transaction.commit, rules.Source == storageapi.SourceDefaultRules
	if r.getClusterVersion() >= wire.ClusterVersion5 {
		commit.IsExpiry, commit.ChecksDefaults, commit.DefaultsGeneration = true, usesDefaults, rules.DefaultsGeneration
	} else if usesDefaults {
		if err := r.confirmDefaults(rules.DefaultsGeneration); err != nil {
			return err
		}
	}
	err := r.commitUnderRules()
	if errors.Is(err, storageapi.ErrDefaultsDiffer) {
		return cmp.Or(r.synchronizeDefaults(rules.DefaultsGeneration), errRulesChanged)
	}
	return err
}

// commitUnderRules commits the request's transaction. If the config has changed, it caches its flags and returns errRulesChanged.
func (r *userRequest) commitUnderRules() error {
	_, err := r.storage.Commit(r.ctx, &r.transaction.commit)
	if changed, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); isConfigChange {
		_, err = r.decryptConfig(changed.Current)
		return cmp.Or(err, errRulesChanged)
	}
	return err
}

// planMarkerRetention adds to a transaction that changes or deletes version, if that is noncurrent, what keeps
// its delete marker for as long as the rules do. Without it, the marker of an expiration would go with the last version.
func (r *userRequest) planMarkerRetention(version *record) error {
	if version.key.Kind != envelope.KindNoncurrent {
		return nil
	}
	current, err := r.loadRecord(envelope.RecordKey{Object: version.key.Object})
	if err != nil || !current.exists() {
		return err
	}
	retained := current.expiry
	if retained.IsHint && retained.Source == storageapi.SourceFixed {
		err = r.scheduleRecord(&current)
		retained = current.expiry
	} else if !r.clearLegacyMarkerTime(&current, &retained) {
		return nil
	}
	t := &r.transaction
	t.requireRevision(current.key, current.revision)
	t.addMutation(storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: t.encodeKey(current.key), Expiry: retained})
	return err
}
