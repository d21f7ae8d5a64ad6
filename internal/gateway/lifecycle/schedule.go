package lifecycle

import (
	"cmp"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// MayExpire reports whether a record that was read completely needs an evaluation. It performs no I/O.
func MayExpire(r *userdata.Request, stored *userdata.Record) bool {
	switch bucketFlags := r.GetBucketFlags(); {
	case stored.Expiry != storageapi.Expiry{} || bucketFlags.HasFlag(userdata.FlagApplyingRules):
		return true
	case bucketFlags.HasFlag(userdata.FlagHasOwnRules):
		return stored.DeleteMarker // Before wire.ClusterVersion5 a marker may have had no hint.
	}
	return expiry.IsSelected(r.GetParsedDefaults().Lifecycle, &stored.Record)
}

// evaluateRecord returns the schedule of a record. It needs the tags only if needsTags says so.
func evaluateRecord(r *userdata.Request, rules *userdata.ExpiryRules, stored *userdata.Record) expiry.Schedule {
	if isLegacyExpirationMarker(stored) {
		return evaluateLegacyExpirationMarker(rules, stored)
	}
	schedule := rules.Evaluate(&stored.Record, stored.Key.Kind, &stored.Expiry)
	if stored.IsVersion() && rules.Legacy.AppliesTo(&stored.Expiry) {
		return rules.Legacy.AdjustSchedule(schedule, rules.Rules, stored.Record, stored.Key.Kind, stored.Expiry, r.EstimateClusterTime().Unix())
	}
	return schedule
}

// evaluateSummary is evaluateRecord for a record of which only the summary has been read.
func evaluateSummary(r *userdata.Request, rules *userdata.ExpiryRules, stored *userdata.Record) (_ expiry.Schedule, needsTags bool) {
	isLegacy := rules.Legacy.AppliesTo(&stored.Expiry)
	switch {
	case !stored.IsVersion() || stored.DeleteMarker || stored.Expiry.HasNoValue:
	case stored.Expiry == storageapi.Expiry{} && rules.AreApplied:
		return expiry.Schedule{}, false
	case rules.DependsOnTags(&stored.Summary) || isLegacy && rules.Legacy.DependsOnTags(rules.Rules, stored.Summary):
		schedule, isKnown := rules.FindStoredSchedule(&stored.Summary, &stored.Expiry)
		return schedule, !isKnown
	}
	return evaluateRecord(r, rules, stored), false
}

// scheduleRecord sets the hint of a version that the request's transaction will write.
func scheduleRecord(r *userdata.Request, version *userdata.Record) error {
	version.Expiry, version.AnnouncedExpiration = storageapi.Expiry{NotBefore: version.Expiry.NotBefore}, model.Expiration{}
	version.HasSummaryExpiration = false
	defaults, err := r.LoadDefaults()
	if err != nil {
		return err
	}
	hasNoncurrentPeriod := version.Key.Kind == envelope.KindNoncurrent && r.Settings.NoncurrentVersionDays > 0
	isAffected := hasNoncurrentPeriod || version.Expiry.NotBefore != 0 || r.GetBucketFlags().HasFlag(userdata.FlagHasOwnRules|userdata.FlagApplyingRules)
	if !isAffected && !expiry.IsSelected(defaults.Lifecycle, &version.Record) {
		return nil
	}
	rules, err := r.LoadExpiryRules()
	if err != nil {
		return err
	}
	if len(rules.Lifecycle) > 0 || hasNoncurrentPeriod {
		if err := r.CheckCreationTime(); err != nil {
			return err
		}
	}
	version.Expiry.ChangedAtMillis = r.EstimateClusterTime().UnixMilli()
	schedule := rules.Evaluate(&version.Record, version.Key.Kind, &version.Expiry)
	version.Expiry, version.AnnouncedExpiration = getStoredHint(r, &rules, version, &schedule), describeExpiration(version, &schedule)
	return nil
}

// getStoredHint returns what storage keeps of schedule. That is nothing for most versions that never expire.
func getStoredHint(r *userdata.Request, rules *userdata.ExpiryRules, version *userdata.Record, schedule *expiry.Schedule) storageapi.Expiry {
	// Only a hint exempts a version from the time in its summary, and from the replaced rules of its bucket.
	hasLegacyTimes := version.HasSummaryExpiration || rules.Legacy.Bucket.Replaced.HasRules()
	if !schedule.HasTimes() && schedule.NotBefore == 0 && !hasLegacyTimes {
		return storageapi.Expiry{}
	}
	return legacy.ConvertHint(schedule.Expiry, r.GetClusterVersion())
}

func describeExpiration(version *userdata.Record, schedule *expiry.Schedule) model.Expiration {
	expiresAt := cmp.Or(schedule.MarkerAt, schedule.At)
	if expiresAt == 0 || version.Key.Kind != envelope.KindCurrent || version.DeleteMarker {
		return model.Expiration{}
	}
	return model.Expiration{Date: time.Unix(expiresAt, 0), RuleID: schedule.RuleID}
}

// PutScheduledRecord computes the expiry hint of version, and then encrypts it and adds it to the request's
// transaction.
func PutScheduledRecord(r *userdata.Request, version *userdata.Record) error {
	if err := scheduleRecord(r, version); err != nil {
		return err
	}
	return r.PutRecord(version)
}
