package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// partitionIDMargin is skipped when the IDs that an earlier controller gave to
// pending splits are unknown. It exceeds MaxPendingSplitCount.
const partitionIDMargin = 1024

// GetMinNewPartition returns an ID above all that the controllers of earlier incarnations of the key
// service have allocated. Such a partition may be lost, and still have left a removed log on a node.
func GetMinNewPartition(keyIncarnation uint64) wire.PartitionID {
	const idsPerIncarnation, maxIncarnation = 1_000_000, 4000
	return wire.PartitionID(min(max(keyIncarnation, 1), maxIncarnation)-1) * idsPerIncarnation
}

// MaxPendingSplitCount bounds the splits that are pending at a time.
const MaxPendingSplitCount = 64

// SplitRequest asks to move the users from Key upward to a new partition.
type SplitRequest struct {
	Partition wire.PartitionID `json:"id"`
	// BaseIndex is as in Move.
	BaseIndex uint64         `json:"base"`
	Key       wire.StorageID `json:"key"`
}

func (r *Records) findPartitionIndex(id wire.PartitionID) (index int, exists bool) {
	if int(id) < len(r.Partitions) && r.Partitions[id].Partition == id {
		return int(id), true
	}
	return slices.BinarySearchFunc(r.Partitions, id, func(partition *Partition, id wire.PartitionID) int {
		return cmp.Compare(partition.Partition, id)
	})
}

// GetPartition returns the record of a partition, or nil.
func (r *Records) GetPartition(id wire.PartitionID) *Partition {
	if index, exists := r.findPartitionIndex(id); exists {
		return r.Partitions[index]
	}
	return nil
}

// ListPartitions returns the records in the order of their ranges, which never overlap.
func (r *Records) ListPartitions() []*Partition {
	return slices.SortedFunc(slices.Values(r.Partitions), func(a, b *Partition) int { return a.Range.Start.Compare(b.Range.Start) })
}

// ListGaps returns the ranges of which rebuilt records have not found the partition.
func (r *Records) ListGaps() []wire.Range {
	ranges := make([]wire.Range, len(r.Partitions))
	for index, partition := range r.Partitions {
		ranges[index] = partition.Range
	}
	return wire.Range{}.ListGaps(ranges)
}

// CountPendingSplits returns the number of splits whose children have no record yet.
func (r *Records) CountPendingSplits() (count int) {
	for _, partition := range r.Partitions {
		if partition.Split != nil {
			count++
		}
	}
	return count
}

// CanSplit reports whether a split of the partition may begin.
func (p *Partition) CanSplit() bool {
	return p.IsPlaced() && !p.IsChanging && !p.IsIncomplete() && p.Split == nil
}

func (s *State) allocatePartitionID() wire.PartitionID {
	id := max(s.NextPartition, s.Partitions[len(s.Partitions)-1].Partition+1)
	if s.IsRebuilt && s.NextPartition == 0 {
		id += partitionIDMargin
	}
	s.NextPartition = id + 1
	return id
}

func (s *State) addPartition(partition *Partition) {
	partition.ModifiedIndex, s.Version.Index = s.logIndex, s.logIndex
	index, _ := s.findPartitionIndex(partition.Partition)
	s.Partitions = slices.Insert(s.Partitions, index, partition)
	s.indexPartition(partition, 1)
}

// beginSplits records the requests that are still possible. A split is never
// withdrawn: it stays pending until a replica reports it, or the group is replaced.
// None begins while a partition is unknown, because its ID would be too.
func (s *State) beginSplits(requests []SplitRequest) {
	for _, request := range requests {
		parent := s.GetPartition(request.Partition)
		if s.unplacedCount > 0 || s.hasGaps || parent.ModifiedIndex != request.BaseIndex || !parent.CanSplit() ||
			!parent.Range.Contains(request.Key) || request.Key == parent.Range.Start || s.CountPendingSplits() >= MaxPendingSplitCount {
			continue
		}
		split := &placement.Split{Child: s.allocatePartitionID(), Range: wire.Range{Start: request.Key, End: parent.Range.End}}
		s.updatePartition(request.Partition, func(next *Partition) { next.Split = split })
	}
}

// finishSplit gives the child a copy of its parent's record. The child's voters are
// those of its parent at the split, so what is unknown about them is the same.
func (s *State) finishSplit(parent *Partition) {
	child := parent.clone()
	child.Assignment = child.DescribeChild()
	s.updatePartition(parent.Partition, func(next *Partition) {
		// A voter that starts late must not create the group with the new range.
		next.Range.End, next.Generation, next.Split, next.InitialVoters = child.Range.Start, child.Generation, nil, nil
	})
	s.addPartition(child)
}

// learnDescriptor records a descriptor of the current incarnation of a partition.
func (s *State) learnDescriptor(id wire.PartitionID, descriptor placement.Descriptor) {
	partition := s.GetPartition(id)
	switch {
	case descriptor.Generation == 0 || descriptor.Range.Start != partition.Range.Start:
	case partition.Split != nil:
		if descriptor.Generation > partition.Generation {
			s.finishSplit(partition)
		}
	case descriptor.Generation > partition.Generation || !descriptor.Range.Covers(partition.Range):
		// Only an earlier controller can have begun a split that the records lack.
		s.updatePartition(id, func(next *Partition) {
			next.Range, next.Generation = next.Range.Intersect(descriptor.Range), max(next.Generation, descriptor.Generation)
		})
		s.hasGaps = len(s.ListGaps()) > 0
	}
}

// isReplicaKnown reports whether replica belongs to the partition's current incarnation.
func (p *Partition) isReplicaKnown(replica wire.ReplicaID) bool {
	return p.FindReplica(replica.Node()) == replica || slices.Contains(p.Lost, replica)
}

func (s *State) recordReplicas(report *placement.ReplicaReport) error {
	if node := s.Nodes[report.Node]; node.Session != report.Session || node.IsRemoved {
		return fmt.Errorf("node %s is not registered with session %016x: %w", report.Node, report.Session, wire.ErrNotFound)
	}
	for _, stored := range report.Replicas {
		if s.GetPartition(stored.Partition) == nil {
			s.discoverPartition(stored)
		}
		partition := s.GetPartition(stored.Partition)
		if partition == nil || (partition.IsPlaced() && !partition.isReplicaKnown(stored.Replica)) {
			continue
		}
		s.learnDescriptor(stored.Partition, stored.Descriptor)
		// A rebuilt controller takes a voter for lost until the split that creates it is reported.
		if partition.FindReplica(report.Node) != stored.Replica {
			s.updatePartition(stored.Partition, func(next *Partition) { next.replaceReplica(report.Node, stored.Replica) })
		}
	}
	return nil
}

// discoverPartition adds the record of a child, unless its users belong to a partition
// that was re-created without it.
func (s *State) discoverPartition(stored placement.StoredReplica) {
	index := slices.IndexFunc(s.Partitions, func(partition *Partition) bool { return partition.Range.Contains(stored.Range.Start) })
	if index >= 0 {
		ancestor := s.Partitions[index]
		if ancestor.Split != nil && ancestor.Split.Child == stored.Partition && ancestor.isReplicaKnown(stored.Replica) {
			s.finishSplit(ancestor)
		}
		if ancestor.IsPlaced() || ancestor.Range.Start == stored.Range.Start || !s.IsRebuilt {
			return
		}
		s.learnDescriptor(ancestor.Partition, placement.Descriptor{Range: wire.Range{Start: ancestor.Range.Start, End: stored.Range.Start}, Generation: 1})
	}
	// The replica may have missed splits whose children are known already.
	for _, gap := range s.ListGaps() {
		if gap.Contains(stored.Range.Start) {
			stored.Range = stored.Range.Intersect(gap)
		}
	}
	s.addPartition(&Partition{Assignment: placement.Assignment{Partition: stored.Partition, Descriptor: stored.Descriptor}})
	s.hasGaps = len(s.ListGaps()) > 0
}

// fillGaps adds a partition without replicas for each gap, which a restore then creates.
func (s *State) fillGaps() {
	for _, gap := range s.ListGaps() {
		descriptor := placement.Descriptor{Range: gap, Generation: 1}
		s.addPartition(&Partition{Assignment: placement.Assignment{Partition: s.allocatePartitionID(), Descriptor: descriptor}})
	}
	s.hasGaps = false
}
