package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// The section "Entries that the leader has not synced" of the package comment has the argument for this file.

// maxQueuedLogBytes bounds the memory of a stalled log. Beyond it, entries wait for their sync, so maxProposedBytes applies.
const maxQueuedLogBytes = 256 << 20

// allowEarlyApply lets Raft apply the entries of m, which have just been appended to the log, once they are committed.
// It returns the responses that must still wait for the sync. Those include the leader's own acknowledgment.
func (r *Replica) allowEarlyApply(m *raftpb.Message) (deferred []raftpb.Message) {
	applier, isEarlyApplier := r.machine.(statemachine.EarlyApplier)
	if !isEarlyApplier || slices.ContainsFunc(m.Entries, func(entry raftpb.Entry) bool {
		return entry.Type != raftpb.EntryNormal || !applier.CanApplyBeforeSync(entry.Data)
	}) {
		r.barrierSequence = r.log.LastSequence
		return m.Responses
	}
	last := len(m.Responses) - 1
	if r.leading == nil || m.Responses[last].Type != raftpb.MsgStorageAppendResp ||
		!r.log.IsSynced(r.barrierSequence) || r.log.Store.GetQueuedBytes() > maxQueuedLogBytes {
		return m.Responses
	}
	r.step(m.Responses[last])
	return m.Responses[:last]
}

// mayLackAppliedEntries reports whether the replica may have acknowledged entries as a leader, and lost them in a crash.
// That takes a majority of other voters, and none that was marked as absent can have been part of it.
func (r *Replica) mayLackAppliedEntries() bool {
	mayHaveCommitted := func(voter wire.ReplicaID) bool {
		return voter != r.id && !slices.Contains(r.recovery.absentNodes, voter.Node())
	}
	return IsPartition(r.log.Group) && r.recovery != nil && r.log.FollowsCrash && r.getLatestMembership().HasMajority(mayHaveCommitted)
}
