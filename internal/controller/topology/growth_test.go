package topology

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

var testLimits = Limits{PartitionBytes: 4 << 30, PartitionRequestsPerSecond: 20_000, NodeDiskBytes: math.Inf(1), NodeRequestsPerSecond: 20_000}

// population is users in the order of their storage IDs, with skewed shares of the bytes and the load.
type population struct {
	ids []uint64
	// The sums have one more element than ids, and end with 1.
	byteSums, loadSums          []float64
	totalBytes, writesPerSecond float64
}

func newPopulation(userCount int) *population {
	random, p := rand.New(rand.NewPCG(1, 2)), &population{byteSums: []float64{0}, loadSums: []float64{0}}
	for index, rank := range random.Perm(userCount) {
		p.ids = append(p.ids, random.Uint64())
		// Zipf 0.9, with the busiest users capped.
		p.loadSums = append(p.loadSums, p.loadSums[index]+math.Pow(float64(max(rank, 50)), -0.9))
		p.byteSums = append(p.byteSums, p.byteSums[index]+math.Exp(1.5*random.NormFloat64()))
	}
	slices.Sort(p.ids)
	for _, sums := range [][]float64{p.byteSums, p.loadSums} {
		for index := range sums {
			sums[index] /= sums[userCount]
		}
	}
	return p
}

func (p *population) findBounds(users wire.Range) (first, end int) {
	first, _ = slices.BinarySearch(p.ids, binary.BigEndian.Uint64(users.Start[:]))
	if end = len(p.ids); users.HasEnd() {
		end, _ = slices.BinarySearch(p.ids, binary.BigEndian.Uint64(users.End[:]))
	}
	return first, end
}

func (p *population) measure(users wire.Range) Usage {
	first, end := p.findBounds(users)
	rate := p.writesPerSecond * (p.loadSums[end] - p.loadSums[first])
	return Usage{SizeBytes: p.totalBytes * (p.byteSums[end] - p.byteSums[first]), WritesPerSecond: rate, ReadsPerSecond: rate, HasSize: true, IsLoadSustained: true}
}

func (p *population) findMedian(users wire.Range, isByLoad bool) (key wire.StorageID) {
	sums := p.byteSums
	if isByLoad {
		sums = p.loadSums
	}
	first, end := p.findBounds(users)
	middle, _ := slices.BinarySearch(sums, (sums[first]+sums[end])/2)
	if middle = min(max(middle, first+1), end-1); middle > first {
		binary.BigEndian.PutUint64(key[:], p.ids[middle])
	}
	return key
}

// followDemand splits and moves until nothing is left to do, and returns the replicas copied.
func (c *testCluster) followDemand(p *population, sizer *RecordNodeSizer, now time.Time) (copyCount int) {
	for hasChanged := true; hasChanged; {
		usages, version := map[wire.PartitionID]Usage{}, c.Version
		for _, partition := range c.Partitions {
			usages[partition.Partition] = p.measure(partition.Range)
		}
		limits := testLimits
		for _, health := range c.health {
			if !health.IsUp {
				limits.DownNodeCount++
			}
		}
		c.demand = AssessDemand(&c.Records, usages, limits)
		c.mustApply(Command{RecordNodeCount: sizer.ChooseCount(&c.Records, c.demand.NodeCount, now)})
		for _, candidate := range c.demand.Splits {
			parent := c.GetPartition(candidate.Partition)
			c.mustApply(Command{Splits: []SplitRequest{{Partition: parent.Partition, BaseIndex: parent.ModifiedIndex, Key: p.findMedian(parent.Range, candidate.IsByLoad)}}})
			if parent = c.GetPartition(candidate.Partition); parent.Split != nil {
				c.finishSplit(parent)
			}
		}
		if c.Version == version {
			copyCount += c.runPlanner()
		}
		hasChanged = c.Version != version
	}
	return copyCount
}

// measureImbalance returns the largest relative distance of a node's bytes and load from the mean.
func (c *testCluster) measureImbalance(p *population) (nodeCount int, ofBytes, ofLoad float64) {
	sizes, loads := map[wire.NodeID]float64{}, map[wire.NodeID]float64{}
	for _, partition := range c.Partitions {
		usage := p.measure(partition.Range)
		loads[partition.PreferredLeader] += usage.ReadsPerSecond
		for _, replica := range partition.Target {
			sizes[replica.Node()] += usage.SizeBytes
			loads[replica.Node()] += usage.WritesPerSecond
		}
	}
	for node := range sizes {
		count := float64(len(sizes))
		ofBytes = max(ofBytes, math.Abs(sizes[node]*count/(ReplicaCount*p.totalBytes)-1))
		ofLoad = max(ofLoad, math.Abs(loads[node]*count/((ReplicaCount+1)*p.writesPerSecond)-1))
	}
	return len(sizes), ofBytes, ofLoad
}

func newAutomaticCluster(t *testing.T, nodeCount, zoneCount int) *testCluster {
	c := newEmptyCluster(t, 12)
	c.mustApply(Command{RecordNodeCount: ReplicaCount})
	c.addNodes(nodeCount, zoneCount)
	c.createPartitions()
	return c
}

func TestGrowthFromThreeNodesKeepsBytesAndLoadBalanced(t *testing.T) {
	for _, growth := range []struct {
		name                                 string
		zoneCount                            int
		bytesPerNode, writesPerSecondPerNode float64
	}{
		{"by load", 3, 20 << 30, 4900}, {"by size", 3, 84 << 30, 500}, {"by load in one zone", 1, 20 << 30, 4900}, {"by load with little data", 3, 1 << 30, 4900},
	} {
		t.Run(growth.name, func(t *testing.T) {
			t.Parallel()
			c, p, copyCount := newAutomaticCluster(t, 3, growth.zoneCount), newPopulation(200_000), 0
			for _, nodeCount := range []int{3, 6, 9, 15, 24, 39, 60, 81, 102} {
				c.addNodes(nodeCount-len(c.Nodes), growth.zoneCount)
				p.totalBytes, p.writesPerSecond = growth.bytesPerNode*float64(nodeCount), growth.writesPerSecondPerNode*float64(nodeCount)
				copyCount += c.followDemand(p, &RecordNodeSizer{}, time.Time{})
				c.checkTwoPeers()
				holderCount, ofBytes, ofLoad := c.measureImbalance(p)
				t.Logf("%d nodes: %d partitions, %d copies, bytes within %.1f%%, load within %.1f%%", holderCount, len(c.Partitions), copyCount, 100*ofBytes, 100*ofLoad)
				if holderCount != nodeCount || ofBytes > 0.1 || ofLoad > 0.2 {
					t.Errorf("expected %d nodes, bytes within 10%% and load within 20%% of the mean", nodeCount)
				}
			}
		})
	}
}

func TestRecordsStayOnAsFewNodesAsTheyNeed(t *testing.T) {
	c, p, sizer, now := newAutomaticCluster(t, 600, 3), newPopulation(200_000), &RecordNodeSizer{}, time.Unix(1, 0)
	expectNodeCount := func(totalBytes, writesPerSecond float64, elapsed time.Duration, expected int) {
		t.Helper()
		p.totalBytes, p.writesPerSecond, now = totalBytes, writesPerSecond, now.Add(elapsed)
		c.followDemand(p, sizer, now)
		if nodeCount, _, _ := c.measureImbalance(p); nodeCount != expected {
			t.Fatalf("%.0f bytes at %.0f writes/s are on %d nodes, expected %d", totalBytes, writesPerSecond, nodeCount, expected)
		}
		for _, g := range c.buildModel().groups {
			if countDomains(g.members).zones != ReplicaCount {
				t.Fatalf("partition %d shares a zone", g.record.Partition)
			}
		}
	}
	expectNodeCount(10<<30, 1000, 0, 3)
	expectNodeCount(1100<<30, 200_000, 0, 42)
	for holder := range c.countReplicasByNode() {
		c.health[holder] = Health{IsDead: true}
		break
	}
	expectNodeCount(1100<<30, 200_000, 0, 42)
	expectNodeCount(1100<<30, 20_000, time.Hour, 42)
	expectNodeCount(1100<<30, 200_000, 12*time.Hour, 42)
	expectNodeCount(1100<<30, 20_000, 12*time.Hour, 42)
	expectNodeCount(1100<<30, 20_000, consolidationDelay, 15)
}

func TestBalancedNodesKeepTheirPartitions(t *testing.T) {
	c, p := newPlacedCluster(t, 9, 3, 9), newPopulation(200_000)
	p.totalBytes, p.writesPerSecond = 4<<30, 40_000
	if copyCount := c.followDemand(p, &RecordNodeSizer{}, time.Time{}); copyCount > 0 || len(c.Partitions) != 9 {
		t.Errorf("%d partitions after %d copies, expected 9 and none", len(c.Partitions), copyCount)
	}
}

// Sessions come and go, and leaders measure growing partitions at different times. Chasing
// those differences would split partitions and give each node more peers, to no lasting end.
func TestFluctuatingUsageSplitsAndMovesNothing(t *testing.T) {
	const nodeCount, partitionCount, writesPerSecond, bytesPerSecond = 36, 108, 1850, 2 << 20
	c, random := newPlacedCluster(t, nodeCount, 3, partitionCount), rand.New(rand.NewPCG(1, 2))
	for seconds := 20.0; seconds < 600; seconds += 5 {
		usages := map[wire.PartitionID]Usage{}
		for _, partition := range c.Partitions {
			rate, sizeBytes := writesPerSecond*math.Exp(0.2*random.NormFloat64()), bytesPerSecond*(seconds-15*random.Float64())
			usages[partition.Partition] = Usage{SizeBytes: sizeBytes, WritesPerSecond: rate, ReadsPerSecond: rate, HasSize: true, IsLoadSustained: true}
		}
		demand := AssessDemand(&c.Records, usages, testLimits)
		if moves := c.layout.PlanMoves(&c.Records, c.health, demand, testMovesPerNode); len(moves)+len(demand.Splits) > 0 {
			t.Fatalf("%d moves and %d splits after %.0f s, expected none", len(moves), len(demand.Splits), seconds)
		}
	}
}
