package topology

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const testMovesPerNode = 4

// testCluster drives a State as the controller leader and the Raft groups would.
type testCluster struct {
	*State
	t         testing.TB
	health    map[wire.NodeID]Health
	demand    Demand
	layout    Layout
	nextIndex uint64
}

func formatNodeName(index int) string { return fmt.Sprintf("storage-%d", index) }

func getNodeID(index int) wire.NodeID { return wire.NewNodeID(formatNodeName(index)) }

func newEmptyCluster(t testing.TB, partitionCount int) *testCluster {
	c := &testCluster{State: NewState(partitionCount), t: t, health: map[wire.NodeID]Health{}}
	c.mustApply(Command{Initialize: &Initialization{HistoryID: 1}})
	return c
}

func newPlacedCluster(t testing.TB, nodeCount, zoneCount, partitionCount int) *testCluster {
	c := newEmptyCluster(t, partitionCount)
	c.addNodes(nodeCount, zoneCount)
	c.createPartitions()
	return c
}

func (c *testCluster) apply(command Command) error {
	c.nextIndex++
	return c.Apply(c.nextIndex, &command)
}

func (c *testCluster) mustApply(command Command) {
	c.t.Helper()
	if err := c.apply(command); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) createPartitions() {
	c.mustApply(Command{Create: &Creation{Partitions: PlanCreation(&c.Records, c.health, c.Partitions, 1)}})
}

// registerEmptyStore starts a node with a store that it never had before.
func (c *testCluster) registerEmptyStore(node placement.Node) {
	c.mustApply(Command{Register: &placement.Registration{Node: node, Store: placement.StoreID(c.nextIndex), Session: c.nextIndex}})
	c.health[node.ID()] = Health{IsUp: true}
}

func (c *testCluster) addNode(zone, host string) {
	c.registerEmptyStore(placement.Node{Name: formatNodeName(len(c.Nodes)), Role: wire.RoleStorage, Zone: zone, Host: host})
}

func (c *testCluster) addNodes(nodeCount, zoneCount int) {
	for range nodeCount {
		c.addNode(fmt.Sprint("zone-", len(c.Nodes)%zoneCount), fmt.Sprint("host-", len(c.Nodes)))
	}
}

// reportTargets reports that every changing partition has reached its target.
func (c *testCluster) reportTargets() {
	var reports []placement.MembershipReport
	for _, partition := range c.Partitions {
		if partition.IsChanging {
			reports = append(reports, placement.MembershipReport{Partition: partition.Partition, Version: partition.Version, Voters: partition.Target})
		}
	}
	c.mustApply(Command{Memberships: reports})
}

// runPlanner carries out moves until none is left, and returns how many replicas
// were copied.
func (c *testCluster) runPlanner() (copyCount int) {
	c.t.Helper()
	for range 2000 {
		moves := c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)
		if len(moves) == 0 {
			return copyCount
		}
		c.mustApply(Command{Moves: moves})
		for _, node := range c.buildModel().candidates {
			if copyCount += node.incomingCount; node.incomingCount > testMovesPerNode {
				c.t.Fatalf("node %s has %d incoming replicas, limit is %d", node.id, node.incomingCount, testMovesPerNode)
			}
		}
		c.reportTargets()
	}
	c.t.Fatal("the planner does not converge")
	return 0
}

func (c *testCluster) buildModel() *model {
	m := newModel(&c.Records, c.health)
	m.loadPartitions(&c.Records, c.health, c.demand)
	return m
}

// placementQuality holds extremes over the usable nodes.
type placementQuality struct {
	minReplicas, maxReplicas, minLeaders, maxLeaders, meanPeers, maxPeers int
}

// checkPlacement requires ReplicaCount usable nodes in zoneCount zones for every
// partition, and balanced nodes with at most maxPeerCount peers.
func (c *testCluster) checkPlacement(zoneCount, maxPeerCount int) {
	c.t.Helper()
	m := c.buildModel()
	for _, g := range m.groups {
		isUnusable := func(member *candidate) bool { return !member.isUsable }
		if domains := countDomains(g.members); len(g.members) != ReplicaCount || domains != (domainCounts{zoneCount, ReplicaCount}) || slices.ContainsFunc(g.members, isUnusable) {
			c.t.Fatalf("partition %d has target %v in domains %+v", g.record.Partition, g.record.Target, domains)
		}
	}
	q := placementQuality{minReplicas: math.MaxInt, minLeaders: math.MaxInt}
	for _, node := range m.usable {
		q.minReplicas, q.maxReplicas = min(q.minReplicas, node.replicaWeight.Bytes), max(q.maxReplicas, node.replicaWeight.Bytes)
		q.minLeaders, q.maxLeaders = min(q.minLeaders, node.leaderWeight), max(q.maxLeaders, node.leaderWeight)
		q.meanPeers, q.maxPeers = q.meanPeers+len(node.peers), max(q.maxPeers, len(node.peers))
	}
	q.meanPeers /= len(m.usable)
	c.t.Logf("%d nodes: %+v", len(m.usable), q)
	if tolerance := max(m.tolerance/meanWeight, 1) * meanWeight; q.maxReplicas-q.minReplicas > 2*tolerance || q.maxLeaders-q.minLeaders > 2*tolerance || q.maxPeers > maxPeerCount {
		c.t.Errorf("placement %+v exceeds twice the tolerance %d, or %d peers", q, m.tolerance, maxPeerCount)
	}
}
