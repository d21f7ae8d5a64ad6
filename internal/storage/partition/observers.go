package partition

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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
	// answer is nil until a query, which another replica may have started, has covered the replica.
	answer atomic.Pointer[observerAnswer]
	// expiredQuery is the number of the last query whose answer is too old.
	expiredQuery atomic.Uint64
	// isRequested means that the replica has requested a later one. Only the group's worker uses it.
	isRequested bool
}

type observerAnswer struct {
	// latest includes the answers to earlier queries.
	latest      storageapi.CommittedEntry
	queryNumber uint64
}

// getValidAnswer returns nil if the replica needs another query.
func (o *observerState) getValidAnswer() *observerAnswer {
	if answer := o.answer.Load(); answer != nil && answer.queryNumber > o.expiredQuery.Load() {
		return answer
	}
	return nil
}

// observerQueue runs one query of a server at a time.
type observerQueue struct {
	startedCount atomic.Uint64

	mutex      sync.Mutex
	requesters []*replica
	isRunning  bool
}

// addRequester reports whether the caller must start runObserverQueries.
func (q *observerQueue) addRequester(r *replica) (wasIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasIdle = !q.isRunning
	q.requesters, q.isRunning = append(q.requesters, r), true
	return wasIdle
}

// takeRequesters returns those without a valid answer. If there are none, the queue becomes idle.
func (q *observerQueue) takeRequesters() []*replica {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requesters := slices.DeleteFunc(q.requesters, func(r *replica) bool { return r.observer.getValidAnswer() != nil })
	q.requesters, q.isRunning = nil, len(requesters) > 0
	return requesters
}

// GetObservedEntry implements statemachine.ObservedMachine.
func (r *replica) GetObservedEntry() (term, index uint64, isKnown bool) {
	s := r.server
	if s.config.Observers == nil || s.config.Endpoint.GetClusterVersion() < wire.ClusterVersion5 {
		return 0, 0, true
	}
	if answer := r.observer.getValidAnswer(); answer != nil {
		return answer.latest.Term, answer.latest.Index, true
	}
	if !r.observer.isRequested && s.observerQueue.addRequester(r) {
		go s.runObserverQueries()
	}
	r.observer.isRequested = true
	return 0, 0, false
}

// ExpireObservedEntry implements statemachine.ObservationExpirer.
func (r *replica) ExpireObservedEntry() {
	r.observer.expiredQuery.Store(r.server.observerQueue.startedCount.Load())
	r.observer.isRequested = false
}

// IsNodeRemoved implements statemachine.ObservedMachine.
func (r *replica) IsNodeRemoved(node wire.NodeID) bool {
	return r.server.config.Endpoint.IsDenied(node)
}

func (s *Server) runObserverQueries() {
	for requesters := s.observerQueue.takeRequesters(); len(requesters) > 0; requesters = s.observerQueue.takeRequesters() {
		s.queryObservers(requesters)
	}
}

// queryObservers asks the observers about requesters and every other replica, since the replicas of a node usually
// restart together.
func (s *Server) queryObservers(requesters []*replica) {
	queryNumber := s.observerQueue.startedCount.Add(1)
	replicas := make(map[*replica]bool)
	var partitions []wire.PartitionID
	for _, r := range append(s.listRunningReplicas(), requesters...) {
		if !replicas[r] {
			replicas[r], partitions = true, append(partitions, r.partition.ID())
		}
	}
	entries := s.config.Observers.CollectObservedEntries(s.ctx, partitions)
	for r := range replicas {
		if r.ctx.Err() != nil {
			continue
		}
		observed := entries[r.partition.ID()]
		if previous := r.observer.answer.Load(); previous != nil {
			observed = append(slices.Clip(observed), previous.latest)
		}
		latest := storageapi.CommittedEntry{Incarnation: cmp.Or(r.partition.GetGroupState().IncarnationOrder, r.observer.assignedIncarnation)}
		for _, entry := range observed {
			if entry.Incarnation == latest.Incarnation && latest.IsBefore(entry) {
				latest = entry
			}
		}
		r.observer.answer.Store(&observerAnswer{latest: latest, queryNumber: queryNumber})
	}
}

// GetAppliedEntry returns the last entry that the local replica of partition has applied since its start, or zero.
func (s *Server) GetAppliedEntry(partition wire.PartitionID) storageapi.CommittedEntry {
	if r := s.getReplica(partition); r != nil {
		return *cmp.Or(r.observer.applied.Load(), &storageapi.CommittedEntry{})
	}
	return storageapi.CommittedEntry{}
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
