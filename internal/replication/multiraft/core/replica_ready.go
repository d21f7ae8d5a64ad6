package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// pendingSync is what may happen only once a batch of the log is durable.
type pendingSync struct {
	sequence  uint64
	responses []raftpb.Message
	callback  func()
	// lastIndex is that of the batch's last entry, or zero.
	lastIndex uint64
}

// Advance carries out what the preceding events require, and reports whether it
// must be called again.
func (r *Replica) Advance() (hasMoreWork bool) {
	r.verifyLog()
	r.completeSyncs()
	r.runElection()
	r.reportLeadership()
	for range maxReadyCount {
		if r.leading != nil {
			r.refreshFollowers()
			r.startReadRound()
			r.reconcileMembership()
		}
		if !r.node.HasReady() {
			break
		}
		r.handleReady()
		r.reportLeadership()
		r.completeReads()
	}
	r.verifyLog()
	replicatedIndex := r.appliedIndex
	if r.leading != nil {
		replicatedIndex = r.leading.replicatedIndex
	}
	r.cache.evictTail(r.appliedIndex, replicatedIndex)
	r.PublishStatus()
	if !r.leadership.IsLeader {
		r.failRequests()
	}
	return r.node.HasReady() || r.canStartReadRound()
}

func (r *Replica) handleReady() {
	ready := r.node.Ready()
	for _, state := range ready.ReadStates {
		r.confirmReads(state)
	}
	for index := range ready.Messages {
		switch m := &ready.Messages[index]; m.Type {
		case raftpb.MsgStorageAppend:
			r.persist(m)
		case raftpb.MsgStorageApply:
			r.applyEntries(m.Entries)
			r.deliverResponses(m.Responses)
		case raftpb.MsgSnap:
			r.requestSnapshot(wire.ReplicaID(m.To))
		default:
			r.sendRaftMessage(m)
		}
	}
}

// persist does not write a change of the commit index alone. The next record
// carries it, and after a crash the leader repeats it.
func (r *Replica) persist(m *raftpb.Message) {
	previous := r.log.HardState
	if m.Term != 0 {
		r.log.HardState = raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if raft.MustSync(r.log.HardState, previous, len(m.Entries)) {
		r.log.WriteEntries(m.Entries)
	}
	pending := pendingSync{responses: m.Responses}
	if len(m.Entries) > 0 {
		pending.lastIndex = m.Entries[len(m.Entries)-1].Index
		r.cache.appendTail(m.Entries)
		r.prefetchEntries(m.Entries)
		pending.responses = r.allowEarlyApply(m)
	}
	r.deferUntilSynced(pending)
}

func (r *Replica) prefetchEntries(entries []raftpb.Entry) {
	prefetcher, isPrefetcher := r.machine.(statemachine.Prefetcher)
	for index := 0; isPrefetcher && index < len(entries); index++ {
		if entry := &entries[index]; entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			prefetcher.PrefetchEntry(entry.Data)
		}
	}
}

// deferUntilSynced postpones pending until all records so far are durable.
func (r *Replica) deferUntilSynced(pending pendingSync) {
	pending.sequence = r.log.LastSequence
	r.pendingSyncs = append(r.pendingSyncs, pending)
	r.completeSyncs()
}

func (r *Replica) completeSyncs() {
	count := 0
	for ; count < len(r.pendingSyncs) && r.log.IsSynced(r.pendingSyncs[count].sequence); count++ {
		if lastIndex := r.pendingSyncs[count].lastIndex; lastIndex != 0 {
			r.recordSyncTime(lastIndex)
		}
		r.deliverResponses(r.pendingSyncs[count].responses)
		if callback := r.pendingSyncs[count].callback; callback != nil {
			callback()
		}
	}
	r.pendingSyncs = slices.Delete(r.pendingSyncs, 0, count)
}

func (r *Replica) deliverResponses(responses []raftpb.Message) {
	for index := range responses {
		if response := &responses[index]; response.To == uint64(r.id) {
			r.step(*response)
		} else {
			r.sendRaftMessage(response)
		}
	}
}

func (r *Replica) sendRaftMessage(raftMessage *raftpb.Message) {
	m := Message{Message: *raftMessage}
	switch m.Type {
	case raftpb.MsgApp:
		if !r.completeAppend(&m) {
			return
		}
	case raftpb.MsgHeartbeat:
		r.completeHeartbeat(&m)
	case raftpb.MsgHeartbeatResp:
		r.completeHeartbeatResponse(&m)
	case raftpb.MsgAppResp:
		r.limitAcknowledgment(&m.Message)
		m.Commit = r.log.HardState.Commit
		r.setCommitTerm(&m)
	}
	r.send(m)
}

func (r *Replica) applyEntries(entries []raftpb.Entry) {
	lastIndex := entries[len(entries)-1].Index
	if r.log.IsRestoring {
		// The snapshot will cover these entries.
		r.appliedIndex = lastIndex
		return
	}
	batch, silentVoters := r.applyBatch[:0], r.listSilentVoters()
	for index := range entries {
		entry := &entries[index]
		applied := statemachine.Entry{Index: entry.Index, Term: entry.Term, IsCatchingUp: r.recovery != nil, SilentVoters: silentVoters}
		if entry.Type == raftpb.EntryConfChange {
			r.applyMembershipChange(entry)
		} else if len(entry.Data) > 0 {
			applied.Data, applied.Location = entry.Data, r.log.GetSlot(entry.Index).Location
		}
		applied.Voters = r.membership.Voters
		batch = append(batch, applied)
	}
	r.attachProposals(batch)
	committedAt := r.readProposalClock()
	if err := r.machine.Apply(batch); err != nil {
		r.Abort(fmt.Errorf("apply entries %d to %d: %w", entries[0].Index, lastIndex, err))
	}
	r.appliedIndex = lastIndex
	r.checkRecovery()
	r.PublishStatus()
	r.completeProposals(batch, committedAt)
	clear(batch)
	r.applyBatch = batch
}
