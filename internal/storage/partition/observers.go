package partition

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ObserverQuery is storageclient.ObserverQuery.
type ObserverQuery interface {
	CollectObservedEntries(ctx context.Context, partitions []wire.PartitionID) map[wire.PartitionID][]storageapi.CommittedEntry
}

// observerState is what a replica exchanges with the gateways and key nodes, which observe committed entries.
type observerState struct {
	// applied is the last entry that the replica has applied since its start.
	applied atomic.Pointer[storageapi.CommittedEntry]
	// assignedIncarnation is ReplicaConfig.IncarnationOrder, which an empty replica has not stored.
	assignedIncarnation uint64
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

// queryObservers asks the observers about requester and every other replica that no query covers yet, since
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
		latest := storageapi.CommittedEntry{Incarnation: cmp.Or(r.partition.GetGroupState().IncarnationOrder, r.observer.assignedIncarnation)}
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
	version := r.server.config.Endpoint.GetClusterVersion()
	isObserver := role == wire.RoleGateway && version >= wire.ClusterVersion5 || role == wire.RoleKey && version >= wire.ClusterVersion6
	if !isObserver || applied == nil {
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

// serveListSplitEntries serves storageapi.MethodListSplitEntries.
func (r *replica) serveListSplitEntries(request *wire.Decoder, reply []byte) ([]byte, error) {
	ancestry, exists := r.partition.GetAncestry()
	if !exists {
		return reply, fmt.Errorf("the replica of partition %d has no state: %w", r.partition.ID(), wire.ErrNotLeader)
	}
	return ancestry.Append(reply), request.Finish()
}
