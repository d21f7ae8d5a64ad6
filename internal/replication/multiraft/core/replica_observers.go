package core

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// observationLifetimeTicks is how long the observers' answer is valid while a voter that has not reported may run.
const observationLifetimeTicks = 40

// checkObservationAge marks the observers' answer as stale. A leader that has not heard from this start can commit with
// an acknowledgment of the previous one until it stops. So the answer must follow the wait for its report, and its stop.
// It requires r.recovery.
func (r *Replica) checkObservationAge() {
	state := r.recovery
	hasExpired := state.observationExpiryTick != 0 && state.elapsedTicks >= state.observationExpiryTick
	hasSilentVoter := slices.ContainsFunc(r.listComparedVoters(), r.isSilent)
	if r.awaitsReports() || hasSilentVoter && hasExpired || state.hadSilentVoter && !hasSilentVoter {
		state.isObservationStale = true
	}
	state.hadSilentVoter = hasSilentVoter
}

// isSilent reports whether voter has not reported, although it may run. It requires r.recovery.
func (r *Replica) isSilent(voter wire.ReplicaID) bool {
	return r.lacksReport(voter) && !r.isKnownAbsent(voter)
}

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
	r.checkObservationAge()
	if expirer, canExpire := machine.(statemachine.ObservationExpirer); canExpire && state.isObservationStale {
		state.isObservationStale, state.observationExpiryTick = false, 0
		expirer.ExpireObservedEntry()
	}
	term, index, isKnown := machine.GetObservedEntry()
	if !isKnown {
		return true
	}
	state.observationExpiryTick = cmp.Or(state.observationExpiryTick, state.elapsedTicks+observationLifetimeTicks)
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
