package multiraft

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

const (
	simulatedRecordsPerSegment = 8
	// simulatedRecordStride exceeds maxReadGapBytes, so no read spans records.
	simulatedRecordStride = 1 << 20
)

// simulatedStore is a recordStore with one record in each batch. Package wal
// tests that a crash, torn writes included, preserves a prefix of the records.
type simulatedStore struct {
	records      [][]byte
	syncedCount  int
	firstSegment wal.SegmentID
	requestSync  func()
}

func getSimulatedAddress(recordIndex int) wal.Address {
	return wal.Address{
		Segment: wal.SegmentID(1 + recordIndex/simulatedRecordsPerSegment),
		Offset:  uint32(recordIndex % simulatedRecordsPerSegment * simulatedRecordStride),
	}
}

func (s *simulatedStore) Append(record []byte, _ func()) (wal.Address, uint64) {
	s.records = append(s.records, slices.Clone(record))
	s.requestSync()
	return getSimulatedAddress(len(s.records) - 1), uint64(len(s.records))
}

func (s *simulatedStore) GetPosition() wal.Position {
	return wal.Position{Sequence: uint64(s.syncedCount)}
}

func (s *simulatedStore) ReadAt(id wal.SegmentID, offset int64, buffer []byte) error {
	index := int(id-1)*simulatedRecordsPerSegment + int(offset/simulatedRecordStride)
	if id < s.firstSegment {
		return wal.ErrSegmentFreed
	}
	if index >= s.syncedCount {
		return errors.New("read of an unsynced record")
	}
	copy(buffer, s.records[index][offset%simulatedRecordStride:])
	return nil
}

// simulatedNode drives one replica as Host and Group do, and is its environment.
type simulatedNode struct {
	simulation *simulation
	id         wire.ReplicaID
	store      *simulatedStore
	machine    *historyMachine
	// logs is nil while the node is down, and replica also while it is removed.
	logs      groupLogSet
	replica   *replica
	status    Status
	termState termState
	// failure is what stopped the replica.
	failure     error
	pausedUntil time.Duration
	syncDelay   time.Duration
	isSuspected map[wire.NodeID]bool
	isRestoring bool
	// grantedVote is the last vote that left the node.
	grantedVote raftpb.HardState
	// silentVoters is GroupConfig.SilentVoters of the next start.
	silentVoters []wire.ReplicaID
}

func (n *simulatedNode) replaceDisk() {
	n.id++
	n.grantedVote = raftpb.HardState{}
	n.store, n.machine = &simulatedStore{firstSegment: 1}, &historyMachine{}
}

func (n *simulatedNode) boot() {
	store := n.store
	store.requestSync = func() {
		count := len(store.records)
		n.simulation.scheduleAfter(n.simulation.syncDelay+n.syncDelay+n.simulation.drawDelay(), func() {
			store.syncedCount = max(store.syncedCount, count)
			n.deliver(func(*replica) {})
		})
	}
	n.logs, n.isSuspected, n.machine.readAt = groupLogSet{}, map[wire.NodeID]bool{}, store.ReadAt
	for index, record := range store.records {
		switch address := getSimulatedAddress(index); {
		case address.Segment < store.firstSegment:
		case record == nil:
			n.logs.observeDamagedBatch()
		default:
			n.simulation.requireNoError(n.logs.replayRecord(address, record))
		}
	}
	n.simulation.requireNoError(n.logs.finishReplay(store))
	if log := n.logs[n.simulation.group]; log != nil && !log.isRemoved {
		if stored := log.hardState; stored.Term < n.grantedVote.Term || stored.Term == n.grantedVote.Term && stored.Vote != n.grantedVote.Vote {
			n.simulation.fail("replica %s granted %+v but stored %+v", n.id, n.grantedVote, stored)
		}
		n.startReplica(nil)
	}
}

func (n *simulatedNode) startReplica(initialVoters []wire.ReplicaID) {
	config := GroupConfig{ID: n.simulation.group, Replica: n.id, InitialVoters: initialVoters, StateMachine: n.machine, SilentVoters: n.silentVoters}
	log, err := n.logs.prepareLog(config, n.store, nil)
	n.simulation.requireNoError(err)
	n.replica, err = newReplica(config, log, n, raftLogger{slog.New(slog.DiscardHandler)})
	n.simulation.requireNoError(err)
	n.isRestoring = false
	n.deliver(func(*replica) {})
}

func (n *simulatedNode) removeReplica() {
	n.replica.stop()
	n.replica.log.remove()
	n.syncStore()
	n.replica, n.machine = nil, &historyMachine{readAt: n.store.ReadAt}
}

func (n *simulatedNode) syncStore() { n.store.syncedCount = len(n.store.records) }

// crash keeps a random prefix of the unsynced records.
func (n *simulatedNode) crash() {
	keptCount := n.store.syncedCount + n.simulation.random.IntN(len(n.store.records)-n.store.syncedCount+1)
	n.truncateStore(keptCount)
	n.logs, n.replica, n.pausedUntil = nil, nil, 0
	n.machine.discardUnflushed()
}

func (n *simulatedNode) truncateStore(count int) {
	n.store = &simulatedStore{records: slices.Clip(n.store.records[:count]), syncedCount: count, firstSegment: n.store.firstSegment}
}

func (n *simulatedNode) isResponsive() bool {
	return n.logs != nil && n.pausedUntil <= n.simulation.now
}

// deliver passes an event to the current replica, after any pause.
func (n *simulatedNode) deliver(event func(*replica)) {
	current := n.replica
	if current == nil {
		return
	}
	if !n.isResponsive() {
		n.deliverAfter(n.pausedUntil-n.simulation.now, event)
		return
	}
	n.failure = current.runGuarded(func() {
		event(current)
		// A worker often handles several events before it advances.
		if n.simulation.drawPercent(30) || current.advance() {
			n.deliverAfter(n.simulation.drawDuration(time.Millisecond), func(*replica) {})
		}
	})
	if n.failure != nil {
		if !n.simulation.allowsRollback || !errors.Is(n.failure, ErrRolledBack) {
			n.simulation.requireNoError(n.failure)
		}
		n.crash()
	}
}

func (n *simulatedNode) deliverAfter(delay time.Duration, event func(*replica)) {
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
	if n.replica != nil && n.replica.needsTicks() {
		n.deliver((*replica).tick)
	}
}

func (n *simulatedNode) setSuspected(node wire.NodeID, isSuspected bool) {
	if isSuspected != n.isSuspected[node] {
		n.isSuspected[node] = isSuspected
		n.deliver(func(r *replica) { r.observePeerChange(node) })
	}
}

// retireSegments is Host.retireSegments with tight limits.
func (n *simulatedNode) retireSegments() {
	log := n.logs[n.simulation.group]
	if log == nil {
		return
	}
	active := getSimulatedAddress(len(n.store.records)).Segment
	if oldest := log.getOldestSegment(); oldest > n.store.firstSegment {
		n.syncStore()
		n.store.firstSegment = oldest
	}
	if log.isRemoved {
		log.writeState(recordState, log.groupState)
	}
	limits := retentionLimits{soft: active, hard: active - min(active, n.simulation.retainedSegmentCount)}
	n.deliver(func(r *replica) { r.releaseSegments(limits) })
}

func (n *simulatedNode) sendMessage(m *message) {
	s := n.simulation
	sender, recipient := n.id.Node(), s.getNode(wire.ReplicaID(m.To))
	payload := appendMessage(nil, m)
	s.trace.Write(payload)
	s.messageCount++
	if m.Type == raftpb.MsgVoteResp && !m.Reject {
		n.grantedVote = raftpb.HardState{Term: m.Term, Vote: m.To}
	}
	if s.dropsMessage != nil && s.dropsMessage(m) {
		return
	}
	for !s.isCut[[2]wire.NodeID{sender, recipient.id.Node()}] && !s.drawPercent(s.lossPercent) && recipient != n {
		s.scheduleAfter(s.drawDelay(), func() {
			received, err := decodeMessage(payload, sender, recipient.id.Node())
			s.requireNoError(err)
			recipient.setSuspected(sender, false)
			if recipient.replica != nil && uint64(recipient.id) == received.To {
				recipient.deliver(func(r *replica) { r.receive(&received) })
			} else if reply, isExpected := received.newAbsentReply(); isExpected && recipient.isResponsive() {
				recipient.sendMessage(&reply)
			}
		})
		if isDuplicated := s.drawPercent(s.lossPercent); !isDuplicated {
			return
		}
	}
}

func (n *simulatedNode) isReachable(node wire.NodeID) bool { return !n.isSuspected[node] }

func (n *simulatedNode) isStopped(node wire.NodeID) bool {
	return n.simulation.nodes[node-1].logs == nil && !n.simulation.isCut[[2]wire.NodeID{node, n.id.Node()}]
}

func (n *simulatedNode) getUptime() time.Duration { return n.simulation.now }

func (n *simulatedNode) getWallTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(n.simulation.now)
}

func (n *simulatedNode) startFetch(firstIndex uint64, slots []entrySlot) {
	n.deliverAfter(n.simulation.drawDelay(), func(r *replica) {
		entries, err := readEntries(n.store, firstIndex, slots)
		if !errors.Is(err, wal.ErrSegmentFreed) {
			n.simulation.requireNoError(err)
		}
		r.finishFetch(entries)
	})
}

func (n *simulatedNode) publishStatus(status Status) {
	n.status = status
	n.simulation.checkStatus(n, status)
}

func (n *simulatedNode) publishTermState(state termState) { n.termState = state }

// startSnapshot reports the outcome to the leader at a random time, as a
// connection that breaks would.
func (n *simulatedNode) startSnapshot(recipientID wire.ReplicaID, term uint64) {
	s, isInstalled := n.simulation, false
	n.deliverAfter(s.drawDuration(time.Second), func(r *replica) { r.finishSnapshot(recipientID, term, isInstalled) })
	n.deliverAfter(s.drawDelay(), func(r *replica) {
		snapshot, offer, err := r.openSnapshot(recipientID, term)
		if recipient := s.getNode(recipientID); err == nil && recipient.id == recipientID {
			recipient.deliverAfter(s.drawDelay(), func(*replica) { recipient.restoreSnapshot(snapshot, offer, &isInstalled) })
		}
	})
}

func (n *simulatedNode) restoreSnapshot(snapshot Snapshot, offer snapshotOffer, isInstalled *bool) {
	if n.isRestoring {
		return
	}
	s := n.simulation
	n.isRestoring = true
	finish := func(err error) { n.isRestoring, *isInstalled = false, err == nil }
	n.replica.acceptSnapshot(offer, func(sinceIndex uint64, err error) {
		if err != nil {
			finish(err)
			return
		}
		n.machine.startRestoring()
		n.deliverAfter(s.drawDelay(), func(*replica) {
			var stream bytes.Buffer
			if !s.drawPercent(2 * s.lossPercent) {
				s.requireNoError(snapshot.Write(s.t.Context(), sinceIndex, &stream))
			}
			if err := n.machine.RestoreSnapshot(s.t.Context(), offer.Position.Index, &stream); err != nil {
				finish(err)
				return
			}
			n.deliverAfter(s.drawDelay(), func(r *replica) { r.installSnapshot(offer, finish) })
		})
	})
}
