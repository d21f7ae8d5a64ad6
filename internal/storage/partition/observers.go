package partition

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ObserverQuery is storageclient.ObserverQuery.
type ObserverQuery interface {
	CollectObservedEntries(ctx context.Context, partitions []wire.PartitionID) map[wire.PartitionID][]storageapi.CommittedEntry
}

// observerState is what a replica exchanges with the gateways, which observe committed entries.
type observerState struct {
	// applied is the last entry that the replica has applied since its start.
	applied atomic.Pointer[storageapi.CommittedEntry]
	// request starts one query. isQueried means that a query, which another replica may have started, covers the replica.
	request   sync.Once
	isQueried atomic.Bool
	// observed is nil until that query has ended.
	observed atomic.Pointer[storageapi.CommittedEntry]
}

// GetObservedEntry implements statemachine.ObservedMachine.
func (r *replica) GetObservedEntry() (term, index uint64, isKnown bool) {
	s := r.server
	if s.config.Observers == nil || s.config.Endpoint.GetClusterVersion() < wire.ClusterVersion5 {
		return 0, 0, true
	}
	if observed := r.observer.observed.Load(); observed != nil {
		return observed.Term, observed.Index, true
	}
	r.observer.request.Do(func() { go s.queryObservers(r) })
	return 0, 0, false
}

// IsNodeRemoved implements statemachine.ObservedMachine.
func (r *replica) IsNodeRemoved(node wire.NodeID) bool {
	return r.server.config.Endpoint.IsDenied(node)
}

// queryObservers asks the gateways about requester and every other replica that no query covers yet, since
// the replicas of a node usually restart together.
func (s *Server) queryObservers(requester *replica) {
	var replicas []*replica
	var partitions []wire.PartitionID
	for _, r := range append(s.listRunningReplicas(), requester) {
		if !r.observer.isQueried.Swap(true) {
			replicas, partitions = append(replicas, r), append(partitions, r.partition.ID())
		}
	}
	if len(replicas) == 0 {
		return
	}
	entries := s.config.Observers.CollectObservedEntries(s.ctx, partitions)
	for _, r := range replicas {
		if r.ctx.Err() != nil {
			continue
		}
		latest := storageapi.CommittedEntry{Incarnation: r.partition.GetGroupState().IncarnationOrder}
		for _, entry := range entries[r.partition.ID()] {
			if entry.Incarnation == latest.Incarnation && latest.IsBefore(entry) {
				latest = entry
			}
		}
		r.observer.observed.Store(&latest)
	}
}

// appendReplyPrefix starts a leader's reply to a caller of role.
func (r *replica) appendReplyPrefix(reply []byte, role wire.Role) []byte {
	applied := r.observer.applied.Load()
	if role != wire.RoleGateway || applied == nil || r.server.config.Endpoint.GetClusterVersion() < wire.ClusterVersion5 {
		return reply
	}
	return applied.AppendReplyPrefix(reply)
}

// serveCheckObservedEntry serves storageapi.MethodCheckObservedEntry.
func (r *replica) serveCheckObservedEntry(request *wire.Decoder, reply []byte) ([]byte, error) {
	observed := storageapi.DecodeCommittedEntry(request)
	if err := request.Finish(); err != nil {
		return reply, err
	}
	// A replica that has restarted since its reply may be behind the entry.
	if applied := r.observer.applied.Load(); applied == nil || applied.Incarnation != observed.Incarnation || applied.Term <= observed.Term {
		return reply, fmt.Errorf("partition %d has applied no entry after term %d: %w", r.partition.ID(), observed.Term, wire.ErrNotLeader)
	}
	isExcluded, err := r.group.ExcludesEntry(r.ctx, observed.Term, observed.Index)
	return wire.AppendBool(reply, isExcluded), err
}

// recordSplitEntry keeps the entry that creates child. The child's entries survive only together with it.
func (r *replica) recordSplitEntry(child wire.PartitionID, term, index uint64) {
	entry := storageapi.CommittedEntry{Incarnation: r.partition.GetGroupState().IncarnationOrder, Term: term, Index: index}
	encoded := entry.Append(storageapi.AppendPartition(nil, r.partition.ID()))
	r.server.splitEntries.Store(child, append(encoded, r.server.getSplitEntries(r.partition.ID())...))
}

func (s *Server) getSplitEntries(partition wire.PartitionID) []byte {
	stored, _ := s.splitEntries.Load(partition)
	encoded, _ := stored.([]byte)
	return encoded
}

func (s *Server) handleListSplitEntries(_ context.Context, _ transport.Peer, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	return slices.Clone(s.getSplitEntries(wire.PartitionID(decoder.Uint32()))), decoder.Finish()
}
