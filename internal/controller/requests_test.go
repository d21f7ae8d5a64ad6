package controller

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestSettingIsRefusedAfterALaterRequestHasSetIt(t *testing.T) {
	m := &machine{topology: topology.NewState(1)}
	testutil.RequireNoError(t, m.topology.Apply(1, &topology.Command{Admit: &placement.Node{Name: "storage-1", Role: wire.RoleStorage}}))
	// Each setting is requested earlier than the one before, which must not refuse it.
	for index, change := range []command{
		{PolicyChanges: map[string]int64{"backup_retention_seconds": 60}},
		{PolicyChanges: map[string]int64{"max_moves_per_node": 2}},
		{SwapBucketDefaults: &placement.BucketDefaultsSwap{}},
		{SetPreferredZone: new("")},
		{Command: topology.Command{Drain: &topology.Drain{Name: "storage-1"}}},
	} {
		for attempt, expected := range []error{nil, wire.ErrOutOfOrder} {
			change.Request = &commandRequest{
				ID: wire.RequestID{byte(index), byte(attempt)}.String(), Settings: change.listSettings(), ClusterTimeMillis: 100,
				Time: wire.RequestTime{ReceivedAtMillis: int64(100 - 2*index - attempt)}, Outcome: requestOutcome{ExpiresAtMillis: 1000},
			}
			if err, _ := m.applyCommand(2, &change).(error); !errors.Is(err, expected) {
				t.Errorf("request %d for %q = %v, expected %v", attempt, change.listSettings(), err, expected)
			}
		}
	}
}

func TestRebuiltControllerRefusesEarlierRequests(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		nowMillis := time.Now().UnixMilli()
		ctx := wire.WithRequestIdentity(c.ctx, wire.RequestIdentity{RequestTime: wire.RequestTime{ReceivedAtMillis: nowMillis, SignedAtMillis: nowMillis}})
		c.wipeNodes(keyNodeNames...)
		c.startControllers(true)
		caller, changes := transport.ForwardRequestIdentity(c.admin), map[string]int64{"backup_retention_seconds": 60}
		if _, err := transport.CallJSON[any](ctx, caller, transport.LaneControl, placement.MethodUpdatePolicy, changes); !errors.Is(err, wire.ErrStale) {
			t.Fatalf("error = %v, expected ErrStale", err)
		}
	})
}

func TestRebuiltControllerRefusesAnEarlierPosition(t *testing.T) {
	const firstPosition = 2 * positionsPerKeyIncarnation
	m := &machine{topology: topology.NewState(1)}
	m.topology.IsRebuilt = true
	applyChange := func(logIndex, seenPosition uint64) error {
		change := command{SetPreferredZone: new("")}
		change.Request = &commandRequest{
			ID: wire.RequestID{byte(logIndex)}.String(), Settings: change.listSettings(),
			FirstPosition: firstPosition, Seen: wire.SeenPosition{HasPosition: true, Position: seenPosition},
		}
		err, _ := m.applyCommand(logIndex, &change).(error)
		return err
	}
	refusal, isRefused := errors.AsType[*wire.OutdatedPositionError](applyChange(1, positionsPerKeyIncarnation+5000))
	if !isRefused {
		t.Fatal("a position from before the rebuild was accepted")
	}
	testutil.RequireNoError(t, applyChange(2, refusal.Position))
	if err := applyChange(3, refusal.Position); !errors.Is(err, wire.ErrConflict) {
		t.Errorf("error for a position before the last change = %v, expected ErrConflict", err)
	}
}
