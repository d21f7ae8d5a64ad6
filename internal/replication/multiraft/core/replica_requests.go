package core

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// maxProposedBytes bounds the proposals that are appended but not yet applied.
const maxProposedBytes = 16 << 20

// A read round may start before earlier ones are confirmed, so that a read between
// distant nodes waits for one round trip, not up to two. Rounds between nearby nodes end
// within readRoundSpacing and never overlap. See journal/round-trips.md.
const (
	readRoundSpacing         = 4 * time.Millisecond
	maxUnconfirmedRoundCount = 16
)

var errLeadershipLost = fmt.Errorf("leadership was lost before the proposal was applied: %w", wire.ErrUnavailable)

// ReadCallback receives the index at which a linearizable read may be served.
type ReadCallback func(index uint64, err error)

// appendedProposal waits for its entry to be applied.
type appendedProposal struct {
	Proposal
	position raftlog.EntryID
}

// readRound is the reads that share one confirmation of leadership.
type readRound struct {
	context   []byte
	index     uint64
	callbacks []ReadCallback
	startedAt time.Duration
}

// requestQueues holds the requests that a leader has accepted.
type requestQueues struct {
	proposals     []appendedProposal
	proposedBytes int
	// queuedReads arrived after the last round started, so they need another.
	queuedReads       []ReadCallback
	unconfirmedRounds []*readRound
	confirmedRounds   []*readRound
	roundCount        uint64
	// syncedAt is the uptime at which the last sync of entries ended.
	syncedAt time.Duration
}

// Finish calls Done, unless that is nil.
func (p Proposal) Finish(result any, err error) {
	if p.Done != nil {
		p.Done(result, err)
	}
}

// isServing reports whether the replica leads, as far as it can tell, and the
// state machine knows it.
func (r *Replica) isServing() bool {
	return r.leading != nil && r.leadership.IsLeader && r.leadership.Term == r.raftStatus.Term
}

// isAwaitingFirstCommit reports whether requests must wait because the replica
// is elected but cannot serve yet.
func (r *Replica) isAwaitingFirstCommit() bool { return r.leading != nil && !r.isServing() }

// CanAcceptProposals reports whether Propose may be called. While the previous batch is neither synced nor applied, proposals
// accumulate into the next one, which divides the cost of messages and records among them.
func (r *Replica) CanAcceptProposals(hasFullBatch bool) bool {
	if r.leading == nil {
		return true
	}
	// Only pendingSyncs has a timeout, so no other record may delay proposals on a hung disk.
	isSyncing := len(r.pendingSyncs) > 0 && !r.log.IsSynced(r.log.LastSequence) && r.appliedIndex < r.log.GetLastIndex()
	return r.isServing() && r.raftStatus.LeadTransferee == 0 && r.requests.proposedBytes < maxProposedBytes && (hasFullBatch || !isSyncing)
}

// newRedirect names the leader, or else the candidate that has this vote.
func (r *Replica) newRedirect() error {
	leader := wire.ReplicaID(cmp.Or(r.raftStatus.Lead, uint64(r.election.supportedCandidate)))
	return &wire.NotLeaderError{Leader: leader.Node()}
}

// Propose appends proposals to the log, or fails them. It does not retain the slice.
func (r *Replica) Propose(proposals []Proposal) {
	entries := make([]raftpb.Entry, 0, len(proposals))
	firstAccepted := len(r.requests.proposals)
	for _, proposal := range proposals {
		if !r.isServing() || proposal.Term != 0 && proposal.Term != r.raftStatus.Term {
			r.verifyLeader()
			proposal.Finish(nil, r.newRedirect())
			continue
		}
		entries = append(entries, raftpb.Entry{Data: proposal.Data})
		r.requests.proposals = append(r.requests.proposals, appendedProposal{Proposal: proposal})
		r.requests.proposedBytes += raftlog.EntryOverheadBytes + len(proposal.Data)
	}
	if len(entries) == 0 {
		return
	}
	r.recordAppendTime(r.requests.proposals[firstAccepted:])
	r.appendAsLeader(entries)
	for index := range entries {
		r.requests.proposals[firstAccepted+index].position = raftlog.EntryID{Term: entries[index].Term, Index: entries[index].Index}
	}
}

// appendAsLeader assigns the entries their terms and indexes.
func (r *Replica) appendAsLeader(entries []raftpb.Entry) {
	if err := r.node.Step(raftpb.Message{Type: raftpb.MsgProp, From: uint64(r.id), Entries: entries}); err != nil || entries[0].Index == 0 {
		panic(fmt.Sprintf("leader %s of group %d did not append %d entries: %v", r.id, r.log.Group, len(entries), err))
	}
}

// attachProposals marks the entries of batch that local proposals wait for.
func (r *Replica) attachProposals(batch []statemachine.Entry) {
	waiting := r.requests.proposals
	for index := 0; index < len(batch) && len(waiting) > 0; index++ {
		if entry := &batch[index]; waiting[0].position == (raftlog.EntryID{Term: entry.Term, Index: entry.Index}) {
			entry.IsLocal, entry.Context = true, waiting[0].Context
			waiting = waiting[1:]
		}
	}
}

func (r *Replica) completeProposals(batch []statemachine.Entry, committedAt time.Duration) {
	count, appliedAt := 0, r.readProposalClock()
	for index := range batch {
		if batch[index].IsLocal {
			proposal := &r.requests.proposals[count]
			r.requests.proposedBytes -= raftlog.EntryOverheadBytes + len(proposal.Data)
			proposal.Timing.finish(committedAt, appliedAt)
			proposal.Finish(batch[index].Result, nil)
			count++
		}
	}
	r.requests.proposals = slices.Delete(r.requests.proposals, 0, count)
}

// Read queues reads for the next confirmation round. It does not retain the slice. On a follower, Advance refuses
// them.
func (r *Replica) Read(callbacks []ReadCallback) {
	r.requests.queuedReads = append(r.requests.queuedReads, callbacks...)
	r.verifyLeader()
}

func (r *Replica) canStartReadRound() bool {
	if len(r.requests.queuedReads) == 0 || !r.isServing() {
		return false
	}
	rounds := r.requests.unconfirmedRounds
	return len(rounds) == 0 ||
		len(rounds) < maxUnconfirmedRoundCount && r.environment.GetUptime()-rounds[len(rounds)-1].startedAt >= readRoundSpacing
}

// startReadRound requires an applied entry of the current term. etcd/raft omits that check when there is a single
// voter, and would then return a stale index.
func (r *Replica) startReadRound() {
	if !r.canStartReadRound() {
		return
	}
	r.requests.roundCount++
	// No context is ever reused, or a delayed response could confirm a later round.
	context := wire.AppendUvarint(wire.AppendUvarint(nil, r.raftStatus.Term), r.requests.roundCount)
	round := &readRound{context: context, callbacks: r.requests.queuedReads, startedAt: r.environment.GetUptime()}
	r.requests.unconfirmedRounds = append(r.requests.unconfirmedRounds, round)
	r.requests.queuedReads = nil
	r.node.ReadIndex(context)
}

// confirmReads confirms the round that state names and all that started before it.
// etcd/raft reports those too, unless the leader has become the only voter meanwhile.
func (r *Replica) confirmReads(state raft.ReadState) {
	rounds := r.requests.unconfirmedRounds
	count := 1 + slices.IndexFunc(rounds, func(round *readRound) bool { return bytes.Equal(round.context, state.RequestCtx) })
	for _, round := range rounds[:count] {
		round.index = state.Index
		r.requests.confirmedRounds = append(r.requests.confirmedRounds, round)
	}
	r.requests.unconfirmedRounds = slices.Delete(rounds, 0, count)
}

func (r *Replica) completeReads() {
	rounds := r.requests.confirmedRounds
	count := 0
	for ; count < len(rounds) && rounds[count].index <= r.appliedIndex; count++ {
		for _, done := range rounds[count].callbacks {
			done(rounds[count].index, nil)
		}
	}
	r.requests.confirmedRounds = slices.Delete(rounds, 0, count)
}

// failRequests answers every request of a replica that does not lead.
func (r *Replica) failRequests() {
	failed := r.requests
	r.requests = requestQueues{roundCount: failed.roundCount}
	if r.isAwaitingFirstCommit() {
		r.requests.queuedReads, failed.queuedReads = failed.queuedReads, nil
	}
	for _, proposal := range failed.proposals {
		proposal.Finish(nil, errLeadershipLost)
	}
	for _, round := range slices.Concat(failed.confirmedRounds, failed.unconfirmedRounds) {
		failed.queuedReads = append(failed.queuedReads, round.callbacks...)
	}
	for _, done := range failed.queuedReads {
		done(0, r.newRedirect())
	}
}

// GetQueuedReadCount returns the number of reads that wait for the next confirmation round.
func (r *Replica) GetQueuedReadCount() int { return len(r.requests.queuedReads) }
