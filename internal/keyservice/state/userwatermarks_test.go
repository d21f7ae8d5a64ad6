package state_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestWatermarkNeverDecreasesAndIgnoresAnOvertakenRelease(t *testing.T) {
	f := newScheduleFixture(t)
	change := f.buildChange("hold")
	subject, user := wire.Subject(change.Targets[0].Subject), wire.StorageID(change.Targets[0].StorageID)
	changeHold := func(isHeld bool) uint64 {
		return f.requireAccepted(&state.ChangeHolds{ScheduleChange: change, IsHeld: isHeld}).(state.ScheduleOutcome).Position
	}
	confirmRelease := func(position, logIndex uint64) {
		f.requireAccepted(&state.ConfirmHolds{Position: position, Subjects: []wire.Subject{subject}, Releases: []storageapi.PartitionPosition{{Index: logIndex}}})
	}
	f.requireAccepted(&state.RaiseRuleGeneration{User: user, Generation: 7})
	changeHold(true)
	confirmRelease(changeHold(false), 10)
	f.requireAccepted(&state.RaiseRuleGeneration{User: user, Generation: 6})
	changeHold(true)
	overtakenPosition := changeHold(false)
	changeHold(true)
	confirmRelease(overtakenPosition, 20) // The partition may have kept versions of the new hold by that index.

	expected := keyapi.UserWatermark{User: user, RuleGeneration: 7, Release: storageapi.PartitionPosition{Index: 10}}
	if listed := testutil.RequireValue(f.ListWatermarks(wire.Range{}, 10)); len(listed) != 1 || listed[0] != expected {
		t.Errorf("watermarks = %+v, expected only %+v", listed, expected)
	}
}
