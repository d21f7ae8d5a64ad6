package gateway

import (
	"cmp"
	"iter"
	"math"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// Rules can be replaced before their times have been stored in every record. They are then kept
// until a pass has visited all records, and a record is evaluated by each generation that it
// missed, in order. What one of them had expired therefore stays expired.

// expirySettings are the parts of a configuration that decide expiry.
type expirySettings struct {
	Versioning s3api.VersioningStatus `json:"versioning,omitempty"`
	Lifecycle  []s3api.LifecycleRule  `json:"lifecycle,omitempty"`
}

// replacedSettings holds the settings of earlier generations.
type replacedSettings map[int64]expirySettings

// addPrevious returns a copy with previous as the last but one generation of history, and
// without the generations that history lacks.
func (s replacedSettings) addPrevious(history storageapi.RuleHistory, previous expirySettings) replacedSettings {
	added := replacedSettings{history[len(history)-2]: previous}
	for _, generation := range history[:len(history)-2] {
		if settings, isKept := s[generation]; isKept {
			added[generation] = settings
		}
	}
	return added
}

// checkCapacity refuses a change from previous to next that would drop a generation of history which
// records still need. The removal of all rules always has room, so that a wrong rule can be stopped.
func (s replacedSettings) checkCapacity(history storageapi.RuleHistory, previous, next []s3api.LifecycleRule) error {
	if isRemoval := len(previous) > 0 && len(next) == 0; isRemoval || history.CanAddGeneration(len(s)) {
		return nil
	}
	return s3api.ErrTooManyRuleChanges
}

func (s replacedSettings) hasRules() bool {
	for _, settings := range s {
		if len(settings.Lifecycle) > 0 {
			return true
		}
	}
	return false
}

// settingsPeriod is the last generation of history, which ended at endMillis.
type settingsPeriod struct {
	expirySettings
	history   storageapi.RuleHistory
	endMillis int64
}

const notEnded = math.MaxInt64

// listPeriods yields the kept generations of history in order, and then current.
func (s replacedSettings) listPeriods(history storageapi.RuleHistory, current expirySettings) iter.Seq[settingsPeriod] {
	return func(yield func(settingsPeriod) bool) {
		for index := 0; index < len(history)-1 && len(s) > 0; index++ {
			if settings, isKept := s[history[index]]; isKept && !yield(settingsPeriod{settings, history[:index+1], history[index+1]}) {
				return
			}
		}
		yield(settingsPeriod{current, history, notEnded})
	}
}

// listEarlierRules yields the kept rules that were in effect for the bucket before e, in order,
// each with the Unix time in milliseconds at which it ended.
func (e expiryRules) listEarlierRules(yield func(expiryRules, int64) bool) {
	var current expirySettings
	if e.source == storageapi.SourceBucketRules {
		current.Lifecycle = e.rules
	}
	for bucket := range e.replacedOwn.listPeriods(e.histories.Bucket, current) {
		earlier := expiryRules{policy: e.policy, defaults: e.defaults, histories: storageapi.RuleHistories{Bucket: bucket.history}}
		if bucket.endMillis != notEnded {
			earlier.policy.flags = getVersioningFlag(bucket.Versioning) | policyApplyingRules
		}
		if len(bucket.Lifecycle) > 0 {
			earlier.rules, earlier.source = bucket.Lifecycle, storageapi.SourceBucketRules
			if bucket.endMillis == notEnded || !yield(earlier, bucket.endMillis) {
				return
			}
		} else if !e.listEarlierDefaults(earlier, bucket.endMillis, yield) {
			return
		}
	}
}

// listEarlierDefaults completes earlier with each default that overlapped its bucket generation. It returns false once yield does.
func (e expiryRules) listEarlierDefaults(earlier expiryRules, bucketEndMillis int64, yield func(expiryRules, int64) bool) bool {
	for defaults := range e.replacedDefaults.listPeriods(e.histories.Defaults, expirySettings{Lifecycle: e.defaultRules}) {
		earlier.rules, earlier.source, earlier.histories.Defaults = defaults.Lifecycle, storageapi.SourceDefaultRules, defaults.history
		endMillis := min(bucketEndMillis, defaults.endMillis)
		if earlier.getStartMillis() < endMillis && endMillis != notEnded && !yield(earlier, endMillis) {
			return false
		}
	}
	return true
}

// isNewerThan reports whether the rules came after those that expiry names. A restored record has been
// evaluated by none, and its NotBefore protects it from those that ended before the restore.
func (e expiryRules) isNewerThan(expiry *storageapi.Expiry) bool {
	if *expiry == (storageapi.Expiry{}) {
		return e.evaluatesAllVersions()
	}
	bucket, defaults := e.getGenerations()
	return expiry.SupersededAt != 0 || cmp.Or(cmp.Compare(bucket, expiry.BucketGeneration), cmp.Compare(defaults, expiry.DefaultsGeneration)) > 0
}

// evaluatesAllVersions reports whether a version without an expiry may still be due for one by the bucket's own rules.
func (e expiryRules) evaluatesAllVersions() bool {
	return e.policy.hasFlag(policyApplyingRules) && (e.source == storageapi.SourceBucketRules || e.replacedOwn.hasRules())
}

// isUnchangedSince reports whether the last write or tag change of the version preceded endMillis. A gateway with outdated
// defaults names a generation whose successors may have ended before that change.
func (r *record) isUnchangedSince(endMillis int64) bool {
	// Only a bucket's own rules evaluate a version without an expiry. One that is written after their end gets a generation.
	return r.storedExpiry == storageapi.Expiry{} || cmp.Or(r.expiry.ChangedAtMillis, r.ModifiedMillis) < endMillis
}
