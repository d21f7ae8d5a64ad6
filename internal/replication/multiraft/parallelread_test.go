package multiraft

import (
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// recordedRead receives the arguments of both methods of ParallelRead.
type recordedRead chan bool

func (r recordedRead) ObserveApplied(isApplied bool)        { r <- isApplied }
func (r recordedRead) ObserveConfirmation(isConfirmed bool) { r <- isConfirmed }

// startRead returns a function that waits for the read's outcome.
func startRead(group *Group) (isValid func() bool) {
	read := make(recordedRead, 2)
	isStarted := group.StartParallelRead(read, 0)
	return func() bool { return isStarted && <-read && <-read }
}

func TestParallelReadNeedsAMajority(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, followers := cluster.waitForLeader(cluster.nodes...)
		isLeaderReadValid := func() bool { return startRead(leader.getGroup())() }
		cluster.network.Isolate(followers[0].replica.Node())
		testutil.WaitUntil(t, testTimeout, "a bare majority confirms a read", isLeaderReadValid)
		if startRead(followers[1].getGroup())() {
			t.Fatal("a follower served a read")
		}
		cluster.network.Isolate(leader.replica.Node())
		if isLeaderReadValid() {
			t.Fatal("an isolated leader served a read")
		}
	})
}

func TestGroupsShareOneConfirmationForEachPeer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const groupCount = 8
		cluster := newTestCluster(t, 3, Config{})
		leader, follower := cluster.nodes[0], cluster.nodes[1]
		cluster.network.Isolate(cluster.nodes[2].replica.Node())
		outcomes, reads := make(recordedRead, groupCount), []pendingRead{}
		for id := testGroup + 1; id <= testGroup+groupCount; id++ {
			cluster.createGroup(id)
		}
		for id := testGroup + 1; id <= testGroup+groupCount; id++ {
			group := leader.host.GetGroup(id)
			testutil.WaitUntil(t, testTimeout, "the first node serves reads", func() bool {
				follower.host.GetGroup(id).TransferLeadership(leader.replica.Node())
				return startRead(group)()
			})
			reads = append(reads, pendingRead{ParallelRead: outcomes, group: group, term: group.getTermState().Term})
		}
		var messageCount atomic.Int32
		follower.config.Endpoint.HandleInline(methodConfirmationQuery, wire.RoleStorage, func(request transport.Request) {
			messageCount.Add(1)
			follower.host.confirmer.handleQueries(request)
		})
		leader.host.confirmer.startRound(nil, reads)
		for range groupCount {
			if !<-outcomes {
				t.Fatal("a read was not confirmed")
			}
		}
		if messageCount.Load() != 1 {
			t.Errorf("messageCount = %d, expected 1", messageCount.Load())
		}
	})
}

// appliedRead receives only the argument of ObserveApplied.
type appliedRead struct{ recordedRead }

func (appliedRead) ObserveConfirmation(bool) {}

// Both followers may commit and apply a split before the leader's own disk has synced it.
func TestParallelReadWaitsForCommittedEntries(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, _ := cluster.waitForLeader(cluster.nodes...)
		group, read, started := leader.getGroup(), appliedRead{make(recordedRead, 1)}, make(chan bool)
		group.enqueueTask(func(*core.Replica) {
			state := group.getTermState()
			state.CommitIndex++
			groupEnvironment{group}.PublishTermState(state)
			started <- group.StartParallelRead(read, 0)
		})
		if !<-started || len(read.recordedRead) > 0 {
			t.Fatal("the read did not wait for a committed entry")
		}
		cluster.commitCommands(1, cluster.nodes...)
		if !<-read.recordedRead {
			t.Fatal("the read failed after the entry was applied")
		}
	})
}
