package state_test

import (
	"math"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestRequestIsRefusedAfterALaterOneThatItWouldUndo(t *testing.T) {
	f := newScheduleFixture(t)
	erasure := f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "halina")
	scheduled := f.buildRequest(state.OriginCaller, schedule.Timing{NotBeforeMillis: 1 << 30}, 1, "halina")
	scheduled.Targets[0].IsDeferred = true
	cancellation := &state.CancelErasures{ScheduleChange: f.buildChange("erase")}
	cancellationOfAll := &state.CancelErasures{ScheduleChange: state.ScheduleChange{Actor: cancellation.Actor}, RequesterID: "erase", CoversAllUsers: true}
	hold, release := &state.ChangeHolds{ScheduleChange: f.buildChange("hold"), IsHeld: true}, &state.ChangeHolds{ScheduleChange: f.buildChange("hold")}
	// Some of the later commands change nothing.
	for index, pair := range []struct{ earlier, later state.Command }{
		{erasure, cancellation}, {erasure, cancellationOfAll}, {scheduled, cancellation}, {cancellation, scheduled}, {hold, release}, {release, hold},
		{&state.UpdateErasurePolicy{MinimumDelayMillis: new(int64(1))}, &state.UpdateErasurePolicy{MinimumDelayMillis: new(int64(0))}},
	} {
		nowMillis := int64(index+1) * 10_000
		later, delayedInside, delayedOutside := wrapCommand(2*index, nowMillis, pair.later), wrapCommand(2*index+1, nowMillis, pair.earlier), wrapCommand(2*index+1, nowMillis, pair.earlier)
		later.Request.SignedAtMillis = nowMillis
		delayedInside.Request.RequestTime = wire.RequestTime{ReceivedAtMillis: nowMillis - 1, SignedAtMillis: nowMillis}
		delayedOutside.Request.SignedAtMillis = nowMillis - 1000
		f.requireAccepted(later)
		f.reopenState()
		f.requireRejected(delayedInside, wire.ErrOutOfOrder)
		f.requireRejected(delayedOutside, wire.ErrOutOfOrder)
	}
}

func TestCancellationOfNamedUsersRefusesNoOtherErasure(t *testing.T) {
	f := newScheduleFixture(t)
	f.requireAccepted(wrapCommand(1, 2000, &state.CancelErasures{ScheduleChange: f.buildChange("admin"), RequesterID: "erase"}))
	f.requireRejected(wrapCommand(2, 1000, f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "halina")), wire.ErrOutOfOrder)
	f.requireAccepted(wrapCommand(3, 1000, f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "marek")))
}

func TestClientWithAFastClockDoesNotUndoItsCancellation(t *testing.T) {
	f := newScheduleFixture(t)
	cancellation := wrapCommand(1, 10_000, &state.CancelErasures{ScheduleChange: f.buildChange("erase")})
	erasure := wrapCommand(2, 11_000, f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "halina"))
	cancellation.Request.SignedAtMillis, erasure.Request.SignedAtMillis = 60_000, 59_000
	f.requireAccepted(cancellation)
	f.reopenState()
	f.requireRejected(erasure, wire.ErrOutOfOrder)
	erasure.Request.AccessKeyID, erasure.Request.SignedAtMillis = "admin", 11_000
	f.requireAccepted(erasure)
}

func TestSignatureFromTheFutureNeedsAPositionAfterAHoldOrCancellation(t *testing.T) {
	const leadMillis, maxLeadMillis = 120_000, 15 * 60_000
	f := newScheduleFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion6})
	requestCount := 0
	signAhead := func(nowMillis int64, command state.Command) *state.ApplyOnce {
		requestCount++
		request := wrapCommand(100+requestCount, nowMillis, command)
		request.Request.SignedAtMillis = nowMillis + leadMillis
		return request
	}
	hold, release := &state.ChangeHolds{ScheduleChange: f.buildChange("hold"), IsHeld: true}, &state.ChangeHolds{ScheduleChange: f.buildChange("hold")}
	f.requireAccepted(wrapCommand(1, 10_000, hold))
	f.requireAccepted(wrapCommand(2, 10_000, &state.CancelErasures{ScheduleChange: f.buildChange("erase")}))
	erasure := f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "halina")
	f.requireRejected(signAhead(11_000, release), wire.ErrConflict)
	f.requireRejected(signAhead(11_000, erasure), wire.ErrConflict)
	positioned := signAhead(12_000, release)
	positioned.Request.SeenPosition = wire.SeenPosition{HasPosition: true, Position: math.MaxUint64}
	f.requireAccepted(positioned)
	// A hold needs no position, and the record of its signer orders the next release.
	f.requireAccepted(signAhead(13_000, hold))
	f.requireAccepted(signAhead(14_000, release))
	// That record does not order a release against the later hold of another clock.
	accurateHold := wrapCommand(3, 16_000, hold)
	accurateHold.Request.SignedAtMillis = 16_000
	f.requireAccepted(accurateHold)
	f.requireRejected(signAhead(17_000, release), wire.ErrConflict)
	f.requireAccepted(signAhead(11_000+maxLeadMillis-leadMillis, erasure))
}

func TestWrongClockOfOneRequestDelaysNoOther(t *testing.T) {
	const nowMillis, futureMillis = 10_500, 600_000
	f := newScheduleFixture(t)
	for index, clusterMillis := range []int64{nowMillis, futureMillis} {
		release := wrapCommand(2*index, clusterMillis, &state.ChangeHolds{ScheduleChange: f.buildChange("hold")})
		release.Request.RequestTime = wire.RequestTime{ReceivedAtMillis: futureMillis, SignedAtMillis: futureMillis}
		f.requireAccepted(release)
		hold := wrapCommand(2*index+1, nowMillis, &state.ChangeHolds{ScheduleChange: f.buildChange("hold"), IsHeld: true})
		hold.Request.SignedAtMillis = 10_000
		f.requireAccepted(hold)
	}
}
