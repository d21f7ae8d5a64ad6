package gateway

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// A version exists until a log entry deletes it. Rules and clocks decide only when that entry is proposed:
//  1. A request that finds a due version commits its expiry, and then reads again (lifecycle_expire.go).
//  2. The partition refuses that commit if the record, the bucket's config or the defaults have changed.
//  3. A write stores a hint, by which storage nodes expire what nobody reads, and listings avoid reading tags.
//  4. A change of the rules voids the hints, and a pass stores new ones (lifecycle_pass.go).
//
// Outdated rules or a slow clock can therefore delay an expiry, but cannot cause or undo one.

// maxCachedRuleCount bounds the memory of one slot of the rule cache.
const maxCachedRuleCount = 8

// ruleCache spares the requests for a bucket with rules of its own a read of its config.
// It is direct-mapped.
type ruleCache [1 << 16]atomic.Pointer[bucketRules]

type bucketRules struct {
	user        wire.StorageID
	bucketFlags cachedBucketFlags
	lifecycle   []expiry.Rule
	history     legacy.History
}

// expiryRules are the rules in effect for one bucket.
type expiryRules struct {
	expiry.Rules
	// configRevision is that of the config from which the rules came.
	configRevision storageapi.Revision
	// areApplied means that a pass has followed the last change, so a version without a hint does not expire.
	areApplied bool
	legacy     legacy.State
}

// loadDefaults waits for the first placement update, which carries the defaults, and which the key lease can precede.
func (r *userRequest) loadDefaults() (*parsedDefaults, error) {
	if r.config.Placement.GetMap().Version == (placement.Version{}) {
		if _, err := r.storage.FetchDefaultRuleHistory(r.ctx, time.Time{}); err != nil {
			return nil, err
		}
	}
	return r.getParsedDefaults(), nil
}

// loadExpiryRules returns rules at least as new as the cached flags. If they are newer than
// the flags of the request's transaction, storage refuses the commit.
func (r *userRequest) loadExpiryRules() (expiryRules, error) {
	defaults, err := r.loadDefaults()
	if err != nil {
		return expiryRules{}, err
	}
	own := &bucketRules{bucketFlags: r.getBucketFlags()}
	if own.bucketFlags.hasFlag(flagHasOwnRules | flagHasRuleHistory) {
		if own, err = r.loadBucketRules(own.bucketFlags); err != nil {
			return expiryRules{}, err
		}
	}
	isApplying := own.bucketFlags.hasFlag(flagApplyingRules)
	rules := expiryRules{
		Rules: expiry.Rules{
			Lifecycle: own.lifecycle, Versioning: own.bucketFlags.getVersioning(), NoncurrentDays: r.config.Settings.NoncurrentVersionDays,
			Source: storageapi.SourceBucketRules, BucketGeneration: own.history.Generations.GetGeneration(),
		},
		configRevision: own.bucketFlags.configRevision, areApplied: !isApplying,
		legacy: legacy.State{Bucket: own.history, Defaults: defaults.history, DefaultRules: defaults.Lifecycle, IsApplyingRules: isApplying},
	}
	if len(own.lifecycle) == 0 {
		rules.Lifecycle, rules.Source, rules.DefaultsGeneration = defaults.Lifecycle, storageapi.SourceDefaultRules, defaults.getGeneration()
		rules.areApplied = rules.areApplied && defaults.areApplied()
	}
	return rules, nil
}

func (r *userRequest) loadBucketRules(bucketFlags cachedBucketFlags) (*bucketRules, error) {
	user := r.keyHandle.StorageID()
	slot := &r.rules[binary.BigEndian.Uint16(user[:])]
	own := slot.Load()
	if own == nil || own.user != user || own.bucketFlags != bucketFlags {
		config, err := r.loadConfig()
		if err != nil {
			return nil, err
		}
		own = &bucketRules{user, config.cachedFlags, config.Lifecycle, config.getRuleHistory()}
		if len(own.lifecycle) <= maxCachedRuleCount && !own.history.Replaced.HasRules() {
			slot.Store(own)
		}
	}
	r.resumeRuleChange(own)
	return own, nil
}

// loadRulesAsOf is loadExpiryRules for a read that saw the config at configRevision.
func (r *userRequest) loadRulesAsOf(configRevision storageapi.Revision) (expiryRules, error) {
	if configRevision != r.getBucketFlags().configRevision {
		if _, err := r.loadConfig(); err != nil {
			return expiryRules{}, err
		}
	}
	return r.loadExpiryRules()
}

// mayExpire reports whether a record that was read completely needs an evaluation. It performs no I/O.
func (r *userRequest) mayExpire(stored *record) bool {
	switch bucketFlags := r.getBucketFlags(); {
	case stored.expiry != storageapi.Expiry{} || bucketFlags.hasFlag(flagApplyingRules):
		return true
	case bucketFlags.hasFlag(flagHasOwnRules):
		return stored.DeleteMarker // Before wire.ClusterVersion5 a marker may have had no hint.
	}
	return expiry.IsSelected(r.getParsedDefaults().Lifecycle, &stored.Record)
}

// evaluateRecord returns the schedule of a record. It needs the tags only if needsTags says so.
func (r *userRequest) evaluateRecord(rules *expiryRules, stored *record) expiry.Schedule {
	schedule := rules.Evaluate(&stored.Record, stored.key.Kind, &stored.expiry)
	if stored.isVersion() && rules.legacy.AppliesTo(&stored.expiry) {
		return rules.legacy.AdjustSchedule(schedule, rules.Rules, stored.Record, stored.key.Kind, stored.expiry, r.estimateClusterTime().Unix())
	}
	return schedule
}

// evaluateSummary is evaluateRecord for a record of which only the summary has been read.
func (r *userRequest) evaluateSummary(rules *expiryRules, stored *record) (_ expiry.Schedule, needsTags bool) {
	isLegacy := rules.legacy.AppliesTo(&stored.expiry)
	switch {
	case !stored.isVersion() || stored.DeleteMarker || stored.expiry.HasNoValue:
	case stored.expiry == storageapi.Expiry{} && rules.areApplied:
		return expiry.Schedule{}, false
	case rules.DependsOnTags(&stored.Summary) || isLegacy && rules.legacy.DependsOnTags(rules.Rules, stored.Summary):
		schedule, isKnown := rules.FindStoredSchedule(&stored.Summary, &stored.expiry)
		return schedule, !isKnown
	}
	return r.evaluateRecord(rules, stored), false
}

// scheduleRecord sets the hint of a version that the request's transaction will write.
func (r *userRequest) scheduleRecord(version *record) error {
	version.expiry, version.expiration = storageapi.Expiry{NotBefore: version.expiry.NotBefore}, model.Expiration{}
	version.hasSummaryExpiration = false
	defaults, err := r.loadDefaults()
	if err != nil {
		return err
	}
	hasNoncurrentPeriod := version.key.Kind == envelope.KindNoncurrent && r.config.Settings.NoncurrentVersionDays > 0
	isAffected := hasNoncurrentPeriod || version.expiry.NotBefore != 0 || r.getBucketFlags().hasFlag(flagHasOwnRules|flagApplyingRules)
	if !isAffected && !expiry.IsSelected(defaults.Lifecycle, &version.Record) {
		return nil
	}
	rules, err := r.loadExpiryRules()
	if err != nil {
		return err
	}
	if len(rules.Lifecycle) > 0 || hasNoncurrentPeriod {
		if err := r.checkCreationTime(); err != nil {
			return err
		}
	}
	version.expiry.ChangedAtMillis = r.estimateClusterTime().UnixMilli()
	schedule := rules.Evaluate(&version.Record, version.key.Kind, &version.expiry)
	version.expiry, version.expiration = r.getStoredHint(&rules, version, &schedule), describeExpiration(version, &schedule)
	return nil
}

// getStoredHint returns what storage keeps of schedule. That is nothing for most versions that never expire.
func (r *userRequest) getStoredHint(rules *expiryRules, version *record, schedule *expiry.Schedule) storageapi.Expiry {
	// Only a hint exempts a version from the time in its summary, and from the replaced rules of its bucket.
	hasLegacyTimes := version.hasSummaryExpiration || rules.legacy.Bucket.Replaced.HasRules()
	if !schedule.HasTimes() && schedule.NotBefore == 0 && !hasLegacyTimes {
		return storageapi.Expiry{}
	}
	return legacy.ConvertHint(schedule.Expiry, r.getClusterVersion())
}

func describeExpiration(version *record, schedule *expiry.Schedule) model.Expiration {
	expiresAt := cmp.Or(schedule.MarkerAt, schedule.At)
	if expiresAt == 0 || version.key.Kind != envelope.KindCurrent || version.DeleteMarker {
		return model.Expiration{}
	}
	return model.Expiration{Date: time.Unix(expiresAt, 0), RuleID: schedule.RuleID}
}
