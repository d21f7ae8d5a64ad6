package multiraft

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine/machinetest"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestBareMajorityResumesAfterFullOutage(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(100, cluster.nodes...)
		expected := cluster.nodes[0].machines[testGroup].GetHistory()
		for _, node := range cluster.nodes {
			cluster.crashNode(node)
		}
		for _, node := range cluster.nodes[1:] {
			cluster.openHost(node)
		}
		leader, _ := cluster.waitForLeader(cluster.nodes[1:]...)
		if applied := leader.machines[testGroup].GetHistory(); len(applied) < len(expected) {
			t.Fatalf("the leader serves with %d entries, expected at least %d", len(applied), len(expected))
		}
		cluster.waitForHistory(leader, testGroup, expected)
		cluster.commitCommands(1, cluster.nodes[1:]...)
	})
}

func TestIsolatedLeaderAnswersNothing(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, followers := cluster.waitForLeader(cluster.nodes...)
		cluster.network.Isolate(leader.replica.Node())
		readErrors := make(chan error, 1)
		leader.getGroup().ReadIndex(func(_ uint64, err error) { readErrors <- err })
		if _, err := leader.getGroup().ProposeAndWait(t.Context(), []byte("lost")); !wire.IsTransient(err) {
			t.Fatalf("proposal error = %v, expected a transient error", err)
		}
		if err := <-readErrors; !errors.Is(err, wire.ErrNotLeader) {
			t.Fatalf("read error = %v, expected ErrNotLeader", err)
		}
		cluster.commitCommands(5, followers...)
		cluster.network.Heal()
		cluster.commitCommands(1, cluster.nodes...)
	})
}

func TestIdleGroupIsQuiescent(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(3, cluster.nodes...)
		isQuiescent := func() bool {
			return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return node.getGroup().needsTicks.Load() })
		}
		testutil.WaitUntil(t, testTimeout, "the healthy group is quiescent", isQuiescent)
		cluster.crashNode(cluster.nodes[0])
		cluster.commitCommands(3, cluster.nodes[1:]...)
		testutil.WaitUntil(t, testTimeout, "the group with a failed member is quiescent", isQuiescent)
	})
}

func TestOutageRepair(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		retainedSegmentCount int64
		expectsSnapshot      bool
	}{"from the log": {32, false}, "from a snapshot": {2, true}} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				cluster := newTestCluster(t, 3, Config{MaxRetainedBytes: test.retainedSegmentCount * testSegmentBytes})
				cluster.commitCommands(10, cluster.nodes...)
				stopped, running := cluster.nodes[0], cluster.nodes[1:]
				cluster.crashNode(stopped)
				cluster.commitCommands(150, running...)
				for _, node := range running {
					testutil.WaitUntil(t, testTimeout, "the log is truncated", func() bool {
						return !test.expectsSnapshot || node.host.Log().ListSegments()[0].ID > 2
					})
				}
				cluster.openHost(stopped)
				cluster.commitCommands(1, cluster.nodes...)
				if count := stopped.machines[testGroup].GetRestoreCount(); (count > 0) != test.expectsSnapshot {
					t.Fatalf("restoreCount = %d, expectsSnapshot = %t", count, test.expectsSnapshot)
				}
			})
		})
	}
}

func TestIdleAndRemovedGroupsRetainNoSegments(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		idleGroup, removedGroup := testGroup+1, testGroup+2
		cluster.createGroup(idleGroup)
		cluster.createGroup(removedGroup)
		node := cluster.nodes[0]
		if err := node.host.RemoveGroup(removedGroup); err != nil {
			t.Fatal(err)
		}
		testutil.WaitUntil(t, testTimeout, "the idle group has applied an entry", func() bool { return len(node.machines[idleGroup].GetHistory()) > 0 })
		_, initialSegment := node.host.Log().GetReplayRange()
		testutil.WaitUntil(t, testTimeout, "the initial segments are freed", func() bool {
			cluster.commitCommands(1, cluster.nodes...)
			return node.host.Log().ListSegments()[0].ID > initialSegment
		})
		cluster.crashNode(node)
		cluster.openHost(node)
		if stored := node.host.ListStoredGroups(); len(stored) != 2 || stored[idleGroup] != node.replica {
			t.Fatalf("stored groups = %v, expected %d and %d", stored, testGroup, idleGroup)
		}
	})
}

func TestSetTargetReplacesLeaderOnlyAfterGateOpens(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 4, Config{})
		members, incoming := cluster.nodes[:3], cluster.nodes[3]
		cluster.commitCommands(1200, members...) // The snapshot exceeds one chunk.
		leader, followers := cluster.waitForLeader(members...)
		cluster.startGroup(incoming, testGroup, nil)
		incoming.machines[testGroup].IsNotReady.Store(true)
		remaining := []*testNode{followers[0], followers[1], incoming}
		testutil.WaitUntil(t, testTimeout, "the learner has recovered", func() bool {
			for _, node := range members {
				node.getGroup().SetTarget(listReplicas(remaining...), nil)
			}
			return !incoming.getGroup().GetStatus().IsRecovering
		})
		cluster.commitCommands(20, cluster.nodes...)
		if voters := leader.getGroup().GetStatus().Membership.Voters; !slices.Equal(voters, listReplicas(members...)) {
			t.Fatalf("voters = %v while the gate is closed", voters)
		}
		incoming.machines[testGroup].IsNotReady.Store(false)
		cluster.changeVoters(listReplicas(remaining...), cluster.nodes...)
		cluster.crashNode(leader)
		cluster.crashNode(remaining[0])
		cluster.commitCommands(1, remaining[1:]...)
	})
}

func TestRolledBackDiskFailsAndRejoins(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, followers := cluster.waitForLeader(cluster.nodes...)
		node := followers[0]
		oldDisk := node.disk.CrashClone(vfs.CrashCloneCfg{})
		// Without the third node, every commit needs this node's acknowledgement.
		cluster.crashNode(followers[1])
		cluster.commitCommands(5, leader, node)
		cluster.openHost(followers[1])
		cluster.commitCommands(1, cluster.nodes...)
		watermark := node.host.GetPosition()
		cluster.crashNode(node)

		node.setDisk(oldDisk)
		cluster.openHost(node)
		if position := node.host.GetPositionAtOpen(); !position.IsBehind(watermark) {
			t.Errorf("position %+v is not behind %+v", position, watermark)
		}
		testutil.WaitUntil(t, testTimeout, "the host reports the rollback", func() bool { return errors.Is(node.host.Err(), ErrRolledBack) })

		cluster.crashNode(node)
		node.replaceDisk()
		cluster.openHost(node)
		cluster.startGroup(node, testGroup, nil)
		cluster.changeVoters(listReplicas(cluster.nodes...), cluster.nodes...)
		cluster.commitCommands(1, cluster.nodes...)
	})
}

func TestDiskFailureYieldsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWriteAt, "sync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				cluster := newTestCluster(t, 3, Config{})
				cluster.commitCommands(1, cluster.nodes...)
				var isFailing atomic.Bool
				for _, node := range cluster.nodes[:2] {
					cluster.crashNode(node)
					node.config.FS = errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						if isFailing.Load() && operation.Kind == kind {
							return syscall.ENOSPC
						}
						return nil
					}))
					cluster.openHost(node)
				}
				cluster.commitCommands(1, cluster.nodes...)
				leader, _ := cluster.waitForLeader(cluster.nodes...)
				isFailing.Store(true)
				if _, err := leader.getGroup().ProposeAndWait(t.Context(), []byte("unsynced")); err == nil {
					t.Fatal("a proposal succeeded with two of three disks failing")
				}
				testutil.WaitUntil(t, testTimeout, "a host reports the error", func() bool {
					return errors.Is(errors.Join(cluster.nodes[0].host.Err(), cluster.nodes[1].host.Err()), syscall.ENOSPC)
				})
			})
		})
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		node := cluster.nodes[0]
		startGroup := func(id wire.GroupID, replica wire.ReplicaID, durableCount int) error {
			machine := &machinetest.HistoryMachine{DurableCount: durableCount}
			_, err := node.host.StartGroup(GroupConfig{ID: id, Replica: replica, InitialVoters: []wire.ReplicaID{replica}, StateMachine: machine})
			return err
		}
		propose := func(length int) error {
			_, err := node.getGroup().ProposeAndWait(t.Context(), make([]byte, length))
			return err
		}
		for _, test := range []struct {
			name             string
			actual, expected error
		}{
			{"running group", startGroup(testGroup, node.replica, 0), wire.ErrConflict},
			{"replica of another node", startGroup(testGroup+1, cluster.nodes[1].replica, 0), wire.ErrInvalid},
			{"durable index after the log", startGroup(testGroup+1, node.replica, 5), wire.ErrCorrupt},
			{"another generation", startGroup(testGroup+1, node.replica+1, 0), wire.ErrConflict},
			{"empty proposal", propose(0), wire.ErrInvalid},
			{"oversized proposal", propose(MaxEntryBytes + 1), wire.ErrInvalid},
		} {
			if !errors.Is(test.actual, test.expected) {
				t.Errorf("%s: error = %v, expected %v", test.name, test.actual, test.expected)
			}
		}
	})
}

func TestReadEntriesFindsCommandsOnDisk(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 4, Config{})
		node, registry := cluster.nodes[3], prometheus.NewPedanticRegistry()
		cluster.crashNode(node)
		node.config.FS, node.config.Directory, node.config.Metrics = nil, t.TempDir(), registry
		cluster.openHost(node)
		cluster.startGroup(node, testGroup, listReplicas(node))
		cluster.commitCommands(3, node)
		if _, err := registry.Gather(); err != nil {
			t.Error(err)
		}
		if err := node.host.Close(); err != nil {
			t.Fatal(err)
		}

		history, foundCount := node.machines[testGroup].GetHistory(), 0
		files, err := os.ReadDir(node.config.Directory)
		for _, file := range files {
			if wal.IsSegmentFile(file.Name()) {
				err = errors.Join(err, raftlog.ReadEntries(filepath.Join(node.config.Directory, file.Name()), func(entry raftlog.LoggedEntry) error {
					if entry.Group == testGroup && string(entry.Data) == history[entry.Index-machinetest.ToIndex(1)].Command {
						foundCount++
					}
					return nil
				}))
			}
		}
		if err != nil || foundCount != 3 {
			t.Fatalf("foundCount = %d, error = %v; expected 3", foundCount, err)
		}
	})
}

func TestReadsFollowLeadershipTransfer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		for _, target := range cluster.nodes {
			cluster.commitCommands(1, cluster.nodes...)
			minIndex := machinetest.ToIndex(len(target.machines[testGroup].GetHistory()))
			testutil.WaitUntil(t, testTimeout, "the target serves reads", func() bool {
				for _, node := range cluster.nodes {
					node.host.checkLeadersAndPeers()
					node.getGroup().TransferLeadership(target.replica.Node())
				}
				index, err := target.getGroup().ReadIndexAndWait(t.Context())
				if err == nil && index < minIndex || err != nil && !errors.Is(err, wire.ErrNotLeader) {
					t.Fatalf("index = %d with error %v, expected at least %d", index, err, minIndex)
				}
				return err == nil
			})
		}
	})
}

func TestSnapshotTransferSurvivesLostReplies(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 4, Config{})
		cluster.commitCommands(1200, cluster.nodes[:3]...) // The snapshot exceeds one chunk.
		incoming := cluster.nodes[3]
		var callCount atomic.Int64
		incoming.config.Endpoint.Handle(methodSnapshotChunk, wire.RoleStorage, func(ctx context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
			reply, err := incoming.host.handleSnapshotChunk(ctx, peer, payload)
			if callCount.Add(1)%2 == 1 {
				return nil, wire.ErrUnavailable
			}
			return reply, err
		})
		cluster.startGroup(incoming, testGroup, nil)
		cluster.changeVoters(listReplicas(cluster.nodes...), cluster.nodes...)
		cluster.commitCommands(1, cluster.nodes...)
	})
}
