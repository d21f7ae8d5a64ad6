package multiraft

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine/machinetest"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const repairedCommandCount = 24

// damagedCluster has committed history on three stopped nodes, with an election after every eighth command.
type damagedCluster struct {
	*testCluster
	history []machinetest.AppliedEntry
}

func formatRepairedCommand(number int) []byte { return fmt.Appendf(nil, "command %03d", number) }

func newDamagedCluster(t *testing.T, isFlushed bool, stop func(*testCluster, *testNode)) *damagedCluster {
	c := &damagedCluster{testCluster: newTestCluster(t, 3, Config{StoresValues: true, MaxRetainedBytes: 4096 * testSegmentBytes})}
	for _, node := range c.nodes {
		node.config.Endpoint.RaiseClusterVersion(wire.ClusterVersion6)
	}
	for number := range repairedCommandCount {
		leader, others := c.waitForLeader(c.nodes...)
		testutil.RequireValue(leader.getGroup().ProposeAndWait(t.Context(), formatRepairedCommand(number)))
		c.history = leader.machines[testGroup].GetHistory()
		time.Sleep(time.Second)
		if number%8 == 7 && number+1 < repairedCommandCount {
			leader.getGroup().TransferLeadership(others[0].replica.Node())
			time.Sleep(time.Second)
		}
	}
	for _, node := range c.nodes {
		if isFlushed {
			node.machines[testGroup].RequestFlush()
		}
		stop(c.testCluster, node)
	}
	return c
}

func closeNode(c *testCluster, node *testNode) {
	testutil.RequireNoError(c.t, node.host.Close())
	node.machines[testGroup].DiscardUnflushed()
}

// eraseCommands zeroes the whole blocks that hold the commands, with their batches' headers.
func (c *damagedCluster) eraseCommands(node *testNode, numbers ...int) {
	const blockBytes = 4096
	erasedCount := 0
	for _, name := range testutil.RequireValue(node.disk.List(node.config.Directory)) {
		if !wal.IsSegmentFile(name) {
			continue
		}
		file := testutil.RequireValue(node.disk.OpenReadWrite(node.disk.PathJoin(node.config.Directory, name), vfs.WriteCategoryUnspecified))
		content := testutil.RequireValue(io.ReadAll(file))
		for _, number := range numbers {
			if offset := bytes.Index(content, formatRepairedCommand(number)); offset >= 0 {
				testutil.RequireValue(file.WriteAt(make([]byte, blockBytes), int64(offset-offset%blockBytes)))
				erasedCount++
			}
		}
		testutil.RequireNoError(c.t, errors.Join(file.Sync(), file.Close()))
	}
	if erasedCount != len(numbers) {
		c.t.Fatalf("erased %d of the commands %v", erasedCount, numbers)
	}
}

// reopenHost starts no group.
func (c *damagedCluster) reopenHost(node *testNode) {
	host := testutil.RequireValue(Open(node.config))
	c.t.Cleanup(func() { _ = host.Close() })
	node.host, node.machines[testGroup].ReadAt = host, host.Log().ReadAt
}

// startGroups reports whether the replicas of all nodes run.
func (c *damagedCluster) startGroups(nodes ...*testNode) bool {
	for _, node := range nodes {
		if node.getGroup() == nil && node.host.Err() == nil {
			config := GroupConfig{ID: testGroup, Replica: node.replica, AssignedReplicas: listReplicas(c.nodes...), StateMachine: node.machines[testGroup]}
			if _, err := node.host.StartGroup(config); err != nil && !errors.Is(err, ErrRepairPending) {
				c.t.Fatal(err)
			}
		}
	}
	return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.getGroup() == nil })
}

func (c *damagedCluster) restartNodes(nodes ...*testNode) {
	for _, node := range nodes {
		c.reopenHost(node)
	}
	testutil.WaitUntil(c.t, testTimeout, "the replicas run", func() bool { return c.startGroups(nodes...) })
}

// expectHistory also requires that the logs have no gap after another restart.
func (c *damagedCluster) expectHistory() {
	c.commitCommands(1, c.nodes...)
	for _, node := range c.nodes {
		c.waitForHistory(node, testGroup, c.history)
	}
	for _, node := range c.nodes {
		closeNode(c.testCluster, node)
	}
	for _, node := range c.nodes {
		if c.openHost(node); node.host.HasGap() {
			c.t.Errorf("the log of replica %s still has a gap", node.replica)
		}
	}
	c.commitCommands(1, c.nodes...)
}

func TestReplicasWithGapsInTheirLogsRepairEachOther(t *testing.T) {
	for name, erased := range map[string][3][]int{
		"different entries":          {{2}, {4}, {12}},
		"adjacent entries":           {{3}, {4}, {5}},
		"one intact copy of each":    {{2, 3, 12}, {3, 4}, {2, 4, 12}},
		"around an election":         {{7}, {8}, {7, 8}},
		"last entry":                 {{23}, {22, 23}, {0}},
		"one replica with many gaps": {{1, 3, 5, 8, 9, 15, 22}, nil, nil},
	} {
		for stopName, stop := range map[string]func(*testCluster, *testNode){"stop": closeNode, "crash": (*testCluster).crashNode} {
			for _, isFlushed := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %s, flushed=%t", name, stopName, isFlushed), func(t *testing.T) {
					virtualtime.Run(t, func(t *testing.T) {
						c := newDamagedCluster(t, isFlushed, stop)
						for index, node := range c.nodes {
							c.eraseCommands(node, erased[index]...)
						}
						c.restartNodes(c.nodes...)
						c.expectHistory()
					})
				})
			}
		}
	}
}

func TestFlushedEntryMayBeUnreadableOnEveryReplica(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newDamagedCluster(t, true, closeNode)
		for _, node := range c.nodes {
			c.eraseCommands(node, 10)
			c.restartNodes(node)
		}
		c.expectHistory()
	})
}

func TestReplicaTakesASnapshotIfItsPeersHaveTruncatedTheUnreadableEntry(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newDamagedCluster(t, false, closeNode)
		for index, node := range c.nodes {
			c.eraseCommands(node, 10+index)
		}
		c.restartNodes(c.nodes[1:]...)
		time.Sleep(5 * time.Second)
		c.restartNodes(c.nodes[0])
		c.expectHistory()
		if count := c.nodes[0].machines[testGroup].GetRestoreCount(); count != 1 {
			t.Errorf("%d snapshots were restored, expected 1", count)
		}
	})
}

func TestRepairWaitsForTheOnlyCopyAndSurvivesACrash(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newDamagedCluster(t, false, closeNode)
		damaged := c.nodes[:2]
		for _, node := range damaged {
			c.eraseCommands(node, 10)
			c.reopenHost(node)
		}
		for range 2 {
			if c.startGroups(damaged...); damaged[0].getGroup() != nil || damaged[0].host.Err() != nil {
				t.Fatalf("error = %v, expected that the replica waits for the third one", damaged[0].host.Err())
			}
			time.Sleep(2 * unrepairableTimeout)
		}
		c.reopenHost(c.nodes[2])
		time.Sleep(10 * time.Second) // The damaged nodes fetch the entry, but do not start.
		for _, node := range damaged {
			c.crashNode(node)
			c.reopenHost(node)
		}
		testutil.WaitUntil(t, testTimeout, "the replicas run", func() bool { return c.startGroups(c.nodes...) })
		c.expectHistory()
	})
}

// The last entry of an idle group is not stored as committed, and the next one has another term.
func TestGapBeforeAnElectionNeedsNoPeer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newDamagedCluster(t, false, func(*testCluster, *testNode) {})
		c.writeOtherGroup(100)
		leader, others := c.waitForLeader(c.nodes...)
		leader.getGroup().TransferLeadership(others[0].replica.Node())
		time.Sleep(time.Second)
		for _, node := range c.nodes {
			closeNode(c.testCluster, node)
		}
		for _, node := range c.nodes {
			c.eraseCommands(node, 100)
			if c.reopenHost(node); !c.startGroups(node) {
				t.Fatalf("replica %s waits for a peer, although it has every entry", node.replica)
			}
		}
		c.commitCommands(1, c.nodes...)
		c.waitForHistory(c.nodes[0], testGroup, c.history)
	})
}

// writeOtherGroup commits a command, and then another, to a new group.
func (c *damagedCluster) writeOtherGroup(number int) {
	otherGroup := wire.PartitionID(1).Group()
	c.createGroup(otherGroup)
	for _, command := range [][]byte{formatRepairedCommand(number), []byte("later")} {
		testutil.WaitUntil(c.t, testTimeout, "the other group commits", func() bool {
			return slices.ContainsFunc(c.nodes, func(node *testNode) bool {
				_, err := node.host.GetGroup(otherGroup).ProposeAndWait(c.t.Context(), command)
				return err == nil
			})
		})
		time.Sleep(time.Second)
	}
}

// Unlike a torn write, the gap shows that the batch was synced.
func TestWaitForTheOnlyCopyOfAnEntryInAGapHasNoTimeout(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newDamagedCluster(t, false, func(*testCluster, *testNode) {})
		holder, others := c.waitForLeader(c.nodes...)
		damaged, lagging := others[0], others[1]
		c.crashNode(lagging)
		testutil.RequireValue(holder.getGroup().ProposeAndWait(t.Context(), formatRepairedCommand(100)))
		c.history = holder.machines[testGroup].GetHistory()
		var entryIndex uint64
		holder.host.inspectLog(testGroup, func(log *raftlog.Log) { entryIndex = log.GetLastIndex() })
		time.Sleep(time.Second)
		c.crashNode(damaged)
		c.crashNode(holder)
		c.eraseCommands(damaged, 100)
		for range 2 { // The second start follows the retirement of the gap.
			c.restartNodes(lagging)
			c.reopenHost(damaged)
			// If the replica has stored that the entry is committed, it does not even start.
			var isCommitStored bool
			damaged.host.inspectLog(testGroup, func(log *raftlog.Log) { isCommitStored = log.HardState.Commit >= entryIndex })
			testutil.WaitUntil(t, testTimeout, "the damaged replica runs", func() bool { return c.startGroups(damaged) || isCommitStored })
			time.Sleep(11 * time.Minute)
			if isRunning := c.startGroups(damaged); isRunning == isCommitStored || damaged.host.Err() != nil {
				t.Fatalf("isRunning = %t and Err() = %v with isCommitStored = %t", isRunning, damaged.host.Err(), isCommitStored)
			}
			if lagging.getGroup().GetStatus().Leader != 0 {
				t.Fatal("a leader was elected without the only copy of an entry")
			}
			c.crashNode(damaged)
			c.crashNode(lagging)
		}
		c.restartNodes(c.nodes...)
		c.expectHistory()
	})
}

func TestHostFailsIfNoReplicaHasAnEntry(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newDamagedCluster(t, false, closeNode)
		for _, node := range c.nodes {
			c.eraseCommands(node, 10)
			c.reopenHost(node)
		}
		var visitedCount int
		err := c.nodes[0].host.VisitStoredEntries(testGroup, 0, func(entries []Entry) error {
			visitedCount += len(entries)
			return nil
		})
		if !errors.Is(err, wire.ErrCorrupt) || visitedCount < 10 {
			t.Errorf("VisitStoredEntries() = %v after %d entries, expected ErrCorrupt after at least 10", err, visitedCount)
		}
		testutil.WaitUntil(t, 2*unrepairableTimeout, "a host has failed", func() bool {
			return c.startGroups(c.nodes...) || slices.ContainsFunc(c.nodes, func(node *testNode) bool { return errors.Is(node.host.Err(), wire.ErrCorrupt) })
		})
		if slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.getGroup() != nil }) {
			t.Error("a replica runs without the entry")
		}
	})
}
