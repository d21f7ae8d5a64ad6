package topology

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ReturnedReport lists the returned replicas that a node keeps.
type ReturnedReport struct {
	Node     wire.NodeID                 `json:"node"`
	Replicas []placement.ReturnedReplica `json:"replicas"`
	// KeptCopyCount is as in placement.Heartbeat. It needs wire.ClusterVersion4.
	KeptCopyCount int `json:"kept_copy_count,omitempty"`
}

// ListOverlapping returns the partitions that hold users of the range.
func (r *Records) ListOverlapping(users wire.Range) (overlapping []*Partition) {
	for _, partition := range r.Partitions {
		if partition.Range.Overlaps(users) {
			overlapping = append(overlapping, partition)
		}
	}
	return overlapping
}

// Supersedes reports whether the partition's group is of another incarnation than stored.
// Incarnations from below wire.ClusterVersion3 all have order 0, but each skips generationMargin.
func (p *Partition) Supersedes(stored placement.ReplicaCopy) bool {
	if !p.IsPlaced() {
		return false
	}
	isUnordered := p.Incarnation != 0 && p.GetIncarnationOrder() == 0
	return p.GetIncarnationOrder() != stored.IncarnationOrder ||
		(isUnordered && stored.Replica != 0 && stored.Replica.Generation()+generationMargin <= p.Version)
}

// IsOnlyUnorderedRestore reports whether the partition has been replaced exactly once, and below wire.ClusterVersion3.
func (p *Partition) IsOnlyUnorderedRestore() bool {
	return p.Incarnation != 0 && p.GetIncarnationOrder() == 0 && p.Version < 2*generationMargin
}

// ListDisplacingNodes returns the names of the nodes that have lost a voter of one of partitions, and keep a
// returned replica of an earlier incarnation instead. The store with that voter has probably been set aside, and not lost.
func (r *Records) ListDisplacingNodes(partitions []*Partition) (names []string) {
	for _, partition := range partitions {
		isEarlier := func(returned placement.ReturnedReplica) bool {
			return returned.Range.Overlaps(partition.Range) && returned.IncarnationOrder < partition.GetIncarnationOrder()
		}
		for _, lost := range partition.Lost {
			if node := r.Nodes[lost.Node()]; slices.Contains(partition.Voters, lost) && slices.ContainsFunc(node.Returned, isEarlier) {
				names = append(names, node.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CountReturnedReplicas returns the number of returned replicas on all nodes.
func (r *Records) CountReturnedReplicas() (count int) {
	for _, node := range r.Nodes {
		count += len(node.Returned)
	}
	return count
}

// ListWithMissingReplicas returns the partitions that keep the chunks of replicas that may still return.
func (r *Records) ListWithMissingReplicas() []*Partition {
	return slices.DeleteFunc(slices.Clone(r.Partitions), func(partition *Partition) bool { return !partition.HasMissingReplicas })
}

func (s *State) recordReturned(report *ReturnedReport) {
	if node, exists := s.Nodes[report.Node]; exists && !node.IsRemoved {
		node.Returned, node.KeptCopyCount = report.Replicas, report.KeptCopyCount
		s.Nodes[report.Node] = node
		s.markReturnedRanges()
	}
}

// markReturnedRanges brings HasReturnedReplicas of every partition up to date.
func (s *State) markReturnedRanges() {
	var ranges []wire.Range
	for _, node := range s.Nodes {
		for _, replica := range node.Returned {
			ranges = append(ranges, replica.Range)
		}
	}
	ranges = wire.JoinRanges(ranges...)
	for _, partition := range s.Partitions {
		if hasReturned := slices.ContainsFunc(ranges, partition.Range.Overlaps); hasReturned != partition.HasReturnedReplicas {
			s.updatePartition(partition.Partition, func(next *Partition) { next.HasReturnedReplicas = hasReturned })
		}
	}
}
