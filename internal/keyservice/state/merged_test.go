package state_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const mergedAtMillis = 10_000

// buildSingles returns one request for each of userIDs, and their merged command.
func (f *fixture) buildSingles(userIDs ...string) (singles []*state.ApplyOnce, merged *state.MergedErasures) {
	merged = &state.MergedErasures{Erasures: *f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, userIDs...)}
	merged.Erasures.Terms.IsAtomic = true
	for index, userID := range userIDs {
		single := wrapCommand(100+index, mergedAtMillis, f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, userID))
		single.Request.SignedAtMillis, single.Request.ContentID = mergedAtMillis, wire.RequestID{200, byte(index)}
		singles, merged.Requests, merged.Now = append(singles, single), append(merged.Requests, single.Request), single.Now
	}
	return singles, merged
}

func TestMergedRequestsKeepTheirOwnOutcomes(t *testing.T) {
	f := newScheduleFixture(t)
	testutil.RequireNoError(t, f.LoadCaches(t.Context()))
	singles, merged := f.buildSingles("halina", "marek")
	f.requireAccepted(merged)
	f.requireErasureCount(2)
	f.requireAccepted(&state.RevokeAccessKey{ID: "erase"})
	for _, single := range singles {
		f.requireAccepted(single) // A first copy would be refused.
		single.Request.ID[2]++
		single.Request.SignedAtMillis -= 1000
		f.requireRejected(single, wire.ErrSuperseded)
		f.reopenState()
		testutil.RequireNoError(t, f.LoadCaches(t.Context()))
	}
}

func TestMergedCommandChangesNothingIfOneRequestNeedsItsOwnOutcome(t *testing.T) {
	for name, interfere := range map[string]func(*fixture, *state.ApplyOnce, *state.MergedErasures){
		"refused copy": func(f *fixture, last *state.ApplyOnce, _ *state.MergedErasures) {
			last.Command, last.Refusal = nil, wire.EncodeRefusal(wire.ErrQuota)
			f.requireRejected(last, wire.ErrQuota)
		},
		"later attempt": func(f *fixture, last *state.ApplyOnce, _ *state.MergedErasures) {
			last.Command, last.Request.ID, last.Request.SignedAtMillis = nil, wire.RequestID{99}, mergedAtMillis+1000
			f.requireAccepted(last)
		},
		"later cancellation": func(f *fixture, _ *state.ApplyOnce, _ *state.MergedErasures) {
			f.requireAccepted(wrapCommand(1, mergedAtMillis+1000, &state.CancelErasures{ScheduleChange: f.buildChange("erase")}))
		},
		"quota": func(f *fixture, _ *state.ApplyOnce, _ *state.MergedErasures) {
			f.requireAccepted(f.buildRequest(state.OriginCaller, schedule.Timing{}, 1, "zofia"))
		},
		"revocation": func(f *fixture, _ *state.ApplyOnce, _ *state.MergedErasures) {
			f.requireAccepted(&state.RevokeAccessKey{ID: "erase"})
		},
		"creation": func(f *fixture, _ *state.ApplyOnce, _ *state.MergedErasures) {
			f.requireAccepted(f.buildCreation("marek"))
		},
		"same user": func(_ *fixture, _ *state.ApplyOnce, merged *state.MergedErasures) {
			merged.Erasures.Targets[0] = merged.Erasures.Targets[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newScheduleFixture(t)
			singles, merged := f.buildSingles("marek", "halina")
			interfere(f, singles[1], merged)
			f.requireRejected(merged, state.ErrNotMerged)
			if _, found, err := f.GetRequestOutcome(singles[0].Request.ID); found || err != nil {
				t.Errorf("the first request has an outcome: found = %t, error = %v", found, err)
			}
		})
	}
}
