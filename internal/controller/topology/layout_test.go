package topology

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func (c *testCluster) checkTwoPeers() {
	c.t.Helper()
	for _, node := range c.buildModel().usable {
		if len(node.peers) != ReplicaCount-1 {
			c.t.Fatalf("node %s has %d peers, expected %d", node.id, len(node.peers), ReplicaCount-1)
		}
	}
}

func TestSpareNodesTakeOverWholeCopysets(t *testing.T) {
	c, p := newAutomaticCluster(t, 60, 3), newPopulation(200_000)
	p.totalBytes, p.writesPerSecond = 500<<30, 170_000
	c.followDemand(p, &RecordNodeSizer{}, time.Time{})
	c.checkTwoPeers()
	lostCount, partitionCount := 0, len(c.Partitions)
	for _, set := range c.buildModel().listExistingCopysets()[:5] {
		c.health[set.members[0].id] = Health{IsDead: true}
		lostCount += len(set.members[0].groups)
	}
	if copyCount := c.followDemand(p, &RecordNodeSizer{}, time.Time{}); copyCount != lostCount || len(c.Partitions) != partitionCount {
		t.Errorf("%d copies and %d partitions, expected %d and %d", copyCount, len(c.Partitions), lostCount, partitionCount)
	}
	c.checkTwoPeers()
}

func TestReplacedNodeRestoresTwoPeers(t *testing.T) {
	c := newPlacedCluster(t, 36, 3, 108)
	for index := range 6 {
		c.health[getNodeID(index)] = Health{IsDead: true}
		repairCount := c.runPlanner()
		c.addNodes(1, 3)
		if copyCount := c.runPlanner(); copyCount > repairCount {
			t.Errorf("%d copies, expected at most the %d of the repair", copyCount, repairCount)
		}
		c.checkPlacement(3, 2)
	}
}

// Earlier releases gave each node up to 18 peers.
func TestScatteredPlacementConvergesDespiteControllerFailovers(t *testing.T) {
	for seed := range uint64(20) {
		c, random := newPlacedCluster(t, 18, 3, 96), rand.New(rand.NewPCG(seed, 0))
		for _, partition := range c.Partitions {
			nodes := []wire.NodeID{getNodeID(3 * random.IntN(6)), getNodeID(3*random.IntN(6) + 1), getNodeID(3*random.IntN(6) + 2)}
			c.mustApply(Command{Moves: []Move{{Partition: partition.Partition, BaseIndex: partition.ModifiedIndex, Nodes: nodes, Leader: nodes[0]}}})
		}
		for range 10 {
			c.reportTargets()
			c.mustApply(Command{Moves: new(Layout).PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode)})
			for _, g := range c.buildModel().groups {
				if countDomains(g.members).zones != ReplicaCount || len(g.record.Outgoing) > 1 {
					t.Fatalf("seed %d: record %+v shares a zone or replaces several replicas", seed, g.record)
				}
			}
		}
		c.reportTargets()
		c.runPlanner()
		c.checkPlacement(3, 2)
		if moves := new(Layout).PlanMoves(&c.Records, c.health, c.demand, testMovesPerNode); len(moves) > 0 {
			t.Fatalf("seed %d: a new controller planned %v, expected no moves", seed, moves)
		}
	}
}

// During a bulk load, the last measurement of a partition may be from any earlier time.
func TestOutdatedSizesSplitAndMoveNothing(t *testing.T) {
	const currentBytes = 600 << 20
	c, random := newPlacedCluster(t, 36, 3, 108), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		usages := map[wire.PartitionID]Usage{}
		for _, partition := range c.Partitions {
			sizeBytes := currentBytes * random.Float64()
			usages[partition.Partition] = Usage{SizeBytes: sizeBytes, RecentGrowthBytes: sizeBytes, WritesPerSecond: 3000, HasSize: true, IsLoadSustained: true}
		}
		demand := AssessDemand(&c.Records, usages, testLimits)
		if moves := c.layout.PlanMoves(&c.Records, c.health, demand, testMovesPerNode); len(moves)+len(demand.Splits) > 0 {
			t.Fatalf("%d moves and %d splits, expected none", len(moves), len(demand.Splits))
		}
	}
}

func TestUnequalZonesSplitNothing(t *testing.T) {
	c, p := newPlacedCluster(t, 9, 3, 18), newPopulation(200_000)
	p.totalBytes, p.writesPerSecond = 4<<30, 40_000
	c.mustApply(Command{Drain: &Drain{Name: formatNodeName(0), IsDraining: true}})
	if c.followDemand(p, &RecordNodeSizer{}, time.Time{}); len(c.Partitions) != 18 {
		t.Errorf("%d partitions, expected 18", len(c.Partitions))
	}
}

func TestLostZoneSplitsNothing(t *testing.T) {
	c, p := newPlacedCluster(t, 9, 3, 18), newPopulation(200_000)
	p.totalBytes, p.writesPerSecond = 4<<30, 40_000
	for index := 0; index < 9; index += 3 {
		c.health[getNodeID(index)] = Health{IsDead: true}
	}
	if c.followDemand(p, &RecordNodeSizer{}, time.Time{}); len(c.Partitions) != 18 {
		t.Errorf("%d partitions, expected 18", len(c.Partitions))
	}
}

func TestOnlyHeaviestCopysetSplits(t *testing.T) {
	c, usages := newPlacedCluster(t, 36, 3, 108), map[wire.PartitionID]Usage{}
	for _, partition := range c.Partitions {
		usage := Usage{SizeBytes: 2 << 30, WritesPerSecond: 3000, HasSize: true, IsLoadSustained: true}
		if partition.FindReplica(getNodeID(0)) != 0 {
			usage.SizeBytes *= 1.11
		}
		usages[partition.Partition] = usage
	}
	splits := AssessDemand(&c.Records, usages, testLimits).Splits
	if len(splits) == 0 {
		t.Fatal("no partition splits, expected those of the heaviest copyset")
	}
	for _, split := range splits {
		if c.GetPartition(split.Partition).FindReplica(getNodeID(0)) == 0 {
			t.Fatalf("partition %d splits, although its nodes are below the mean", split.Partition)
		}
	}
}
