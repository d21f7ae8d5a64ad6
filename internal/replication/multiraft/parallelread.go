package multiraft

import (
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
)

// ParallelRead is a read that runs while its leader is being confirmed. Each method is
// called exactly once, in either order or concurrently, and must not block.
type ParallelRead interface {
	// ObserveApplied reports that the state machine holds every entry that was committed
	// when the read began, so it may be read now, or else that the replica no longer leads.
	ObserveApplied(isApplied bool)
	// ObserveConfirmation reports whether a majority of the voters, asked after the
	// read began, still followed this replica.
	ObserveConfirmation(isConfirmed bool)
}

// pendingRead is a ParallelRead with the leader's term and commit index at its beginning.
type pendingRead struct {
	ParallelRead
	group             *Group
	term, commitIndex uint64
	// startsWithRound means that the round calls ObserveApplied.
	startsWithRound bool
}

// StartParallelRead begins a read that involves no worker, and shares its confirmation
// with the reads of all other groups. What read finds is linearizable if both of its
// methods get true. Otherwise, or if the result is false, the caller must use ReadIndex.
// relayToken, unless zero, also lets a follower's RelayConfirmation confirm the read.
func (g *Group) StartParallelRead(read ParallelRead, relayToken uint64) (isStarted bool) {
	g.statusMutex.Lock()
	state := g.termState
	var relayed *relayedRead
	if relayToken != 0 {
		relayed = &relayedRead{ParallelRead: read, group: g, key: relayKey{token: relayToken, term: state.Term, group: g.id}}
		read = relayed
	}
	pending := pendingRead{ParallelRead: read, group: g, term: state.Term, commitIndex: state.CommitIndex}
	// An entry that is committed but not applied here has been acknowledged to no client.
	// It may be a split, though, whose child already takes writes on the other nodes.
	isApplied := g.status.AppliedIndex >= state.CommitIndex
	if state.IsServing() && !isApplied {
		g.unappliedReads = append(g.unappliedReads, pending)
	}
	g.statusMutex.Unlock()
	if !state.IsServing() {
		return false
	}
	if relayed != nil {
		g.host.relays.addPart(relaySlot{key: relayed.key, read: relayed})
	}
	g.host.rounds.addRead(pending, isApplied)
	return true
}

// releaseUnappliedReads runs on the worker, after it has published status.
func (g *Group) releaseUnappliedReads(status *Status) {
	for {
		g.statusMutex.Lock()
		if len(g.unappliedReads) == 0 {
			g.statusMutex.Unlock()
			return
		}
		read := g.unappliedReads[0]
		isLeading := status.IsLeader && status.Term == read.term
		if isLeading && status.AppliedIndex < read.commitIndex {
			g.statusMutex.Unlock()
			return
		}
		g.unappliedReads[0], g.unappliedReads = pendingRead{}, g.unappliedReads[1:]
		g.statusMutex.Unlock()
		read.ObserveApplied(isLeading)
	}
}

func (g *Group) getTermState() core.TermState {
	g.statusMutex.Lock()
	defer g.statusMutex.Unlock()
	return g.termState
}

func (e groupEnvironment) PublishTermState(state core.TermState) {
	e.statusMutex.Lock()
	defer e.statusMutex.Unlock()
	e.termState = state
}
