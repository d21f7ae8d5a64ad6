package placement

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Map is an immutable view of the placement. A storage node's map holds only
// its own partitions. The ranges in a map never overlap.
type Map struct {
	Version               Version
	initialPartitionCount int
	partitionsByID        map[wire.PartitionID]*Partition
	// partitions is sorted by range, and startPrefixes holds the first 8 bytes of
	// each start, which keeps a search within few cache lines.
	partitions    []*Partition
	startPrefixes []uint64
	isComplete    bool
}

var unknownPartition = &Partition{}

// GetInitialRange returns the range of a partition that never split.
func (m *Map) GetInitialRange(id wire.PartitionID) wire.Range {
	return wire.GetInitialRange(id, m.initialPartitionCount)
}

// IsComplete reports whether the ranges of the map hold every storage ID.
func (m *Map) IsComplete() bool { return m.isComplete }

// GetPartition returns a partition's entry, which has no Nodes if the map lacks
// the partition. It includes the children of pending splits, which the other
// methods omit. It never returns nil and does not allocate.
func (m *Map) GetPartition(id wire.PartitionID) *Partition {
	if partition := m.partitionsByID[id]; partition != nil {
		return partition
	}
	return unknownPartition
}

// FindPartition returns the partition whose range holds user, or nil if the map
// lacks it. It does not allocate.
func (m *Map) FindPartition(user wire.StorageID) *Partition {
	index, _ := slices.BinarySearch(m.startPrefixes, binary.BigEndian.Uint64(user[:]))
	for index = max(index-1, 0); index < len(m.partitions) && m.partitions[index].Range.Start.Compare(user) <= 0; index++ {
		if m.partitions[index].Range.Contains(user) {
			return m.partitions[index]
		}
	}
	return nil
}

// FindPartitionID returns the partition to ask first for user. If the map lacks the
// user's range, that is the partition that held the user when the cluster was created.
func (m *Map) FindPartitionID(user wire.StorageID) wire.PartitionID {
	if partition := m.FindPartition(user); partition != nil {
		return partition.Partition
	}
	return user.Partition(m.initialPartitionCount)
}

// FindSuccessor returns the partition to ask for user after another one has answered
// wire.ErrWrongRange. If there is none, the map is out of date.
func (m *Map) FindSuccessor(refusing wire.PartitionID, user wire.StorageID) (successor wire.PartitionID, exists bool) {
	partition := m.FindPartition(user)
	if partition == nil {
		return 0, false
	}
	if split := partition.Split; split != nil && split.Range.Contains(user) && (refusing == partition.Partition || refusing == split.Child) {
		return split.Child, refusing != split.Child
	}
	return partition.Partition, refusing != partition.Partition
}

// ListPartitions returns the partitions that the map holds, in the order of their
// ranges. The caller must not modify the result.
func (m *Map) ListPartitions() []*Partition { return m.partitions }

// ListOverlapping is ListPartitions for the partitions that hold a part of users.
func (m *Map) ListOverlapping(users wire.Range) []*Partition {
	return slices.DeleteFunc(slices.Clone(m.partitions), func(partition *Partition) bool { return !partition.Range.Overlaps(users) })
}

// applyUpdate returns the map that results from update.
func (m *Map) applyUpdate(update *Update, viewer wire.Role) *Map {
	next := &Map{Version: update.Version, initialPartitionCount: m.initialPartitionCount, partitionsByID: map[wire.PartitionID]*Partition{}}
	if !update.IsFull {
		for _, partition := range m.partitions {
			next.partitionsByID[partition.Partition] = partition
		}
	}
	for _, assignment := range update.Assignments {
		assignment.SetInitialRange(m.initialPartitionCount)
		next.partitionsByID[assignment.Partition] = newPartition(assignment, viewer)
	}
	next.partitions = slices.SortedFunc(maps.Values(next.partitionsByID), func(a, b *Partition) int { return a.Range.Start.Compare(b.Range.Start) })
	ranges := make([]wire.Range, len(next.partitions))
	for index, partition := range next.partitions {
		if ranges[index] = partition.Range; partition.Split != nil {
			next.partitionsByID[partition.Split.Child] = newPartition(partition.DescribeChild(), viewer)
		}
		next.startPrefixes = append(next.startPrefixes, binary.BigEndian.Uint64(partition.Range.Start[:]))
	}
	next.isComplete = len(wire.Range{}.ListGaps(ranges)) == 0
	return next
}
