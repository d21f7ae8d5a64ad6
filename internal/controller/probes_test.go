package controller

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestStopChecksArePacedByTheirProbes(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const checkCount, testProbesPerSecond = 5, 0.25
		c := startTestCluster(t)
		c.waitForPartitions(0)
		var duration time.Duration
		c.waitUntilLeaderSatisfies("all checks are answered", func(l *leader) bool {
			l.probeLimiter.SetLimit(testProbesPerSecond)
			l.probeLimiter.SetBurst(len(storageNodeNames))
			startedAt := time.Now()
			for range checkCount {
				if _, err := l.checkSafeToStop(c.ctx, adminapi.SafeToStopRequest{Nodes: storageNodeNames[:1], IsCheckOnly: true}); err != nil {
					return false
				}
			}
			duration = time.Since(startedAt)
			return true
		})
		if probeCount := (checkCount - 1) * len(storageNodeNames); duration.Seconds() < float64(probeCount)/testProbesPerSecond {
			t.Errorf("%d probes after the first check took %v, expected at most %v per second", probeCount, duration, testProbesPerSecond)
		}
	})
}
