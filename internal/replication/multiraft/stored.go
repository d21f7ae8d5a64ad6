package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// HasLog reports whether the log holds the group, or held it under another replica ID
// than replica before its removal.
func (h *Host) HasLog(id wire.GroupID, replica wire.ReplicaID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	log := h.logs[id]
	return h.groups[id] != nil || log != nil && (!log.IsRemoved || log.Replica != replica)
}

// DescribeStoredGroup describes a running group as of its last status, since its worker owns the log.
func (h *Host) DescribeStoredGroup(id wire.GroupID) StoredGroup {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if group := h.groups[id]; group != nil {
		return group.GetStatus().Stored
	}
	if log := h.logs[id]; log != nil {
		return raftlog.Describe(log)
	}
	return StoredGroup{}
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
	// The next replica of the group assumes that every record in its log is durable.
	return h.log.Sync()
}

// VisitStoredEntries passes visit, in batches, the entries after appliedIndex in the
// log of a group that does not run, whether they are committed or not. The state
// machine that applies them must never run as a member of that group again.
func (h *Host) VisitStoredEntries(id wire.GroupID, appliedIndex uint64, visit func([]Entry) error) error {
	for appliedIndex = max(appliedIndex, raftlog.BootstrapPosition.Index); ; {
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
	lastIndex := log.GetLastIndex()
	if log.IsRestoring {
		// The state machine may hold a snapshot that the uncommitted entries do not continue.
		lastIndex = log.HardState.Commit
	}
	if appliedIndex < log.Base.Index || appliedIndex >= lastIndex {
		return nil, nil
	}
	if appliedIndex+1 < log.FirstIndex {
		if log = log.FindCommittedFragment(appliedIndex + 1); log == nil {
			return nil, fmt.Errorf("entry %d of group %d is unreadable: %w", appliedIndex+1, id, wire.ErrCorrupt)
		}
		lastIndex = min(lastIndex, log.GetLastIndex(), log.HardState.Commit)
	}
	slots := log.GetSlots(appliedIndex+1, lastIndex+1, core.FetchBytes)
	entries, err := raftlog.LoadEntries(h.log, appliedIndex+1, slots)
	batch := make([]Entry, len(entries))
	for offset, entry := range entries {
		batch[offset] = Entry{Index: entry.Index, Term: entry.Term, Voters: log.GetMembership(entry.Index).Voters}
		if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			batch[offset].Data, batch[offset].Location = entry.Data, slots[offset].Location
		}
	}
	return batch, err
}
