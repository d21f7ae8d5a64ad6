package state_test

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/accesskeys"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const dueMillis = 1000

// newScheduleFixture has the user halina, and access keys that are named after their one permission.
func newScheduleFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion2})
	f.requireAccepted(f.buildCreation("halina"))
	for _, permission := range []wire.Permission{wire.PermissionErase, wire.PermissionHold, wire.PermissionAdmin} {
		key := wire.AccessKey{ID: permission.String(), Secret: "secret", Permissions: permission, DailyErasureQuota: 2}
		f.requireAccepted(testutil.RequireValue(accesskeys.BuildCreation(f.unlocked.SubjectKey(), key, startTime)))
	}
	return f
}

// buildRequest returns what a leader that knows of no hold or delay proposes at nowMillis.
func (f *fixture) buildRequest(origin state.RequestOrigin, timing schedule.Timing, nowMillis int64, userIDs ...string) *state.RequestErasures {
	command := f.buildErasure(userIDs...)
	command.Terms = &state.RequestTerms{Origin: origin, Timing: timing, Now: schedule.AgreedTime{PassedMillis: nowMillis, UpcomingMillis: nowMillis}}
	if origin == state.OriginCaller {
		command.AccessKeyID = "erase"
	}
	return command
}

func (f *fixture) buildChange(accessKeyID string) state.ScheduleChange {
	target := f.buildErasure("halina").Targets[0]
	return state.ScheduleChange{
		Actor: keyapi.Actor{AccessKeyID: accessKeyID}, AtMillis: 1,
		Targets: slices.Repeat([]state.ScheduleTarget{{Subject: target.Subject[:], StorageID: target.StorageID[:]}}, 2),
	}
}

func (f *fixture) requireErasureCount(expected uint64) {
	f.t.Helper()
	if actual := f.View().RequestCount; actual != expected {
		f.t.Fatalf("%d erasures have started, expected %d; schedules = %+v", actual, expected, f.View().Schedules)
	}
}

func TestApplyStartsOnlyWhatIsStillDueAndNotHeld(t *testing.T) {
	f := newScheduleFixture(t)
	request := f.buildRequest(state.OriginCaller, schedule.Timing{NotBeforeMillis: dueMillis}, 1, "halina")
	start, hold := f.buildRequest(state.OriginSchedule, schedule.Timing{}, dueMillis, "halina"), f.buildChange("hold")
	cancellation := &state.CancelErasures{ScheduleChange: f.buildChange("erase")}
	for _, command := range []state.Command{
		request, f.buildRequest(state.OriginSchedule, schedule.Timing{}, dueMillis-1, "halina"),
		cancellation, start,
		request, &state.ChangeHolds{ScheduleChange: hold, IsHeld: true}, start, f.buildRequest(state.OriginCaller, schedule.Timing{}, 0, "halina"),
	} {
		f.requireAccepted(command)
		f.requireErasureCount(0)
	}
	f.requireAccepted(&state.ChangeHolds{ScheduleChange: hold})
	f.reopenState()
	if due := testutil.RequireValue(f.ListDue(state.StartKey{}, dueMillis, 10)); len(due) != 1 || f.View().Schedules.ScheduledCount != 1 {
		t.Fatalf("due = %v with summary %+v, expected the released request", due, f.View().Schedules)
	}
	f.requireAccepted(start)
	f.requireErasureCount(1)
	for _, command := range []state.Command{cancellation, &state.ChangeHolds{ScheduleChange: hold, IsHeld: true}} {
		if outcome := f.requireAccepted(command).(state.ScheduleOutcome); !outcome.Records[1].IsStarted || len(outcome.Records[0].Requests) != 1 || outcome.Records[0].Hold.ReleasedAtMillis == 0 {
			t.Errorf("outcome of %T = %+v, expected that it is too late", command, outcome)
		}
	}
	if summary := f.View().Schedules; summary != (schedule.Summary{DeferredTotal: 2, StartedTotal: 1}) {
		t.Errorf("summary = %+v, expected no active record", summary)
	}
}

func TestApplyChecksPermissionsQuotaDelayAndClosure(t *testing.T) {
	f := newScheduleFixture(t)
	f.requireRejected(&state.ChangeHolds{ScheduleChange: f.buildChange("admin"), IsHeld: true}, wire.ErrDenied)
	f.requireRejected(&state.CancelErasures{ScheduleChange: f.buildChange("hold")}, wire.ErrDenied)
	f.requireRejected(&state.CancelErasures{ScheduleChange: f.buildChange("erase"), RequesterID: "other"}, wire.ErrDenied)
	later := schedule.Timing{NotBeforeMillis: dueMillis}
	f.requireRejected(f.buildRequest(state.OriginCaller, later, 1, "a", "b", "c"), wire.ErrQuota)

	deletion := f.buildRequest(state.OriginCaller, schedule.Timing{Closure: 5}, 1, "halina")
	for range 3 { // A repeated request uses no quota.
		f.requireAccepted(deletion)
	}
	f.requireAccepted(&state.CancelErasures{ScheduleChange: f.buildChange("admin")})
	f.requireRejected(deletion, wire.ErrConflict)

	immediate := f.buildRequest(state.OriginCaller, schedule.Timing{}, 0, "halina")
	f.requireAccepted(&state.UpdateErasurePolicy{MinimumDelayMillis: new(int64(dueMillis))})
	f.requireRejected(immediate, wire.ErrStale)
	f.requireErasureCount(0)
}

func TestFenceScanOverridesAHoldWhoseOutcomeWasProvisional(t *testing.T) {
	f := newScheduleFixture(t)
	f.requireAccepted(&state.StartIncarnation{Incarnation: 2})
	if outcome := f.requireAccepted(&state.ChangeHolds{ScheduleChange: f.buildChange("hold"), IsHeld: true}).(state.ScheduleOutcome); !outcome.IsProvisional {
		t.Fatalf("outcome = %+v, expected a provisional one", outcome)
	}
	f.requireAccepted(f.buildRequest(state.OriginFence, schedule.Timing{}, 0, "halina"))
	f.requireErasureCount(1)
}

func TestPagesOfAnySizeListEachEventOnce(t *testing.T) {
	f := newScheduleFixture(t)
	f.requireAccepted(f.buildErasure("a", "b", "c"))
	f.requireAccepted(&state.RecordEvent{Event: keyapi.Event{Type: adminapi.EventPolicyChanged}})
	f.requireAccepted(f.buildErasure("d", "e"))
	all, end, err := f.ListEvents(events.Cursor{}, 100)
	if err != nil || len(all) != 6 {
		t.Fatalf("events = %v, %v, expected 6", all, err)
	}
	for limit := uint64(1); limit <= 6; limit++ {
		var paged []state.Event
		for cursor := (events.Cursor{}); cursor != end; {
			var page []state.Event
			page, cursor, err = f.ListEvents(testutil.RequireValue(events.ParseCursor(cursor.String())), limit)
			testutil.RequireNoError(t, err)
			paged = append(paged, page...)
		}
		if !slices.EqualFunc(paged, all, func(left, right state.Event) bool { return left.Next == right.Next && left.Type == right.Type }) {
			t.Errorf("pages of %d hold %v, expected %v", limit, paged, all)
		}
	}
}

func TestBoundOfABackdatedRequestLastsOnlyUntilEveryErasureHasItsReceipt(t *testing.T) {
	const boundMillis = 1 << 50
	f := newScheduleFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion4})
	requireBound := func(command *state.RequestErasures, expected int64) {
		t.Helper()
		command.AccessKeyID = ""
		if f.requireAccepted(command); f.View().MaxRequestMillis != expected {
			t.Fatalf("bound = %d, expected %d", f.View().MaxRequestMillis, expected)
		}
	}
	// A scheduled request leaves no erasure without a receipt.
	scheduled := f.buildRequest(state.OriginCaller, schedule.Timing{NotBeforeMillis: dueMillis}, 1, "halina")
	scheduled.Terms.MaxRequestMillis = boundMillis
	requireBound(scheduled, boundMillis)
	requireBound(f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "marek"), 0)
	backdated := f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "olga")
	backdated.Terms.MaxRequestMillis = boundMillis
	requireBound(backdated, boundMillis)
	requireBound(f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "piotr"), boundMillis)
}
