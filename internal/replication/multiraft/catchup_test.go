package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// modelCatchUp sends 30 s of a log that grows by 17 MB/s over an uplink of which foreground
// traffic takes 40 MB/s. Commits show the uplink's queue one window late.
func modelCatchUp(uplinkRate float64) (duration, maxQueueDelay time.Duration) {
	const logRate, foregroundRate, commitTime = 17e6, 40e6, 12 * time.Millisecond
	seconds := catchUpWindow.Seconds()
	window := trafficWindow{duration: catchUpWindow, proposedBytes: int64(logRate * seconds), commitTime: commitTime, commitCount: 1}
	rate := catchUpRate{bytesPerSecond: maxCatchUpRate}
	for range 300 {
		rate.recordWindow(window)
	}
	for lagBytes, queuedBytes := 30*logRate, 0.0; lagBytes > 0 && duration < time.Hour; duration += catchUpWindow {
		sentBytes := rate.bytesPerSecond * seconds
		lagBytes += logRate*seconds - sentBytes
		window.catchUpBytes = int64(sentBytes)
		rate.recordWindow(window)
		queuedBytes = max(queuedBytes+sentBytes+(foregroundRate-uplinkRate)*seconds, 0)
		queueDelay := time.Duration(queuedBytes / uplinkRate * float64(time.Second))
		window.commitTime, maxQueueDelay = commitTime+queueDelay, max(maxQueueDelay, queueDelay)
	}
	return duration, maxQueueDelay
}

func TestCatchUpRateFollowsSpareBandwidth(t *testing.T) {
	for _, test := range []struct {
		uplinkRate                 float64
		maxDuration, maxQueueDelay time.Duration
	}{
		{100e6, 20 * time.Second, 50 * time.Millisecond},
		{1250e6, 4 * time.Second, 0},
		// Catch-up ends even if the uplink has less to spare than the minimum rate.
		{70e6, 30 * time.Second, time.Hour},
	} {
		duration, queueDelay := modelCatchUp(test.uplinkRate)
		t.Logf("%.0f MB/s: %s, with a queue of at most %s", test.uplinkRate/1e6, duration, queueDelay)
		if duration > test.maxDuration || queueDelay > test.maxQueueDelay {
			t.Errorf("expected %+v", test)
		}
	}
}

func TestCatchUpWaitsForThePacerUnlessCommitsNeedIt(t *testing.T) {
	t.Parallel()
	for name, retainedSegmentCount := range map[string]int64{"log": 1024, "snapshot": 2} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				cluster := newTestCluster(t, 3, Config{MaxRetainedBytes: retainedSegmentCount * testSegmentBytes})
				cluster.commitCommands(1, cluster.nodes...)
				leader, followers := cluster.waitForLeader(cluster.nodes...)
				returning, current := followers[0], followers[1]
				leader.host.pacer.slot <- struct{}{}
				cluster.crashNode(returning)
				cluster.network.Isolate(returning.replica.Node())
				testutil.WaitUntil(t, testTimeout, "the leader has evicted or truncated the missed entries", func() bool {
					cluster.commitCommands(20, leader, current)
					firstSegment, _ := leader.host.log.GetReplayRange()
					return !leader.host.detector.IsReachable(returning.replica.Node()) && (name == "log" || firstSegment > 2)
				})
				cluster.commitCommands(1, leader, current)
				missedIndex := leader.getGroup().GetStatus().LastIndex
				cluster.network.Heal()
				cluster.openHost(returning)
				time.Sleep(2 * catchUpIdleTimeout) // A queued read still counts after this timeout.
				testutil.WaitUntil(t, testTimeout, "catch-up has been requested", func() bool {
					isListed := slices.Equal(leader.host.ListCatchingUpNodes(), []wire.NodeID{returning.replica.Node()})
					return isListed || returning.getGroup().restore.Load() != nil
				})
				cluster.commitCommands(20, leader, current)
				if index := returning.getGroup().GetStatus().LastIndex; index >= missedIndex || returning.machines[testGroup].GetRestoreCount() > 0 {
					t.Fatalf("the follower reached index %d without the pacer's slot", index)
				}
				cluster.network.Isolate(current.replica.Node())
				cluster.commitCommands(1, leader, returning)
			})
		})
	}
}
