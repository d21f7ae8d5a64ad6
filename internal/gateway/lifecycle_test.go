package gateway

import (
	"testing"
	"time"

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
		expected schedule
	}{
		{name: "note", size: 10, tag: s3api.Field{Name: "state", Value: "kept"}},
		{name: "note", size: 12},
		{name: "note", size: 11, expected: schedule{envelope.Expiration{At: writtenAt, RuleID: "size"}, writtenAt}},
		{name: "trash/a", expected: schedule{envelope.Expiration{At: 131 * day, RuleID: "prefix"}, 131 * day}},
		{name: "trash/a", tag: trashed, flags: policyVersioningSuspended, expected: schedule{envelope.Expiration{At: 108 * day, RuleID: "tag"}, 108 * day}},
		{name: "trash/a", flags: policyVersioningEnabled, expected: schedule{envelope.Expiration{At: 131 * day, RuleID: "prefix", KeepsVersion: true}, 0}},
		{name: "note", tag: trashed, flags: policyVersioningEnabled, expected: schedule{envelope.Expiration{At: 108 * day, RuleID: "tag", KeepsVersion: true}, 110 * day}},
	} {
		version := record{Record: *newNamedRecord(test.name)}
		version.Size, version.ModifiedMillis, version.Tags = test.size, writtenAt*1000, toStoredFields([]s3api.Field{test.tag})
		if rules.scheduleVersion(&version, bucketPolicy{flags: test.flags}, writtenAt); version.getSchedule() != test.expected {
			t.Errorf("%+v: schedule = %+v", test, version.getSchedule())
		}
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
