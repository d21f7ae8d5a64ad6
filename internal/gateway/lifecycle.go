package gateway

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

const (
	secondsPerDay = 24 * 60 * 60
	// maxCachedRuleCount bounds the memory of one slot of the rule cache.
	maxCachedRuleCount = 8
)

// expiryRules decides when records expire. Storage nodes do the deleting.
type expiryRules struct {
	rules    []s3api.LifecycleRule
	defaults *Config
}

// ruleCache spares the writes to a bucket with rules of its own a read of its config.
// It is direct-mapped.
type ruleCache [1 << 16]atomic.Pointer[cachedRules]

type cachedRules struct {
	user           wire.StorageID
	configRevision storageapi.Revision
	rules          []s3api.LifecycleRule
}

// loadExpiryRules returns the rules for the request's transaction. If they are
// newer than its policy, storage refuses the commit.
func (r *userRequest) loadExpiryRules() (expiryRules, error) {
	policy, user := r.transaction.policy, r.session.StorageID()
	if !policy.hasFlag(policyHasLifecycle) {
		return expiryRules{r.GetBucketDefaults().Lifecycle, &r.config}, nil
	}
	slot := &r.rules[binary.BigEndian.Uint16(user[:])]
	if cached := slot.Load(); cached != nil && cached.user == user && cached.configRevision == policy.configRevision {
		return expiryRules{cached.rules, &r.config}, nil
	}
	config, err := r.loadConfig()
	if err != nil {
		return expiryRules{}, err
	}
	if len(config.Lifecycle) <= maxCachedRuleCount {
		slot.Store(&cachedRules{user, r.getPolicy().configRevision, config.Lifecycle})
	}
	return expiryRules{config.Lifecycle, &r.config}, nil
}

// matchesSummary checks all of an enabled rule's filter but its tags.
func matchesSummary(rule *s3api.LifecycleRule, version *envelope.Summary) bool {
	return rule.Enabled && strings.HasPrefix(version.Name, rule.Prefix) &&
		(rule.SizeGreaterThan == nil || version.Size > *rule.SizeGreaterThan) &&
		(rule.SizeLessThan == nil || version.Size < *rule.SizeLessThan)
}

// findEarliest returns the least time other than zero that getTime gives for a rule that
// selects version, and that rule's ID.
func (e expiryRules) findEarliest(version *envelope.Record, getTime func(*s3api.LifecycleRule) int64) (earliest int64, ruleID string) {
	lacksTag := func(tag s3api.Field) bool { return !slices.Contains(version.Tags, envelope.Field(tag)) }
	for index := range e.rules {
		rule := &e.rules[index]
		if !matchesSummary(rule, &version.Summary) || version.DeleteMarker && rule.FiltersContent() || slices.ContainsFunc(rule.Tags, lacksTag) {
			continue
		}
		if candidate := getTime(rule); candidate != 0 && (earliest == 0 || candidate < earliest) {
			earliest, ruleID = candidate, rule.ID
		}
	}
	return earliest, ruleID
}

// dependsOnTags reports whether the expiry of version cannot be told from its summary.
func (e expiryRules) dependsOnTags(version *envelope.Summary) bool {
	return !version.DeleteMarker && slices.ContainsFunc(e.rules, func(rule s3api.LifecycleRule) bool {
		return len(rule.Tags) > 0 && matchesSummary(&rule, version)
	})
}

// addDays returns zero, which means never, if days is zero.
func addDays(start int64, days int) int64 {
	if days == 0 {
		return 0
	}
	return start + int64(days)*secondsPerDay
}

// getVersionExpiry returns the Unix time at which a version that became noncurrent at
// supersededAt expires, or zero for never.
func (e expiryRules) getVersionExpiry(version *envelope.Record, supersededAt int64) int64 {
	expiry, _ := e.findEarliest(version, func(rule *s3api.LifecycleRule) int64 { return addDays(supersededAt, rule.NoncurrentDays) })
	return cmp.Or(expiry, addDays(supersededAt, e.defaults.Settings.NoncurrentVersionDays))
}

// getUploadExpiry returns the Unix time at which an upload expires.
func (e expiryRules) getUploadExpiry(upload *envelope.Record, initiated time.Time) int64 {
	expiry, _ := e.findEarliest(upload, func(rule *s3api.LifecycleRule) int64 { return addDays(initiated.Unix(), rule.AbortUploadDays) })
	return cmp.Or(expiry, initiated.Add(e.defaults.UploadExpiry).Unix())
}

// getAgeExpiry counts ExpirationDays from the first midnight UTC after version was written.
func getAgeExpiry(rule *s3api.LifecycleRule, version *envelope.Summary) int64 {
	writtenAt := time.UnixMilli(version.ModifiedMillis).Unix()
	return addDays(writtenAt-writtenAt%secondsPerDay+secondsPerDay, rule.ExpirationDays)
}

// getMarkerExpiry returns when a current delete marker expires once it has no older
// version, or zero for never.
func (e expiryRules) getMarkerExpiry(marker *envelope.Record) int64 {
	expiry, _ := e.findEarliest(marker, func(rule *s3api.LifecycleRule) int64 {
		if rule.ExpiresDeleteMarkers != nil && *rule.ExpiresDeleteMarkers {
			return time.UnixMilli(marker.ModifiedMillis).Unix()
		}
		return getAgeExpiry(rule, &marker.Summary)
	})
	return expiry
}

// scheduleCurrent sets the expiry of a current version other than a delete marker, to no
// earlier than notBefore.
func (e expiryRules) scheduleCurrent(version *record, policy bucketPolicy, notBefore int64) {
	expiry, ruleID := e.findEarliest(&version.Record, func(rule *s3api.LifecycleRule) int64 {
		if !rule.ExpirationDate.IsZero() {
			return rule.ExpirationDate.Unix()
		}
		return getAgeExpiry(rule, &version.Summary)
	})
	if version.Expiration, version.expiresAt = nil, 0; expiry == 0 {
		return
	}
	// With versioning suspended, the delete marker would replace a null version.
	keepsVersion := policy.hasFlag(policyVersioningEnabled) || version.VersionID != envelope.ID{}
	version.Expiration = &envelope.Expiration{At: max(expiry, notBefore), RuleID: ruleID, KeepsVersion: keepsVersion}
	if version.expiresAt = version.Expiration.At; keepsVersion {
		version.expiresAt = e.getVersionExpiry(&version.Record, version.Expiration.At)
	}
}

// scheduleVersion sets the expiry of a version other than a current delete marker.
func (e expiryRules) scheduleVersion(version *record, policy bucketPolicy, now int64) {
	switch {
	case version.key.Kind == envelope.KindNoncurrent:
		version.Expiration, version.expiresAt = nil, e.getVersionExpiry(&version.Record, version.SupersededAt)
	case hasImplicitMarker(&version.Summary, now):
		version.expiresAt = e.getVersionExpiry(&version.Record, version.Expiration.At)
	default:
		e.scheduleCurrent(version, policy, now)
	}
}

// scheduleRecord sets the expiry of a version that the request's transaction will write.
// For a current delete marker, demoted is the version that it replaces, if any.
func (r *userRequest) scheduleRecord(version, demoted *record) error {
	rules, err := r.loadExpiryRules()
	if err != nil {
		return err
	}
	if !version.isCurrentMarker() {
		rules.scheduleVersion(version, r.transaction.policy, time.Now().Unix())
		return nil
	}
	if version.expiresAt = rules.getMarkerExpiry(&version.Record); version.expiresAt == 0 {
		return nil
	}
	// The marker stays for as long as any older version does.
	outlast := func(expiresAt int64) {
		if version.expiresAt = max(version.expiresAt, expiresAt); expiresAt == 0 {
			version.expiresAt = 0
		}
	}
	if demoted != nil {
		outlast(demoted.expiresAt)
	}
	for stored, err := range r.scanRecords(storageapi.Scan{Prefix: getNoncurrentKey(version.key.Object, envelope.ID{}).AppendPrefix(nil)}) {
		if err != nil || version.expiresAt == 0 {
			return err
		}
		outlast(stored.ExpiresAt)
	}
	return nil
}

// describeExpiration takes the time of a deletion from storage, where a restore clears it.
func describeExpiration(version *record) s3api.Expiration {
	expiration := version.Expiration
	if expiration == nil || version.SupersededAt != 0 || !expiration.KeepsVersion && version.expiresAt == 0 {
		return s3api.Expiration{}
	}
	return s3api.Expiration{Date: time.Unix(expiration.At, 0), RuleID: expiration.RuleID}
}
