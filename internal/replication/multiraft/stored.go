package multiraft

import "github.com/harbornote/shredstore/internal/api/wire"

// StoredGroup describes what the log holds of a group that does not run.
type StoredGroup struct {
	// Replica is zero if the log never held the group.
	Replica   wire.ReplicaID
	IsRemoved bool
	Term      uint64
	// LastIndex is zero if the replica is removed, or waits for its first snapshot.
	LastTerm, LastIndex uint64
}

// DescribeStoredGroup requires that the group does not run.
func (h *Host) DescribeStoredGroup(id wire.GroupID) StoredGroup {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	log := h.logs[id]
	if log == nil {
		return StoredGroup{}
	}
	last := log.getLastPosition()
	return StoredGroup{Replica: log.replica, IsRemoved: log.isRemoved, Term: log.hardState.Term, LastTerm: last.Term, LastIndex: last.Index}
}
