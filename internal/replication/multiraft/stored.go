package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// StoredGroup describes what the log holds of a group.
type StoredGroup struct {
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

// HasLog reports whether the log holds the group, or held it under another replica ID
// than replica before its removal.
func (h *Host) HasLog(id wire.GroupID, replica wire.ReplicaID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	log := h.logs[id]
	return h.groups[id] != nil || log != nil && (!log.isRemoved || log.replica != replica)
}

// DescribeStoredGroup describes a running group as of its last status, since its worker owns the log.
func (h *Host) DescribeStoredGroup(id wire.GroupID) StoredGroup {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if group := h.groups[id]; group != nil {
		return group.GetStatus().stored
	}
	if log := h.logs[id]; log != nil {
		return describeLog(log)
	}
	return StoredGroup{}
}

func describeLog(log *groupLog) StoredGroup {
	last := log.getLastPosition()
	stored := StoredGroup{
		Replica: log.replica, IsRemoved: log.isRemoved, Term: log.hardState.Term, LastTerm: last.Term, LastIndex: last.Index, IsRestoring: log.isRestoring,
	}
	if !log.isRestoring && log.base.Index > bootstrapPosition.Index {
		stored.MinDurableIndex = log.base.Index
	}
	return stored
}

// StopGroup stops a replica, if it runs, and keeps its log.
func (h *Host) StopGroup(id wire.GroupID) error {
	group := h.GetGroup(id)
	if group == nil {
		return nil
	}
	group.startStopping()
	group.waitUntilStopped()
	h.mutex.Lock()
	delete(h.groups, id)
	h.mutex.Unlock()
	// The next replica takes everything in its log for durable.
	return h.log.Sync()
}

// VisitStoredEntries passes visit, in batches, the entries after appliedIndex in the
// log of a group that does not run, whether they are committed or not. The state
// machine that applies them must never run as a member of that group again.
func (h *Host) VisitStoredEntries(id wire.GroupID, appliedIndex uint64, visit func([]Entry) error) error {
	for appliedIndex = max(appliedIndex, bootstrapPosition.Index); ; {
		batch, err := h.readStoredEntries(id, appliedIndex)
		if err == nil && len(batch) > 0 {
			err = visit(batch)
		}
		if err != nil || len(batch) == 0 {
			return err
		}
		appliedIndex += uint64(len(batch))
	}
}

func (h *Host) readStoredEntries(id wire.GroupID, appliedIndex uint64) ([]Entry, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	log := h.logs[id]
	if log == nil {
		return nil, nil
	}
	lastIndex := log.getLastIndex()
	if log.isRestoring {
		// The state machine may hold a snapshot that the uncommitted entries do not continue.
		lastIndex = log.hardState.Commit
	}
	if appliedIndex < log.base.Index || appliedIndex >= lastIndex {
		return nil, nil
	}
	slots := log.getSlots(appliedIndex+1, lastIndex+1, fetchBytes)
	entries, err := readEntries(h.log, appliedIndex+1, slots)
	batch := make([]Entry, len(entries))
	for offset, entry := range entries {
		batch[offset] = Entry{Index: entry.Index, Term: entry.Term, Voters: log.getMembership(entry.Index).Voters}
		if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			batch[offset].Data, batch[offset].Location = entry.Data, slots[offset].location
		}
	}
	return batch, err
}
