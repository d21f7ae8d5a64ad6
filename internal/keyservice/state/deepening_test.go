package state_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestDeepeningNeedsClusterVersion5(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(f.buildCreation(generateUserIDs("user")...))
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion4})
	deepening := testutil.RequireValue(f.sequencer.BuildDeepening(f.View(), 1))
	f.requireRejected(deepening, wire.ErrInvalid)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion5})
	f.requireAccepted(deepening)
	f.requireRejected(deepening, wire.ErrStale)
	if f.reopenState(); f.Tree().Shape().Boundary != 1 {
		t.Errorf("shape = %+v, expected boundary 1", f.Tree().Shape())
	}
}
