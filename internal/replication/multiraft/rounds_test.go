package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRoundIntervalFollowsRateAndGatewayCount(t *testing.T) {
	for _, test := range []struct {
		requestsPerSecond float64
		gatewayCount      int
		expected          time.Duration
	}{{1000, 100, 0}, {20_000, 2, 0}, {50_000, 2, time.Millisecond}, {500_000, 2, 2 * time.Millisecond}, {15_000, 8, maxRoundInterval}} {
		if actual := chooseRoundInterval(test.requestsPerSecond, test.gatewayCount); actual != test.expected {
			t.Errorf("%+v: interval = %s", test, actual)
		}
	}
}

// The host's clock ends the batching at each tick, and the clients start it again, so
// the requests also cross every change of mode. The host closes with requests in flight.
func TestBatchingHostAnswersEveryRequest(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		var clients sync.WaitGroup
		var confirmedCount atomic.Int32
		for index := range 24 {
			node := cluster.nodes[index%len(cluster.nodes)]
			clients.Go(func() {
				for group := node.getGroup(); group.ctx.Err() == nil; {
					node.host.rounds.intervalNanos.Store(int64(time.Millisecond))
					_, err := group.ProposeAndWait(t.Context(), []byte("command"))
					if startRead(group)() && err == nil {
						confirmedCount.Add(1)
					} else {
						time.Sleep(time.Millisecond)
					}
				}
			})
		}
		testutil.WaitUntil(t, testTimeout, "writes and reads succeed", func() bool { return confirmedCount.Load() > 1000 })
		for _, node := range cluster.nodes {
			testutil.RequireNoError(t, node.host.Close())
		}
		clients.Wait()
	})
}
