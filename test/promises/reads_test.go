package main

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// failoverTime covers an election and the first writes of the new leader.
const failoverTime = 4 * time.Second

func (c *loadedCluster) choosePartitionLeader() *harness.Node {
	partitions := c.ListPartitions()
	return c.GetNode(partitions[rand.N(len(partitions))].PreferredLeader)
}

// isolateWithGateway leaves leader as the only storage node that gateway-1 reaches. Both keep their
// connections to the key nodes.
func (c *loadedCluster) isolateWithGateway(leader *harness.Node) {
	c.Network.Partition([]*harness.Node{leader, c.GetNode("gateway-1")}, c.listOtherNodes(wire.RoleStorage, leader))
	c.Network.Partition([]*harness.Node{leader}, c.listOtherNodes(wire.RoleGateway, c.GetNode("gateway-1")))
}

// Each fault leaves a deposed leader that a gateway still asks, while its successor takes writes.
// The network delivers every held message late, which includes the confirmations of earlier reads.
func TestReadsAreLinearizableAcrossPartitionLeaderChanges(t *testing.T) {
	t.Parallel()
	c := startLoad(t, harness.New(t, harness.Options{
		KeyNodeCount: 3, StorageNodeCount: 4, GatewayCount: 3, PartitionCount: 2, Partitionable: true, ZoneRoundTrip: 4 * time.Millisecond,
	}), smallPurgeSize)
	faults := map[string]func(leader *harness.Node, peers []*harness.Node){
		"is cut off with a gateway": func(leader *harness.Node, _ []*harness.Node) { c.isolateWithGateway(leader) },
		"hears no peer":             func(leader *harness.Node, peers []*harness.Node) { c.Network.Block(peers, []*harness.Node{leader}) },
		"is heard by no peer":       func(leader *harness.Node, peers []*harness.Node) { c.Network.Block([]*harness.Node{leader}, peers) },
		"resumes after its successor's writes, and reaches only a gateway": func(leader *harness.Node, _ []*harness.Node) {
			leader.Pause()
			c.isolateWithGateway(leader)
			time.Sleep(failoverTime)
			leader.Resume()
		},
		"is cut off during a split": func(leader *harness.Node, _ []*harness.Node) {
			for _, partition := range c.ListPartitions() {
				if partition.PreferredLeader == leader.Name {
					go c.workload.clients[1].callAdminRoute(t.Context(), "partitions/split",
						fmt.Appendf(nil, `{"id": %d, "generation": %d}`, partition.ID, partition.Generation), new(any))
					time.Sleep(rand.N(50 * time.Millisecond))
				}
			}
			c.isolateWithGateway(leader)
		},
		"is cut off while its replicas move away": func(leader *harness.Node, _ []*harness.Node) {
			c.RunCLI("policy", "--repair-delay", "4s")
			c.isolateWithGateway(leader)
			c.Network.Partition([]*harness.Node{leader}, c.ListNodes(wire.RoleKey))
			c.recordOutage(outage{}, func() { time.Sleep(detectionTime) }, leader)
			c.RunCLI("policy", "--repair-delay", "60s")
		},
		"hands over its leaderships and restarts": func(leader *harness.Node, _ []*harness.Node) {
			leader.Stop()
			leader.Start()
		},
	}
	for range chooseRoundCount(4) {
		for description, injectFault := range faults {
			leader := c.choosePartitionLeader()
			injectFault(leader, c.listOtherNodes(wire.RoleStorage, leader))
			time.Sleep(failoverTime)
			c.waitForWrites(leader.Name + " " + description)
			c.Network.Heal()
			c.waitForRepair()
		}
	}
	t.Logf("partition count = %d", len(c.ListPartitions()))
	c.requireValidRecord()
}
