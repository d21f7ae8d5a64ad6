package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// The current rules of a bucket decide expiry:
//  1. A write stores the times that the rules give, and the generation of those rules.
//  2. After a change of the rules, a read evaluates again each time that had not passed before it.
//  3. Storage nodes do not act on such a time until rescheduleBucket has stored that result.

// maxCachedRuleCount bounds the memory of one slot of the rule cache.
const maxCachedRuleCount = 8

// ruleCache spares the requests for a bucket with rules of its own a read of its config.
// It is direct-mapped.
type ruleCache [1 << 16]atomic.Pointer[bucketRules]

type bucketRules struct {
	user     wire.StorageID
	policy   bucketPolicy
	rules    []s3api.LifecycleRule
	history  storageapi.RuleHistory
	replaced replacedSettings
}

// loadExpiryRules returns rules at least as new as the cached policy. If they are newer than
// the policy of the request's transaction, storage refuses the commit.
func (r *userRequest) loadExpiryRules() (expiryRules, error) {
	// The key lease can precede the first placement update, which carries the defaults.
	if r.config.Placement.GetMap().Version == (placement.Version{}) {
		if _, err := r.storage.FetchDefaultRuleHistory(r.ctx, time.Time{}); err != nil {
			return expiryRules{}, err
		}
	}
	defaults := r.getParsedDefaults()
	rules := expiryRules{rules: defaults.Lifecycle, source: storageapi.SourceDefaultRules, policy: r.getPolicy(), defaults: &r.config}
	rules.histories.Defaults, rules.defaultRules, rules.replacedDefaults = defaults.history, defaults.Lifecycle, defaults.replaced
	if !rules.policy.hasFlag(policyHasLifecycle) {
		return rules, nil
	}
	user := r.keyHandle.StorageID()
	slot := &r.rules[binary.BigEndian.Uint16(user[:])]
	own := slot.Load()
	if own == nil || own.user != user || own.policy != rules.policy {
		config, err := r.loadConfig()
		if err != nil {
			return expiryRules{}, err
		}
		own = &bucketRules{user, config.policy, config.Lifecycle, config.ruleHistory, config.ReplacedSettings}
		if len(own.rules) <= maxCachedRuleCount && !own.replaced.hasRules() {
			slot.Store(own)
		}
	}
	r.resumeRuleChange(own)
	rules.policy, rules.histories.Bucket, rules.replacedOwn = own.policy, own.history, own.replaced
	if len(own.rules) > 0 {
		rules.rules, rules.source = own.rules, storageapi.SourceBucketRules
	}
	return rules, nil
}

// loadRulesAsOf is loadExpiryRules for a read that saw the config at configRevision.
func (r *userRequest) loadRulesAsOf(configRevision storageapi.Revision) (expiryRules, error) {
	if configRevision != r.getPolicy().configRevision {
		if _, err := r.loadConfig(); err != nil {
			return expiryRules{}, err
		}
	}
	return r.loadExpiryRules()
}

// readWithMatchingRules calls read, which returns the config revision that storage had with its records. It repeats the call
// if read has cached a newer policy, which may report the rules as applied although those records lack their times.
// A repeated read stands if only other settings changed during it.
func (r *userRequest) readWithMatchingRules(read func() (storageapi.Revision, error)) error {
	type ruleState struct {
		isKnown, isApplying bool
		generation          int64
	}
	var previous ruleState
	for {
		revision, err := read()
		if policy := r.getPolicy(); err != nil || !policy.hasFlag(policyHasLifecycle) || policy.configRevision <= revision {
			return err
		}
		rules, err := r.loadExpiryRules()
		current := ruleState{true, rules.policy.hasFlag(policyApplyingRules), rules.histories.Bucket.GetGeneration()}
		if err != nil || current == previous {
			return err
		}
		previous = current
	}
}

// resolveRecord replaces the stored expiry of a record with the one in effect. The cached
// policy must be as new as the record. The request's transaction must commit before the record's next time.
func (r *userRequest) resolveRecord(stored *record) error {
	if stored.expiry == (storageapi.Expiry{}) && !r.getPolicy().hasFlag(policyApplyingRules) {
		return nil
	}
	if stored.isVersion() {
		if err := r.storage.CheckDefaultRules(r.ctx); err != nil {
			return err
		}
	}
	r.settleClock()
	rules, err := r.loadExpiryRules()
	if err != nil {
		return err
	}
	now := r.getTime().Unix()
	rules.resolveExpiry(stored, now)
	if stored.lastPassedAt = stored.findLastPassed(now); stored.lastPassedAt != 0 {
		_, generation := rules.getGenerations()
		if err = r.checkExpiryTime(now); err == nil {
			err = r.confirmDefaultsAt(generation, stored.lastPassedAt)
		}
	}
	if errors.Is(err, errDefaultsChanged) {
		stored.expiry = stored.storedExpiry
		return r.resolveRecord(stored)
	}
	r.transaction.limitDeadline(storageapi.FindNextTime(now, stored.expiry.At, stored.expiry.MarkerAt, stored.expiry.ValueAt))
	stored.resolvedAt, stored.isExpired = now, storageapi.HasPassed(stored.expiry.At, now)
	_, stored.ruleID = rules.getCurrentExpiry(&stored.Record)
	return err
}

// decryptScannedRecord is openRecord for a record without its value. It decrypts the Meta of
// stored in place, which the caller must zero. It is safe for concurrent use.
func (r *userRequest) decryptScannedRecord(stored *storageapi.Record) (opened record, err error) {
	opened.revision, opened.attributes = stored.Revision, stored.Attributes
	if opened.key, err = envelope.ParseRecordKey(stored.Key); err == nil {
		opened.Summary, err = r.decryptSummary(stored)
	}
	opened.setStoredExpiry(stored.Expiry)
	return opened, err
}

// resolveScannedRecord is decryptScannedRecord followed by resolveRecord. It reads the tags
// of the record only if a rule needs them, and reports each such read as progress on ctx.
func (r *userRequest) resolveScannedRecord(ctx context.Context, rules expiryRules, stored *storageapi.Record) (record, error) {
	opened, err := r.decryptScannedRecord(stored)
	if err != nil || opened.expiry == (storageapi.Expiry{}) && !rules.evaluatesAllVersions() {
		return opened, err
	}
	now := r.getTime().Unix()
	if rules.needsEvaluation(&opened.expiry, now) && rules.dependsOnTags(&opened.Summary) {
		current, err := r.storage.Get(ctx, r.keyHandle.StorageID(), stored.Key)
		defer clear(current.Record.Meta)
		defer clear(current.Record.Value)
		opened.isOutdated = !current.Found || current.Record.Revision != stored.Revision
		if err == nil && len(current.Record.Value) > 0 {
			err = r.keyHandle.UseKey(func(userKey keymem.UserKey) error {
				complete, err := envelope.DecryptRecord(userKey, stored.Key, current.Record.Meta, current.Record.Value)
				opened.Tags = complete.Tags
				return err
			})
		}
		if err != nil {
			return record{}, err
		}
		progress.Report(ctx)
	}
	rules.resolveExpiry(&opened, now)
	if opened.UploadID != (envelope.ID{}) {
		_, opened.ruleID = rules.getCurrentExpiry(&opened.Record) // A repeated completion reports it.
	}
	opened.Tags, opened.isExpired = nil, storageapi.HasPassed(opened.expiry.At, now)
	return opened, nil
}

// setStoredExpiry sets the expiry of a record that was just decrypted. Below
// wire.ClusterVersion3 the time of an implicit marker is in the summary.
func (r *record) setStoredExpiry(stored storageapi.Expiry) {
	if legacy := r.Expiration; legacy != nil && legacy.KeepsVersion && stored.Source == storageapi.SourceUnknown {
		stored.MarkerAt, stored.ValueAt = legacy.At, stored.At
	}
	r.expiry, r.storedExpiry = stored, stored
	r.hasSummaryExpiration, r.Expiration = r.Expiration != nil, nil
}

// convertExpiryForStorage returns what a put of the record stores outside and inside its summary.
func (r *record) convertExpiryForStorage(storesGenerations bool) (storageapi.Expiry, *envelope.Expiration) {
	switch expiry := r.expiry; {
	case storesGenerations && (expiry.HasTimes() || expiry.NotBefore != 0 || r.needsGeneration):
		return expiry, nil
	case !expiry.HasTimes():
		return storageapi.Expiry{}, nil
	case expiry.MarkerAt == 0:
		return storageapi.Expiry{At: expiry.At}, r.describeLegacyExpiration(expiry.At, false)
	default:
		return storageapi.Expiry{At: expiry.ValueAt}, r.describeLegacyExpiration(expiry.MarkerAt, expiry.ValueAt != expiry.MarkerAt)
	}
}

func (r *record) describeLegacyExpiration(expiresAt int64, keepsVersion bool) *envelope.Expiration {
	if r.key.Kind != envelope.KindCurrent || r.DeleteMarker {
		return nil
	}
	return &envelope.Expiration{At: expiresAt, RuleID: r.ruleID, KeepsVersion: keepsVersion}
}

// scheduleRecord sets the expiry of a version that the request's transaction will write.
// For a current version, demoted is the one that it replaces, if any.
func (r *userRequest) scheduleRecord(version, demoted *record) error {
	rules, err := r.loadExpiryRules()
	if err != nil {
		return err
	}
	if len(rules.rules) > 0 || version.key.Kind == envelope.KindNoncurrent && r.config.Settings.NoncurrentVersionDays > 0 {
		r.settleClock()
		if err := r.checkCreationTime(); err != nil {
			return err
		}
	}
	now := r.getTime()
	if r.storage.TracksChanges() {
		version.expiry.ChangedAtMillis = now.UnixMilli()
	}
	rules.evaluateVersion(version, 0, now.Unix())
	if version.expiry.HasTimes() {
		if err := r.confirmImmediateExpiry(rules, version); err != nil {
			return err
		}
		_, version.ruleID = rules.getCurrentExpiry(&version.Record)
	}
	return r.scheduleMarker(rules, version, demoted)
}

// confirmImmediateExpiry precedes the commit of a new expiry. If a time of it has passed already,
// a change of the defaults within the same second would not supersede it.
func (r *userRequest) confirmImmediateExpiry(rules expiryRules, version *record) error {
	if version.findLastPassed(r.getTime().Unix()) == 0 {
		return nil
	}
	_, generation := rules.getGenerations()
	return r.confirmDefaults(generation, time.Now())
}

func (r *record) findLastPassed(now int64) int64 {
	return findLastPassed(now, r.expiry.At, r.expiry.MarkerAt, r.expiry.ValueAt)
}

// scheduleMarker sets the Expiry.At of a record that is or becomes a current delete marker. The
// marker stays for as long as any older version does, which would otherwise be the newest.
func (r *userRequest) scheduleMarker(rules expiryRules, version, demoted *record) error {
	if !version.hasMarker() {
		return nil
	}
	expiry := &version.expiry
	expiry.At = rules.getEarliestMarkerExpiry(version)
	if demoted != nil && expiry.At != 0 {
		expiry.At = postponeTime(demoted.expiry.At, expiry.At)
	}
	if expiry.At == 0 {
		return nil
	}
	for stored, err := range r.scanRecords(storageapi.Scan{Prefix: getNoncurrentKey(version.key.Object, envelope.ID{}).AppendPrefix(nil)}) {
		if err != nil {
			return err
		}
		olderExpiresAt := stored.Expiry.At
		if rules.needsEvaluation(&stored.Expiry, r.getTime().Unix()) {
			older, err := r.resolveScannedRecord(r.ctx, rules, stored)
			clear(stored.Meta)
			if err != nil {
				return err
			}
			olderExpiresAt = older.expiry.At
		}
		if expiry.At = postponeTime(olderExpiresAt, expiry.At); expiry.At == 0 {
			break
		}
	}
	return nil
}

func describeExpiration(version *record) s3api.Expiration {
	expiresAt := cmp.Or(version.expiry.MarkerAt, version.expiry.At)
	if expiresAt == 0 || version.key.Kind != envelope.KindCurrent || version.DeleteMarker {
		return s3api.Expiration{}
	}
	return s3api.Expiration{Date: time.Unix(expiresAt, 0), RuleID: version.ruleID}
}
