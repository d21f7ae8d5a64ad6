// Package expiry evaluates lifecycle rules. It performs no I/O and reads no clock.
//
// A version exists until an entry of its partition's log deletes it. A Schedule only says from when that
// entry may be proposed. Times are Unix times in seconds, and zero means never.
package expiry

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// Versioning is the versioning state of a bucket.
type Versioning uint8

// The versioning states.
const (
	VersioningOff Versioning = iota
	VersioningEnabled
	VersioningSuspended
)

// Rules is all that decides the expiry of one bucket's records.
type Rules struct {
	Lifecycle  []Rule
	Versioning Versioning
	// NoncurrentDays, unless zero, applies to a noncurrent version for which no rule has a period.
	NoncurrentDays int
	// UploadLifetime applies to a multipart upload for which no rule has a period.
	UploadLifetime time.Duration
	// NotBefore is the earliest time that the rules give any version or upload, like storageapi.Expiry.NotBefore for one.
	NotBefore int64
	// Source and the generations name the rules in a hint. DefaultsGeneration is zero for a bucket's own rules.
	Source                               storageapi.RuleSource
	BucketGeneration, DefaultsGeneration int64
}

// Schedule is the result of Rules.Evaluate.
type Schedule struct {
	// Expiry is the hint to store with the record. Its times date the expiry, so none precedes the record or the rules.
	storageapi.Expiry
	// DueAt is the time from which the expiry may be committed.
	DueAt int64
	// RuleID names the rule that expires a current version.
	RuleID string
}

// Evaluate returns the schedule of the record of kind that has the expiry stored. It needs the record's
// tags only if DependsOnTags says so. The times of stored count only if storageapi.Expiry.GetFixedTimes returns them.
func (r *Rules) Evaluate(record *envelope.Record, kind envelope.Kind, stored *storageapi.Expiry) (schedule Schedule) {
	if kind != envelope.KindCurrent && kind != envelope.KindNoncurrent {
		return r.evaluateUpload(record, kind, stored)
	}
	hint := stored.GetFixedTimes()
	isFixed, isMarker := hint.HasTimes() || hint.HasNoValue, kind == envelope.KindCurrent && record.DeleteMarker
	hint.Source, hint.BucketGeneration, hint.DefaultsGeneration = r.Source, r.BucketGeneration, r.DefaultsGeneration
	changedAt := r.getChangeTime(&record.Summary, stored)
	hint.NotBefore = max(stored.NotBefore, r.NotBefore)
	r.CompleteTimes(record, kind, &hint, changedAt)
	switch {
	case isFixed:
		hint.Source, hint.BucketGeneration, hint.DefaultsGeneration = storageapi.SourceFixed, 0, 0
		schedule.DueAt = storageapi.DueAtOnce
	case isMarker:
		schedule.DueAt = postponeTime(r.findMarkerExpiry(record), hint.NotBefore)
		hint.At = postponeTime(schedule.DueAt, changedAt)
	case kind == envelope.KindCurrent:
		schedule.DueAt, schedule.RuleID = r.findCurrentExpiry(record)
		schedule.DueAt = postponeTime(schedule.DueAt, hint.NotBefore)
	default:
		schedule.DueAt = hint.At
	}
	hint.NotBefore = stored.NotBefore // A version that never expires then needs no hint.
	schedule.Expiry = ConvertToHint(hint, isMarker)
	return schedule
}

// ConvertToHint returns the hint with the given times of a version, or of a current delete marker if isMarker is set.
func ConvertToHint(times storageapi.Expiry, isMarker bool) storageapi.Expiry {
	if times.MarkerAt != 0 {
		times.At = times.ValueAt // The marker of an expiration goes with the last version below it.
	}
	times.IsHint, times.IsMarker, times.SupersededAt = true, times.At != 0 && (isMarker || times.MarkerAt != 0), 0
	return times
}

// FindStoredSchedule returns the result of Evaluate, without the RuleID, if stored tells it.
func (r *Rules) FindStoredSchedule(version *envelope.Summary, stored *storageapi.Expiry) (_ Schedule, isKnown bool) {
	dueAt := stored.GetFirstTime()
	// A time that the last change has postponed does not tell when the version became due.
	isPostponed := storageapi.HasPassed(dueAt, r.getChangeTime(version, stored))
	return Schedule{Expiry: ConvertToHint(*stored, false), DueAt: dueAt}, r.IsNamedBy(stored) && !isPostponed && !version.DeleteMarker
}

// IsNamedBy reports whether these rules gave stored its times.
func (r *Rules) IsNamedBy(stored *storageapi.Expiry) bool {
	return stored.Source == r.Source && stored.SupersededAt == 0 &&
		stored.BucketGeneration == r.BucketGeneration && stored.DefaultsGeneration == r.DefaultsGeneration
}

// getChangeTime returns the time of the last change of version, its tags or the rules.
func (r *Rules) getChangeTime(version *envelope.Summary, stored *storageapi.Expiry) int64 {
	return time.UnixMilli(max(version.ModifiedMillis, stored.ChangedAtMillis, r.BucketGeneration, r.DefaultsGeneration)).Unix()
}

// CompleteTimes gives a version the times that expiry lacks, except the At of a delete marker, present
// or future. A current version expires no earlier than notBefore.
func (r *Rules) CompleteTimes(version *envelope.Record, kind envelope.Kind, expiry *storageapi.Expiry, notBefore int64) {
	switch {
	case expiry.At != 0, expiry.ValueAt != 0, kind == envelope.KindCurrent && version.DeleteMarker:
	case kind == envelope.KindNoncurrent:
		expiry.At = postponeTime(r.findNoncurrentExpiry(version, version.SupersededAt), expiry.NotBefore)
	case expiry.MarkerAt != 0:
		expiry.ValueAt = postponeTime(r.findNoncurrentExpiry(version, expiry.MarkerAt), expiry.NotBefore)
	default:
		expiresAt, _ := r.findCurrentExpiry(version)
		r.setCurrentTimes(version, expiry, postponeTime(expiresAt, max(notBefore, expiry.NotBefore)))
	}
}

func (r *Rules) setCurrentTimes(version *envelope.Record, expiry *storageapi.Expiry, expiresAt int64) {
	switch {
	case expiresAt == 0 || r.Versioning == VersioningOff:
		expiry.At = expiresAt
	case r.Versioning == VersioningSuspended && version.VersionID == envelope.ID{}:
		expiry.MarkerAt, expiry.ValueAt = expiresAt, expiresAt // The marker replaces the null version.
	default:
		expiry.MarkerAt, expiry.ValueAt = expiresAt, r.findNoncurrentExpiry(version, expiresAt)
	}
}

// DependsOnTags reports whether the schedule of version cannot be told from its summary.
func (r *Rules) DependsOnTags(version *envelope.Summary) bool {
	return slices.ContainsFunc(r.Lifecycle, func(rule Rule) bool { return len(rule.Tags) > 0 && rule.matchesSummary(version) })
}

// IsSelected reports whether an enabled one of lifecycle selects version.
func IsSelected(lifecycle []Rule, version *envelope.Record) bool {
	return slices.ContainsFunc(lifecycle, func(rule Rule) bool { return rule.matchesRecord(version) })
}

// findEarliest returns the least time other than zero that getRuleTime gives for a rule that selects version, and that rule's ID.
func (r *Rules) findEarliest(version *envelope.Record, getRuleTime func(*Rule) int64) (earliest int64, ruleID string) {
	for index := range r.Lifecycle {
		rule := &r.Lifecycle[index]
		if !rule.matchesRecord(version) {
			continue
		}
		if candidate := getRuleTime(rule); candidate != 0 && (earliest == 0 || candidate < earliest) {
			earliest, ruleID = candidate, rule.ID
		}
	}
	return earliest, ruleID
}

func (r *Rules) findCurrentExpiry(version *envelope.Record) (expiresAt int64, ruleID string) {
	return r.findEarliest(version, func(rule *Rule) int64 {
		if !rule.ExpirationDate.IsZero() {
			return max(rule.ExpirationDate.Unix(), storageapi.DueAtOnce)
		}
		return rule.getAgeExpiry(&version.Summary)
	})
}

func (r *Rules) findNoncurrentExpiry(version *envelope.Record, supersededAt int64) int64 {
	expiresAt, _ := r.findEarliest(version, func(rule *Rule) int64 { return addDays(supersededAt, rule.NoncurrentDays) })
	return cmp.Or(expiresAt, addDays(supersededAt, r.NoncurrentDays))
}

// findMarkerExpiry returns when a current delete marker expires if it has no older version.
func (r *Rules) findMarkerExpiry(marker *envelope.Record) int64 {
	expiresAt, _ := r.findEarliest(marker, func(rule *Rule) int64 {
		if rule.expiresSoleMarkers() {
			return storageapi.DueAtOnce
		}
		return rule.getAgeExpiry(&marker.Summary)
	})
	return expiresAt
}
