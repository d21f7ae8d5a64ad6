package core

import "time"

// ProposalTiming divides the time of a proposal that was applied. It is complete when Proposal.Done is called.
type ProposalTiming struct {
	// QueuedAt is the Environment.GetUptime at which the driver accepted the proposal.
	QueuedAt time.Duration
	// Sync is the wait for this replica's log, first for earlier entries and then for the proposal's own, up to the commit.
	// Raft is the rest of the wait for the commit, and Apply the time of the batch in the state machine.
	Raft, Sync, Apply time.Duration

	appendedAt time.Duration
	isSynced   bool
}

// readProposalClock returns the uptime, or zero if no proposal waits, so that a follower does not read the clock.
func (r *Replica) readProposalClock() time.Duration {
	if len(r.requests.proposals) == 0 {
		return 0
	}
	return r.environment.GetUptime()
}

// recordAppendTime is called before the entries of proposals are written. Until then they have waited for the
// previous sync, if there was one (CanAcceptProposals).
func (r *Replica) recordAppendTime(proposals []appendedProposal) {
	now := r.environment.GetUptime()
	previousSyncEnd := r.requests.syncedAt
	if len(r.pendingSyncs) > 0 {
		previousSyncEnd = now
	}
	for index := range proposals {
		if timing := proposals[index].Timing; timing != nil {
			timing.appendedAt, timing.Sync = now, max(previousSyncEnd-timing.QueuedAt, 0)
		}
	}
}

// recordSyncTime is called once the entries up to lastIndex are durable on this replica.
func (r *Replica) recordSyncTime(lastIndex uint64) {
	if r.leading == nil {
		return
	}
	r.requests.syncedAt = r.environment.GetUptime()
	for index := range r.requests.proposals {
		if proposal := &r.requests.proposals[index]; proposal.Timing != nil && proposal.position.Index <= lastIndex {
			proposal.Timing.endSync(r.requests.syncedAt)
		}
	}
}

func (t *ProposalTiming) endSync(now time.Duration) {
	if !t.isSynced {
		t.Sync, t.isSynced = t.Sync+now-t.appendedAt, true
	}
}

// finish also ends the sync, because the followers can commit an entry that the leader has not synced yet.
func (t *ProposalTiming) finish(committedAt, appliedAt time.Duration) {
	if t != nil {
		t.endSync(committedAt)
		t.Raft, t.Apply = committedAt-t.QueuedAt-t.Sync, appliedAt-committedAt
	}
}
