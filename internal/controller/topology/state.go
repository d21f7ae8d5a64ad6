package topology

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ReplicaCount is the number of replicas of a partition, given enough nodes.
const ReplicaCount = 3

// Node is the record of an admitted node.
type Node struct {
	placement.Node
	IsDraining bool `json:"draining,omitempty"`
	IsRemoved  bool `json:"removed,omitempty"`
	// ModifiedIndex is the log index of the last change that watchers can see.
	ModifiedIndex uint64 `json:"modified"`
	// Session and Store are zero until a storage node registers.
	Session uint64 `json:"session,omitempty"`
	Store   Store  `json:"store,omitzero"`
	// RetiredStores may return: the node may have started on the wrong mount.
	RetiredStores []Store `json:"retired_stores,omitempty"`
	// Returned lists the returned replicas that the node keeps.
	Returned []placement.ReturnedReplica `json:"returned,omitempty"`
	// KeptCopyCount is as in placement.Heartbeat. It is zero below wire.ClusterVersion4.
	KeptCopyCount int `json:"kept_copy_count,omitempty"`
}

// CanHoldReplicas reports whether partitions may be placed on the node.
func (n Node) CanHoldReplicas() bool { return n.Store.ID != 0 && !n.IsDraining && !n.IsRemoved }

// Records is the durable part of a State. A record is replaced, never modified,
// so a Clone stays valid while the State changes.
type Records struct {
	Version placement.Version `json:"version"`
	// ClusterVersion is zero until it is first raised.
	ClusterVersion wire.ClusterVersion `json:"cluster_version,omitempty"`
	// IsRebuilt means that partitions existed before these records did.
	IsRebuilt bool                 `json:"rebuilt,omitempty"`
	Nodes     map[wire.NodeID]Node `json:"nodes"`
	// Partitions is sorted by ID, and IDs may be skipped.
	Partitions []*Partition `json:"partitions"`
	// RecordNodeCount is how many storage nodes hold partitions, if there are that many.
	// It may also be AllRecordNodes or UnknownRecordNodes.
	RecordNodeCount int `json:"record_node_count,omitempty"`
	// NextPartition is above every ID that was given to the child of a split.
	NextPartition wire.PartitionID `json:"next_partition,omitempty"`
}

// Clone returns a copy that later changes do not affect.
func (r *Records) Clone() *Records {
	clone := *r
	clone.Nodes, clone.Partitions = maps.Clone(r.Nodes), slices.Clone(r.Partitions)
	return &clone
}

// FindNode returns the record of the node called name.
func (r *Records) FindNode(name string) (Node, error) {
	node := r.Nodes[wire.NewNodeID(name)]
	if node.Name != name || name == "" {
		return Node{}, fmt.Errorf("node %q: %w", name, wire.ErrNotFound)
	}
	return node, nil
}

// ListRemovedNodes returns the descriptions of the nodes that are locked out.
func (r *Records) ListRemovedNodes() (removed []placement.Node) {
	for _, node := range r.Nodes {
		if node.IsRemoved {
			removed = append(removed, node.Node)
		}
	}
	return removed
}

// CountUsableNodes returns the number of nodes that can hold replicas.
func (r *Records) CountUsableNodes() int {
	count := 0
	for _, node := range r.Nodes {
		if node.CanHoldReplicas() {
			count++
		}
	}
	return count
}

// State is Records plus the indexes that keep the cost of a node's heartbeat
// independent of the cluster's size. It is not safe for concurrent use.
type State struct {
	Records
	// logIndex is the index of the command that is being applied.
	logIndex         uint64
	partitionsByNode map[wire.NodeID]map[wire.PartitionID]struct{}
	lostCounts       map[wire.NodeID]int
	unplacedCount    int
	// hasGaps means that the records were rebuilt and lack the child of some split.
	hasGaps bool
	// viewIndexes holds the last change to each storage node's partitions or
	// peers, and sharedViewIndex the last change that concerns every node.
	viewIndexes     map[wire.NodeID]uint64
	sharedViewIndex uint64
}

// NewState returns the state of a cluster without nodes.
func NewState(partitionCount int) *State {
	records := &Records{Nodes: map[wire.NodeID]Node{}, Partitions: make([]*Partition, partitionCount)}
	for index := range records.Partitions {
		records.Partitions[index] = &Partition{Assignment: placement.Assignment{Partition: wire.PartitionID(index)}}
	}
	return RestoreState(records, partitionCount)
}

// RestoreState returns a state that owns records.
func RestoreState(records *Records, initialPartitionCount int) *State {
	state := &State{
		Records:          *records,
		partitionsByNode: map[wire.NodeID]map[wire.PartitionID]struct{}{},
		lostCounts:       map[wire.NodeID]int{},
		viewIndexes:      map[wire.NodeID]uint64{},
		sharedViewIndex:  records.Version.Index,
	}
	for _, partition := range records.Partitions {
		partition.SetInitialRange(initialPartitionCount)
		state.indexPartition(partition, 1)
	}
	state.hasGaps = len(records.ListGaps()) > 0
	return state
}

// ListStorageNodes returns the storage nodes that are admitted or hold a replica.
func (s *State) ListStorageNodes() []wire.NodeID {
	nodes := slices.AppendSeq(make([]wire.NodeID, 0, len(s.Nodes)), maps.Keys(s.partitionsByNode))
	for id, node := range s.Nodes {
		if node.Role == wire.RoleStorage && s.partitionsByNode[id] == nil {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// indexPartition adds a record to the indexes if delta is 1, and removes it if
// delta is -1.
func (s *State) indexPartition(partition *Partition, delta int) {
	if !partition.IsPlaced() {
		s.unplacedCount += delta
	}
	for _, replica := range partition.Lost {
		s.lostCounts[replica.Node()] += delta
	}
	for _, replica := range slices.Concat(partition.Target, partition.Outgoing, partition.Lost) {
		node := replica.Node()
		s.viewIndexes[node] = s.logIndex
		if delta < 0 {
			delete(s.partitionsByNode[node], partition.Partition)
			continue
		}
		if s.partitionsByNode[node] == nil {
			s.partitionsByNode[node] = map[wire.PartitionID]struct{}{}
		}
		s.partitionsByNode[node][partition.Partition] = struct{}{}
	}
}

// updatePartition replaces a partition's record with a modified copy.
func (s *State) updatePartition(id wire.PartitionID, modify func(*Partition)) {
	next := s.GetPartition(id).clone()
	modify(next)
	next.ModifiedIndex, s.Version.Index = s.logIndex, s.logIndex
	index, _ := s.findPartitionIndex(id)
	s.indexPartition(s.Partitions[index], -1)
	s.indexPartition(next, 1)
	s.Partitions[index] = next
}

// publishNode stores a node whose description or removal watchers must learn.
func (s *State) publishNode(node Node) {
	node.ModifiedIndex, s.Version.Index = s.logIndex, s.logIndex
	s.Nodes[node.ID()] = node
	if node.Role == wire.RoleKey || node.IsRemoved {
		s.sharedViewIndex = s.logIndex
	}
	for id := range s.partitionsByNode[node.ID()] {
		for replica := range s.GetPartition(id).Replicas() {
			s.viewIndexes[replica.Node()] = s.logIndex
		}
	}
}
