package state_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/accesskeys"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func wrapCommand(requestNumber int, nowMillis int64, command state.Command) *state.ApplyOnce {
	return &state.ApplyOnce{
		Request: wire.RequestIdentity{ID: wire.RequestID{byte(requestNumber), byte(requestNumber >> 8)}, AccessKeyID: "erase", RequestTime: wire.RequestTime{ReceivedAtMillis: nowMillis}},
		Now:     schedule.AgreedTime{PassedMillis: nowMillis, UpcomingMillis: nowMillis}, Command: command,
	}
}

func TestLateCopyKeepsItsQuotaRefusal(t *testing.T) {
	const dayMillis = 24 * 60 * 60 * 1000
	f := newScheduleFixture(t)
	f.requireAccepted(f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "a", "b"))
	request := f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "halina")
	f.requireRejected(wrapCommand(1, 1, request), wire.ErrQuota)
	f.reopenState()
	request.RequestedAtMillis += dayMillis
	f.requireRejected(wrapCommand(1, 2, request), wire.ErrQuota)
	f.requireErasureCount(2)
	f.requireAccepted(wrapCommand(2, 2, request))
	f.requireErasureCount(3)
}

func TestBatchThatRacesACreationErasesNobody(t *testing.T) {
	f := newScheduleFixture(t)
	request := f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "halina", "zofia", "marek")
	request.Terms.IsAtomic = true
	f.requireAccepted(f.buildCreation("marek"))
	f.requireRejected(wrapCommand(1, 1, request), state.ErrTargetCreated)
	request.Targets = f.buildErasure("halina", "zofia", "marek").Targets
	f.requireRejected(wrapCommand(1, 1, request), wire.ErrQuota)
	f.requireErasureCount(0)
}

func TestRequestCreatesOneAccessKeyAndNoneAfterItsRevocation(t *testing.T) {
	f := newScheduleFixture(t)
	buildCreation := func() state.Command {
		return testutil.RequireValue(accesskeys.BuildCreation(f.unlocked.SubjectKey(), wire.GenerateAccessKey(wire.PermissionAdmin), startTime))
	}
	first := buildCreation()
	f.requireAccepted(wrapCommand(1, 1, first))
	f.requireAccepted(wrapCommand(1, 1, first))
	f.requireRejected(wrapCommand(1, 1, buildCreation()), wire.ErrConflict)
	f.requireAccepted(wrapCommand(2, 1, &state.RevokeAccessKey{ID: "erase"}))
	f.requireRejected(wrapCommand(3, 1, buildCreation()), wire.ErrDenied)
}

func TestAttemptWithoutAnIdempotencyKeyIsSupersededByALaterOne(t *testing.T) {
	f := newScheduleFixture(t)
	buildAttempt := func(requestNumber int, signedAtMillis int64) state.Command {
		attempt := wrapCommand(requestNumber, 1, &state.ChangeHolds{ScheduleChange: f.buildChange("hold")})
		attempt.Request.ContentID, attempt.Request.SignedAtMillis = wire.RequestID{15: 1}, signedAtMillis
		return attempt
	}
	f.requireAccepted(buildAttempt(2, 16_000))
	f.requireAccepted(&state.ChangeHolds{ScheduleChange: f.buildChange("hold"), IsHeld: true})
	if f.requireRejected(buildAttempt(1, 1000), wire.ErrSuperseded); f.View().Schedules.HeldCount != 1 {
		t.Fatal("the abandoned release ended the later hold")
	}
	if f.requireAccepted(buildAttempt(3, 16_000)); f.View().Schedules.HeldCount != 0 {
		t.Fatal("a new release that was signed in the same second had no effect")
	}
}

func TestOutcomesExpireAfterTheirLastCopy(t *testing.T) {
	const requestCount = 1500
	f, retentionMillis := newScheduleFixture(t), wire.RequestRetention.Milliseconds()
	expectOutcomeCount := func(nowMillis int64, expected int) {
		t.Helper()
		for range 2 {
			f.requireAccepted(wrapCommand(requestCount, nowMillis, nil))
		}
		actual := 0
		for number := range requestCount {
			if _, found, err := f.GetRequestOutcome(wrapCommand(number, 0, nil).Request.ID); found && err == nil {
				actual++
			}
		}
		if actual != expected {
			t.Fatalf("%d outcomes at %d ms, expected %d", actual, nowMillis, expected)
		}
	}
	for number := range requestCount {
		f.requireAccepted(wrapCommand(number, 1, nil))
	}
	expectOutcomeCount(retentionMillis, requestCount)
	f.requireAccepted(wrapCommand(7, retentionMillis, nil))
	expectOutcomeCount(2*retentionMillis, 1)
	expectOutcomeCount(3*retentionMillis, 0)
}
