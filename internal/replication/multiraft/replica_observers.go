package multiraft

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ObservedMachine is an optional extension of a StateMachine whose clients remember the entries that they have seen
// committed. They are the only evidence of a rollback while the other holders of those entries are unreachable.
// Its methods run on the group's worker, and must not block.
type ObservedMachine interface {
	// GetObservedEntry returns the latest entry that the clients knew at some time after the replica's start, or
	// zeros. The first call starts the query, and isKnown is false until that has ended.
	GetObservedEntry() (term, index uint64, isKnown bool)
	// IsNodeRemoved reports whether node has left the cluster for good.
	IsNodeRemoved(node wire.NodeID) bool
}

// mayLackObservedEntry reports whether a candidate whose log ends at position may lack an entry that a client has
// seen committed, and that another voter can still supply. It requires r.recovery.
func (r *replica) mayLackObservedEntry(position entryID) bool {
	state := r.recovery
	machine, isObserved := r.machine.(ObservedMachine)
	if !isObserved || state.isFirstStart || state.catchUpIndex > 0 {
		return false
	}
	mayHaveLongerLog := func(voter wire.ReplicaID) bool {
		report, hasReported := state.reports[voter]
		return voter.Node() != r.id.Node() && (!hasReported || position.isBehind(report.last)) && !machine.IsNodeRemoved(voter.Node())
	}
	if !slices.ContainsFunc(r.membership.Voters, mayHaveLongerLog) {
		return false
	}
	term, index, isKnown := machine.GetObservedEntry()
	if !isKnown {
		return true
	}
	if !position.isBehind(entryID{Term: term, Index: index}) {
		return false
	}
	if !state.hasWarnedOfObserver && state.elapsedTicks >= longerLogTimeoutTicks {
		state.hasWarnedOfObserver = true
		r.logger.Logger.Warn("a gateway has seen an entry committed that the reachable replicas lack, so the replica waits for "+
			"the other voters; start their nodes, or give up the entry with `node remove --force`", "term", term, "index", index)
	}
	return true
}

// ExcludesEntry reports whether the replica's log proves that its history lacks the entry of term at index.
// The replica must have applied an entry of a later term.
func (g *Group) ExcludesEntry(ctx context.Context, term, index uint64) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.ctx, cancel)()
	return waitForCallback(ctx, func(done func(bool, error)) {
		g.enqueueTask(func(r *replica) { done(r.log.excludes(entryID{Term: term, Index: index}), nil) })
	})
}
