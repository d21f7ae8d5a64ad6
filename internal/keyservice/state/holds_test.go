package state_test

import (
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// buildHoldChange uses the text of reference as its hash.
func (f *fixture) buildHoldChange(isHeld bool, reference string) *state.ChangeHolds {
	command := &state.ChangeHolds{ScheduleChange: f.buildChange("hold"), IsHeld: isHeld}
	for index := range command.Targets {
		command.Targets[index].Reference = events.Reference{Hash: []byte(reference)}
	}
	return command
}

func (f *fixture) getRecord() schedule.Record {
	return testutil.RequireValue(f.GetSchedule(f.buildErasure("halina").Targets[0].Subject))
}

// requireHeld also tries to start the erasure of halina, which must have been requested.
func (f *fixture) requireHeld() {
	f.t.Helper()
	f.reopenState()
	f.requireAccepted(f.buildRequest(state.OriginSchedule, schedule.Timing{}, dueMillis, "halina"))
	if record := f.getRecord(); !record.IsHeld() {
		f.t.Fatalf("record = %+v, expected a hold", record)
	}
}

func newHoldFixture(t *testing.T, version wire.ClusterVersion) *fixture {
	f := newScheduleFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: version})
	f.requireAccepted(f.buildRequest(state.OriginCaller, schedule.Timing{NotBeforeMillis: dueMillis}, 1, "halina"))
	return f
}

func TestUserStaysHeldUntilEveryReferenceIsReleased(t *testing.T) {
	f := newHoldFixture(t, wire.ClusterVersion5)
	for _, reference := range []string{"a", "b", "a"} {
		f.requireAccepted(f.buildHoldChange(true, reference))
	}
	f.requireRejected(f.buildHoldChange(false, ""), wire.ErrConflict)
	for _, reference := range []string{"a", "a", "unknown"} {
		f.requireAccepted(f.buildHoldChange(false, reference))
		f.requireHeld()
	}
	f.requireAccepted(f.buildHoldChange(false, ""))
	f.requireAccepted(f.buildRequest(state.OriginSchedule, schedule.Timing{}, dueMillis, "halina"))
	f.requireErasureCount(1)
}

func TestHoldOfAnEarlierVersionIsReleasedByNoReference(t *testing.T) {
	f := newHoldFixture(t, wire.ClusterVersion4)
	f.requireAccepted(f.buildHoldChange(true, "a"))
	f.requireAccepted(f.buildHoldChange(true, "b")) // This leaves no trace.
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion5})
	for _, command := range []state.Command{f.buildHoldChange(false, "a"), f.buildHoldChange(true, "b"), f.buildHoldChange(false, "b")} {
		f.requireAccepted(command)
		f.requireHeld()
	}
	f.requireAccepted(f.buildHoldChange(false, ""))
	if record := f.getRecord(); record.IsHeld() {
		t.Errorf("record = %+v, expected no hold", record)
	}
}

func TestReleaseOfAllEndsTheLargestNumberOfHolds(t *testing.T) {
	f := newHoldFixture(t, wire.ClusterVersion5)
	for index := range schedule.MaxCaseCount {
		f.requireAccepted(f.buildHoldChange(true, fmt.Sprint(index)))
	}
	f.requireRejected(f.buildHoldChange(true, "excess"), wire.ErrConflict)
	release := f.buildHoldChange(false, "0")
	release.ReleasesAll = true
	f.requireAccepted(release)
	if record := f.getRecord(); record.IsHeld() || len(record.Cases) >= schedule.MaxCaseCount {
		t.Errorf("record = %+v, expected no hold and a shortened history", record)
	}
}

func TestReleaseOfOneReferenceIsOrderedOnlyAgainstThatReference(t *testing.T) {
	f := newHoldFixture(t, wire.ClusterVersion5)
	f.requireAccepted(wrapCommand(1, 2000, f.buildHoldChange(true, "a")))
	f.requireRejected(wrapCommand(2, 1000, f.buildHoldChange(false, "a")), wire.ErrOutOfOrder)
	f.requireRejected(wrapCommand(3, 1000, f.buildHoldChange(false, "")), wire.ErrOutOfOrder)
	f.requireAccepted(wrapCommand(4, 1000, f.buildHoldChange(false, "b")))
	f.requireAccepted(wrapCommand(5, 4000, f.buildHoldChange(false, "")))
	f.requireRejected(wrapCommand(6, 3000, f.buildHoldChange(true, "c")), wire.ErrOutOfOrder)
}
