package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func newNamedRecord(name string) *envelope.Record {
	return &envelope.Record{Summary: envelope.Summary{Name: name}}
}

func TestExpiryRules(t *testing.T) {
	const start = 1000
	rules := expiryRules{defaults: &Config{UploadExpiry: DefaultUploadExpiry}, rules: []s3api.LifecycleRule{
		{NoncurrentDays: 1, AbortUploadDays: 1},
		{Enabled: true, Prefix: "notes/", NoncurrentDays: 90},
		{Enabled: true, Prefix: "notes/drafts/", NoncurrentDays: 5, AbortUploadDays: 2},
	}}
	if expiry := rules.getVersionExpiry(newNamedRecord("photo"), start); expiry != 0 {
		t.Errorf("without a rule or default: expiry = %d, expected never", expiry)
	}
	rules.defaults.Settings.NoncurrentVersionDays = 30
	for name, expectedDays := range map[string][2]int64{"photo": {30, 7}, "notes/a": {90, 7}, "notes/drafts/a": {5, 2}} {
		days := [2]int64{
			(rules.getVersionExpiry(newNamedRecord(name), start) - start) / secondsPerDay,
			(rules.getUploadExpiry(newNamedRecord(name), time.Unix(start, 0)) - start) / secondsPerDay,
		}
		if days != expectedDays {
			t.Errorf("%s: a version and an upload expire after %v days, expected %v", name, days, expectedDays)
		}
	}
}

func TestScheduleOfCurrentVersion(t *testing.T) {
	const day, writtenAt = secondsPerDay, 100*secondsPerDay + 5
	trashed := s3api.Field{Name: "state", Value: "trash"}
	rules := expiryRules{defaults: new(Config), rules: []s3api.LifecycleRule{
		{ID: "disabled", ExpirationDays: 1},
		{ID: "prefix", Enabled: true, Prefix: "trash/", ExpirationDays: 30},
		{ID: "tag", Enabled: true, Tags: []s3api.Field{trashed}, ExpirationDays: 7, NoncurrentDays: 2},
		{ID: "size", Enabled: true, SizeGreaterThan: new(int64(10)), SizeLessThan: new(int64(12)), ExpirationDate: time.Unix(day, 0)},
	}}
	for _, test := range []struct {
		name     string
		size     int64
		tag      s3api.Field
		flags    uint64
		expected [3]int64 // At, MarkerAt and ValueAt
	}{
		{name: "note", size: 10, tag: s3api.Field{Name: "state", Value: "kept"}},
		{name: "note", size: 12},
		{name: "note", size: 11, expected: [3]int64{writtenAt}},
		{name: "trash/a", expected: [3]int64{131 * day}},
		{name: "trash/a", tag: trashed, flags: policyVersioningSuspended, expected: [3]int64{0, 108 * day, 108 * day}},
		{name: "trash/a", flags: policyVersioningEnabled, expected: [3]int64{0, 131 * day}},
		{name: "note", tag: trashed, flags: policyVersioningEnabled, expected: [3]int64{0, 108 * day, 110 * day}},
	} {
		version := record{Record: *newNamedRecord(test.name)}
		version.Size, version.ModifiedMillis, version.Tags = test.size, writtenAt*1000, toStoredFields([]s3api.Field{test.tag})
		rules.policy.flags = test.flags
		rules.evaluateVersion(&version, 0, writtenAt)
		if expiry := version.expiry; [3]int64{expiry.At, expiry.MarkerAt, expiry.ValueAt} != test.expected {
			t.Errorf("%+v: expiry = %+v", test, expiry)
		}
	}
}

func TestReadEvaluatesSupersededTimes(t *testing.T) {
	const day, generation, changedAt, now = secondsPerDay, 1000, 50 * secondsPerDay, 60 * secondsPerDay
	rules := expiryRules{defaults: new(Config), source: storageapi.SourceDefaultRules, rules: []s3api.LifecycleRule{
		{Enabled: true, Prefix: "later/", ExpirationDays: 89}, {Enabled: true, Prefix: "overdue/", ExpirationDays: 1},
	}}
	rules.histories.Defaults = storageapi.RuleHistory{0, generation, changedAt * 1000}
	for _, test := range []struct {
		name     string
		stored   storageapi.Expiry
		expected int64
	}{
		{"removed/passed before the change", storageapi.Expiry{At: changedAt}, changedAt},
		{"removed/passed after the change", storageapi.Expiry{At: changedAt + 1}, 0},
		{"later/a", storageapi.Expiry{At: 55 * day}, 90 * day},
		{"overdue/a", storageapi.Expiry{At: 70 * day}, changedAt},
		{"overdue/restored", storageapi.Expiry{SupersededAt: day, NotBefore: 65 * day}, 65 * day},
		{"overdue/restored before the change", storageapi.Expiry{At: 70 * day, NotBefore: 53 * day}, 53 * day},
		{"removed/restored", storageapi.Expiry{SupersededAt: day, NotBefore: 65 * day}, 0},
	} {
		version := record{Record: *newNamedRecord(test.name)}
		test.stored.Source, test.stored.DefaultsGeneration = storageapi.SourceDefaultRules, generation
		version.setStoredExpiry(test.stored)
		rules.resolveExpiry(&version, now)
		if version.expiry.At != test.expected {
			t.Errorf("%s: At = %d, expected %d", test.name, version.expiry.At, test.expected)
		}
	}
}

func TestSummaryExpirationOfVersion2(t *testing.T) {
	written := record{expiry: storageapi.Expiry{At: 30, MarkerAt: 10, ValueAt: 20, Source: storageapi.SourceBucketRules}}
	var opened record
	var stored storageapi.Expiry
	stored, opened.Expiration = written.convertExpiryForStorage(false)
	rescheduled := opened
	opened.setStoredExpiry(stored)
	if expected := (storageapi.Expiry{At: 20, MarkerAt: 10, ValueAt: 20}); stored != (storageapi.Expiry{At: 20}) || opened.expiry != expected {
		t.Errorf("stored %+v and opened %+v, expected only At = 20 and %+v", stored, opened.expiry, expected)
	}
	rescheduled.setStoredExpiry(storageapi.Expiry{Source: storageapi.SourceDefaultRules})
	if rescheduled.expiry.HasTimes() {
		t.Errorf("after OperationSetExpiry: expiry = %+v, expected no times", rescheduled.expiry)
	}
}

func TestRestoresShareSweeps(t *testing.T) {
	state := adminapi.BucketDefaultsState{RestoreSweepAt: 10, LastRestoreSweepAt: 15}
	var sweepTimes []int64
	for now := range int64(30) {
		if takeRestoreSweep(&state, now) {
			sweepTimes = append(sweepTimes, now)
		}
	}
	if !slices.Equal(sweepTimes, []int64{10, 15}) {
		t.Errorf("sweeps began at %v, expected 10 and 15", sweepTimes)
	}
}

func TestClusterWideVersioningIsTheDefaultPolicy(t *testing.T) {
	for _, isEnabled := range []bool{false, true} {
		request := &userRequest{backend: new(backend)}
		request.config.Settings.Versioning = isEnabled
		if policy := request.getPolicy(); policy.configRevision != 0 || policy.hasFlag(policyVersioningEnabled) != isEnabled {
			t.Errorf("Versioning=%t: policy = %+v", isEnabled, policy)
		}
	}
}
