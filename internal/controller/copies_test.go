package controller

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/agent"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestCopyIsRedundantOnlyIfARunningMajorityHasItsEntries(t *testing.T) {
	stored := placement.ReplicaCopy{ReturnedReplica: placement.ReturnedReplica{LastTerm: 2, LastIndex: 10}, Replica: wire.NewReplicaID(9, 1)}
	voters := []wire.ReplicaID{wire.NewReplicaID(1, 1), wire.NewReplicaID(2, 1), wire.NewReplicaID(3, 2)}
	for name, test := range map[string]struct {
		modify      func(*topology.Partition)
		lastIndexes []uint64
		expected    placement.CopyVerdict
	}{
		"majority":            {func(*topology.Partition) {}, []uint64{10, 11}, placement.CopyRedundant},
		"one voter answers":   {func(*topology.Partition) {}, []uint64{11}, placement.CopyUndecided},
		"two voters lag":      {func(*topology.Partition) {}, []uint64{11, 9, 9}, placement.CopyUndecided},
		"not yet found":       {func(p *topology.Partition) { p.Target, p.Voters = nil, nil }, nil, placement.CopyUndecided},
		"stores lost":         {func(p *topology.Partition) { p.Target, p.Lost = voters[:1], voters[1:] }, []uint64{11}, placement.CopyUnique},
		"restored":            {func(p *topology.Partition) { p.Incarnation = placement.NewIncarnation(1, 5) }, []uint64{11, 11}, placement.CopyUnique},
		"restored, version 2": {func(p *topology.Partition) { p.Incarnation, p.Version = 77, 1025 }, []uint64{11, 11}, placement.CopyUnique},
	} {
		partition := &topology.Partition{Assignment: placement.Assignment{Target: voters, Version: 2}, Voters: voters}
		test.modify(partition)
		var states []placement.ReplicaState
		for index, lastIndex := range test.lastIndexes {
			states = append(states, placement.ReplicaState{StoredReplica: placement.StoredReplica{Replica: voters[index]}, LastTerm: 2, LastIndex: lastIndex})
		}
		if actual := assessCopy(&topology.Records{Partitions: []*topology.Partition{partition}}, stored, states); actual != test.expected {
			t.Errorf("%s: verdict = %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestVoterThatAcceptsNoConnectionProvesCopyRedundant(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.waitForPartitions(0)
		c.stoppers["storage-1"]()
		c.stoppers["storage-2"]()
		idleListener := testutil.RequireValue(c.network.Listen())
		defer idleListener.Close()
		self := placement.Node{Name: "storage-1", Role: wire.RoleStorage, Address: idleListener.Addr().String()}
		endpoint := c.network.AddEndpoint(self.Name, self.Role)
		watcher := placement.NewWatcher(placement.WatcherConfig{Endpoint: endpoint, Self: self, PartitionCount: testPartitionCount})
		ctx, cancel := context.WithCancel(c.ctx)
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		defer cancel()
		goroutines.Go(func() { watcher.Run(ctx) })
		goroutines.Go(func() {
			config := agent.Config{DataDirectory: filepath.Join(c.directory, self.Name), Endpoint: endpoint, Placement: watcher, Settings: c.settings, Metrics: prometheus.NewRegistry()}
			if err := agent.Run(ctx, config); err != nil {
				t.Errorf("%s: %v", self.Name, err)
			}
		})
		// A node that is down is not asked, so afterwards the majority needs storage-1.
		testutil.WaitUntil(t, testTimeout, "storage-2 is down", func() bool {
			status, err := transport.CallJSON[adminapi.NodeStatus](ctx, c.admin, transport.LaneControl, placement.MethodGetNode, "storage-2")
			return err == nil && !status.IsUp
		})
		controller := placement.NewClient(c.network.AddEndpoint("storage-4", wire.RoleStorage))
		testutil.WaitUntil(t, testTimeout, "the copy is redundant", func() bool {
			older := placement.ReplicaCopy{ReturnedReplica: placement.ReturnedReplica{LastTerm: 1, LastIndex: 1}, Replica: wire.NewReplicaID(9, 1)}
			newer := older
			newer.LastTerm = 1 << 60
			verdicts, err := controller.AssessCopies(ctx, []placement.ReplicaCopy{older, newer})
			if err == nil && verdicts[1] != placement.CopyUndecided {
				t.Fatalf("verdict = %d for a copy with entries that the voters lack", verdicts[1])
			}
			return err == nil && verdicts[0] == placement.CopyRedundant
		})
	})
}

func TestStateQueryAcceptsOnlyItsOwnAnswer(t *testing.T) {
	var table stateQueryTable
	results := make(chan []placement.ReplicaState, 1)
	go func() { results <- table.queryNode(t.Context(), 1, []wire.PartitionID{7}) }()
	testutil.WaitUntil(t, testTimeout, "the query is pending", func() bool { return len(table.exchangeQueries(1, nil)) == 1 })
	for id := range table.exchangeQueries(1, nil) {
		table.exchangeQueries(2, map[uint64][]placement.ReplicaState{id: {{LastIndex: 1}}})
		table.exchangeQueries(1, map[uint64][]placement.ReplicaState{id + 1: {{LastIndex: 2}}})
		table.exchangeQueries(1, map[uint64][]placement.ReplicaState{id: {{LastIndex: 3}}})
	}
	if states := <-results; len(states) != 1 || states[0].LastIndex != 3 {
		t.Errorf("states = %+v, expected one with LastIndex 3", states)
	}
}

func TestKeptCopiesOfAStoppedNodeSurviveAControllerRestart(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		testutil.WaitUntil(t, testTimeout, "the cluster version is current", func() bool {
			return wire.ClusterVersion(c.waitForPartitions(0).ClusterVersion) == wire.MaxClusterVersion
		})
		node := placement.Node{Name: "storage-4", Role: wire.RoleStorage}
		controller := placement.NewClient(c.network.AddEndpoint(node.Name, node.Role))
		_, err := controller.RegisterStore(c.ctx, placement.Registration{Node: node, Session: 1, Store: 1})
		testutil.RequireNoError(t, err)
		// The disk problem keeps the planner from placing replicas on the node.
		_, err = controller.SendHeartbeat(c.ctx, placement.Heartbeat{Session: 1, KeptCopyCount: 1, Disk: diskprobe.Health{Problem: "read-only"}})
		testutil.RequireNoError(t, err)
		for _, name := range keyNodeNames {
			c.stoppers[name]()
		}
		c.startControllers(false)
		_, err = transport.CallJSON[adminapi.NodeStatus](c.ctx, c.admin, transport.LaneControl, placement.MethodRemoveNode, adminapi.RemoveRequest{Node: node.Name})
		if err == nil || !strings.Contains(err.Error(), "keeps 1 retired stores") {
			t.Fatalf("removal of %s = %v, expected a refusal because of its retired store", node.Name, err)
		}
	})
}
