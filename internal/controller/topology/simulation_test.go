package topology

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// simulatedGroup is the truth about a Raft group. Its log holds only splits.
type simulatedGroup struct {
	placement.Descriptor
	voters []wire.ReplicaID
	splits []simulatedSplit
}

type simulatedSplit struct {
	placement.Split
	voters []wire.ReplicaID
}

// simulatedReplica is empty while hasRange is false.
type simulatedReplica struct {
	placement.StoredReplica
	hasRange     bool
	appliedCount int
}

// simulatedNode follows the rules of package agent.
type simulatedNode struct {
	description placement.Node
	store       placement.StoreID
	session     uint64
	replicas    map[wire.PartitionID]*simulatedReplica
	reported    map[wire.PartitionID]placement.StoredReplica
	assignments []placement.Assignment
}

// simulation runs the controller's state against nodes that apply splits and report
// them at any pace, lose their disks, and outlive the controller.
type simulation struct {
	*testCluster
	random *rand.Rand
	groups map[wire.PartitionID]*simulatedGroup
	nodes  []*simulatedNode
}

const simulatedPartitionCount = 2

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{testCluster: newPlacedCluster(t, 5, 1, simulatedPartitionCount), random: rand.New(rand.NewPCG(seed, 0)), groups: map[wire.PartitionID]*simulatedGroup{}}
	for index := range len(s.Nodes) {
		record := s.Nodes[getNodeID(index)]
		s.nodes = append(s.nodes, &simulatedNode{description: record.Node, store: record.Store.ID, replicas: map[wire.PartitionID]*simulatedReplica{}})
	}
	for _, partition := range s.Partitions {
		s.groups[partition.Partition] = &simulatedGroup{Descriptor: partition.Descriptor, voters: partition.Target}
		for _, voter := range partition.Target {
			stored := placement.StoredReplica{Partition: partition.Partition, Replica: voter, Descriptor: partition.Descriptor}
			s.findNode(voter).replicas[partition.Partition] = &simulatedReplica{StoredReplica: stored, hasRange: true}
		}
	}
	return s
}

func (s *simulation) findNode(replica wire.ReplicaID) *simulatedNode {
	return s.nodes[slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.description.ID() == replica.Node() })]
}

func (n *simulatedNode) listReplicas() []*simulatedReplica {
	return slices.SortedFunc(maps.Values(n.replicas), func(a, b *simulatedReplica) int {
		return cmp.Or(a.Range.Start.Compare(b.Range.Start), cmp.Compare(a.Partition, b.Partition))
	})
}

func (n *simulatedNode) listUnreported() (unreported []placement.StoredReplica) {
	for _, replica := range n.listReplicas() {
		if replica.Generation > 0 && n.reported[replica.Partition] != replica.StoredReplica {
			unreported = append(unreported, replica.StoredReplica)
		}
	}
	return unreported
}

// countCurrentVoters counts the voters of a group that have applied its whole log.
func (s *simulation) countCurrentVoters(id wire.PartitionID) (count int) {
	for _, voter := range s.groups[id].voters {
		if replica := s.findNode(voter).replicas[id]; replica != nil && replica.Replica == voter && replica.hasRange && replica.appliedCount == len(s.groups[id].splits) {
			count++
		}
	}
	return count
}

// catchUp applies one split of a replica, or gives it a snapshot.
func (s *simulation) catchUp(node *simulatedNode, replica *simulatedReplica) {
	group := s.groups[replica.Partition]
	switch {
	case replica.hasRange && replica.appliedCount < len(group.splits):
		split := group.splits[replica.appliedCount]
		replica.appliedCount++
		replica.Range.End, replica.Generation = split.Range.Start, replica.Generation+1
		// A voter outside the majority that committed the split may skip it by a snapshot.
		if child := node.replicas[split.Child]; (child == nil || child.Replica == replica.Replica) && (s.countCurrentVoters(split.Child) < 2 || s.random.IntN(2) == 0) {
			stored := placement.StoredReplica{Partition: split.Child, Replica: replica.Replica, Descriptor: placement.Descriptor{Range: split.Range, Generation: replica.Generation}}
			node.replicas[split.Child] = &simulatedReplica{StoredReplica: stored, hasRange: true}
		}
	case !replica.hasRange && s.countCurrentVoters(replica.Partition) > 0:
		if !slices.ContainsFunc(node.listReplicas(), func(other *simulatedReplica) bool { return other.hasRange && other.Range.Overlaps(group.Range) }) {
			replica.Descriptor, replica.hasRange, replica.appliedCount = group.Descriptor, true, len(group.splits)
		}
	}
}

// synchronize registers, reports and fetches the map, and applies it after some local progress.
func (s *simulation) synchronize(node *simulatedNode) {
	id := node.description.ID()
	if node.session == 0 || s.Nodes[id].Session != node.session {
		node.session, node.reported = s.random.Uint64()|1, map[wire.PartitionID]placement.StoredReplica{}
		registration := &placement.Registration{Node: node.description, Store: node.store, Session: node.session, Replicas: map[wire.PartitionID]wire.ReplicaID{}}
		for partition, replica := range node.replicas {
			registration.Replicas[partition] = replica.Replica
		}
		if s.mustApply(Command{Register: registration}); s.random.IntN(2) == 0 {
			node.assignments = nil
			return
		}
	}
	unreported := node.listUnreported()
	s.mustApply(Command{Replicas: &placement.ReplicaReport{Node: id, Session: node.session, Replicas: unreported}})
	for _, stored := range unreported {
		node.reported[stored.Partition] = stored
	}
	node.assignments = s.BuildUpdate(id, wire.RoleStorage, placement.Version{}).Assignments
	slices.SortFunc(node.assignments, func(a, b placement.Assignment) int { return cmp.Compare(a.Partition, b.Partition) })
	s.advanceNode(node)
	s.applyMap(node)
}

func (s *simulation) applyMap(node *simulatedNode) {
	assigned := map[wire.PartitionID]wire.ReplicaID{}
	for _, assignment := range node.assignments {
		if assigned[assignment.Partition] = assignment.FindReplica(node.description.ID()); assignment.Split != nil {
			assigned[assignment.Split.Child] = assigned[assignment.Partition]
		}
	}
	unreported := node.listUnreported()
	for _, replica := range node.listReplicas() {
		if assigned[replica.Partition] == replica.Replica || slices.Contains(unreported, replica.StoredReplica) {
			continue
		}
		if replica.hasRange && slices.Contains(s.groups[replica.Partition].voters, replica.Replica) {
			s.t.Fatalf("voter %s of partition %d is deleted; record = %+v", replica.Replica, replica.Partition, s.GetPartition(replica.Partition))
		}
		delete(node.replicas, replica.Partition)
	}
	for _, assignment := range node.assignments {
		if id := assignment.Partition; assigned[id] != 0 && node.replicas[id] == nil {
			node.replicas[id] = &simulatedReplica{StoredReplica: placement.StoredReplica{Partition: id, Replica: assigned[id]}}
		}
	}
}

func (s *simulation) advanceNode(node *simulatedNode) {
	for _, replica := range node.listReplicas() {
		if s.random.IntN(3) == 0 {
			s.catchUp(node, replica)
		}
	}
}

// lead has node act on its last map, which may be old, for the groups that it could lead.
func (s *simulation) lead(node *simulatedNode) {
	for _, assignment := range node.assignments {
		id := assignment.Partition
		group, replica := s.groups[id], node.replicas[id]
		if replica == nil || !replica.hasRange || !slices.Contains(group.voters, replica.Replica) || replica.appliedCount < len(group.splits) ||
			s.countCurrentVoters(id) <= len(group.voters)/2 || s.random.IntN(2) == 0 {
			continue
		}
		if split := assignment.Split; split != nil && assignment.Generation == group.Generation {
			if s.groups[split.Child] != nil {
				s.t.Fatalf("partition ID %d is used twice", split.Child)
			}
			group.Range.End, group.Generation = split.Range.Start, group.Generation+1
			group.splits = append(group.splits, simulatedSplit{Split: *split, voters: group.voters})
			s.groups[split.Child] = &simulatedGroup{Descriptor: placement.Descriptor{Range: split.Range, Generation: group.Generation}, voters: group.voters}
		} else if record := s.GetPartition(id); split == nil && s.Nodes[node.description.ID()].Session == node.session && record.Version == assignment.Version {
			s.changeVoters(group, assignment)
		}
	}
}

func (s *simulation) changeVoters(group *simulatedGroup, assignment placement.Assignment) {
	if previous := group.voters; len(assignment.Target) > 0 {
		if group.voters = assignment.Target; s.countCurrentVoters(assignment.Partition) < len(group.voters) {
			group.voters = previous
			return
		}
	}
	if s.random.IntN(2) == 0 {
		s.mustApply(Command{Memberships: []placement.MembershipReport{{
			Partition: assignment.Partition, Version: assignment.Version, Voters: group.voters, Descriptor: group.Descriptor,
		}}})
	}
}

func (s *simulation) isFullyReplicated() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(s.groups)), func(id wire.PartitionID) bool { return s.countCurrentVoters(id) < ReplicaCount })
}

func (s *simulation) injectEvent() {
	node, partition := s.nodes[s.random.IntN(len(s.nodes))], s.Partitions[s.random.IntN(len(s.Partitions))]
	switch draw := s.random.IntN(20); {
	case draw < 8 && len(s.groups) < 24:
		start, last := binary.BigEndian.Uint64(partition.Range.Start[:]), binary.BigEndian.Uint64(partition.Range.End[:])-1
		request := SplitRequest{Partition: partition.Partition, BaseIndex: partition.ModifiedIndex}
		binary.BigEndian.PutUint64(request.Key[:], start+(last-start)/2)
		s.mustApply(Command{Splits: []SplitRequest{request}})
	case draw < 16 && partition.IsPlaced() && partition.FindReplica(node.description.ID()) == 0 && !partition.IsChanging && s.Nodes[node.description.ID()].Session != 0:
		// A repair does not wait for a pending split.
		nodes := append(listNodes(partition.Target[1:]), node.description.ID())
		s.mustApply(Command{Moves: []Move{{Partition: partition.Partition, BaseIndex: partition.ModifiedIndex, Nodes: nodes, Leader: nodes[0]}}})
	case draw == 16 && s.isFullyReplicated():
		*node = simulatedNode{description: node.description, store: placement.StoreID(s.random.Uint64()), replicas: map[wire.PartitionID]*simulatedReplica{}}
	case draw == 17:
		s.State = NewState(simulatedPartitionCount)
		s.mustApply(Command{Initialize: &Initialization{HistoryID: s.random.Uint64() | 1, IsRebuilt: true}})
	case draw == 18:
		node.session, node.assignments = 0, nil
	}
}

func (s *simulation) runStep() {
	switch node := s.nodes[s.random.IntN(len(s.nodes))]; s.random.IntN(3) {
	case 0:
		s.synchronize(node)
	case 1:
		s.advanceNode(node)
	default:
		s.lead(node)
	}
	partitions := s.ListPartitions()
	for index, partition := range partitions {
		if group := s.groups[partition.Partition]; group == nil || group.Range.Start != partition.Range.Start || !partition.Range.Covers(group.Range) ||
			(index > 0 && partitions[index-1].Range.Overlaps(partition.Range)) {
			s.t.Fatalf("record %+v does not fit group %+v or its neighbour", partition, group)
		}
	}
}

func (s *simulation) hasConverged() bool {
	return len(s.Partitions) == len(s.groups) && s.isFullyReplicated() && !slices.ContainsFunc(s.Partitions, func(partition *Partition) bool {
		group := s.groups[partition.Partition]
		return !partition.CanSplit() || partition.Descriptor != group.Descriptor || !slices.Equal(partition.Target, group.voters)
	})
}

func TestSimulatedSplitsSurviveLostDisksAndControllers(t *testing.T) {
	const eventCount, stepsPerEvent, maxSettlingSteps = 150, 12, 50_000
	splitCount := 0
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t, seed)
			for range eventCount {
				s.injectEvent()
				for range s.random.IntN(2 * stepsPerEvent) {
					s.runStep()
				}
			}
			for step := 0; !s.hasConverged(); step++ {
				if s.runStep(); step == maxSettlingSteps {
					for _, partition := range s.Partitions {
						t.Logf("record %+v, group %+v", partition, s.groups[partition.Partition])
					}
					t.Fatalf("%d records have not converged to %d groups", len(s.Partitions), len(s.groups))
				}
			}
			splitCount += len(s.groups) - simulatedPartitionCount
		})
	}
	if t.Logf("%d splits", splitCount); splitCount < 100 {
		t.Error("the simulation hardly splits")
	}
}
