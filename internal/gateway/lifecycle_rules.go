package gateway

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

const secondsPerDay = 24 * 60 * 60

// expiryRules decides when the records of one bucket expire. Storage nodes do the deleting.
type expiryRules struct {
	rules     []s3api.LifecycleRule
	source    storageapi.RuleSource
	histories storageapi.RuleHistories
	policy    bucketPolicy
	defaults  *Config
	// defaultRules are the current defaults, whatever the source. They and the replaced settings serve listEarlierRules.
	defaultRules                  []s3api.LifecycleRule
	replacedOwn, replacedDefaults replacedSettings
}

// getGenerations returns the generations of the bucket's and of the default rules, as far
// as they are in effect.
func (e expiryRules) getGenerations() (bucket, defaults int64) {
	if e.source == storageapi.SourceBucketRules {
		return e.histories.Bucket.GetGeneration(), 0
	}
	return e.histories.Bucket.GetGeneration(), e.histories.Defaults.GetGeneration()
}

// getStartMillis returns the Unix time at which the rules took effect for the bucket.
func (e expiryRules) getStartMillis() int64 {
	bucket, defaults := e.getGenerations()
	return max(bucket, defaults)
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
	filtersTags := func(rule s3api.LifecycleRule) bool { return len(rule.Tags) > 0 && matchesSummary(&rule, version) }
	hasTagRule := slices.ContainsFunc(e.rules, filtersTags)
	for earlier := range e.listEarlierRules {
		hasTagRule = hasTagRule || slices.ContainsFunc(earlier.rules, filtersTags)
	}
	return hasTagRule && !version.DeleteMarker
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

// getEarliestMarkerExpiry returns when a current delete marker expires if it has no older
// version, or zero for never. An implicit one goes with the version below it.
func (e expiryRules) getEarliestMarkerExpiry(marker *record) int64 {
	if !marker.DeleteMarker {
		return marker.expiry.ValueAt
	}
	expiry, _ := e.findEarliest(&marker.Record, func(rule *s3api.LifecycleRule) int64 {
		if rule.ExpiresDeleteMarkers != nil && *rule.ExpiresDeleteMarkers {
			return time.UnixMilli(marker.ModifiedMillis).Unix()
		}
		return getAgeExpiry(rule, &marker.Summary)
	})
	return postponeTime(expiry, marker.expiry.NotBefore)
}

// getCurrentExpiry returns when a current version expires, or zero for never, and by which rule.
func (e expiryRules) getCurrentExpiry(version *envelope.Record) (expiresAt int64, ruleID string) {
	return e.findEarliest(version, func(rule *s3api.LifecycleRule) int64 {
		if !rule.ExpirationDate.IsZero() {
			return rule.ExpirationDate.Unix()
		}
		return getAgeExpiry(rule, &version.Summary)
	})
}

// evaluateVersion keeps the times of version up to keptUntil, and takes the others from the
// rules. A current version expires no earlier than notBefore. A record that is or becomes
// a current delete marker gets no Expiry.At, which depends on the older versions.
func (e expiryRules) evaluateVersion(version *record, keptUntil, notBefore int64) {
	expiry := &version.expiry
	expiry.ClearTimesAfter(keptUntil)
	expiry.Source, expiry.SupersededAt = e.source, 0
	expiry.BucketGeneration, expiry.DefaultsGeneration = e.getGenerations()
	version.needsGeneration = e.replacedOwn.hasRules()
	switch {
	case expiry.At != 0, expiry.ValueAt != 0, version.isCurrentMarker():
	case version.key.Kind == envelope.KindNoncurrent:
		expiry.At = postponeTime(e.getVersionExpiry(&version.Record, version.SupersededAt), expiry.NotBefore)
	case expiry.MarkerAt != 0:
		expiry.ValueAt = postponeTime(e.getVersionExpiry(&version.Record, expiry.MarkerAt), expiry.NotBefore)
	default:
		e.evaluateCurrent(version, max(notBefore, expiry.NotBefore))
	}
}

func (e expiryRules) evaluateCurrent(version *record, notBefore int64) {
	expiresAt, _ := e.getCurrentExpiry(&version.Record)
	expiresAt = postponeTime(expiresAt, notBefore)
	switch expiry := &version.expiry; {
	case expiresAt == 0 || !e.policy.isVersioned():
		expiry.At = expiresAt
	case e.policy.hasFlag(policyVersioningSuspended) && version.VersionID == envelope.ID{}:
		expiry.MarkerAt, expiry.ValueAt = expiresAt, expiresAt // The marker replaces the null version.
	default:
		expiry.MarkerAt, expiry.ValueAt = expiresAt, e.getVersionExpiry(&version.Record, expiresAt)
	}
}

// postponeTime returns expiresAt, which is zero for never, or notBefore if that is later.
func postponeTime(expiresAt, notBefore int64) int64 {
	if expiresAt == 0 {
		return 0
	}
	return max(expiresAt, notBefore)
}

func (e expiryRules) isSuperseded(expiry *storageapi.Expiry, now int64) bool {
	return *expiry != storageapi.Expiry{} && e.histories.GetSupersededAt(expiry, now) != storageapi.NotSuperseded
}

// needsEvaluation reports whether the stored expiry may differ from the one in effect.
func (e expiryRules) needsEvaluation(expiry *storageapi.Expiry, now int64) bool {
	return e.isSuperseded(expiry, now) || *expiry == storageapi.Expiry{} && e.evaluatesAllVersions()
}

// resolveExpiry evaluates a stored record again if its rules have been superseded. The result
// does not depend on now, so every read and the eventual rewrite agree.
func (e expiryRules) resolveExpiry(stored *record, now int64) {
	expiry := &stored.expiry
	switch {
	case !e.needsEvaluation(expiry, now):
	case stored.isVersion():
		evaluateBy := func(rules expiryRules) {
			rules.evaluateVersion(stored, e.histories.GetSupersededAt(expiry, now), storageapi.GetGenerationTime(rules.getStartMillis()))
		}
		for earlier, endMillis := range e.listEarlierRules {
			// Rules that had ended before a backup must not supersede the times that its restore has kept.
			if earlier.isNewerThan(expiry) && stored.isUnchangedSince(endMillis) && expiry.SupersededAt <= storageapi.GetGenerationTime(endMillis) {
				evaluateBy(earlier)
			}
		}
		evaluateBy(e)
	default:
		// A multipart upload keeps the time that it got when it began, unless a restore cleared it.
		*expiry = storageapi.Expiry{At: cmp.Or(expiry.At, expiry.NotBefore), Source: storageapi.SourceFixed}
	}
}
