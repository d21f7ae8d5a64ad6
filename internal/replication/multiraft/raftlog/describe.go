package raftlog

import "github.com/harbornote/shredstore/internal/api/wire"

// Description describes what the log holds of a group.
type Description struct {
	// Replica is zero if the log never held the group.
	Replica   wire.ReplicaID
	IsRemoved bool
	Term      uint64
	// LastIndex is zero if the replica is removed, or waits for its first snapshot.
	LastTerm, LastIndex uint64
	// IsRestoring means that the state machine is invalid until it gets a snapshot.
	IsRestoring bool
	// MinDurableIndex is the least durable index from which the log continues. It is
	// zero if the log starts with the empty state, or if IsRestoring is set.
	MinDurableIndex uint64
}

// Describe summarizes log. The caller must own the log.
func Describe(log *Log) Description {
	last := log.estimateLastPosition()
	stored := Description{
		Replica: log.Replica, IsRemoved: log.IsRemoved, Term: log.HardState.Term, LastTerm: last.Term, LastIndex: last.Index, IsRestoring: log.IsRestoring,
	}
	if !log.IsRestoring && log.Base.Index > BootstrapPosition.Index {
		stored.MinDurableIndex = log.Base.Index
	}
	return stored
}
