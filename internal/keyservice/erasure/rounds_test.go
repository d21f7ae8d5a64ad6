package erasure

import (
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRemovalIsNotLoggedBeforeItsEpoch(t *testing.T) {
	f := newTrackerFixture(t)
	for range 3 {
		if commands := testutil.RequireValue(f.step(f.state.View(), math.MaxUint64)); len(commands) > 0 {
			t.Fatalf("commands = %T before any epoch, expected none", commands[0])
		}
		for _, batch := range f.StartFences() {
			f.FinishFence(batch, true)
		}
	}
}

func TestNewLeaderTriesTheFenceOfAnOverdueErasureFirst(t *testing.T) {
	f := newTrackerFixture(t)
	f.clock.Now += OverdueTimeout
	if f.runSteps(); len(f.overdue) > 0 {
		t.Fatalf("%d erasures skipped their fences within %s of the election", len(f.overdue), minOverdueWait)
	}
}

func TestStalledArchiveIsPassedOverOnlyForAnOverdueErasure(t *testing.T) {
	f := newTrackerFixture(t)
	leader, view := NewLeader(LeaderConfig{State: f.state, Clock: &f.clock, PartitionCount: trackedPartitionCount}), f.state.View()
	testutil.RequireValue(leader.Step(view, 0))
	for _, expected := range []uint64{0, view.Mark.Sequence} {
		f.clock.Now += OverdueTimeout - time.Minute
		if testutil.RequireValue(leader.Step(view, 0)); leader.GetReleasedSequence() != expected {
			t.Fatalf("released sequence = %d after %s, expected %d", leader.GetReleasedSequence(), f.clock.Now, expected)
		}
	}
}

func TestFullyCosignedRoundNamesItsBlocker(t *testing.T) {
	f := newTrackerFixture(t)
	leader, view := NewLeader(LeaderConfig{State: f.state, Clock: &f.clock, PartitionCount: trackedPartitionCount}), *f.state.View()
	leader.archivedSequence.Store(math.MaxUint64)
	view.Round.IsOpen = true
	for _, member := range view.Members {
		view.Round.Cosignatures = append(view.Round.Cosignatures, state.Cosign{SigningKey: member.Signer.PublicKey})
	}
	if blocker, expected := leader.describeRoundBlocker(&view), "the end of the seal round"; blocker != expected {
		t.Fatalf("blocker = %q, expected %q", blocker, expected)
	}
}

func TestBackdatedErasureWaitsForTheArchiveUntilItIsCertainlyOverdue(t *testing.T) {
	for name, maxRequestOffset := range map[string]time.Duration{"slow clock": -time.Hour, "fast clock": 480 * time.Hour} {
		f := newTrackerFixture(t)
		f.clock.Now += 72 * time.Hour
		testutil.RequireNoError(t, testutil.RequireValue(f.state.Apply(2, state.Encode(&state.RequestErasures{
			RequestedAtMillis: 1, Targets: []state.ErasureTarget{{Subject: wire.Subject{0xff, 0xff, 1}}},
			Terms: &state.RequestTerms{MaxRequestMillis: f.clock.GetWallTime().Add(maxRequestOffset).UnixMilli()},
		}))).Rejection)
		leader, view := NewLeader(LeaderConfig{State: f.state, Clock: &f.clock, PartitionCount: trackedPartitionCount}), f.state.View()
		testutil.RequireValue(leader.Step(view, 0))
		remainingWait := OverdueTimeout + min(maxRequestOffset, 0)
		for _, expected := range []uint64{0, view.Mark.Sequence} {
			f.clock.Now += remainingWait / 2
			if testutil.RequireValue(leader.Step(view, 0)); leader.GetReleasedSequence() != expected {
				t.Errorf("%s: released sequence = %d at %s, expected %d", name, leader.GetReleasedSequence(), f.clock.Now, expected)
			}
		}
	}
}

func TestMirrorsReleaseOnlyAnOverdueErasureAndArePassedOverLast(t *testing.T) {
	f := newTrackerFixture(t)
	record := &state.RecordMirrors{MirrorPlan: state.MirrorPlan{Nodes: []state.Mirror{{Node: 1}}}, Generation: 1}
	testutil.RequireNoError(t, testutil.RequireValue(f.state.Apply(2, state.Encode(record))).Rejection)
	view := f.state.View()
	mirrored, current := view.Mark.Sequence-1, view.Mark.Sequence
	var leader *Leader
	for _, step := range []struct {
		age       time.Duration
		isElected bool
		expected  uint64
	}{
		{0, true, 0},
		{OverdueTimeout - time.Minute, false, 0},
		{OverdueTimeout + time.Minute, false, mirrored},
		{MirrorTimeout - time.Minute, false, mirrored},
		{MirrorTimeout + time.Minute, false, current},
		{24 * time.Hour, true, 0},
		{24*time.Hour + minOverdueWait, false, mirrored},
		{24*time.Hour + minMirrorWait, false, current},
	} {
		if f.clock.Now = step.age; step.isElected {
			leader = NewLeader(LeaderConfig{State: f.state, Clock: &f.clock, PartitionCount: trackedPartitionCount})
			leader.SetMirroredSequence(mirrored)
		}
		if testutil.RequireValue(leader.Step(view, 0)); leader.GetReleasedSequence() != step.expected {
			t.Errorf("released sequence = %d at age %s, expected %d", leader.GetReleasedSequence(), step.age, step.expected)
		}
	}
}
