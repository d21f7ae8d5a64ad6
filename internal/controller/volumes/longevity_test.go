package volumes

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	// Each month, deletions and erasures remove a mean of monthlyDeletedShare of a volume. 50,000 erasures a day are 3.8% of 40 million users.
	monthlyDeletedShare = 0.05
	annualFailedShare   = 0.02
	rebootGroupCount    = 30
)

// runMonth models a month of a cluster that keeps liveBytes. A step takes a minute, and those in which nothing happens are skipped.
// All nodes are up for uptimeStepCount steps between two reboots.
func (c *testCluster) runMonth(random *rand.Rand, liveBytes uint64, uptimeStepCount int) {
	c.stepDuration, c.copyBytesPerSecond = time.Minute, 40e6
	for _, record := range c.State.ListRecords() {
		c.resizeVolume(record, uint64(float64(c.sizes[record.ID])*(1-2*monthlyDeletedShare*random.Float64())))
	}
	c.fill(liveBytes - min(c.storedBytes, liveBytes))
	for _, n := range c.nodes {
		for index := range n.disks {
			if random.Float64() < annualFailedShare/12 {
				n.disks[index].isFailed = true
			}
		}
	}
	c.runSteps(4)
	c.runUntilRepaired()
	for _, n := range c.nodes {
		for index, disk := range n.disks {
			if disk.isFailed {
				n.disks[index] = c.registerDisk(n, index)
			}
		}
	}
	// Each group lies in one zone, and is down for longer than the repair delay.
	for group := range rebootGroupCount {
		for index, n := range c.nodes {
			n.isDown = index%rebootGroupCount == group
		}
		c.runSteps(3)
		for _, n := range c.nodes {
			n.isDown = false
		}
		c.runSteps(uptimeStepCount)
	}
	c.runSteps(20)
}

// measureLoss returns the number of copysets, the probability that lostCount random nodes hold all
// replicas of some volume, and the mean bytes that are lost then.
func (c *testCluster) measureLoss(lostCount, trialCount int) (copysetCount int, probability, lostBytes float64) {
	bytesByNodes := map[[blobapi.ReplicaCount]wire.NodeID]float64{}
	for _, record := range c.State.ListRecords() {
		var nodes [blobapi.ReplicaCount]wire.NodeID
		for slot, member := range record.Members {
			nodes[slot] = c.State.Disks[member].Node
		}
		if slices.Sort(nodes[:]); c.sizes[record.ID] > 0 {
			bytesByNodes[nodes] += float64(c.sizes[record.ID])
		}
	}
	random, lossCount := rand.New(rand.NewPCG(3, 4)), 0
	for range trialCount {
		var lost []wire.NodeID
		for len(lost) < lostCount {
			if node := c.nodes[random.IntN(len(c.nodes))].id; !slices.Contains(lost, node) {
				lost = append(lost, node)
			}
		}
		slices.Sort(lost)
		previousBytes := lostBytes
		for third := range lost {
			for second := range third {
				for first := range second {
					lostBytes += bytesByNodes[[...]wire.NodeID{lost[first], lost[second], lost[third]}]
				}
			}
		}
		if lostBytes > previousBytes {
			lossCount++
		}
	}
	return len(bytesByNodes), float64(lossCount) / float64(trialCount), lostBytes / float64(max(lossCount, 1))
}

func TestVolumesAndCopysetsStayBoundedOverMonths(t *testing.T) {
	t.Parallel()
	t.Run("at once", func(t *testing.T) { checkBoundsAfterMonths(t, 3, func(*testCluster) {}) })
	// These reboots leave no time to fill a disk that was replaced in the last month.
	t.Run("idle after rapid reboots", func(t *testing.T) { checkBoundsAfterMonths(t, 1, func(c *testCluster) { c.runUntilIdle() }) })
}

func checkBoundsAfterMonths(t *testing.T, uptimeStepCount int, beforeCheck func(*testCluster)) {
	t.Parallel()
	const nodeCount, liveBytes = 90, 50e12
	c, random := newTestCluster(t, nodeCount, 2), rand.New(rand.NewPCG(5, 6))
	c.fill(liveBytes)
	freshCount := len(c.State.ListRecords())
	for range 8 {
		c.runMonth(random, liveBytes, uptimeStepCount)
	}
	beforeCheck(c)
	c.requireThreeZones()
	volumeCount := len(c.State.ListRecords())
	copysetCount, _, _ := c.measureLoss(0, 0)
	t.Logf("%d volumes became %d, in %d copysets; nodes within %.1f%% of the mean", freshCount, volumeCount, copysetCount, 100*c.measureImbalance())
	maxVolumeCount := int(2 * liveBytes / c.computeVolumeBytes(liveBytes))
	// On 600 nodes, 30 copysets for each node would lose data in 1% of the failures of six.
	if volumeCount > maxVolumeCount || copysetCount > 30*nodeCount || c.measureImbalance() > 0.1 {
		t.Errorf("expected at most %d volumes, %d copysets and an imbalance of 10%%", maxVolumeCount, 30*nodeCount)
	}
}

func TestCopysetsStayBoundedWhenTheClusterDoubles(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 60, 4)
	c.fill(600 << 30)
	c.addNodes(60, 4)
	c.copyBytesPerSecond = 20 << 20
	c.runUntilIdle()
	copysetCount, _, _ := c.measureLoss(0, 0)
	t.Logf("%d volumes in %d copysets; nodes within %.1f%% of the mean; %d GiB copied", len(c.sizes), copysetCount, 100*c.measureImbalance(), c.copiedBytes>>30)
	if copysetCount > 30*len(c.nodes) || c.measureImbalance() > 0.1 {
		t.Errorf("expected at most %d copysets and an imbalance of 10%%", 30*len(c.nodes))
	}
}

func (c *testCluster) reportMetrics(b *testing.B) {
	_, mapBytes := c.fetchMap(new(blobapi.Map))
	b.ReportMetric(float64(len(c.State.ListRecords())), "volumes")
	b.ReportMetric(float64(mapBytes)/1e6, "map-MB")
	b.ReportMetric(float64(len(testutil.RequireValue(json.Marshal(c.State))))/1e6, "snapshot-MB")
	b.ReportMetric(float64(c.planningTime.Milliseconds()), "last-pass-ms")
	b.ReportMetric(100*c.measureImbalance(), "imbalance-percent")
	for name, lostCount := range map[string]int{"six": 6, "twelve": 12} {
		copysetCount, probability, lostBytes := c.measureLoss(lostCount, 500_000)
		b.ReportMetric(float64(copysetCount), "copysets")
		b.ReportMetric(100*probability, name+"-loss-percent")
		b.ReportMetric(lostBytes/1e9, name+"-lost-GB")
	}
	c.stepDuration, c.copyBytesPerSecond, c.RepairDelay = 5*time.Second, 40e6, time.Second
	var maxRepairTime time.Duration
	for _, n := range c.nodes[:3] {
		n.isDown = true
		c.runSteps(1)
		maxRepairTime = max(maxRepairTime, c.runUntilRepaired())
	}
	b.ReportMetric(float64(c.nodes[0].getStoredBytes())/1e12, "node-TB")
	b.ReportMetric(maxRepairTime.Minutes(), "repair-minutes")
}

// BenchmarkTwoPetabytes runs the planner on modelled nodes. Run it with -benchtime 1x -timeout 2h.
func BenchmarkTwoPetabytes(b *testing.B) {
	const liveBytes = 2e15
	for name, monthCount := range map[string]int{"fresh": 0, "five-years": 60} {
		b.Run(name, func(b *testing.B) {
			c, random := newTestCluster(b, 600, 12), rand.New(rand.NewPCG(5, 6))
			c.fill(liveBytes)
			c.runSteps(100)
			for month := range monthCount {
				c.runMonth(random, liveBytes, 1)
				copysetCount, _, _ := c.measureLoss(0, 0)
				b.Logf("month %d: %d volumes, %d copysets, imbalance %v%%", month+1, len(c.State.ListRecords()), copysetCount, math.Round(100*c.measureImbalance()))
			}
			c.reportMetrics(b)
		})
	}
}

// The size of a full volume follows the live bytes, so a fresh cluster with fewer bytes has about as many volumes.
func TestVolumeCountStaysBoundedWhenLiveBytesFall(t *testing.T) {
	t.Parallel()
	const nodeCount, initialBytes, remainingShare = 30, 16e12, 0.1
	c, random := newTestCluster(t, nodeCount, 2), rand.New(rand.NewPCG(7, 8))
	c.fill(initialBytes)
	for _, record := range c.State.ListRecords() {
		c.resizeVolume(record, uint64(float64(c.sizes[record.ID])*2*remainingShare*random.Float64()))
	}
	c.runMonth(random, initialBytes*remainingShare, 3)
	fresh := newTestCluster(t, nodeCount, 2)
	fresh.fill(c.storedBytes)
	count, freshCount := len(c.State.ListRecords()), len(fresh.State.ListRecords())
	if t.Logf("%d volumes, and %d in a fresh cluster", count, freshCount); count > 2*freshCount {
		t.Error("expected at most twice the volumes of the fresh cluster")
	}
}
