package state_test

import (
	"math"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// startEpoch requests the erasure of userID, and leaves its epoch in flight.
func (f *fixture) startEpoch(userID string) *state.CommitEpoch {
	f.requireAccepted(f.buildErasure(userID))
	return testutil.RequireValue(f.sequencer.BuildEpoch(f.View(), math.MaxUint16))
}

func (f *fixture) requireEpochNeeded(expected bool) {
	f.t.Helper()
	if _, isNeeded := f.sequencer.GetWork(f.View(), math.MaxUint64); isNeeded != expected {
		f.t.Fatalf("GetWork: isNeeded = %t, expected %t", isNeeded, expected)
	}
}

func TestSuccessorsOfARejectedEpochAreRejectedAndRebuilt(t *testing.T) {
	f, userIDs := newFixture(t), generateUserIDs("user")
	f.requireAccepted(f.buildCreation(userIDs...))
	first, second := f.startEpoch(userIDs[0]), f.startEpoch(userIDs[1])
	f.requireEpochNeeded(false)
	f.requireAccepted(first)
	f.sequencer.FinishUpdate(true)
	// The second epoch has a share for the outgoing member, and the third does not.
	f.requireAccepted(f.buildReplacement("a", "f"))
	third := f.startEpoch(userIDs[2])
	f.requireAccepted(f.buildErasure(userIDs[3]))
	f.requireRejected(second, wire.ErrStale)
	f.sequencer.FinishUpdate(false)
	f.requireEpochNeeded(false)
	f.requireRejected(third, wire.ErrStale)
	f.sequencer.FinishUpdate(false)
	f.requireEpochNeeded(true)
	f.requireAccepted(f.buildEpoch())
	if count := f.View().RemovedCount; count != 4 {
		t.Errorf("RemovedCount = %d, expected 4", count)
	}
}

// startCreation leaves the creation of userID in flight.
func (f *fixture) startCreation(userID string) *state.CreateUsers {
	userIDs := []string{userID}
	creation := testutil.RequireValue(f.unlocked.BuildCreation(userIDs, f.unlocked.DeriveSubjects(userIDs), startTime, f.sequencer.ListUpdates()...))
	f.sequencer.AddCreation(creation.Command)
	return creation.Command
}

func TestCreationBuiltOnAnUncommittedEpochIsRejected(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(f.buildCreation("erased"))
	epoch, creation := f.startEpoch("erased"), f.startCreation("new")
	if f.sequencer.CanCreate(f.unlocked.DeriveSubjects([]string{"new"})) {
		t.Error("CanCreate = true for a user whose creation is in flight")
	}
	f.requireRejected(creation, wire.ErrStale)
	f.requireAccepted(epoch)
	f.requireAccepted(creation)
}

// The creation leaves out a user who was erased meanwhile, but its successor has rewrapped that key.
func TestEpochBuiltOnAPartlyAppliedCreationIsRejected(t *testing.T) {
	f, userIDs := newFixture(t), generateUserIDs("user")
	f.requireAccepted(f.buildCreation(userIDs...))
	f.requireAccepted(f.buildErasure(userIDs[1:]...))
	creation, epoch := f.startCreation("new"), f.startEpoch(userIDs[0])
	f.requireAccepted(f.buildErasure("new"))
	f.requireAccepted(creation)
	f.requireRejected(epoch, wire.ErrStale)
}
