package core

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog/raftlogtest"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine/machinetest"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// simulatedNode drives one replica as Host and Group do, and is its environment.
type simulatedNode struct {
	simulation *simulation
	id         wire.ReplicaID
	store      *raftlogtest.Store
	machine    *machinetest.HistoryMachine
	// logs is nil while the node is down, and replica also while it is removed.
	logs      raftlog.Set
	replica   *Replica
	status    Status
	termState TermState
	// failure is what stopped the replica.
	failure     error
	pausedUntil time.Duration
	syncDelay   time.Duration
	// stalledUntil delays every sync.
	stalledUntil time.Duration
	isSuspected  map[wire.NodeID]bool
	isRestoring  bool
	links        map[wire.NodeID]Link
	instanceID   uint64
	// grantedVote is the last vote that left the node.
	grantedVote raftpb.HardState
	// silentVoters is GroupConfig.SilentVoters of the next start.
	silentVoters []wire.ReplicaID
	// absentNodes is GroupConfig.AbsentNodes of the next start.
	absentNodes []wire.NodeID
}

func (n *simulatedNode) replaceDisk() {
	n.id++
	n.grantedVote = raftpb.HardState{}
	n.store, n.machine = &raftlogtest.Store{FirstSegment: 1}, &machinetest.HistoryMachine{}
}

func (n *simulatedNode) boot() {
	store := n.store
	store.RequestSync = func() {
		count := len(store.Records)
		n.simulation.scheduleAfter(max(n.stalledUntil-n.simulation.now, 0)+n.simulation.syncDelay+n.syncDelay+n.simulation.drawDelay(), func() {
			store.SyncedCount = max(store.SyncedCount, count)
			n.deliver(func(*Replica) {})
		})
	}
	n.logs, n.isSuspected, n.machine.ReadAt = raftlog.Set{}, map[wire.NodeID]bool{}, store.ReadAt
	n.simulation.bootCount++
	n.links, n.instanceID = map[wire.NodeID]Link{}, n.simulation.bootCount
	for index, record := range store.Records {
		switch address := raftlogtest.GetAddress(index); {
		case address.Segment < store.FirstSegment:
		case record == nil:
			n.logs.ObserveDamagedBatch()
		default:
			n.simulation.requireNoError(n.logs.ReplayRecord(address, record))
		}
	}
	n.simulation.requireNoError(n.logs.FinishReplay(store))
	if log := n.logs[n.simulation.group]; log != nil && !log.IsRemoved {
		if stored := log.HardState; stored.Term < n.grantedVote.Term || stored.Term == n.grantedVote.Term && stored.Vote != n.grantedVote.Vote {
			n.simulation.fail("replica %s granted %+v but stored %+v", n.id, n.grantedVote, stored)
		}
		n.startReplica(nil)
	}
}

func (n *simulatedNode) startReplica(initialVoters []wire.ReplicaID) {
	config := GroupConfig{ID: n.simulation.group, Replica: n.id, InitialVoters: initialVoters, StateMachine: n.machine, SilentVoters: n.silentVoters}
	config.AssignedReplicas = slices.Concat(n.simulation.target.Voters, n.simulation.membership.Voters)
	if config.AbsentNodes = n.absentNodes; IsPartition(config.ID) {
		n.machine.RunAfterSync = func(flush func()) { n.runAfterSync(n.store, len(n.store.Records), flush) }
	}
	if n.simulation.hasObservers {
		config.StateMachine = &observedMachine{HistoryMachine: n.machine, simulation: n.simulation}
	}
	log, err := n.logs.PrepareLog(config.ID, config.Replica, config.InitialVoters, config.Origin, n.store, nil)
	n.simulation.requireNoError(err)
	n.replica, err = NewReplica(config, log, n, slog.New(slog.DiscardHandler))
	n.simulation.requireNoError(err)
	n.isRestoring = false
	n.deliver(func(*Replica) {})
}

// runAfterSync calls run once recordCount records of store are durable, unless the node crashes first.
func (n *simulatedNode) runAfterSync(store *raftlogtest.Store, recordCount int, run func()) {
	switch {
	case n.store != store:
	case store.SyncedCount >= recordCount:
		run()
	default:
		n.simulation.scheduleAfter(5*time.Millisecond, func() { n.runAfterSync(store, recordCount, run) })
	}
}

func (n *simulatedNode) removeReplica() {
	n.replica.Stop()
	n.replica.log.Remove()
	n.syncStore()
	n.replica, n.machine = nil, &machinetest.HistoryMachine{ReadAt: n.store.ReadAt}
}

func (n *simulatedNode) syncStore() { n.store.SyncedCount = len(n.store.Records) }

// crash keeps a random prefix of the unsynced records.
func (n *simulatedNode) crash() {
	keptCount := n.store.SyncedCount + n.simulation.random.IntN(len(n.store.Records)-n.store.SyncedCount+1)
	n.truncateStore(keptCount)
	n.logs, n.replica, n.pausedUntil = nil, nil, 0
	n.machine.DiscardUnflushed()
}

func (n *simulatedNode) truncateStore(count int) {
	n.store = &raftlogtest.Store{Records: slices.Clip(n.store.Records[:count]), SyncedCount: count, FirstSegment: n.store.FirstSegment}
}

func (n *simulatedNode) isResponsive() bool {
	return n.logs != nil && n.pausedUntil <= n.simulation.now
}

// deliver passes an event to the current replica, after any pause.
func (n *simulatedNode) deliver(event func(*Replica)) {
	current := n.replica
	if current == nil {
		return
	}
	if !n.isResponsive() {
		n.deliverAfter(n.pausedUntil-n.simulation.now, event)
		return
	}
	n.failure = current.RunGuarded(func() {
		event(current)
		// A worker often handles several events before it advances.
		if n.simulation.drawPercent(30) || current.Advance() {
			n.deliverAfter(n.simulation.drawDuration(time.Millisecond), func(*Replica) {})
		}
	})
	if n.failure != nil {
		if !n.simulation.allowsRollback || !errors.Is(n.failure, ErrRolledBack) {
			n.simulation.requireNoError(n.failure)
		}
		n.crash()
		n.rejoinAfterRollback()
	}
}

func (n *simulatedNode) deliverAfter(delay time.Duration, event func(*Replica)) {
	recipient := n.replica
	n.simulation.scheduleAfter(delay, func() {
		if n.replica == recipient {
			n.deliver(event)
		}
	})
}

// tick also models a failure detector that is late and sometimes wrong.
func (n *simulatedNode) tick() {
	s := n.simulation
	for _, peer := range s.nodes {
		node := peer.id.Node()
		isSuspected := !peer.isResponsive() || s.isCut[[2]wire.NodeID{node, n.id.Node()}] || s.hasFaults && s.drawPercent(1)
		if peer != n && s.drawPercent(25) {
			n.setSuspected(node, isSuspected)
		}
	}
	if n.replica != nil && n.replica.NeedsTicks() {
		n.deliver((*Replica).Tick)
	}
}

func (n *simulatedNode) setSuspected(node wire.NodeID, isSuspected bool) {
	if isSuspected != n.isSuspected[node] {
		n.isSuspected[node] = isSuspected
		n.deliver(func(r *Replica) { r.ObservePeerChange(node) })
	}
}

// retireSegments is Host.retireSegments with tight limits.
func (n *simulatedNode) retireSegments() {
	log := n.logs[n.simulation.group]
	if log == nil {
		return
	}
	active := raftlogtest.GetAddress(len(n.store.Records)).Segment
	if oldest := log.GetOldestSegment(); oldest > n.store.FirstSegment {
		n.syncStore()
		n.store.FirstSegment = oldest
	}
	if log.IsRemoved {
		log.WriteState(raftlog.RecordState, log.State)
	}
	limits := RetentionLimits{Soft: active, Hard: active - min(active, n.simulation.retainedSegmentCount)}
	n.deliver(func(r *Replica) { r.ReleaseSegments(limits) })
}

func (n *simulatedNode) SendMessage(m *Message) {
	s := n.simulation
	sender, recipient := n.id.Node(), s.getNode(wire.ReplicaID(m.To))
	m.Stamp = n.getLink(recipient.id.Node()).Outgoing
	payload := AppendMessage(nil, m)
	s.trace.Write(payload)
	s.messageCount++
	if m.Type == raftpb.MsgVoteResp && !m.Reject {
		n.grantedVote = raftpb.HardState{Term: m.Term, Vote: m.To}
	}
	if s.dropsMessage != nil && s.dropsMessage(m) {
		return
	}
	for !s.isCut[[2]wire.NodeID{sender, recipient.id.Node()}] && !s.drawPercent(s.lossPercent) && recipient != n {
		s.scheduleAfter(s.drawDelay(), func() { recipient.receivePayload(sender, payload) })
		if isDuplicated := s.drawPercent(s.lossPercent); !isDuplicated {
			return
		}
	}
}

// receivePayload is Host.handleMessage.
func (n *simulatedNode) receivePayload(sender wire.NodeID, payload []byte) {
	received, err := DecodeMessage(payload, sender, n.id.Node())
	n.simulation.requireNoError(err)
	n.setSuspected(sender, false)
	n.receiveStamp(sender, received.Stamp)
	if n.replica != nil && uint64(n.id) == received.To {
		n.deliver(func(r *Replica) { r.Receive(&received) })
	} else if reply, isExpected := received.NewAbsentReply(); isExpected && n.isResponsive() {
		n.SendMessage(&reply)
	}
}

func (n *simulatedNode) getLink(peer wire.NodeID) Link {
	return cmp.Or(n.links[peer], NewLink(n.instanceID, uint32(n.instanceID<<16)))
}

// receiveStamp is Host.observeStamp.
func (n *simulatedNode) receiveStamp(sender wire.NodeID, stamp Stamp) {
	if n.logs == nil {
		return
	}
	s, link := n.simulation, n.getLink(sender).ObserveStamp(stamp)
	previous := n.links[sender].peerInstanceID
	if n.links[sender] = link; previous != 0 && previous != link.peerInstanceID {
		n.deliver(func(r *Replica) { r.ObservePeerChange(sender) })
	}
	if !link.IsCurrent(stamp) && !s.isCut[[2]wire.NodeID{n.id.Node(), sender}] {
		s.scheduleAfter(max(n.pausedUntil-s.now, 0)+s.drawDelay(), func() { s.nodes[sender-1].receiveStamp(n.id.Node(), link.Outgoing) })
	}
}

func (n *simulatedNode) IsCurrent(node wire.NodeID, stamp Stamp) bool {
	return n.getLink(node).IsCurrent(stamp)
}

func (n *simulatedNode) IsReachable(node wire.NodeID) bool { return !n.isSuspected[node] }

func (n *simulatedNode) GetSlowness(wire.NodeID) peerhealth.Slowness { return peerhealth.NotSlow }

func (n *simulatedNode) IsStopped(node wire.NodeID) bool {
	return n.simulation.nodes[node-1].logs == nil && !n.simulation.isCut[[2]wire.NodeID{node, n.id.Node()}]
}

func (n *simulatedNode) GetUptime() time.Duration { return n.simulation.now }

func (n *simulatedNode) GetWallTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(n.simulation.now)
}

func (n *simulatedNode) StartFetch(firstIndex uint64, slots []raftlog.EntrySlot) {
	n.deliverAfter(n.simulation.drawDelay(), func(r *Replica) {
		entries, err := raftlog.LoadEntries(n.store, firstIndex, slots)
		if !errors.Is(err, wal.ErrSegmentFreed) {
			n.simulation.requireNoError(err)
		}
		r.FinishFetch(entries)
	})
}

func (n *simulatedNode) PublishStatus(status Status) {
	n.status = status
	n.simulation.checkStatus(n, status)
}

func (n *simulatedNode) PublishTermState(state TermState) { n.termState = state }

// StartSnapshot reports the outcome to the leader at a random time, as a
// connection that breaks would.
func (n *simulatedNode) StartSnapshot(recipientID wire.ReplicaID, term uint64) {
	s, isInstalled := n.simulation, false
	n.deliverAfter(s.drawDuration(time.Second), func(r *Replica) { r.FinishSnapshot(recipientID, term, isInstalled) })
	n.deliverAfter(s.drawDelay(), func(r *Replica) {
		snapshot, offer, err := r.OpenSnapshot(recipientID, term)
		if recipient := s.getNode(recipientID); err == nil && recipient.id == recipientID {
			recipient.deliverAfter(s.drawDelay(), func(*Replica) { recipient.restoreSnapshot(snapshot, offer, &isInstalled) })
		}
	})
}

func (n *simulatedNode) restoreSnapshot(snapshot statemachine.Snapshot, offer SnapshotOffer, isInstalled *bool) {
	if n.isRestoring {
		return
	}
	s := n.simulation
	n.isRestoring = true
	finish := func(err error) { n.isRestoring, *isInstalled = false, err == nil }
	n.replica.AcceptSnapshot(offer, func(sinceIndex uint64, err error) {
		if err != nil {
			finish(err)
			return
		}
		n.machine.StartRestoring()
		n.deliverAfter(s.drawDelay(), func(*Replica) {
			var stream bytes.Buffer
			if !s.drawPercent(2 * s.lossPercent) {
				s.requireNoError(snapshot.Write(s.t.Context(), sinceIndex, &stream))
			}
			if err := n.machine.RestoreSnapshot(s.t.Context(), offer.Position.Index, &stream); err != nil {
				finish(err)
				return
			}
			n.deliverAfter(s.drawDelay(), func(r *Replica) { r.InstallSnapshot(offer, finish) })
		})
	})
}
