package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
)

const minStallDuration, maxStallDuration = 100 * time.Millisecond, 900 * time.Millisecond

// stallDisk blocks the syncs of m for duration, and its writes too if blocksWrites is set. It does not wait.
func (m *machine) stallDisk(duration time.Duration, blocksWrites bool) {
	m.disk.UpdateCondition(func(condition *simdisk.Condition) {
		if condition.SyncsResumeAt = time.Now().Add(duration); blocksWrites {
			condition.WritesResumeAt = condition.SyncsResumeAt
		}
	})
}

// measureWritesAndReads writes rate notes a second, without retries, until stop is called. It reads each note back
// as soon as that is acknowledged. Any error fails the scenario.
func (c *cluster) measureWritesAndReads(rate int) (stop func() (writes, reads []time.Duration)) {
	writer := c.newOpenLoopWriter("writer", writerUserCount)
	ctx, cancel := context.WithCancel(c.t.Context())
	var writes, reads []time.Duration
	var mutex sync.Mutex
	writeAndRead := func(number int) {
		userID, key, body := writer.userIDs[number%writerUserCount], fmt.Sprint("note-", number), fmt.Appendf(nil, "%*d", noteBytes, number)
		sentAt := time.Now()
		writeErr := writer.client.Put(c.t.Context(), userID, key, body)
		writtenAt := time.Now()
		if stored, err := writer.client.Get(c.t.Context(), userID, key); writeErr != nil || err != nil || !bytes.Equal(stored, body) {
			c.t.Errorf("%s, sent at %s: the write returned %v, and the read %d bytes and %v", key, sentAt.UTC(), writeErr, len(stored), err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		writes, reads = append(writes, writtenAt.Sub(sentAt)), append(reads, time.Since(writtenAt))
	}
	writer.requests.Go(func() {
		for number := 0; ctx.Err() == nil; number++ {
			writer.requests.Go(func() { writeAndRead(number) })
			time.Sleep(time.Second / time.Duration(rate))
		}
	})
	return func() (_, _ []time.Duration) {
		cancel()
		writer.requests.Wait()
		return writes, reads
	}
}

// simulateStalls stalls one disk at a time, with up to maxInterval between two stalls. Each storage node leads one
// partition and follows in two.
func simulateStalls(t *testing.T, maxInterval time.Duration, stalledNodeCount int) {
	const rate, duration, maxLatency = 150, 30 * time.Second, 50 * time.Millisecond
	simulate(t, overloadLayout, func(c *cluster) {
		nodes := c.shuffleMachines(wire.RoleStorage)[:stalledNodeCount]
		stop := c.measureWritesAndReads(rate)
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
			time.Sleep(minStallDuration + c.drawDuration(maxInterval))
			m, stallDuration := nodes[c.random.IntN(len(nodes))], minStallDuration+c.drawDuration(maxStallDuration-minStallDuration)
			m.stallDisk(stallDuration, c.drawBool())
			time.Sleep(stallDuration)
		}
		writes, reads := stop()
		for kind, latencies := range map[string][]time.Duration{"writes": writes, "reads": reads} {
			slices.Sort(latencies)
			p99 := latencies[len(latencies)*99/100]
			c.logEvent("%d %s: p99 %s, maximum %s", len(latencies), kind, p99, latencies[len(latencies)-1])
			if p99 > maxLatency {
				c.t.Errorf("the p99 of %s is %s, expected at most %s", kind, p99, maxLatency)
			}
		}
	})
}

func TestFrequentStallsOfOneDiskDelayNoNote(t *testing.T) { simulateStalls(t, time.Second, 1) }

func TestRareStallsOfOneDiskDelayNoNote(t *testing.T) { simulateStalls(t, 10*time.Second, 1) }

func TestStallsOfEachDiskInTurnDelayNoNote(t *testing.T) { simulateStalls(t, time.Second, 3) }

// simulateStalledLeader hangs only the log of a leader, until it has acknowledged writes that it has not synced and its
// index is due for a flush. It calls endStall, and requires that the node keeps its store.
func simulateStalledLeader(t *testing.T, endStall func(c *cluster, leader *machine, release func())) {
	const flushTimeout = 20 * time.Second
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1, storageSegmentBytes: 1 << 20}, func(c *cluster) {
		leader := c.waitForPreferredLeader()
		stores := listStores(leader)
		stopBurst := c.load.StartBurst(c.load.Clients, 200, 80)
		isBlocked, release := hangSyncs(leader, logSuffix)
		c.waitForSignal("the log hangs", isBlocked)
		checkWrites := c.watchWrites(30)
		time.Sleep(maxStallDuration / 2)
		if err := checkWrites(); err != nil || c.sumMetric(leadersMetric, leader) == 0 {
			c.t.Errorf("%s does not lead, or does not serve writes: %v", leader, err)
		}
		if c.drawBool() {
			parent := c.listPartitions()[0]
			_, _ = c.admin.SplitPartition(c.t.Context(), client.SplitRequest{ID: parent.ID, Generation: parent.Generation})
		}
		time.Sleep(time.Second)
		stopBurst()
		time.Sleep(flushTimeout)
		endStall(c, leader, release)
		c.endFaults()
		c.waitForRepair()
		if current := listStores(leader); !slices.Equal(current, stores) {
			c.t.Errorf("%s has the stores %v, expected %v", leader, current, stores)
		}
	})
}

func TestPowerLossOfAllNodesBesideAStalledLeaderLosesNothing(t *testing.T) {
	simulateStalledLeader(t, func(c *cluster, _ *machine, release func()) {
		forEach(c.listMachines(wire.RoleStorage), (*machine).losePower)
		release()
	})
}

func TestStalledSyncThatFailsLosesNothing(t *testing.T) {
	simulateStalledLeader(t, func(c *cluster, leader *machine, release func()) {
		c.allowsExits.Store(true)
		leader.disk.UpdateCondition(func(condition *simdisk.Condition) { condition.WriteError = syscall.EIO })
		release()
		time.Sleep(time.Second)
	})
}

func TestStallsWithCrashesLoseNothing(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 3, storageSegmentBytes: 1 << 20}, func(c *cluster) {
		for range 6 {
			nodes := c.shuffleMachines(wire.RoleStorage)
			stopBurst := c.load.StartBurst(c.load.Clients, 200, 60)
			nodes[0].stallDisk(maxStallDuration, c.drawBool())
			c.sleepUpTo(maxStallDuration)
			forEach(nodes[:1+c.random.IntN(len(nodes))], (*machine).losePower)
			forEach(nodes, (*machine).start)
			stopBurst()
			c.waitForRepair()
		}
	})
}
