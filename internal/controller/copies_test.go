package controller

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/testutil"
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

func TestKeptCopiesOfAStoppedNodeSurviveAControllerRestart(t *testing.T) {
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
}
