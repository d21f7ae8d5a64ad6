package keyservice

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// approveSuccessor returns a stopped node whose replacement of outgoing is approved.
func (c *testCluster) approveSuccessor(outgoing *testNode) *testNode {
	c.t.Helper()
	incoming := c.addNode()
	store, endpoint := c.openStore(incoming), c.network.AddEndpoint(incoming.name, wire.RoleKey)
	defer store.Close()
	defer endpoint.Close()
	candidate, err := membership.NewCandidate(c.settings.ClusterID, wire.NamedAddress{Name: incoming.name}, store, generateDirectoryName())
	testutil.RequireNoError(c.t, err)
	candidate.Replaces = outgoing.name
	testutil.WaitUntil(c.t, testTimeout, "the leader has recent reports of the other members", func() bool {
		_, err = transport.CallJSON[membership.JoinDecision](c.ctx, transport.NewLeaderClient(endpoint), transport.LaneControl, methodJoin, candidate)
		return !errors.Is(err, wire.ErrConflict)
	})
	testutil.RequireNoError(c.t, err)
	testutil.WaitUntil(c.t, testTimeout, "the replacement is approved", func() bool {
		status := c.getStatus()
		return status.Replacement == "" &&
			slices.ContainsFunc(status.Members, func(member keyapi.MemberStatus) bool { return member.Name == incoming.name })
	})
	return incoming
}

func TestMemberLosesADiskBeforeASuccessorHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"empty data directory", "empty seal store"} {
		t.Run(fault, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startCluster(t, 3, enableControllers)
				storageID := c.createUser("marek")
				c.waitUntilHealthy(c.nodes...)
				incoming, damaged := c.approveSuccessor(c.nodes[0]), c.nodes[1]
				// The leader makes every membership change that does not need the successor.
				time.Sleep(time.Second)
				c.stopNodes(damaged)
				nodeFaults[fault](c, damaged)
				c.startNodes(damaged, incoming)
				c.confirmAfterSealFault(fault, damaged)
				testutil.WaitUntil(t, testTimeout, "both nodes are ready", func() bool { return damaged.isReady.Load() && incoming.isReady.Load() })
				c.waitUntilHealthy(c.nodes[1:]...)
				c.requireLive("marek", storageID)
				c.eraseUser("marek")
			})
		})
	}
}

func TestApprovedSuccessorLosesItsSealStore(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, enableControllers)
		c.waitUntilHealthy(c.nodes...)
		incoming := c.approveSuccessor(c.nodes[0])
		nodeFaults["empty seal store"](c, incoming)
		c.startNodes(incoming)
		c.confirmNode(incoming)
		c.waitUntilHealthy(c.nodes[1:]...)
	})
}

func TestAddressOfAReplacedVoterIsRecordedUntilItsRemoval(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, enableControllers)
		c.waitUntilHealthy(c.nodes...)
		outgoing, remaining := c.nodes[0], c.nodes[1]
		isRecorded := func() bool {
			return slices.ContainsFunc(c.readRecord(remaining).Peers, func(peer wire.NamedAddress) bool { return peer.Name == outgoing.name })
		}
		incoming := c.approveSuccessor(outgoing)
		// The receipt needs a cosignature of remaining, which has then seen the approval.
		c.eraseUser("halina")
		if !isRecorded() {
			t.Fatalf("the record of %s lacks the voter %s", remaining.name, outgoing.name)
		}
		c.startNodes(incoming)
		testutil.WaitUntil(t, testTimeout, "the record omits the removed voter", func() bool { return !isRecorded() })
	})
}

func TestReplacedVoterThatLagsStaysUntilItsSuccessorHasCaughtUp(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, enableControllers)
		c.waitUntilHealthy(c.nodes...)
		outgoing, remaining := c.nodes[0], c.nodes[1]
		outgoingReplica := c.readRecord(outgoing).Replica
		incoming := c.approveSuccessor(outgoing)
		groupIDs := []wire.GroupID{wire.KeyServiceGroup, wire.ControllerGroup}
		for _, id := range groupIDs {
			testutil.WaitUntil(t, testTimeout, "the successor is a learner", func() bool {
				return len(remaining.getGroup(id).GetStatus().Membership.Learners) > 0
			})
		}
		c.stopNodes(outgoing)
		// The leaders make every membership change that does not need the successor.
		time.Sleep(3 * time.Second)
		for _, id := range groupIDs {
			if voters := remaining.getGroup(id).GetStatus().Membership.Voters; !slices.Contains(voters, outgoingReplica) {
				t.Fatalf("group %d has the voters %v, expected %s among them", id, voters, outgoingReplica)
			}
		}
		c.startNodes(incoming)
		c.waitUntilHealthy(c.nodes[1:]...)
	})
}
