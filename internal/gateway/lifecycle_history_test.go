package gateway

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// Each test has a strict rule from strictAt to replacedAt.
const strictAt, replacedAt, evaluatedAt = 50 * secondsPerDay, 51 * secondsPerDay, 60 * secondsPerDay

var (
	strictHistory = storageapi.RuleHistory{0, strictAt * 1000, replacedAt * 1000}
	strictRules   = []s3api.LifecycleRule{{Enabled: true, Prefix: "trash/", ExpirationDate: time.Unix(secondsPerDay, 0)}}
)

func resolveTestVersion(rules expiryRules, name string, writtenAt int64, stored storageapi.Expiry) record {
	version := record{Record: *newNamedRecord(name)}
	version.ModifiedMillis = writtenAt * 1000
	version.setStoredExpiry(stored)
	rules.resolveExpiry(&version, evaluatedAt)
	return version
}

func TestReplacedRulesKeepVersionsExpired(t *testing.T) {
	timed := storageapi.Expiry{At: 90 * secondsPerDay, Source: storageapi.SourceDefaultRules}
	strict := replacedSettings{}.addPrevious(strictHistory, expirySettings{Lifecycle: strictRules})
	replacedDefault := expiryRules{histories: storageapi.RuleHistories{Defaults: strictHistory}, replacedDefaults: strict}
	replacedOwn := expiryRules{histories: storageapi.RuleHistories{Bucket: strictHistory}, replacedOwn: strict, policy: bucketPolicy{flags: policyApplyingRules}}
	overriddenDefault := expiryRules{
		histories: storageapi.RuleHistories{Bucket: storageapi.RuleHistory{0, replacedAt * 1000}, Defaults: strictHistory[:2]},
		source:    storageapi.SourceBucketRules, rules: []s3api.LifecycleRule{{}}, defaultRules: strictRules, replacedOwn: replacedSettings{0: {}},
	}
	for _, test := range []struct {
		name                string
		rules               expiryRules
		stored              storageapi.Expiry
		writtenAt, expected int64
	}{
		{"trash/replaced default", replacedDefault, timed, 0, strictAt},
		{"other prefix", replacedDefault, timed, 0, 0},
		{"trash/written later with outdated defaults", replacedDefault, timed, replacedAt + 1, 0},
		{"trash/no time before the sweep", replacedDefault, storageapi.Expiry{}, 0, 0},
		{"trash/overridden default", overriddenDefault, timed, 0, strictAt},
		{"trash/unfinished own rule", replacedOwn, storageapi.Expiry{}, 0, strictAt},
	} {
		test.rules.defaults = new(Config)
		if version := resolveTestVersion(test.rules, test.name, test.writtenAt, test.stored); version.expiry.At != test.expected {
			t.Errorf("%s: At = %d, expected %d", test.name, version.expiry.At, test.expected)
		}
	}

	replacedOwn.defaults, replacedOwn.source = new(Config), storageapi.SourceDefaultRules
	rewritten := record{Record: *newNamedRecord("trash/rewritten")}
	replacedOwn.evaluateVersion(&rewritten, 0, evaluatedAt)
	stored, _ := rewritten.convertExpiryForStorage(true)
	if version := resolveTestVersion(replacedOwn, rewritten.Name, 0, stored); version.expiry.HasTimes() {
		t.Errorf("a version that was rewritten after the removal has the expiry %+v", version.expiry)
	}
}

func TestRulesThatEndedBeforeABackupKeepItsRestoredMarker(t *testing.T) {
	const dueAt, backupAt, notBefore = strictAt + 100, strictAt + 200, 67 * secondsPerDay
	dueRules := []s3api.LifecycleRule{{Enabled: true, Prefix: "trash/", ExpirationDate: time.Unix(dueAt, 0)}}
	rules := expiryRules{
		source: storageapi.SourceDefaultRules, rules: dueRules, defaultRules: dueRules, defaults: new(Config), policy: bucketPolicy{flags: policyVersioningEnabled},
		histories: storageapi.RuleHistories{Defaults: strictHistory[:2]}, replacedDefaults: replacedSettings{0: {}},
	}
	restored := storageapi.Expiry{Source: storageapi.SourceDefaultRules, MarkerAt: dueAt, SupersededAt: backupAt, NotBefore: notBefore}
	if expiry := resolveTestVersion(rules, "trash/stored marker", 0, restored).expiry; expiry.MarkerAt != dueAt {
		t.Errorf("MarkerAt = %d, expected %d", expiry.MarkerAt, dueAt)
	}
}

func TestVersioningSupersedesTimeOfUnknownDefault(t *testing.T) {
	if !changesExpiry(s3api.BucketConfig{}, s3api.BucketConfig{Versioning: s3api.VersioningEnabled}) {
		t.Fatal("enabling versioning without known rules starts no generation")
	}
	rules := expiryRules{
		defaults: new(Config), source: storageapi.SourceDefaultRules, rules: []s3api.LifecycleRule{{Enabled: true, ExpirationDays: 2}},
		policy:    bucketPolicy{flags: policyVersioningEnabled},
		histories: storageapi.RuleHistories{Bucket: storageapi.RuleHistory{0, strictAt*1000 + 1}, Defaults: strictHistory[:2]},
	}
	stored := storageapi.Expiry{At: strictAt + 3*secondsPerDay, Source: storageapi.SourceDefaultRules, DefaultsGeneration: strictAt * 1000}
	if expiry := resolveTestVersion(rules, "note", strictAt, stored).expiry; expiry.At != 0 || expiry.ValueAt != 0 || expiry.MarkerAt != stored.At {
		t.Errorf("expiry = %+v, expected only a marker at %d", expiry, stored.At)
	}
}

func TestPassedExpiryOutlivesItsGeneration(t *testing.T) {
	const changeCount = 100
	rules := expiryRules{histories: storageapi.RuleHistories{Defaults: strictHistory}, defaults: new(Config)}
	version := record{Record: *newNamedRecord("trash/note")}
	version.setStoredExpiry(storageapi.Expiry{At: strictAt + 1, Source: storageapi.SourceDefaultRules, DefaultsGeneration: strictHistory[1]})
	for index := range changeCount {
		if rules.updateExpiry(&version, evaluatedAt) {
			t.Fatalf("after %d changes the version is live, with the expiry %+v", index, version.expiry)
		}
		rules.fixPassedExpiry(&version, evaluatedAt)
		rules.histories.Defaults = rules.histories.Defaults.AddGeneration(time.Unix(replacedAt, 0))
	}
}

func TestReplacedRulesApplyOnlyToVersionsThatChangedBeforeTheirEnd(t *testing.T) {
	strict := replacedSettings{}.addPrevious(strictHistory, expirySettings{Lifecycle: strictRules})
	replacedDefault := expiryRules{histories: storageapi.RuleHistories{Defaults: strictHistory}, replacedDefaults: strict}
	replacedOwn := expiryRules{histories: storageapi.RuleHistories{Bucket: strictHistory}, replacedOwn: strict, policy: bucketPolicy{flags: policyApplyingRules}}
	newExpiry := func(changedAtMillis int64) storageapi.Expiry {
		return storageapi.Expiry{At: 90 * secondsPerDay, Source: storageapi.SourceDefaultRules, ChangedAtMillis: changedAtMillis}
	}
	for _, test := range []struct {
		name                string
		rules               expiryRules
		stored              storageapi.Expiry
		writtenAt, expected int64
	}{
		{"trash/tagged before the end", replacedDefault, newExpiry(replacedAt*1000 - 1), 0, strictAt},
		{"trash/tagged after the end", replacedDefault, newExpiry(replacedAt*1000 + 1), 0, 0},
		{"trash/fast clock", replacedDefault, newExpiry(strictAt*1000 - 1), replacedAt + 300, strictAt},
		{"trash/fast clock and own rule", replacedOwn, storageapi.Expiry{}, replacedAt + 300, strictAt},
	} {
		test.rules.defaults = new(Config)
		if version := resolveTestVersion(test.rules, test.name, test.writtenAt, test.stored); version.expiry.At != test.expected {
			t.Errorf("%s: At = %d, expected %d", test.name, version.expiry.At, test.expected)
		}
	}
}

func TestSchedulingRecordsTheChangeTime(t *testing.T) {
	version := record{Record: *newNamedRecord("note"), expiry: storageapi.Expiry{ChangedAtMillis: 1}}
	if err := openRuleRequest(t).scheduleRecord(&version, nil); err != nil || version.expiry.ChangedAtMillis <= 1 {
		t.Errorf("expiry = %+v, error = %v, expected the current time in ChangedAtMillis", version.expiry, err)
	}
}
