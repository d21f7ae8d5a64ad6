package keyservice

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (n *testNode) getGroup(id wire.GroupID) *multiraft.Group { return n.host.Load().GetGroup(id) }

func (c *testCluster) transferLeadership(id wire.GroupID, successor *testNode) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, successor.name+" leads", func() bool {
		for _, node := range c.nodes {
			node.getGroup(id).TransferLeadership(wire.NewNodeID(successor.name))
		}
		return successor.getGroup(id).GetStatus().IsLeader
	})
}

func TestControllerLeaderMissesItsRemovalFromTheKeyGroup(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, enableControllers)
		c.waitUntilHealthy(c.nodes...)
		outgoing, keyLeader := c.nodes[0], c.nodes[1]
		outgoingReplica := c.readRecord(outgoing).Replica
		c.transferLeadership(wire.ControllerGroup, outgoing)
		c.transferLeadership(wire.KeyServiceGroup, keyLeader)
		c.network.Cut(wire.NewNodeID(outgoing.name), wire.NewNodeID(keyLeader.name))
		incoming := c.addNode()
		incoming.replaces = outgoing.name
		c.startNodes(incoming)
		testutil.WaitUntil(t, testTimeout, "the key group has removed the outgoing voter", func() bool {
			return !slices.Contains(keyLeader.getGroup(wire.KeyServiceGroup).GetStatus().Membership.Voters, outgoingReplica)
		})
		c.network.Heal()
		c.waitUntilHealthy(c.nodes[1:]...)
		testutil.WaitUntil(t, testTimeout, "the outgoing node has retired", func() bool { return c.readRecord(outgoing).IsRetired })
	})
}

func TestControllerPromotesReplacementBeforeKeyGroup(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, enableControllers)
		c.waitUntilHealthy(c.nodes...)
		outgoing, keyLeader, controllerLeader := c.nodes[0], c.nodes[1], c.nodes[2]
		c.transferLeadership(wire.ControllerGroup, controllerLeader)
		c.transferLeadership(wire.KeyServiceGroup, keyLeader)
		c.stopNodes(outgoing)
		incoming := c.addNode()
		incoming.replaces = outgoing.name
		c.startNodes(incoming)
		c.network.SetDelay(wire.NewNodeID(controllerLeader.name), 30*time.Millisecond)
		isPromoted := func(node *testNode, id wire.GroupID) bool {
			return slices.ContainsFunc(node.getGroup(id).GetStatus().Membership.Voters, func(voter wire.ReplicaID) bool {
				return voter.Node() == wire.NewNodeID(incoming.name)
			})
		}
		testutil.WaitUntil(t, testTimeout, "the key group has promoted the new node", func() bool { return isPromoted(keyLeader, wire.KeyServiceGroup) })
		if !isPromoted(incoming, wire.ControllerGroup) {
			t.Fatal("the controller's group has not promoted the new node, so it tolerates fewer faults than the key group")
		}
	})
}

// The controller's group can finish a replacement, and remove the outgoing voter, before the key group starts it.
func TestKeyGroupCountsVotersThatTheControllerHasRemoved(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 5, enableControllers)
		c.waitUntilHealthy(c.nodes...)
		damaged := c.nodes[2]
		for _, node := range c.nodes[:2] {
			replica := c.readRecord(node).Replica
			c.excludedControllers.Store(replica.Node(), true)
			testutil.WaitUntil(t, testTimeout, "the controller's group has removed "+node.name, func() bool {
				return !slices.Contains(damaged.getGroup(wire.ControllerGroup).GetStatus().Membership.Voters, replica)
			})
			// A removed replica may miss the commit of its removal.
			testutil.RequireNoError(t, node.host.Load().StopGroup(wire.ControllerGroup))
		}
		c.stopNodes(damaged)
		c.removeDataDirectories(damaged)
		c.startNodes(damaged)
		testutil.WaitUntil(t, testTimeout, "the key group has promoted the new replica", func() bool {
			voters := c.nodes[3].getGroup(wire.KeyServiceGroup).GetStatus().Membership.Voters
			return slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool { return voter.Generation() > 0 })
		})
	})
}
