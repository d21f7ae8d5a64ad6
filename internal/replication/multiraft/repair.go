package multiraft

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// A replica whose log has a gap does not start before it has fetched the missing entries, unless its state machine has
// flushed them. A peer serves them from its stored log, so replicas that are all damaged repair each other.

const (
	entryQueryTimeout = 10 * time.Second
	// unrepairableTimeout is how long every peer must answer without help before the host fails. A peer may first have to
	// finish its own repair, or to win an election.
	unrepairableTimeout = 30 * time.Second
)

var repairBackoff = wait.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: 2 * time.Second}

// ErrRepairPending means that StartGroup must be repeated, because the replica is fetching entries of its damaged log.
var ErrRepairPending = fmt.Errorf("the replica's log is being repaired: %w", wire.ErrConflict)

// entryRequest is the payload of methodFetchEntries.
type entryRequest struct {
	Group     wire.GroupID       `json:"group"`
	Recipient wire.ReplicaID     `json:"recipient"`
	Query     raftlog.EntryQuery `json:"query"`
}

// entryResponse is encoded as restartPoint in JSON, previousTerm, the number of entries, and raftlog.AppendEntries.
type entryResponse struct {
	restartPoint *raftlog.RestartPoint
	previousTerm uint64
	entries      []raftpb.Entry
	err          error
}

// HasGap reports whether Open has skipped unreadable batches. Values in them are damaged too.
func (h *Host) HasGap() bool { return h.hasGap }

// prepareDamagedLog returns nil if the replica of config can start from log. It requires h.mutex.
func (h *Host) prepareDamagedLog(log *raftlog.Log, config GroupConfig) error {
	if h.repairing[log] {
		return ErrRepairPending
	}
	if !log.IsDamaged() {
		return nil
	}
	if !log.IsRestoring && !log.IsEmpty() {
		durableIndex := config.StateMachine.GetDurableIndex()
		log.RaiseCommitIndex(durableIndex)
		log.TruncateAppliedGap(durableIndex, config.AssignedReplicas)
	}
	if !log.LacksEntries() {
		log.FinishRepair()
		first, _ := h.log.GetReplayRange()
		h.ReportDamagedSegment(first)
		return nil
	}
	if h.config.Endpoint.GetClusterVersion() < wire.ClusterVersion6 {
		return fmt.Errorf("entry %d of group %d is unreadable: %w", log.FirstIndex-1, log.Group, wire.ErrCorrupt)
	}
	peers := config.AssignedReplicas
	if len(peers) == 0 {
		peers = log.GetMembership(log.GetLastIndex()).Voters
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer wire.ReplicaID) bool { return peer.Node() == h.nodeID })
	h.repairing[log] = true
	h.background.Go(func() {
		if err := h.repairLog(log, peers); err != nil && h.ctx.Err() == nil {
			h.fail(err)
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.repairing, log)
	})
	return ErrRepairPending
}

// repairLog returns nil once the log is complete and synced, or has been discarded.
func (h *Host) repairLog(log *raftlog.Log, peers []wire.ReplicaID) error {
	answeredSince := time.Now()
	for attemptIndex := 0; ; attemptIndex++ {
		h.mutex.RLock()
		var query raftlog.EntryQuery
		if h.logs[log.Group] == log && log.LacksEntries() {
			query = log.NewEntryQuery()
		}
		h.mutex.RUnlock()
		if query.LastIndex == 0 {
			_, active := h.log.GetReplayRange()
			h.ReportDamagedSegment(active)
			return nil
		}
		responses := h.queryPeers(log.Group, peers, query)
		if h.applyResponses(log, responses) {
			if err := h.log.Sync(); err != nil {
				return err
			}
			answeredSince, attemptIndex = time.Now(), 0
			continue
		}
		if slices.ContainsFunc(responses, func(response entryResponse) bool { return response.err != nil }) {
			answeredSince = time.Now()
		} else if time.Since(answeredSince) >= unrepairableTimeout {
			return fmt.Errorf("no replica of group %d has entry %d: %w", log.Group, query.LastIndex, wire.ErrCorrupt)
		}
		if err := repairBackoff.Sleep(h.ctx, attemptIndex); err != nil {
			return err
		}
	}
}

// queryPeers cancels the other calls once a peer has sent entries.
func (h *Host) queryPeers(group wire.GroupID, peers []wire.ReplicaID, query raftlog.EntryQuery) []entryResponse {
	ctx, cancel := context.WithTimeout(h.ctx, entryQueryTimeout)
	defer cancel()
	responses := make([]entryResponse, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			response, err := h.fetchEntries(ctx, entryRequest{Group: group, Recipient: peer, Query: query})
			if err != nil {
				response = entryResponse{err: err}
			} else if len(response.entries) > 0 {
				cancel()
			}
			responses[index] = response
		})
	}
	calls.Wait()
	return responses
}

func (h *Host) fetchEntries(ctx context.Context, request entryRequest) (response entryResponse, err error) {
	payload, err := json.Marshal(request)
	if err == nil {
		payload, err = h.config.Endpoint.To(request.Recipient.Node()).Call(ctx, transport.LaneBulk, methodFetchEntries, payload)
	}
	if err != nil {
		return response, err
	}
	decoder := wire.NewDecoder(payload)
	if err := json.Unmarshal(decoder.Bytes(), &response.restartPoint); err != nil {
		return response, err
	}
	response.previousTerm = decoder.Uvarint()
	response.entries, err = raftlog.DecodeEntries(decoder, request.Query.LastIndex+1-decoder.Uvarint())
	return response, errors.Join(err, decoder.Finish())
}

// applyResponses reports whether the log has changed. It prefers entries to a snapshot.
func (h *Host) applyResponses(log *raftlog.Log, responses []entryResponse) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.logs[log.Group] != log || !log.LacksEntries() {
		return true
	}
	for _, response := range responses {
		if len(response.entries) > 0 {
			log.PrependEntries(response.entries, response.previousTerm)
			h.config.Logger.Info("replaced unreadable entries", "group", log.Group, "first_index", response.entries[0].Index, "entry_count", len(response.entries))
			return true
		}
	}
	for _, response := range responses {
		if response.restartPoint != nil && log.RestartFrom(response.restartPoint) {
			h.config.Logger.Warn("no peer has the unreadable entries, so the replica waits for a snapshot", "group", log.Group)
			return true
		}
	}
	return false
}

// handleEntryQuery serves methodFetchEntries.
func (h *Host) handleEntryQuery(_ context.Context, _ transport.Peer, payload []byte) ([]byte, error) {
	var request entryRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, fmt.Errorf("entry query: %w: %w", err, wire.ErrInvalid)
	}
	var slots []raftlog.EntrySlot
	var restartPoint *raftlog.RestartPoint
	var previousTerm uint64
	var isSynced bool
	if !h.inspectLog(request.Group, func(log *raftlog.Log) {
		if log.Replica == request.Recipient {
			slots, previousTerm = log.FindEntries(request.Query, core.FetchBytes)
			restartPoint, isSynced = log.GetRestartPoint(), log.IsSynced(log.LastSequence)
		}
	}) {
		return nil, errStopped
	}
	var entries []raftpb.Entry
	if len(slots) > 0 {
		var err error
		if !isSynced {
			err = h.log.Sync() // An entry is not readable before that.
		}
		if err == nil {
			entries, err = raftlog.LoadEntries(h.log, request.Query.LastIndex+1-uint64(len(slots)), slots)
		}
		if errors.Is(err, wire.ErrCorrupt) {
			h.ReportDamagedSegment(slots[0].Location.Segment)
		} else if err != nil {
			return nil, err
		}
	}
	encoded, err := json.Marshal(restartPoint)
	reply := wire.AppendUvarint(wire.AppendUvarint(wire.AppendBytes(nil, encoded), previousTerm), uint64(len(entries)))
	return raftlog.AppendEntries(reply, entries), err
}

// inspectLog passes inspect the log of a group, if the host has one. It reports false if the group has stopped meanwhile.
func (h *Host) inspectLog(id wire.GroupID, inspect func(*raftlog.Log)) (isComplete bool) {
	h.mutex.RLock()
	group, log := h.groups[id], h.logs[id]
	if group == nil && log != nil {
		inspect(log)
	}
	h.mutex.RUnlock()
	if group == nil {
		return true
	}
	group.runTaskAndWait(func(*core.Replica) {
		inspect(log)
		isComplete = true
	})
	return isComplete
}
