package multiraft

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
)

// tunedCluster models nodes that share one group of clients.
type tunedCluster struct {
	tuners []roundTuner
	now    time.Time
	random *rand.Rand
}

// runLoad returns the mean share of nodes with long rounds. getRate maps that share to the requests per second of one node.
func (c *tunedCluster) runLoad(duration time.Duration, getRate func(longShare float64) float64) (meanLongShare float64) {
	const minRate = 3000
	tickCount, longShare := int(duration/core.TickInterval), 0.0
	for range tickCount {
		c.now = c.now.Add(core.TickInterval)
		expectedCount := getRate(longShare) * core.TickInterval.Seconds()
		longShare = 0
		for index := range c.tuners {
			count := max(expectedCount+c.random.NormFloat64()*math.Sqrt(expectedCount), 0)
			if c.tuners[index].recordTick(c.now, uint64(count), minRate) {
				longShare += 1 / float64(len(c.tuners))
			}
		}
		meanLongShare += longShare / float64(tickCount)
	}
	return meanLongShare
}

func TestRoundsAreLongOnlyWhileThatCostsNoRequests(t *testing.T) {
	for _, nodeCount := range []int{3, 30} {
		cluster := tunedCluster{tuners: make([]roundTuner, nodeCount), now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2))}
		for _, phase := range []struct {
			name               string
			getRate            func(longShare float64) float64
			minShare, maxShare float64
		}{
			{"light load", func(float64) float64 { return 2000 }, 0, 0},
			{"independent clients", func(float64) float64 { return 20_000 }, 0.93, 1},
			{"clients that wait for replies", func(longShare float64) float64 { return 100 / (0.004 + 0.006*longShare) }, 0, 0.05},
			{"lack of CPU time", func(longShare float64) float64 { return 40_000 + 5000*longShare }, 0.93, 1},
			{"light load again", func(float64) float64 { return 100 }, 0, 0.01},
		} {
			if share := cluster.runLoad(2*time.Minute, phase.getRate); share < phase.minShare || share > phase.maxShare {
				t.Errorf("%d nodes, %s: share of long rounds = %.3f, expected %.2f to %.2f", nodeCount, phase.name, share, phase.minShare, phase.maxShare)
			}
		}
	}
}
