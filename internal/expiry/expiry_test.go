package expiry

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

const day, writtenAt = SecondsPerDay, 100*SecondsPerDay + 5

var trashTag = Tag{Name: "state", Value: "trash"}

func newVersion(name string, tags ...envelope.Field) *envelope.Record {
	return &envelope.Record{Summary: envelope.Summary{Name: name, ModifiedMillis: writtenAt * 1000}, Contents: envelope.Contents{Tags: tags}}
}

func TestScheduleOfCurrentVersion(t *testing.T) {
	rules := Rules{Lifecycle: []Rule{
		{ID: "disabled", ExpirationDays: 1},
		{ID: "prefix", Enabled: true, Prefix: "trash/", ExpirationDays: 30},
		{ID: "tag", Enabled: true, Tags: []Tag{trashTag}, ExpirationDays: 7, NoncurrentDays: 2},
		{ID: "size", Enabled: true, SizeGreaterThan: new(int64(10)), SizeLessThan: new(int64(12)), ExpirationDate: time.Unix(day, 0)},
	}}
	for _, test := range []struct {
		name           string
		size           int64
		tag            Tag
		versioning     Versioning
		expectedRuleID string
		expected       [4]int64 // DueAt, MarkerAt, ValueAt and At
	}{
		{name: "note", size: 10, tag: Tag{Name: "state", Value: "kept"}},
		{name: "note", size: 12},
		{name: "note", size: 11, expectedRuleID: "size", expected: [4]int64{day, 0, 0, writtenAt}},
		{name: "trash/a", expectedRuleID: "prefix", expected: [4]int64{131 * day, 0, 0, 131 * day}},
		{name: "trash/a", tag: trashTag, versioning: VersioningSuspended, expectedRuleID: "tag", expected: [4]int64{108 * day, 108 * day, 108 * day, 108 * day}},
		{name: "trash/a", versioning: VersioningEnabled, expectedRuleID: "prefix", expected: [4]int64{131 * day, 131 * day}},
		{name: "note", tag: trashTag, versioning: VersioningEnabled, expectedRuleID: "tag", expected: [4]int64{108 * day, 108 * day, 110 * day, 110 * day}},
	} {
		version := newVersion(test.name, test.tag)
		version.Size, rules.Versioning = test.size, test.versioning
		schedule := rules.Evaluate(version, envelope.KindCurrent, new(storageapi.Expiry))
		actual := [4]int64{schedule.DueAt, schedule.MarkerAt, schedule.ValueAt, schedule.At}
		if actual != test.expected || schedule.RuleID != test.expectedRuleID || schedule.IsMarker != (schedule.ValueAt != 0) {
			t.Errorf("%+v: schedule = %+v", test, schedule)
		}
	}
}

func TestPeriodsOfNoncurrentVersionsAndUploads(t *testing.T) {
	rules := Rules{Lifecycle: []Rule{
		{NoncurrentDays: 1, AbortUploadDays: 1},
		{Enabled: true, Prefix: "notes/", NoncurrentDays: 90},
		{Enabled: true, Prefix: "notes/drafts/", NoncurrentDays: 5, AbortUploadDays: 2},
	}}
	if dueAt := rules.Evaluate(newVersion("photo"), envelope.KindNoncurrent, new(storageapi.Expiry)).DueAt; dueAt != 0 {
		t.Errorf("without a rule or default: DueAt = %d, expected never", dueAt)
	}
	rules.NoncurrentDays, rules.UploadLifetime = 30, 7*24*time.Hour
	for name, expectedDays := range map[string][2]int64{"photo": {30, 7}, "notes/a": {90, 7}, "notes/drafts/a": {5, 2}} {
		version := newVersion(name)
		version.SupersededAt = writtenAt
		days := [2]int64{
			(rules.Evaluate(version, envelope.KindNoncurrent, new(storageapi.Expiry)).DueAt - writtenAt) / day,
			(rules.GetUploadExpiry(version).At - writtenAt) / day,
		}
		if days != expectedDays {
			t.Errorf("%s: a version and an upload expire after %v days, expected %v", name, days, expectedDays)
		}
	}
}

func TestStoredTimesCountOnlyIfTheyAreFixed(t *testing.T) {
	const changedAt = 150 * day
	rules := Rules{
		Lifecycle: []Rule{{Enabled: true, Prefix: "overdue/", ExpirationDays: 1}}, Versioning: VersioningEnabled,
		Source: storageapi.SourceDefaultRules, DefaultsGeneration: changedAt * 1000,
	}
	for _, test := range []struct {
		name                            string
		stored                          storageapi.Expiry
		expectedDueAt, expectedMarkerAt int64
	}{
		{"removed rule", storageapi.Expiry{MarkerAt: 120 * day}, 0, 0},
		{"dropped value", storageapi.Expiry{MarkerAt: 120 * day, ValueAt: 121 * day, HasNoValue: true}, storageapi.DueAtOnce, 120 * day},
		{"due before its backup", storageapi.Expiry{MarkerAt: 120 * day, SupersededAt: 130 * day}, storageapi.DueAtOnce, 120 * day},
		{"due after its backup", storageapi.Expiry{MarkerAt: 140 * day, SupersededAt: 130 * day}, 0, 0},
		{"overdue/dated by the rules", storageapi.Expiry{}, 102 * day, changedAt},
		{"overdue/dated by its tags", storageapi.Expiry{ChangedAtMillis: 160 * day * 1000}, 102 * day, 160 * day},
		{"overdue/restored", storageapi.Expiry{SupersededAt: 130 * day, NotBefore: 170 * day}, 170 * day, 170 * day},
	} {
		schedule := rules.Evaluate(newVersion(test.name), envelope.KindCurrent, &test.stored)
		if schedule.DueAt != test.expectedDueAt || schedule.MarkerAt != test.expectedMarkerAt {
			t.Errorf("%s: schedule = %+v, expected DueAt = %d and MarkerAt = %d", test.name, schedule, test.expectedDueAt, test.expectedMarkerAt)
		}
	}
}

func TestScheduleOfDeleteMarker(t *testing.T) {
	rules := Rules{Versioning: VersioningEnabled, Lifecycle: []Rule{
		{Enabled: true, Prefix: "sole/", ExpiresDeleteMarkers: new(true)},
		{Enabled: true, Prefix: "aged/", ExpirationDays: 1},
		{Enabled: true, Prefix: "dated/", ExpirationDate: time.Unix(day, 0)},
		{Enabled: true, SizeLessThan: new(int64(1)), ExpirationDays: 1},
	}}
	for name, expected := range map[string]int64{"sole/a": storageapi.DueAtOnce, "aged/a": 102 * day, "dated/a": 0} {
		marker := newVersion(name)
		marker.DeleteMarker = true
		if schedule := rules.Evaluate(marker, envelope.KindCurrent, new(storageapi.Expiry)); schedule.DueAt != expected || schedule.IsMarker != (expected != 0) {
			t.Errorf("%s: schedule = %+v, expected DueAt = %d", name, schedule, expected)
		}
	}
}

func TestStoredScheduleIsThatOfAnEvaluation(t *testing.T) {
	for name, test := range map[string]struct {
		rule          Rule
		expectedKnown bool
	}{
		"age":       {Rule{ExpirationDays: 3, NoncurrentDays: 2}, true},
		"past date": {Rule{ExpirationDate: time.Unix(day, 0)}, false},
	} {
		test.rule.Enabled, test.rule.Tags = true, []Tag{trashTag}
		rules := Rules{Lifecycle: []Rule{test.rule}, Versioning: VersioningEnabled, Source: storageapi.SourceBucketRules, BucketGeneration: 1}
		version := newVersion("note", trashTag)
		expected := rules.Evaluate(version, envelope.KindCurrent, new(storageapi.Expiry))
		if actual, isKnown := rules.FindStoredSchedule(&version.Summary, &expected.Expiry); isKnown != test.expectedKnown || isKnown && actual != expected {
			t.Errorf("%s: schedule = %+v, isKnown = %t, expected %+v and %t", name, actual, isKnown, expected, test.expectedKnown)
		}
		rules.BucketGeneration++
		if _, isKnown := rules.FindStoredSchedule(&version.Summary, &expected.Expiry); isKnown {
			t.Errorf("%s: the hint of an earlier generation is used", name)
		}
	}
}

func TestChangesThatMayPostponeAnExpiry(t *testing.T) {
	now := time.Unix(writtenAt, 0)
	previous := Rule{Enabled: true, Prefix: "trash/", ExpirationDays: 30, NoncurrentDays: 5}
	for name, test := range map[string]struct {
		change   func(*Rule)
		expected bool
	}{
		"new ID":            {func(rule *Rule) { rule.ID = "new" }, false},
		"fewer days":        {func(rule *Rule) { rule.ExpirationDays = 29 }, false},
		"past date":         {func(rule *Rule) { rule.ExpirationDays, rule.ExpirationDate = 0, time.Unix(day, 0) }, false},
		"future date":       {func(rule *Rule) { rule.ExpirationDays, rule.ExpirationDate = 0, now.Add(time.Hour) }, true},
		"more days":         {func(rule *Rule) { rule.ExpirationDays = 31 }, true},
		"no noncurrent age": {func(rule *Rule) { rule.NoncurrentDays = 0 }, true},
		"disabled":          {func(rule *Rule) { rule.Enabled = false }, true},
		"narrower prefix":   {func(rule *Rule) { rule.Prefix = "trash/a" }, true},
		"added tag":         {func(rule *Rule) { rule.Tags = []Tag{trashTag} }, true},
		"added size":        {func(rule *Rule) { rule.SizeLessThan = new(int64(1)) }, true},
	} {
		next := previous
		test.change(&next)
		if actual := MayPostponeExpiry([]Rule{previous}, []Rule{next}, 0, now); actual != test.expected {
			t.Errorf("%s: MayPostponeExpiry = %t, expected %t", name, actual, test.expected)
		}
	}
	if MayPostponeExpiry(nil, []Rule{previous}, 5, now) || !MayPostponeExpiry(nil, []Rule{previous}, 4, now) {
		t.Error("a first rule must count exactly if it extends the cluster's period for noncurrent versions")
	}
}

func TestRuleAbortsNoUploadDuringTheGracePeriod(t *testing.T) {
	initiated := time.Date(2027, time.January, 8, 0, 0, 0, 0, time.UTC)
	rules := Rules{Lifecycle: []Rule{{Enabled: true, AbortUploadDays: 1}}, NotBefore: initiated.AddDate(0, 0, 5).Unix()}
	if expiresAt := rules.GetUploadExpiry(&envelope.Record{Summary: envelope.Summary{ModifiedMillis: initiated.UnixMilli()}}).At; expiresAt != rules.NotBefore {
		t.Errorf("expiry = %d, expected NotBefore %d", expiresAt, rules.NotBefore)
	}
}
