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
	c := startTestCluster(t)
	nowMillis := time.Now().UnixMilli()
	ctx := wire.WithRequestIdentity(c.ctx, wire.RequestIdentity{RequestTime: wire.RequestTime{ReceivedAtMillis: nowMillis, SignedAtMillis: nowMillis}})
	c.wipeNodes(keyNodeNames...)
	c.startControllers(true)
	caller, changes := transport.ForwardRequestIdentity(c.admin), map[string]int64{"backup_retention_seconds": 60}
	if _, err := transport.CallJSON[any](ctx, caller, transport.LaneControl, placement.MethodUpdatePolicy, changes); !errors.Is(err, wire.ErrStale) {
		t.Fatalf("error = %v, expected ErrStale", err)
	}
}
