package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// A rollback that escapes every check lets a group elect a leader that lacks committed
// entries. A replica that still has them is diverged. etcd/raft would count it as a copy of
// the leader's entries, because it acknowledges its commit index without comparing terms.

// maxPaddingEntryCount bounds the empty entries that one response of a diverged follower causes.
const maxPaddingEntryCount = 1 << 14

// setCommitTerm lets the leader verify the entry at m.Commit of a response.
func (r *Replica) setCommitTerm(m *Message) {
	if m.Term == r.raftStatus.Term && m.Commit >= r.log.Base.Index && m.Commit <= r.log.HardState.Commit {
		m.commitTerm = r.log.GetPosition(m.Commit).Term
	}
}

// isFromDivergedFollower reports whether m is a response that names a committed entry which the leader lacks. A
// partition's follower whose entry is too old to judge counts too, so that its node keeps it instead of overwriting it.
func (r *Replica) isFromDivergedFollower(m *Message) bool {
	return r.leading != nil && m.Kind == KindRaft && m.Term == r.raftStatus.Term &&
		m.commitTerm != 0 &&
		(r.log.Excludes(m.getCommitPosition()) || IsPartition(r.log.Group) && r.log.MayHaveForgottenSkipAfter(m.getCommitPosition()))
}

// excludeFollower handles such a response in place of Raft, so the follower counts toward no majority.
func (r *Replica) excludeFollower(m *Message) {
	follower := r.findFollower(m.getSender())
	if follower == nil {
		return
	}
	follower.isConfirmed = false
	if !r.isServing() || r.raftStatus.LeadTransferee != 0 {
		return
	}
	// A client that saw the lost entries refuses every answer from a lower index.
	r.drainReady()
	if lastIndex := r.log.GetLastIndex(); r.isServing() && m.Commit > lastIndex {
		r.appendAsLeader(make([]raftpb.Entry, min(m.Commit-lastIndex, maxPaddingEntryCount)))
	}
	r.send(Message{
		Message: raftpb.Message{Type: raftpb.MsgHeartbeat, To: m.From, Term: m.Term, RejectHint: m.Commit},
		flags:   flagDiverged, commitTerm: m.commitTerm,
	})
}

// acceptDivergence handles a heartbeat with flagDiverged. It ignores one that names an entry which the replica has
// since discarded.
func (r *Replica) acceptDivergence(lost raftlog.EntryID) {
	if !r.log.Contains(lost) {
		return
	}
	err := fmt.Errorf("the leader lacks the committed entry %d of term %d: %w", lost.Index, lost.Term, ErrRolledBack)
	if !IsPartition(r.log.Group) {
		r.Abort(err)
	}
	r.logger.Logger.Error("the replica has diverged from its group, because the disk of another voter went back in time", "error", err)
	r.isDiverged = true
}
