package legacy

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
)

// Most tests have a strict rule from strictAt to replacedAt.
const day, strictAt, replacedAt, evaluatedAt = expiry.SecondsPerDay, 50 * expiry.SecondsPerDay, 51 * expiry.SecondsPerDay, 60 * expiry.SecondsPerDay

var (
	strictRules   = []expiry.Rule{{Enabled: true, Prefix: "trash/", ExpirationDate: time.Unix(day, 0)}}
	strictHistory = History{Generations: storageapi.RuleHistory{0, strictAt * 1000, replacedAt * 1000}, Replaced: ReplacedSettings{strictAt * 1000: {Lifecycle: strictRules}}}

	replacedDefault = State{Defaults: strictHistory}
	replacedOwn     = State{Bucket: strictHistory, IsApplyingRules: true}
)

// evaluateVersion evaluates as a gateway does, by the bucket's rules own or, without any, by the defaults of state.
func evaluateVersion(state State, own expiry.Rules, name string, writtenAt int64, stored storageapi.Expiry) expiry.Schedule {
	own.Source, own.BucketGeneration = storageapi.SourceBucketRules, state.Bucket.Generations.GetGeneration()
	if len(own.Lifecycle) == 0 {
		own.Lifecycle, own.Source, own.DefaultsGeneration = state.DefaultRules, storageapi.SourceDefaultRules, state.Defaults.Generations.GetGeneration()
	}
	version := envelope.Record{Summary: envelope.Summary{Name: name, ModifiedMillis: writtenAt * 1000}}
	schedule := own.Evaluate(&version, envelope.KindCurrent, &stored)
	if !state.AppliesTo(&stored) {
		return schedule
	}
	return state.AdjustSchedule(schedule, own, version, envelope.KindCurrent, stored, evaluatedAt)
}

func TestReplacedRulesKeepVersionsExpired(t *testing.T) {
	newExpiry := func(changedAtMillis int64) storageapi.Expiry {
		return storageapi.Expiry{At: 90 * day, Source: storageapi.SourceDefaultRules, ChangedAtMillis: changedAtMillis}
	}
	overriddenDefault := State{
		Bucket:   History{Generations: storageapi.RuleHistory{0, replacedAt * 1000}, Replaced: ReplacedSettings{0: {}}},
		Defaults: History{Generations: strictHistory.Generations[:2]}, DefaultRules: strictRules,
	}
	for _, test := range []struct {
		name                string
		state               State
		own                 []expiry.Rule
		stored              storageapi.Expiry
		writtenAt, expected int64
	}{
		{"trash/replaced default", replacedDefault, nil, newExpiry(0), 0, strictAt},
		{"other prefix", replacedDefault, nil, newExpiry(0), 0, 0},
		{"trash/written later with outdated defaults", replacedDefault, nil, newExpiry(0), replacedAt + 1, 0},
		{"trash/no time before the sweep", replacedDefault, nil, storageapi.Expiry{}, 0, 0},
		{"trash/overridden default", overriddenDefault, []expiry.Rule{{}}, newExpiry(0), 0, strictAt},
		{"trash/unfinished own rule", replacedOwn, nil, storageapi.Expiry{}, 0, strictAt},
		{"trash/tagged before the end", replacedDefault, nil, newExpiry(replacedAt*1000 - 1), 0, strictAt},
		{"trash/tagged after the end", replacedDefault, nil, newExpiry(replacedAt*1000 + 1), 0, 0},
		{"trash/fast clock", replacedDefault, nil, newExpiry(strictAt*1000 - 1), replacedAt + 300, strictAt},
		{"trash/fast clock and own rule", replacedOwn, nil, storageapi.Expiry{}, replacedAt + 300, strictAt},
		{"trash/hint", replacedDefault, nil, storageapi.Expiry{IsHint: true, At: day, Source: storageapi.SourceDefaultRules}, 0, 0},
	} {
		schedule := evaluateVersion(test.state, expiry.Rules{Lifecycle: test.own}, test.name, test.writtenAt, test.stored)
		if schedule.At != test.expected || (schedule.DueAt == storageapi.DueAtOnce) != (test.expected != 0) {
			t.Errorf("%s: schedule = %+v, expected At = %d", test.name, schedule, test.expected)
		}
	}
}

func TestTimesStandUpToTheEndOfTheirRules(t *testing.T) {
	const generation = 1000
	state := State{
		Defaults:     History{Generations: storageapi.RuleHistory{0, generation, strictAt * 1000}},
		DefaultRules: []expiry.Rule{{Enabled: true, Prefix: "later/", ExpirationDays: 89}, {Enabled: true, Prefix: "overdue/", ExpirationDays: 1}},
	}
	for _, test := range []struct {
		name     string
		stored   storageapi.Expiry
		expected int64
	}{
		{"removed/passed before the change", storageapi.Expiry{At: strictAt}, strictAt},
		{"removed/passed after the change", storageapi.Expiry{At: strictAt + 1}, 0},
		{"later/a", storageapi.Expiry{At: 55 * day}, 90 * day},
		{"overdue/a", storageapi.Expiry{At: 70 * day}, strictAt},
		{"overdue/restored", storageapi.Expiry{SupersededAt: day, NotBefore: 65 * day}, 65 * day},
		{"overdue/restored before the change", storageapi.Expiry{At: 70 * day, NotBefore: 53 * day}, 53 * day},
		{"removed/restored", storageapi.Expiry{SupersededAt: day, NotBefore: 65 * day}, 0},
	} {
		test.stored.Source, test.stored.DefaultsGeneration = storageapi.SourceDefaultRules, generation
		schedule := evaluateVersion(state, expiry.Rules{}, test.name, 0, test.stored)
		if schedule.At != test.expected || storageapi.HasPassed(schedule.DueAt, evaluatedAt) != storageapi.HasPassed(test.expected, evaluatedAt) {
			t.Errorf("%s: schedule = %+v, expected At = %d", test.name, schedule, test.expected)
		}
	}
}

func TestRulesThatEndedBeforeABackupKeepItsRestoredMarker(t *testing.T) {
	const dueAt = strictAt + 100
	state := State{
		Defaults:     History{Generations: strictHistory.Generations[:2], Replaced: ReplacedSettings{0: {}}},
		DefaultRules: []expiry.Rule{{Enabled: true, ExpirationDate: time.Unix(dueAt, 0)}},
	}
	restored := storageapi.Expiry{Source: storageapi.SourceDefaultRules, MarkerAt: dueAt, SupersededAt: strictAt + 200, NotBefore: 67 * day}
	if schedule := evaluateVersion(state, expiry.Rules{Versioning: expiry.VersioningEnabled}, "note", 0, restored); schedule.MarkerAt != dueAt {
		t.Errorf("MarkerAt = %d, expected %d", schedule.MarkerAt, dueAt)
	}
}

func TestVersioningSupersedesTimeOfUnknownDefault(t *testing.T) {
	state := State{
		Bucket: History{Generations: storageapi.RuleHistory{0, strictAt*1000 + 1}}, Defaults: History{Generations: strictHistory.Generations[:2]},
		DefaultRules: []expiry.Rule{{Enabled: true, ExpirationDays: 2}},
	}
	stored := storageapi.Expiry{At: strictAt + 3*day, Source: storageapi.SourceDefaultRules, DefaultsGeneration: strictAt * 1000}
	schedule := evaluateVersion(state, expiry.Rules{Versioning: expiry.VersioningEnabled}, "note", strictAt, stored)
	if schedule.At != 0 || schedule.ValueAt != 0 || schedule.MarkerAt != stored.At {
		t.Errorf("schedule = %+v, expected only a marker at %d", schedule, stored.At)
	}
}

// The strict rule is still in effect at the upgrade, and no sweep follows it.
func TestHiddenVersionOutlivesAnyNumberOfChanges(t *testing.T) {
	const changeCount = 100
	state := State{Defaults: History{Generations: strictHistory.Generations[:2]}, DefaultRules: strictRules}
	stored := storageapi.Expiry{At: 90 * day, Source: storageapi.SourceDefaultRules}
	for index := range int64(changeCount) {
		if schedule := evaluateVersion(state, expiry.Rules{}, "trash/note", 0, stored); !storageapi.HasPassed(schedule.DueAt, evaluatedAt) {
			t.Fatalf("after %d changes the schedule is %+v, expected a due one", index, schedule)
		}
		state.Defaults = state.Defaults.AddGeneration(time.Unix(replacedAt+index, 0), &Settings{Lifecycle: state.DefaultRules}, wire.ClusterVersion5)
		state.DefaultRules = nil
	}
	expected := storageapi.RuleHistory{0, strictAt * 1000, replacedAt * 1000, (replacedAt + changeCount - 1) * 1000}
	if !slices.Equal(state.Defaults.Generations, expected) || len(state.Defaults.Replaced) != 1 {
		t.Errorf("history = %+v, expected the generations %v and one replaced rule", state.Defaults, expected)
	}
}

func TestChangeIsRefusedBeforeAnUnsweptGenerationIsDropped(t *testing.T) {
	var history History
	changeCount := 0
	for ; history.CanChange(strictRules, strictRules, wire.ClusterVersion4) && changeCount <= maxGenerationCount; changeCount++ {
		history = history.AddGeneration(time.Unix(strictAt, 0), &Settings{Lifecycle: strictRules}, wire.ClusterVersion4)
	}
	if !history.CanChange(strictRules, nil, wire.ClusterVersion4) || !history.CanChange(strictRules, strictRules, wire.ClusterVersion5) {
		t.Error("a full history refuses the removal of all rules, or a change at version 5")
	}
	history = history.AddGeneration(time.Unix(strictAt, 0), &Settings{Lifecycle: strictRules}, wire.ClusterVersion4)
	if changeCount < 60 || history.Generations[0] != 0 || len(history.Replaced) != changeCount+1 {
		t.Errorf("after %d changes and the removal: %d replaced settings, generations = %v", changeCount, len(history.Replaced), history.Generations)
	}
}

func TestEarlierReleasesGetNoTimeOfAMarker(t *testing.T) {
	hint := storageapi.Expiry{IsHint: true, IsMarker: true, At: 3, MarkerAt: 2, ValueAt: 3, ChangedAtMillis: 1, Source: storageapi.SourceBucketRules}
	expected := storageapi.Expiry{MarkerAt: 2, ValueAt: 3, ChangedAtMillis: 1, Source: storageapi.SourceBucketRules}
	if actual := ConvertHint(hint, wire.ClusterVersion4); actual != expected || ConvertHint(hint, wire.ClusterVersion5) != hint {
		t.Errorf("at version 4: %+v, expected %+v", actual, expected)
	}
}
