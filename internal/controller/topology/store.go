package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// These limits bound the records of a node that loses its disk again and again.
const (
	maxRetiredStoreCount = 4
	maxLostReplicaCount  = 32
)

// Store is one generation of a storage node's data.
type Store struct {
	ID placement.StoreID `json:"id"`
	// Watermark is the highest position that the store is known to have reached.
	Watermark wal.Position `json:"witnessed"`
}

// Watermark is the position in a node's latest heartbeat.
type Watermark struct {
	Node     wire.NodeID  `json:"node"`
	Session  uint64       `json:"session"`
	Position wal.Position `json:"position"`
}

// IsWatermarkNew reports whether watermark advances the record of its node.
func (r *Records) IsWatermarkNew(watermark Watermark) bool {
	node := r.Nodes[watermark.Node]
	return node.Store.ID != 0 && node.Session == watermark.Session && node.Store.Watermark.IsBehind(watermark.Position)
}

func (s *State) recordWatermarks(watermarks []Watermark) {
	for _, watermark := range watermarks {
		if s.IsWatermarkNew(watermark) {
			node := s.Nodes[watermark.Node]
			node.Store.Watermark = watermark.Position
			s.Nodes[watermark.Node] = node
		}
	}
}

// IsRejoined reports whether no group can need one of node's earlier stores.
func (s *State) IsRejoined(node wire.NodeID) bool {
	return s.unplacedCount == 0 && !s.hasGaps && s.lostCounts[node] == 0
}

// IsReleased reports whether node has registered before, and no group can need any
// of its stores.
func (s *State) IsReleased(node wire.NodeID) bool {
	return s.Nodes[node].Store.ID != 0 && s.IsRejoined(node) && len(s.partitionsByNode[node]) == 0
}

func (s *State) registerStore(registration *placement.Registration, acceptsUnseenStore bool) error {
	id := registration.Node.ID()
	if err := s.CheckJoin(registration.Node); err != nil || s.Nodes[id].Session == registration.Session {
		return err
	}
	if err := s.checkStore(s.Nodes[id], registration, acceptsUnseenStore); err != nil {
		return err
	}
	if err := s.admitNode(registration.Node); err != nil {
		return err
	}
	node := s.Nodes[id]
	if node.Store.ID != registration.Store {
		s.IsRebuilt = s.IsRebuilt || (node.Store.ID == 0 && len(registration.Replicas) > 0)
		node.RetiredStores = retireStore(node, registration.Store)
		s.replaceReplicas(id, registration.Replicas)
	}
	node.Session, node.Store = registration.Session, Store{ID: registration.Store, Watermark: registration.Position}
	s.Nodes[id] = node
	return nil
}

// checkStore returns why the replicas in a registering store must not run.
func (s *State) checkStore(node Node, registration *placement.Registration, acceptsUnseenStore bool) error {
	for _, store := range append([]Store{node.Store}, node.RetiredStores...) {
		if store.ID != registration.Store {
			continue
		}
		if registration.Position.IsBehind(store.Watermark) {
			return fmt.Errorf("log position %+v is behind watermark %+v: %w", registration.Position, store.Watermark, wire.ErrStale)
		}
		return nil
	}
	switch {
	case len(registration.Replicas) == 0:
		return nil
	case acceptsUnseenStore && s.IsRebuilt && len(node.RetiredStores) < maxRetiredStoreCount:
		return nil // No store has been forgotten, so this one has not run since the records were lost.
	case node.Store.ID != 0:
		return fmt.Errorf("store %016x has no watermark: %w", registration.Store, wire.ErrStale)
	case !s.IsRebuilt && s.unplacedCount < len(s.Partitions):
		return fmt.Errorf("the store holds %d replicas that this cluster never placed; check the data directory: %w",
			len(registration.Replicas), wire.ErrConflict)
	}
	return nil
}

// retireStore returns the retired stores of node once current takes over. The
// stores with the longest logs are kept.
func retireStore(node Node, current placement.StoreID) []Store {
	retired := slices.DeleteFunc(append([]Store{node.Store}, node.RetiredStores...), func(store Store) bool {
		return store.ID == 0 || store.ID == current
	})
	slices.SortStableFunc(retired, func(a, b Store) int { return cmp.Compare(b.Watermark.Sequence, a.Watermark.Sequence) })
	return retired[:min(len(retired), maxRetiredStoreCount)]
}

// replaceReplicas updates every partition of a node that has changed to a store
// which holds the given replicas. The node reports those of unknown partitions later.
func (s *State) replaceReplicas(node wire.NodeID, stored map[wire.PartitionID]wire.ReplicaID) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(s.partitionsByNode[node])), maps.Keys(stored))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		partition, usable := s.GetPartition(id), stored[id]
		if partition == nil || partition.FindReplica(node) == usable {
			continue
		}
		if partition.IsPlaced() && !slices.Contains(partition.Lost, usable) {
			usable = 0
		}
		if usable != 0 || partition.FindReplica(node) != 0 {
			s.updatePartition(id, func(next *Partition) { next.replaceReplica(node, usable) })
		}
	}
}

// replaceReplica marks the replica that node ran as lost. The node continues with
// stored, or if that is zero and it belongs to the target, with a new replica.
func (p *Partition) replaceReplica(node wire.NodeID, stored wire.ReplicaID) {
	targetNodes := listNodes(p.Target)
	if running := p.FindReplica(node); running != 0 && (len(p.Lost) < maxLostReplicaCount || slices.Contains(p.Voters, running)) {
		p.Lost = append(p.Lost, running)
	}
	isOnNode := func(replica wire.ReplicaID) bool { return replica.Node() == node }
	p.Target, p.Outgoing = slices.DeleteFunc(p.Target, isOnNode), slices.DeleteFunc(p.Outgoing, isOnNode)
	if stored != 0 {
		p.Outgoing = append(p.Outgoing, stored)
		p.Lost = slices.DeleteFunc(p.Lost, func(replica wire.ReplicaID) bool { return replica == stored })
	}
	p.IsChanging = true
	if len(targetNodes) > 0 {
		p.changeTarget(p.resolveTarget(targetNodes))
	}
}
