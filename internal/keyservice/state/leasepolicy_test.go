package state_test

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestLeaseBoundFallsOnlyAfterTheLastChangeAndRisesWithALoss(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion5})
	requireBound := func(command state.Command, expected time.Duration) {
		t.Helper()
		if f.requireAccepted(command); f.View().LeasePolicy.GetBound() != expected {
			t.Fatalf("policy = %+v after %T, expected a bound of %s", f.View().LeasePolicy, command, expected)
		}
	}
	f.requireRejected(&state.UpdateErasurePolicy{GatewayLease: time.Hour}, wire.ErrStale)
	requireBound(&state.RaiseLeasePeak{Minutes: 60}, 30*time.Second)
	requireBound(&state.UpdateErasurePolicy{GatewayLease: time.Hour}, time.Hour)
	requireBound(&state.UpdateErasurePolicy{GatewayLease: 10 * time.Minute}, time.Hour)
	outdated := &state.LowerLeaseBound{Sequence: f.View().LeasePolicy.Sequence}
	requireBound(&state.UpdateErasurePolicy{GatewayLease: time.Minute}, time.Hour)
	f.requireRejected(outdated, wire.ErrStale)
	f.reopenState()
	requireBound(&state.LowerLeaseBound{Sequence: f.View().LeasePolicy.Sequence}, time.Minute)
	requireBound(&state.RaiseLeasePeak{Minutes: 60, IsFromSealStore: true}, time.Minute)
	if requireBound(&state.SkipPositions{}, time.Hour); len(f.View().Leases) != 1 {
		t.Fatalf("leases = %+v, expected one for the lost registrations", f.View().Leases)
	}
}
