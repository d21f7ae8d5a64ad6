package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

// The standard load is too light for the mechanisms of these scenarios. Their metrics prove that a fault meets them.
const (
	leadersMetric            = "shredstore_raft_leaders"
	longRoundsMetric         = "shredstore_raft_long_rounds"
	appendsDuringSyncMetric  = "shredstore_raft_appends_during_sync_total"
	relayedReadsMetric       = "shredstore_raft_relayed_reads_total"
	repeatedReadsMetric      = "shredstore_storage_repeated_reads_total"
	preloadedSegmentsMetric  = "shredstore_wal_preloaded_segments_total"
	overlappingBatchesMetric = "shredstore_gateway_overlapping_write_batches_total"
)

// sumMetric requires that machines are running.
func (c *cluster) sumMetric(series string, machines ...*machine) (sum float64) {
	for _, m := range machines {
		sum += harness.FetchMetric(c.t, c.monitor, "http://"+m.config.MetricsAddress, series)
	}
	return sum
}

// watchCounter returns a check that fails until the counter has grown by minIncrease.
func (c *cluster) watchCounter(series string, minIncrease float64, machines ...*machine) (check func() error) {
	initial := c.sumMetric(series, machines...)
	return func() error {
		if increase := c.sumMetric(series, machines...) - initial; increase < minIncrease {
			return fmt.Errorf("%s of %v grew by %v, expected at least %v", series, machines, increase, minIncrease)
		}
		return nil
	}
}

// waitForPreferredLeader requires a cluster of one partition.
func (c *cluster) waitForPreferredLeader() (leader *machine) {
	c.waitUntil("the preferred node leads", func() error {
		if leader = c.getMachine(c.listPartitions()[0].PreferredLeader); c.sumMetric(leadersMetric, leader) == 0 {
			return fmt.Errorf("%s does not lead", leader)
		}
		return nil
	})
	return leader
}

// waitDuringBurst is waitUntil with a short timeout, because each virtual second of a burst takes much real time.
func (c *cluster) waitDuringBurst(checks ...func() error) {
	c.t.Helper()
	const pollInterval, timeout = 50 * time.Millisecond, 4 * time.Second
	deadline := time.Now().Add(timeout)
	for _, check := range checks {
		for err := check(); err != nil; err = check() {
			if time.Sleep(pollInterval); time.Now().After(deadline) {
				c.t.Fatalf("timed out after %s: %v", timeout, err)
			}
		}
	}
}

// watchWrites returns a check that fails until minCount writes that begin after the call are acknowledged.
func (c *cluster) watchWrites(minCount int) (check func() error) {
	since := c.load.Recorder.GetTime()
	return func() error {
		count := 0
		for _, operation := range c.load.Recorder.ListOperations() {
			if operation.Start > since && operation.Kind == history.Put && operation.Reply.Status == history.OK {
				count++
			}
		}
		if count < minCount {
			return fmt.Errorf("%d writes were acknowledged, expected at least %d", count, minCount)
		}
		return nil
	}
}

// simulateBusyLeader calls inject during a sync of a leader that has long rounds, appends during its syncs, receives
// overlapping batches of writes, and writes to a preloaded segment. The burst continues until writes succeed again.
func simulateBusyLeader(t *testing.T, inject func(c *cluster, leader *machine)) {
	const (
		// Nine gateways need the lowest rate for long rounds, which is 2,222 requests per second.
		gatewayCount, requestsPerSecond = 9, 2700
		// A sync lasts for more than two rounds.
		syncDelay = 5 * time.Millisecond
		// A report of reportedLogBytes makes a device count as busy for about ten seconds.
		reportedLogBytes = 1 << 30
	)
	simulate(t, layout{keyNodeCount: 3, gatewayCount: gatewayCount, partitionCount: 1, storageSegmentBytes: 1 << 20}, func(c *cluster) {
		leader := c.waitForPreferredLeader()
		// Trials of long rounds begin at whole seconds, once the rate has been measured.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1200 * time.Millisecond)))
		for _, m := range c.listMachines(wire.RoleStorage) {
			m.setSyncDelay(syncDelay)
			m.reportLogWrite(reportedLogBytes)
		}
		checks := []func() error{
			c.watchCounter(appendsDuringSyncMetric, 100, leader),
			// A segment is prepared once its predecessor is half full, so the first of two is in use.
			c.watchCounter(preloadedSegmentsMetric, 2, leader),
			c.watchCounter(overlappingBatchesMetric, 100, c.listMachines(wire.RoleGateway)...),
			c.watchCounter(longRoundsMetric, 1, leader),
		}
		defer c.load.StartBurst(c.load.Clients, requestsPerSecond, 50)()
		c.waitDuringBurst(checks...)
		c.logEvent("every mechanism is active on %s", leader)
		c.waitForSignal("the step is reached", injectAtStep([]*machine{leader}, logSuffix, c.random.IntN(4), func(*machine) { inject(c, leader) }))
		forEach(c.machines, (*machine).start)
		c.waitUntil("writes succeed again", c.watchWrites(100))
	})
}

func TestBusyLeaderFailsOver(t *testing.T) {
	simulateBusyLeader(t, func(c *cluster, leader *machine) { c.isolate(leader) })
}

func TestBusyReplicasLosePowerTogether(t *testing.T) {
	simulateBusyLeader(t, func(c *cluster, _ *machine) { forEach(c.listMachines(wire.RoleStorage), (*machine).losePower) })
}

// A distant gateway keeps reading from a leader that has been deposed and does not know it. That leader still
// receives the relays and responses that its followers sent before the election, while the other gateway writes.
func TestDeposedLeaderAnswersNoRelayedRead(t *testing.T) {
	// peerDelay exceeds the duration of the failover.
	const peerDelay = 2 * time.Second
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		leader := c.waitForPreferredLeader()
		gateways, followers := c.listMachines(wire.RoleGateway), c.listOthers(wire.RoleStorage, leader)
		reader, writer, near, distant := gateways[:1], gateways[1:], followers[:1], followers[1:]
		c.degradeLinks(append([]*machine{leader}, distant...), slices.Concat(reader, near), simnet.Link{Delay: siteRoundTrip / 2})
		stopReads := c.load.StartBurst(c.load.Clients[:1], 100, 0)
		c.waitDuringBurst(c.watchCounter(relayedReadsMetric, 20, leader))
		// The distant follower confirms the reads while their relays accumulate on this link.
		c.setLinks(near, []*machine{leader}, simnet.Link{Delay: peerDelay})
		time.Sleep(peerDelay)
		stopReads() // They would occupy the gateway's senders until the end.
		c.cutLinks([]*machine{leader}, slices.Concat(distant, writer))
		c.setLinks([]*machine{leader}, near, simnet.Link{IsCut: true})
		c.cutLinks(reader, followers)
		defer c.load.StartBurst(c.load.Clients[1:], 100, 100)()
		c.waitDuringBurst(c.watchWrites(30))
		c.logEvent("%s is deposed", leader)
		checkUnconfirmedReads := c.watchCounter(repeatedReadsMetric, 8, leader)
		defer c.load.StartBurst(c.load.Clients[:1], 200, 0)()
		c.waitDuringBurst(checkUnconfirmedReads)
		if count := c.sumMetric(leadersMetric, c.listMachines(wire.RoleStorage)...); count != 2 {
			c.t.Errorf("%v replicas lead, expected the deposed one and its successor", count)
		}
	})
}
