package topology

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
)

func TestCreationSpreadsAndBalances(t *testing.T) {
	for _, size := range []struct{ nodes, zones, partitions int }{
		{3, 3, 16}, {3, 1, 16}, {4, 1, 16}, {6, 2, 64}, {10, 5, 128}, {30, 3, 512}, {100, 1, 3000}, {999, 3, 30_000},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			c := newPlacedCluster(t, size.nodes, size.zones, size.partitions)
			if copyCount := c.runPlanner(); copyCount != 0 {
				t.Errorf("a new placement needed %d moves", copyCount)
			}
			c.checkPlacement(min(size.zones, ReplicaCount), 2*maxCopysetsPerNode)
		})
	}
}

func TestCreationInEqualZonesGivesEachNodeTwoPeers(t *testing.T) {
	newPlacedCluster(t, 42, 3, 168).checkPlacement(3, 2)
}

func TestCreationAvoidsSharedHosts(t *testing.T) {
	c := newEmptyCluster(t, 256)
	for index := range 24 {
		c.addNode("zone", fmt.Sprint("host-", index/6))
	}
	c.createPartitions()
	c.checkPlacement(1, 20)
}

func TestPlanningIsDeterministic(t *testing.T) {
	buildRecords := func() Records {
		c := newPlacedCluster(t, 30, 3, 900)
		c.health[getNodeID(4)] = Health{IsDead: true}
		c.addNodes(7, 3)
		c.runPlanner()
		return c.Records
	}
	if first, second := buildRecords(), buildRecords(); !reflect.DeepEqual(first, second) {
		t.Fatal("two runs with the same input differ")
	}
}

func TestChurnKeepsPeersBounded(t *testing.T) {
	c := newPlacedCluster(t, 150, 3, 4500)
	for index := range 15 {
		c.health[getNodeID(index)] = Health{IsDead: true}
		c.runPlanner()
		c.addNodes(1, 3)
		c.runPlanner()
	}
	c.checkPlacement(3, 32)
	for index := 15; index < 30; index++ {
		c.mustApply(Command{Drain: &Drain{Name: formatNodeName(index), IsDraining: true}})
	}
	c.runPlanner()
	c.checkPlacement(3, 32)
	c.addNodes(135, 3)
	if copyCount, halfCount := c.runPlanner(), 4500*ReplicaCount/2; copyCount > halfCount*11/10 {
		t.Errorf("doubling the cluster copied %d replicas, expected about %d", copyCount, halfCount)
	}
	c.checkPlacement(3, 32)
}

func TestBrieflyDownNodeIsLeftAlone(t *testing.T) {
	c := newPlacedCluster(t, 6, 3, 64)
	c.health[getNodeID(0)] = Health{}
	if moves := c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode); len(moves) != 0 {
		t.Fatalf("moves = %v, expected none", moves)
	}
}

func TestPartitionWithoutQuorumKeepsItsReplicas(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 16)
	c.health[getNodeID(0)], c.health[getNodeID(1)] = Health{IsDead: true}, Health{IsDead: true}
	c.addNodes(3, 3)
	if copyCount := c.runPlanner(); copyCount != 0 {
		t.Fatalf("planned %d copies that no leader can make", copyCount)
	}
}

func TestReplicasReturnToRecoveredZone(t *testing.T) {
	c := newPlacedCluster(t, 12, 3, 256)
	for _, health := range []Health{{IsDead: true}, {IsUp: true}} {
		for index := 0; index < 12; index += 3 {
			c.health[getNodeID(index)] = health
		}
		c.runPlanner()
		c.checkPlacement(map[bool]int{true: 3, false: 2}[health.IsUp], 11)
	}
}

func TestSingleNodeGrowsToFullReplication(t *testing.T) {
	c := newPlacedCluster(t, 1, 3, 16)
	c.addNodes(2, 3)
	c.runPlanner()
	c.checkPlacement(3, 2)
}

func TestFullDiskReceivesNoReplicas(t *testing.T) {
	c := newPlacedCluster(t, 4, 1, 64)
	c.addNodes(1, 1)
	c.health[getNodeID(0)], c.health[getNodeID(4)] = Health{IsDead: true}, Health{IsUp: true, IsDiskFull: true}
	c.runPlanner()
	if count := len(c.partitionsByNode[getNodeID(4)]); count != 0 {
		t.Fatalf("the full node received %d replicas", count)
	}
}

func TestRebuildLeavesDiskThatBecameFull(t *testing.T) {
	c := newPlacedCluster(t, 5, 1, 16)
	c.registerEmptyStore(c.Nodes[getNodeID(0)].Node)
	c.health[getNodeID(0)] = Health{IsUp: true, IsDiskFull: true}
	c.mustApply(Command{Moves: c.layout.PlanMoves(&c.Records, c.health, c.demand, len(c.Partitions))})
	if count := c.buildModel().candidates[getNodeID(0)].incomingCount; count != 0 {
		t.Fatalf("%d replicas still wait for the full node", count)
	}
}

func TestLostPartitionsDoNotDelayARecovery(t *testing.T) {
	c := newPlacedCluster(t, 3, 3, 2*testMovesPerNode)
	c.registerEmptyStore(c.Nodes[getNodeID(1)].Node)
	c.registerEmptyStore(c.Nodes[getNodeID(2)].Node)
	recovered := c.Partitions[0].Partition
	survivor := Survivor{Partition: recovered, BaseIndex: c.Partitions[0].ModifiedIndex, Node: getNodeID(0)}
	c.mustApply(Command{Recover: &Recovery{Incarnation: placement.NewIncarnation(1, c.nextIndex), Survivors: []Survivor{survivor}}})
	for range 2 * ReplicaCount {
		record := c.GetPartition(recovered)
		c.mustApply(Command{Memberships: []placement.MembershipReport{{Partition: recovered, Version: record.Version, Voters: record.Target}}})
		c.mustApply(Command{Moves: c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)})
	}
	if voters := c.GetPartition(recovered).Voters; len(voters) != ReplicaCount {
		t.Fatalf("the recovered partition has voters %v beside %d lost partitions, expected %d voters", voters, len(c.Partitions)-1, ReplicaCount)
	}
}

// startMovesToNewNode adds a node, and leaves the first moves to it unfinished.
func (c *testCluster) startMovesToNewNode() (nodeIndex int) {
	nodeIndex = len(c.Nodes)
	c.addNodes(1, 1)
	c.mustApply(Command{Moves: c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)})
	if c.countReplicasByNode()[getNodeID(nodeIndex)] == 0 {
		c.t.Fatal("no replica moves to the new node")
	}
	return nodeIndex
}

func TestMovesToUnusableNodeAreCancelledWithoutCopies(t *testing.T) {
	for _, isDraining := range []bool{false, true} {
		c := newPlacedCluster(t, 4, 1, 16)
		index := c.startMovesToNewNode()
		c.health[getNodeID(index)] = Health{IsUp: true, IsUnreachable: !isDraining}
		c.mustApply(Command{Drain: &Drain{Name: formatNodeName(index), IsDraining: isDraining}})
		c.mustApply(Command{Moves: c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)})
		for _, node := range c.buildModel().candidates {
			if node.incomingCount != 0 {
				t.Errorf("isDraining = %t: node %s has %d incoming replicas, expected 0", isDraining, node.id, node.incomingCount)
			}
		}
	}
}

func TestRepairAvoidsUnreachableNode(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 6} {
		c := newPlacedCluster(t, nodeCount, 1, 16)
		unreachable := getNodeID(c.startMovesToNewNode())
		c.health[getNodeID(0)], c.health[unreachable] = Health{IsDead: true}, Health{IsUp: true, IsUnreachable: true}
		c.mustApply(Command{Moves: c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)})
		c.runPlanner()
		c.checkPlacement(1, nodeCount)
	}
}

func TestRepairUsesASlowNodeOnlyIfNoOtherFits(t *testing.T) {
	for nodeCount, expectsSlowNode := range map[int]bool{3: true, 6: false} {
		c := newPlacedCluster(t, nodeCount, 1, 16)
		c.addNodes(1, 1)
		slow := getNodeID(nodeCount)
		c.health[getNodeID(0)], c.health[slow] = Health{IsDead: true}, Health{IsUp: true, IsSlow: true}
		repairCount := 0
		for _, move := range c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode) {
			if c.Partitions[move.Partition].FindReplica(getNodeID(0)) == 0 {
				continue
			}
			if repairCount++; slices.Contains(move.Nodes, slow) != expectsSlowNode {
				t.Errorf("%d nodes: move = %+v, expected the slow node in it: %t", nodeCount, move, expectsSlowNode)
			}
		}
		if repairCount == 0 {
			t.Errorf("%d nodes: no repair was planned", nodeCount)
		}
	}
}

func TestUnreachableNodeKeepsItsVoters(t *testing.T) {
	c := newPlacedCluster(t, 6, 3, 64)
	c.health[getNodeID(0)] = Health{IsUp: true, IsUnreachable: true}
	if moves := c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode); len(moves) != 0 {
		t.Fatalf("moves = %v, expected none", moves)
	}
}

func TestExhaustedDiskGivesUpOneReplicaAtATime(t *testing.T) {
	c := newPlacedCluster(t, 5, 1, 16)
	c.health[getNodeID(0)] = Health{IsUp: true, IsDiskFull: true, IsDiskExhausted: true}
	for range 2 {
		expectedCount := len(c.partitionsByNode[getNodeID(0)]) - 1
		for range 2 {
			c.mustApply(Command{Moves: c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)})
		}
		if c.reportTargets(); len(c.partitionsByNode[getNodeID(0)]) != expectedCount {
			t.Fatalf("the node has %d replicas, expected %d", len(c.partitionsByNode[getNodeID(0)]), expectedCount)
		}
	}
}

func BenchmarkPlanning(b *testing.B) {
	c := newPlacedCluster(b, 999, 3, 30_000)
	planMoves := func(b *testing.B) {
		for b.Loop() {
			c.layout.PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)
		}
	}
	b.Run("creation", func(b *testing.B) {
		for b.Loop() {
			PlanCreation(&c.Records, c.health, c.Partitions, 1)
		}
	})
	b.Run("balanced", planMoves)
	c.addNodes(300, 3)
	b.Run("300 new nodes", planMoves)
	for index := 0; index < 999; index += 3 {
		c.health[getNodeID(index)] = Health{IsDead: true}
	}
	b.Run("333 dead nodes", planMoves)
}
