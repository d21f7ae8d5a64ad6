package erasure

import (
	"maps"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing/timingtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	trackedPartitionCount = 2
	trackedErasureCount   = 3 * pending.MaxPageCount
	trackedPartitionLimit = 3000
)

// trackerFixture follows erasures that are all removed and revoked. Those with an even
// sequence are in partition 0.
type trackerFixture struct {
	*Tracker
	t               *testing.T
	clock           timingtest.Clock
	logged, overdue []uint64
}

func newTrackerFixture(t *testing.T) *trackerFixture {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	f := &trackerFixture{t: t}
	command := &state.RequestErasures{RequestedAtMillis: f.clock.GetWallTime().UnixMilli()}
	for index := range trackedErasureCount {
		command.Targets = append(command.Targets, state.ErasureTarget{
			Subject: wire.Subject{byte(index >> 8), byte(index)}, StorageID: wire.StorageID{byte(index << 7), byte(index >> 8), byte(index), 1},
		})
	}
	testutil.RequireNoError(t, testutil.RequireValue(current.Apply(1, state.Encode(command))).Rejection)
	f.Tracker = NewLeader(LeaderConfig{State: current, Clock: &f.clock, PartitionCount: trackedPartitionCount}).Erasures
	f.fences.SetPartitionLimit(trackedPartitionLimit)
	return f
}

func (f *trackerFixture) runSteps(availablePartitions ...wire.PartitionID) {
	view := *f.state.View()
	view.RemovedCount = view.RequestCount
	for range 50 {
		for _, command := range testutil.RequireValue(f.step(&view, view.GetFeedPosition(view.RevocationCount))) {
			if removals := command.(*state.LogRemovals); removals.IsUnfenced {
				f.overdue = append(f.overdue, removals.Sequences...)
			} else {
				f.logged = append(f.logged, removals.Sequences...)
			}
		}
		if length := f.fences.CountQueued(0); length > trackedPartitionLimit {
			f.t.Fatalf("partition 0 queues %d fences, expected at most %d", length, trackedPartitionLimit)
		}
		for _, batch := range f.StartFences() {
			f.FinishFence(batch, slices.Contains(availablePartitions, batch.Partition))
		}
		f.clock.Now += pending.FenceRetryDelay
	}
}

// requirePartition checks that sequences names each erasure of partition once.
func (f *trackerFixture) requirePartition(sequences []uint64, partition int) {
	f.t.Helper()
	var expected []uint64
	for sequence := partition; sequence < trackedErasureCount; sequence += trackedPartitionCount {
		expected = append(expected, uint64(sequence))
	}
	if slices.Sort(sequences); !slices.Equal(sequences, expected) {
		f.t.Fatalf("%d sequences differ from the %d of partition %d", len(sequences), len(expected), partition)
	}
}

func TestFencesBeyondTheQueueLimitAreReloaded(t *testing.T) {
	f := newTrackerFixture(t)
	f.runSteps(1)
	f.requirePartition(f.logged, 1)
	f.logged = nil
	f.runSteps(0)
	f.requirePartition(f.logged, 0)
	if len(f.overdue) > 0 {
		t.Fatalf("%d erasures are overdue, expected none", len(f.overdue))
	}
}

func TestErasuresBeyondTheQueueLimitBecomeOverdue(t *testing.T) {
	f := newTrackerFixture(t)
	f.runSteps()
	f.clock.Now += OverdueTimeout
	if f.runSteps(); len(f.overdue) != trackedErasureCount || len(f.logged) != 0 {
		t.Fatalf("%d erasures are overdue and %d fenced, expected %d and 0", len(f.overdue), len(f.logged), trackedErasureCount)
	}
	f.runSteps(0)
	f.requirePartition(f.logged, 0)
}

func TestUnavailableChildOfASplitDelaysOnlyItsOwnFences(t *testing.T) {
	const child = 7
	f := newTrackerFixture(t)
	f.fences = pending.NewFenceQueue(1)
	f.fences.SetPartitionLimit(trackedPartitionLimit)
	f.runSteps()
	f.FollowSplits(maps.All(map[wire.PartitionID]wire.StorageID{0: {}, child: {0x80}}))
	f.runSteps(0)
	f.requirePartition(f.logged, 0)
	f.logged = nil
	f.runSteps(child)
	f.requirePartition(f.logged, 1)
}
