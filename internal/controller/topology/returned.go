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
}

// IsSuperseded reports whether a group of another incarnation holds users of replica.
func (r *Records) IsSuperseded(replica placement.ReturnedReplica) bool {
	return slices.ContainsFunc(r.Partitions, func(partition *Partition) bool {
		return partition.IsPlaced() && partition.Range.Overlaps(replica.Range) && partition.GetIncarnationOrder() != replica.IncarnationOrder
	})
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
		node.Returned = report.Replicas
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
