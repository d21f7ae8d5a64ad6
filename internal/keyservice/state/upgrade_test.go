package state_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestListingSeparatesTheUsersFromBeforeVersion5(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion3})
	f.requireAccepted(f.buildCreation("earlier"))
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion5})
	f.requireAccepted(f.buildCreation("later"))
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion5})
	f.reopenState()
	page := testutil.RequireValue(f.unlocked.ListUsers(keyapi.ListUsersRequest{Limit: 2}))
	if count := page.UpgradeChunkCount; count == nil || page.Users[0].ChunkIndex >= *count || page.Users[1].ChunkIndex < *count {
		t.Errorf("page = %+v, expected an UpgradeChunkCount between its two users", page)
	}
}

func TestRecoveryAcrossAGapMarksTheControllerStateUntilItsNextSave(t *testing.T) {
	f := newFixture(t)
	save := &state.SaveControllerState{ControllerState: keyapi.ControllerState{LogIndex: 1, Document: []byte("{}")}}
	for index, step := range []struct {
		command    state.Command
		isExpected bool
	}{
		{save, false},
		{&state.StartIncarnation{Incarnation: 2}, false},
		{&state.StartIncarnation{Incarnation: 3, MayLackChanges: true}, true},
		{&state.StartIncarnation{Incarnation: 4}, true},
		{save, false},
	} {
		f.requireAccepted(step.command)
		if saved := testutil.RequireValue(f.GetControllerState()); saved.MayBeOutdated != step.isExpected || saved.Document == nil {
			t.Errorf("step %d: state = %+v, expected a document and MayBeOutdated = %t", index, saved, step.isExpected)
		}
	}
}
