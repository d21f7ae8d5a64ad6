package core

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog/raftlogtest"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine/machinetest"
)

// diskCopy is the durable state of a node at an earlier time.
type diskCopy struct {
	id          wire.ReplicaID
	store       raftlogtest.Store
	machine     *machinetest.HistoryMachine
	grantedVote raftpb.HardState
}

func (n *simulatedNode) copyDisk() diskCopy {
	return diskCopy{id: n.id, store: *n.store, machine: n.machine.CopyDurableState(), grantedVote: n.grantedVote}
}

// newEmptyDiskCopy is a copy from before the split that created the group.
func (n *simulatedNode) newEmptyDiskCopy() diskCopy {
	return diskCopy{id: n.id, store: raftlogtest.Store{FirstSegment: 1}, machine: &machinetest.HistoryMachine{}}
}

// restartFromCopy crashes the node and starts it on disk. With isDamaged, an unreadable batch follows the copy's records.
func (n *simulatedNode) restartFromCopy(disk diskCopy, isDamaged bool) {
	n.crash()
	n.store, n.machine, n.grantedVote = &disk.store, disk.machine, disk.grantedVote
	n.truncateStore(disk.store.SyncedCount)
	if isDamaged {
		n.damageTail(disk.store.SyncedCount)
	}
	n.boot()
	if n.replica == nil && n.simulation.membership.HasMember(n.id) {
		n.startReplica(nil)
		for _, peer := range n.simulation.nodes {
			peer.isSuspected[n.id.Node()] = peer != n // An empty replica sends nothing, but the host's pings reveal its restart.
		}
	}
}

// observedMachine has clients that see every applied entry.
type observedMachine struct {
	*machinetest.HistoryMachine
	simulation *simulation
	observed   raftlog.EntryID
	// answerTime is zero until the query has started.
	answerTime time.Duration
}

func (m *observedMachine) GetObservedEntry() (term, index uint64, isKnown bool) {
	if s := m.simulation; m.answerTime == 0 {
		m.answerTime = s.now + 1 + s.drawDelay()
		if count := len(s.history); count > 0 {
			m.observed = raftlog.EntryID{Term: s.history[count-1].Term, Index: machinetest.ToIndex(count)}
		}
	}
	return m.observed.Term, m.observed.Index, m.simulation.now >= m.answerTime
}

func (m *observedMachine) ExpireObservedEntry() { m.answerTime = 0 }

func (m *observedMachine) IsNodeRemoved(wire.NodeID) bool { return false }

// isRecovered reports whether every member has caught up since its last start.
func (s *simulation) isRecovered() bool {
	return s.isConverged() && !slices.ContainsFunc(s.target.ListMembers(), func(id wire.ReplicaID) bool {
		return s.getNode(id).replica.recovery != nil
	})
}

// startDiskFaults adds the faults of one disk at a time to the other random faults, under which messages
// outlive their sender's process. Only damage is detectable in a group without observers.
func (s *simulation) startDiskFaults() {
	s.allowsRollback, s.hasObservers, s.hasDiskFaults = true, IsPartition(s.group), true
	var faulty *simulatedNode
	var disk diskCopy
	isRollbackDue := false
	s.scheduleEvery(100*time.Millisecond+s.drawDuration(2*time.Second), func() {
		switch {
		case isRollbackDue:
			isRollbackDue = false
			if s.hasFaults && s.isConverged() {
				// The voters that missed the lost entries replace those that have them.
				for _, node := range s.nodes {
					if node.pausedUntil <= s.now && s.drawPercent(70) {
						node.crash()
					}
					node.pausedUntil = 0
				}
				clear(s.isCut)
				faulty.restartFromCopy(disk, !s.hasObservers || s.drawPercent(30))
			}
		case s.hasFaults && s.isRecovered():
			order := s.random.Perm(len(s.target.Voters))
			faulty, isRollbackDue = s.getNode(s.target.Voters[order[0]]), true
			for _, index := range order[1 : 1+len(order)/2] {
				absent := s.getNode(s.target.Voters[index])
				s.isolateNode(absent)
				absent.pausedUntil = s.now + 3*time.Second
			}
			faulty.syncStore()
			if disk = faulty.copyDisk(); s.hasObservers && s.drawPercent(20) {
				disk = faulty.newEmptyDiskCopy()
			}
		}
	})
}

// rejoinAfterRollback replaces the disk of a node that has noticed its rollback, as its agent would.
func (n *simulatedNode) rejoinAfterRollback() {
	if s := n.simulation; s.hasDiskFaults && errors.Is(n.failure, ErrRolledBack) {
		n.failure = nil
		n.replaceDisk()
		n.boot()
		s.drawTarget()
	}
}
