package peerhealth

import (
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// losePackets loses one in lossPeriod probes on each link of culprit. Later probes wait for its retransmission.
func (c *testCluster) losePackets(culprit *testNode, lossPeriod int) {
	const retransmissionTimeout = 200 * time.Millisecond
	type link struct{ source, destination *testNode }
	var mutex sync.Mutex
	probeCounts, resumeTimes := map[link]int{}, map[link]time.Time{}
	c.setLatency(func(source, destination *testNode) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		current := link{source, destination}
		if probeCounts[current]++; (source == culprit || destination == culprit) && probeCounts[current]%lossPeriod == 1 {
			resumeTimes[current] = time.Now().Add(retransmissionTimeout)
		}
		return max(time.Until(resumeTimes[current]), linkLatency)
	})
}

// Steady probes alone meet such a loss too rarely to renew the verdict.
func TestVerdictLastsAsLongAsThePacketLoss(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 3)
		culprit := c.storageNodes[1]
		c.losePackets(culprit, 40)
		c.requireBlame(culprit, 3*time.Second)
		for startedAt := time.Now(); time.Since(startedAt) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if culprit.GetSlowness() == NotSlow {
				t.Fatalf("the verdict ended after %s of packet loss", time.Since(startedAt))
			}
		}
		c.degradeLinks(linkLatency, func(_, _ *testNode) bool { return false })
		if time.Sleep(15 * time.Second); culprit.GetSlowness() != NotSlow {
			t.Errorf("slowness = %q 15 s after the loss has ended, expected none", culprit.GetSlowness())
		}
	})
}

func TestNodeThatLosesPacketsFindsItsPeersDelayed(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 3)
		culprit := c.storageNodes[1]
		c.losePackets(culprit, 40)
		if time.Sleep(2 * time.Second); !culprit.ArePeersDelayed() {
			t.Error("ArePeersDelayed = false, so the node would transfer its leaderships over the lossy links")
		}
	})
}
