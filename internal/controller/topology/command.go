package topology

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Command is one change of a State. Watermarks are applied first, and then the
// one other field that is set. A command that fails changes nothing else.
type Command struct {
	Watermarks   []Watermark                  `json:"witnesses,omitempty"`
	Initialize   *Initialization              `json:"initialize,omitempty"`
	RaiseVersion wire.ClusterVersion          `json:"raise_version,omitempty"`
	Admit        *placement.Node              `json:"admit,omitempty"`
	Register     *placement.Registration      `json:"register,omitempty"`
	Drain        *Drain                       `json:"drain,omitempty"`
	Remove       string                       `json:"remove,omitempty"`
	Create       *Creation                    `json:"create,omitempty"`
	Moves        []Move                       `json:"moves,omitempty"`
	Memberships  []placement.MembershipReport `json:"memberships,omitempty"`
	// The fields below need wire.ClusterVersion2.
	Splits          []SplitRequest           `json:"splits,omitempty"`
	Replicas        *placement.ReplicaReport `json:"replicas,omitempty"`
	RecordNodeCount int                      `json:"record_node_count,omitempty"`
	FillGaps        bool                     `json:"fill_gaps,omitempty"`
	Recover         *Recovery                `json:"recover,omitempty"`
	// FinishRecovery lets recovered partitions serve users, by RecoveredReplica.
	FinishRecovery map[wire.PartitionID]wire.ReplicaID `json:"finish_recovery,omitempty"`
	// Returned needs wire.ClusterVersion3.
	Returned *ReturnedReport `json:"returned,omitempty"`
	// AcceptsUnseenStore modifies Register: rebuilt records accept a store from before their
	// loss even after another store of the node. It needs wire.ClusterVersion4.
	AcceptsUnseenStore bool `json:"accepts_unseen_store,omitempty"`
	// MinNewPartition modifies Splits and FillGaps: they allocate no lower ID. It needs wire.ClusterVersion4.
	MinNewPartition wire.PartitionID `json:"min_new_partition,omitempty"`
	// UnregisteredNode modifies Remove: it describes the node if the records lack it. It needs wire.ClusterVersion4.
	UnregisteredNode *placement.Node `json:"unregistered_node,omitempty"`
	// KeyIncarnation modifies Memberships: an adopted group gets at least its getMinVersion. It needs wire.ClusterVersion4.
	KeyIncarnation uint64 `json:"key_incarnation,omitempty"`
}

// Initialization is the first command. Later ones are ignored.
type Initialization struct {
	HistoryID       uint64 `json:"epoch"`
	IsRebuilt       bool   `json:"rebuilt"`
	RecordNodeCount int    `json:"record_node_count,omitempty"`
	// RemovedNodes were removed before the state was lost.
	RemovedNodes []placement.Node `json:"removed_nodes,omitempty"`
}

// Drain starts or cancels the draining of a storage node.
type Drain struct {
	Name       string `json:"name"`
	IsDraining bool   `json:"draining"`
}

// Move gives a partition other nodes or another preferred leader.
type Move struct {
	Partition wire.PartitionID `json:"id"`
	// BaseIndex is the ModifiedIndex that the planner saw. The move is dropped if
	// the partition has changed since.
	BaseIndex uint64        `json:"base,omitempty"`
	Nodes     []wire.NodeID `json:"nodes"`
	Leader    wire.NodeID   `json:"leader"`
}

// Creation starts an empty Raft group for each of Partitions.
type Creation struct {
	// Incarnation is zero unless a restore replaces lost groups.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// OriginIndex is the least placement.Assignment.OriginIndex of the groups. It needs wire.ClusterVersion4.
	OriginIndex uint64 `json:"origin_index,omitempty"`
	Partitions  []Move `json:"partitions"`
	// GraceEnd is as in placement.Assignment. It needs wire.ClusterVersion6.
	GraceEnd int64 `json:"grace_end,omitempty"`
	// RecordsReplacedOrder sets Partition.ReplacedOrder. It needs wire.ClusterVersion5.
	RecordsReplacedOrder bool `json:"records_replaced_order,omitempty"`
}

// Apply applies the command at logIndex.
func (s *State) Apply(logIndex uint64, command *Command) error {
	s.logIndex = logIndex
	s.recordWatermarks(command.Watermarks)
	s.NextPartition = max(s.NextPartition, command.MinNewPartition)
	switch {
	case command.Initialize != nil && s.Version.HistoryID == 0:
		s.Version = placement.Version{HistoryID: command.Initialize.HistoryID, Index: logIndex}
		s.IsRebuilt, s.RecordNodeCount = command.Initialize.IsRebuilt, command.Initialize.RecordNodeCount
		for _, description := range command.Initialize.RemovedNodes {
			s.publishNode(Node{Node: description, IsRemoved: true})
		}
	case command.RaiseVersion > s.ClusterVersion:
		s.ClusterVersion, s.Version.Index, s.sharedViewIndex = command.RaiseVersion, logIndex, logIndex
	case command.Admit != nil:
		return s.admitNode(*command.Admit)
	case command.Register != nil:
		return s.registerStore(command.Register, command.AcceptsUnseenStore)
	case command.Drain != nil:
		return s.drainNode(*command.Drain)
	case command.Remove != "":
		return s.removeNode(command.Remove, command.UnregisteredNode)
	case command.Create != nil:
		s.createPartitions(command.Create)
		s.markReturnedRanges()
	case command.Returned != nil:
		s.recordReturned(command.Returned)
	case command.Replicas != nil:
		return s.recordReplicas(command.Replicas)
	case command.RecordNodeCount > 0:
		s.RecordNodeCount, s.Version.Index = command.RecordNodeCount, logIndex
	case command.FillGaps:
		s.fillGaps()
	case command.Recover != nil:
		return s.recoverPartitions(command.Recover)
	}
	s.beginSplits(command.Splits)
	s.finishRecoveries(command.FinishRecovery)
	for _, move := range command.Moves {
		if s.GetPartition(move.Partition).ModifiedIndex == move.BaseIndex {
			s.updatePartition(move.Partition, func(partition *Partition) { partition.applyMove(move) })
		}
	}
	for _, report := range command.Memberships {
		if s.isGroupStateUseful(report) {
			s.updatePartition(report.Partition, func(partition *Partition) { partition.SetGroupState(report.Group) })
		}
		if s.isMembershipUseful(report) {
			s.learnDescriptor(report.Partition, report.Descriptor)
			s.updatePartition(report.Partition, func(partition *Partition) { s.applyReport(partition, report, command.KeyIncarnation) })
		}
	}
	return nil
}

// FinishRestore lets the partitions that a restore re-created below wire.ClusterVersion3 serve users.
func (s *State) FinishRestore(logIndex uint64) {
	s.logIndex = logIndex
	for _, partition := range s.Partitions {
		if partition.IsRestoring && partition.RecoveredReplica == 0 {
			s.updatePartition(partition.Partition, func(next *Partition) { next.IsRestoring = false })
		}
	}
}

// CheckJoin returns why description may not be admitted, or nil.
func (r *Records) CheckJoin(description placement.Node) error {
	node, exists := r.Nodes[description.ID()]
	switch {
	case !exists:
		return nil
	case node.IsRemoved:
		return fmt.Errorf("node %q was removed from the cluster; join under another name: %w", description.Name, wire.ErrDenied)
	case node.Name != description.Name || node.Role != description.Role:
		return fmt.Errorf("the ID of %s node %q belongs to %s node %q; choose another name: %w",
			description.Role, description.Name, node.Role, node.Name, wire.ErrConflict)
	}
	return nil
}

func (s *State) admitNode(description placement.Node) error {
	if err := s.CheckJoin(description); err != nil {
		return err
	}
	if node := s.Nodes[description.ID()]; node.Node != description {
		node.Node = description
		s.publishNode(node)
	}
	return nil
}

func (s *State) drainNode(drain Drain) error {
	node, err := s.FindNode(drain.Name)
	if err != nil {
		return err
	}
	if node.Role != wire.RoleStorage || node.IsRemoved {
		return fmt.Errorf("node %q is not a current storage node: %w", node.Name, wire.ErrInvalid)
	}
	if remaining := s.CountUsableNodes() - 1; drain.IsDraining && node.CanHoldReplicas() && remaining < ReplicaCount {
		return fmt.Errorf("draining %q would leave %d storage nodes for %d replicas; add a node first: %w",
			node.Name, remaining, ReplicaCount, wire.ErrConflict)
	}
	if node.IsDraining != drain.IsDraining {
		node.IsDraining = drain.IsDraining
		s.publishNode(node)
	}
	return nil
}

// FindRemovableNode is FindNode, but also finds a storage node that a rebuilt state knows only as a voter.
func (s *State) FindRemovableNode(name string) (Node, error) {
	node, err := s.FindNode(name)
	if err != nil && len(s.partitionsByNode[wire.NewNodeID(name)]) > 0 {
		return Node{Node: placement.Node{Name: name, Role: wire.RoleStorage}}, nil
	}
	return node, err
}

func (s *State) removeNode(name string, unregistered *placement.Node) error {
	node, err := s.FindRemovableNode(name)
	if _, exists := s.Nodes[wire.NewNodeID(name)]; !exists && unregistered != nil {
		node, err = Node{Node: *unregistered}, nil
	}
	if err == nil && !node.IsRemoved {
		node.IsRemoved, node.Returned = true, nil
		s.publishNode(node)
		s.markReturnedRanges()
	}
	return err
}

func (s *State) createPartitions(creation *Creation) {
	if s.IsRebuilt && creation.Incarnation == 0 {
		return
	}
	for _, move := range creation.Partitions {
		if s.GetPartition(move.Partition).ModifiedIndex == move.BaseIndex {
			s.updatePartition(move.Partition, func(partition *Partition) { partition.create(move, creation, s.logIndex) })
		}
	}
}
