package state_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestAbortClosureRefusesOnlyLateDeletions(t *testing.T) {
	f := newScheduleFixture(t)
	late := f.buildRequest(state.OriginCaller, schedule.Timing{Closure: 5}, 1, "halina")
	subject := late.Targets[0].Subject
	f.requireAccepted(&state.AbortClosure{Subject: subject, Closure: 5})
	f.requireRejected(late, wire.ErrConflict)

	scheduled := f.buildRequest(state.OriginCaller, schedule.Timing{Closure: 6}, 1, "halina")
	f.requireAccepted(scheduled)
	f.requireAccepted(&state.AbortClosure{Subject: subject, Closure: 6})
	f.requireAccepted(scheduled)
}
