package partition

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// WitnessQuery is storageclient.WitnessQuery.
type WitnessQuery interface {
	CollectWitnessedEntries(ctx context.Context, partitions []wire.PartitionID) map[wire.PartitionID][]storageapi.CommittedEntry
}

// witnessState is what a replica exchanges with the gateways, which witness committed entries.
type witnessState struct {
	// applied is the last entry that the replica has applied since its start.
	applied atomic.Pointer[storageapi.CommittedEntry]
	// request starts one query. isQueried means that a query, which another replica may have started, covers the replica.
	request   sync.Once
	isQueried atomic.Bool
	// witnessed is nil until that query has ended.
	witnessed atomic.Pointer[storageapi.CommittedEntry]
}

// GetWitnessedEntry implements multiraft.Witness.
func (r *replica) GetWitnessedEntry() (term, index uint64, isKnown bool) {
	s := r.server
	if s.config.Witnesses == nil || s.config.Endpoint.GetClusterVersion() < wire.ClusterVersion5 {
		return 0, 0, true
	}
	if witnessed := r.witness.witnessed.Load(); witnessed != nil {
		return witnessed.Term, witnessed.Index, true
	}
	r.witness.request.Do(func() { go s.queryWitnesses(r) })
	return 0, 0, false
}

// IsNodeRemoved implements multiraft.Witness.
func (r *replica) IsNodeRemoved(node wire.NodeID) bool {
	return r.server.config.Endpoint.IsDenied(node)
}

// queryWitnesses asks the gateways about requester and every other replica that no query covers yet, since
// the replicas of a node usually restart together.
func (s *Server) queryWitnesses(requester *replica) {
	var replicas []*replica
	var partitions []wire.PartitionID
	for _, r := range append(s.listRunningReplicas(), requester) {
		if !r.witness.isQueried.Swap(true) {
			replicas, partitions = append(replicas, r), append(partitions, r.partition.ID())
		}
	}
	if len(replicas) == 0 {
		return
	}
	entries := s.config.Witnesses.CollectWitnessedEntries(s.ctx, partitions)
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
		r.witness.witnessed.Store(&latest)
	}
}

// appendReplyPrefix starts a leader's reply to a caller of role.
func (r *replica) appendReplyPrefix(reply []byte, role wire.Role) []byte {
	applied := r.witness.applied.Load()
	if role != wire.RoleGateway || applied == nil || r.server.config.Endpoint.GetClusterVersion() < wire.ClusterVersion5 {
		return reply
	}
	return applied.AppendReplyPrefix(reply)
}

// serveCheckWitnessedEntry serves storageapi.MethodCheckWitnessedEntry.
func (r *replica) serveCheckWitnessedEntry(request *wire.Decoder, reply []byte) ([]byte, error) {
	witnessed := storageapi.DecodeCommittedEntry(request)
	if err := request.Finish(); err != nil {
		return reply, err
	}
	// A replica that has restarted since its reply may be behind the entry.
	if applied := r.witness.applied.Load(); applied == nil || applied.Incarnation != witnessed.Incarnation || applied.Term <= witnessed.Term {
		return reply, fmt.Errorf("partition %d has applied no entry after term %d: %w", r.partition.ID(), witnessed.Term, wire.ErrNotLeader)
	}
	isExcluded, err := r.group.ExcludesEntry(r.ctx, witnessed.Term, witnessed.Index)
	return wire.AppendBool(reply, isExcluded), err
}
