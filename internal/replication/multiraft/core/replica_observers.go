package core

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// mayLackObservedEntry reports whether a candidate whose log ends at position may lack an entry that a client has
// seen committed, and that another voter can still supply. It requires r.recovery.
func (r *Replica) mayLackObservedEntry(position raftlog.EntryID) bool {
	state := r.recovery
	machine, isObserved := r.machine.(statemachine.ObservedMachine)
	if !isObserved || state.isFirstStart {
		return false
	}
	mayHaveLongerLog := func(voter wire.ReplicaID) bool {
		report, hasReported := state.reports[voter]
		return voter.Node() != r.id.Node() && (!hasReported || position.IsBehind(report.last)) && !machine.IsNodeRemoved(voter.Node())
	}
	if !slices.ContainsFunc(r.listComparedVoters(), mayHaveLongerLog) && !r.mayHaveUnknownVoters() {
		return false
	}
	term, index, isKnown := machine.GetObservedEntry()
	if !isKnown {
		return true
	}
	if !position.IsBehind(raftlog.EntryID{Term: cmp.Or(term, position.Term), Index: index}) {
		return false
	}
	if !state.hasWarnedOfObserver && state.elapsedTicks >= longerLogTimeoutTicks {
		state.hasWarnedOfObserver = true
		r.logger.Logger.Warn("a gateway, a key node or the key archive has seen an entry committed that the reachable replicas lack, so the replica waits for "+
			"the other voters; start their nodes, or give up the entry with `node remove --force`", "term", term, "index", index)
	}
	return true
}

// ExcludesEntry reports whether the log proves that the entry at position is not part of its history.
func (r *Replica) ExcludesEntry(position raftlog.EntryID) bool { return r.log.Excludes(position) }
