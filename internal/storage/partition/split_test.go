package partition

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

var (
	middleKey            = wire.StorageID{0x80}
	lowerUser, upperUser = wire.StorageID{0x10}, wire.StorageID{0xf0}
)

// beginSplit publishes a pending split, as the controller would.
func (c *testCluster) beginSplit(parent, child wire.PartitionID, key wire.StorageID) placement.Assignment {
	assignment := c.watcher.GetMap().GetPartition(parent).Assignment
	assignment.Split = &placement.Split{Child: child, Range: wire.Range{Start: key, End: assignment.Range.End}}
	c.watcher.SetAssignments(assignment)
	return assignment
}

// proposeSplit makes one attempt on each node, and reports whether any has applied the split.
func (c *testCluster) proposeSplit(parent placement.Assignment) (isApplied bool) {
	for _, node := range c.nodes {
		if node.server != nil {
			node.server.ProposeSplit(parent.Partition, parent.Generation, *parent.Split)
			state, _ := node.server.DescribeReplica(parent.Partition)
			isApplied = isApplied || state.Generation > parent.Generation
		}
	}
	return isApplied
}

// finishSplit publishes both halves, and starts the child where it is missing.
func (c *testCluster) finishSplit(parent placement.Assignment) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, "the split is applied", func() bool { return c.proposeSplit(parent) })
	child := parent.DescribeChild()
	parent.Range.End, parent.Generation, parent.Split = child.Range.Start, child.Generation, nil
	c.watcher.SetAssignments(parent, child)
	for _, node := range c.nodes {
		if node.server != nil {
			testutil.RequireNoError(c.t, node.server.StartReplica(ReplicaConfig{Partition: child.Partition, Replica: node.replica}))
		}
	}
}

func (c *testCluster) waitUntilReplicasMatchMap(node *testNode) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, node.name+" has every range", func() bool {
		return !slices.ContainsFunc(c.watcher.GetMap().ListPartitions(), func(partition *placement.Partition) bool {
			state, hasData := node.server.DescribeReplica(partition.Partition)
			return !hasData || state.Descriptor != partition.Descriptor || node.server.GetGroup(partition.Partition).GetStatus().IsRecovering
		})
	})
}

func TestChildThatTheMapStartsFirstDoesNotWaitForSilentVoter(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, Config{})
		for _, node := range c.nodes {
			c.waitUntilReplicasMatchMap(node)
		}
		leader, followers := c.findLeader()
		running := []*testNode{leader, followers[0]}
		c.network.Isolate(followers[1].replica.Node())
		pending := c.beginSplit(0, 1, middleKey)
		func() {
			// startChild waits for these mutexes.
			for _, node := range running {
				node.server.lifecycleMutex.Lock()
				defer node.server.lifecycleMutex.Unlock()
			}
			for _, node := range running {
				testutil.WaitUntil(t, waitTimeout, node.name+" has applied the split", func() bool {
					for _, proposer := range running {
						proposer.server.ProposeSplit(0, pending.Generation, *pending.Split)
					}
					_, exists := node.server.engine.OpenPartition(1).GetDescriptor()
					return exists
				})
				testutil.RequireNoError(t, node.server.startReplica(ReplicaConfig{Partition: 1, Replica: node.replica}))
			}
		}()
		// The wait for a silent voter takes at least 30 s.
		testutil.WaitUntil(t, 25*time.Second, "the child has a leader", func() bool { return running[0].server.GetGroup(1).GetStatus().Leader != 0 })
	})
}

func TestBatchThatStraddlesASplitAppliesEachCommandOnce(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		leader, _ := c.findLeader()
		sendBatch := func(sequence uint64, value string) []byte {
			batch := storageapi.BatchHeader{Session: 1, Sequence: sequence}.Append(nil)
			for _, user := range []wire.StorageID{lowerUser, upperUser} {
				batch = (&storageapi.Command{Kind: storageapi.CommandCommit, Commit: newPut(user, newKey(1), []byte(value))}).Append(batch)
			}
			reply := testutil.RequireValue(leader.getReplica().group.ProposeAndWait(t.Context(), batch)).([]byte)
			return reply[len(reply)-2:]
		}
		sendBatch(1, "before")
		listed := testutil.RequireValue(c.client.Scan(t.Context(), storageapi.Scan{User: upperUser}))
		c.finishSplit(c.beginSplit(0, 1, middleKey))
		c.commit(newPut(upperUser, newKey(1), []byte("child")))
		c.transferLeadership(leader)
		if statuses := sendBatch(1, "before"); !bytes.Equal(statuses, []byte{0, 0}) {
			t.Errorf("the retry of an applied batch has statuses %v", statuses)
		}
		if statuses := sendBatch(2, "after"); !bytes.Equal(statuses, []byte{0, byte(storageapi.StatusWrongRange)}) {
			t.Errorf("a batch after the split has statuses %v", statuses)
		}
		c.expectValue(lowerUser, newKey(1), []byte("after"))
		c.expectValue(upperUser, newKey(1), []byte("child"))
		changes := testutil.RequireValue(c.client.Scan(t.Context(), storageapi.Scan{User: upperUser, Since: listed.Position}))
		if len(changes.Records) != 1 || changes.Records[0].Revision <= listed.Records[0].Revision {
			t.Errorf("the child reports %+v since the parent's listing %+v", changes, listed)
		}
	})
}

func TestFencesFollowASplitThatTheMapShowsAsPending(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		early := wire.StorageID{0xa0}
		c.fenceUser(early)
		pending := c.beginSplit(0, 1, middleKey)
		testutil.WaitUntil(t, waitTimeout, "the split is applied", func() bool { return c.proposeSplit(pending) })
		testutil.RequireNoError(t, errors.Join(c.keyClient.Fence(t.Context(), []wire.StorageID{upperUser, lowerUser, middleKey})...))
		_, err := c.client.Scan(t.Context(), storageapi.Scan{User: upperUser})
		testutil.RequireError(t, err, wire.ErrErased)
		var fenced []wire.StorageID
		for remaining := []wire.Range{{}}; len(remaining) > 0; {
			var page []wire.StorageID
			page, remaining, err = c.keyClient.ListFences(t.Context(), remaining[0])
			testutil.RequireNoError(t, err)
			fenced = append(fenced, page...)
		}
		if expected := []wire.StorageID{lowerUser, middleKey, early, upperUser}; !slices.Equal(fenced, expected) {
			t.Errorf("fences = %x, expected %x", fenced, expected)
		}
	})
}

// Only one node besides the lost one has the child, so its election needs the empty replica's vote.
func TestReplicaThatMissedASplitCompletesTheMajority(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		c.commit(newPut(upperUser, newKey(1), []byte("old")))
		leader, followers := c.findLeader()
		c.stopNode(followers[0])
		c.finishSplit(c.beginSplit(0, 1, middleKey))
		c.finishSplit(c.beginSplit(1, 2, wire.StorageID{0xc0}))
		c.commit(newPut(upperUser, newKey(1), []byte("new")))
		c.retireLog()
		c.stopNode(leader)
		c.startNode(followers[0])
		c.commit(newPut(upperUser, newKey(2), []byte("later")))
		c.expectValue(upperUser, newKey(1), []byte("new"))
		c.waitUntilReplicasMatchMap(followers[0])
	})
}

// The followers run the child empty when they apply the split, and lifecycleMutex delays its restart.
func TestChildRefusesSnapshotsBetweenItsSplitAndItsRestart(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		c.commit(newPut(upperUser, newKey(1), []byte("old")))
		leader, followers := c.findLeader()
		for _, node := range followers {
			c.waitUntilReplicasMatchMap(node)
			testutil.RequireNoError(t, node.server.StartReplica(ReplicaConfig{Partition: 1, Replica: node.replica}))
		}
		pending := c.beginSplit(0, 1, middleKey)
		func() {
			for _, node := range followers {
				node.server.lifecycleMutex.Lock()
				defer node.server.lifecycleMutex.Unlock()
			}
			for _, node := range followers {
				child := node.server.getReplica(1)
				testutil.WaitUntil(t, waitTimeout, node.name+" has applied the split", func() bool {
					for _, proposer := range c.nodes {
						proposer.server.ProposeSplit(0, pending.Generation, *pending.Split)
					}
					_, hasData := child.partition.GetDescriptor()
					return hasData
				})
				testutil.RequireError(t, child.CheckSnapshot(&pending.Split.Range), wire.ErrUnavailable)
			}
			c.stopNode(leader)
		}()
		c.finishSplit(pending)
		for _, node := range followers {
			c.waitUntilReplicasMatchMap(node)
			testutil.RequireNoError(t, node.server.getReplica(1).CheckSnapshot(&pending.Split.Range))
		}
		c.expectValue(upperUser, newKey(1), []byte("old"))
	})
}

// blockRepairClass keeps scheduler from admitting iosched.Repair operations until the test ends.
// It runs one that does not return, and records the foreground I/O that limits the class to one.
func blockRepairClass(t *testing.T, scheduler *iosched.Scheduler) {
	ctx, admitted := t.Context(), make(chan struct{})
	go func() {
		_ = scheduler.Run(ctx, iosched.Repair, 0, func() error {
			close(admitted)
			for wait.Sleep(ctx, time.Millisecond) == nil {
				scheduler.RecordForeground()
			}
			return nil
		})
	}()
	<-admitted
}

func TestSnapshotThatCompletesTheMajorityIsNotReadAsRepair(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.FS = vfs.NewMem() // Each node then has a scheduler that no other test uses.
		c := newTestCluster(t, 1, config)
		leader, followers := c.findLeader()
		c.stopNode(followers[0])
		c.finishSplit(c.beginSplit(0, 1, middleKey))
		c.commit(newPut(upperUser, newKey(1), []byte("new")))
		c.retireLog()
		c.stopNode(leader)
		blockRepairClass(t, followers[1].server.scheduler)
		c.startNode(followers[0])
		c.commit(newPut(upperUser, newKey(2), []byte("later")))
		c.expectValue(upperUser, newKey(1), []byte("new"))
	})
}

func TestRecoveryDividesASurvivorThatMissedASplit(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		c.commit(newPut(lowerUser, newKey(1), []byte("lower")))
		leader, followers := c.findLeader()
		survivor := followers[0]
		c.stopNode(followers[1])
		oldRevision := c.commit(newPut(upperUser, newKey(1), []byte("upper")))
		c.stopNode(survivor)
		c.startNode(followers[1])
		c.finishSplit(c.beginSplit(0, 1, middleKey))
		c.stopNode(leader)
		c.stopNode(followers[1])

		c.startNode(survivor)
		survivor.replica = wire.NewReplicaID(survivor.replica.Node(), 2)
		for _, partition := range slices.Backward(c.watcher.GetMap().ListPartitions()) {
			testutil.RequireNoError(t, survivor.server.RecoverReplica(ReplicaConfig{Partition: partition.Partition, Replica: survivor.replica, Descriptor: partition.Descriptor}))
		}
		c.stopNode(survivor)
		c.startNode(survivor)
		c.expectValue(lowerUser, newKey(1), []byte("lower"))
		c.expectValue(upperUser, newKey(1), []byte("upper"))
		if revision := c.commit(newPut(upperUser, newKey(2), []byte("new"))); storageapi.GetEntryIndex(revision-oldRevision) < recoveryIndexGap {
			t.Errorf("revision %d follows revision %d of the lost group too closely", revision, oldRevision)
		}
	})
}
