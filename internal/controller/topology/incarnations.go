package topology

import (
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// MinIncarnations lists, for disjoint ranges, the earliest incarnation that may serve.
type MinIncarnations []placement.RangeIncarnation

// RaiseTo returns m with the incarnations of partitions. A recovery counts once it has minReplicaCount
// voters. Until then it has served nobody, and its survivor may still store the previous incarnation.
func (m MinIncarnations) RaiseTo(partitions []*Partition, minReplicaCount int) (raised MinIncarnations) {
	rangesByOrder := map[uint64][]wire.Range{}
	for _, minimum := range m {
		rangesByOrder[minimum.Order] = append(rangesByOrder[minimum.Order], minimum.Range)
	}
	for _, partition := range partitions {
		if order := partition.GetIncarnationOrder(); order != 0 && (!partition.IsRecoveryUnfinished() || partition.CanFinishRecovery(minReplicaCount)) {
			rangesByOrder[order] = append(rangesByOrder[order], partition.Range)
		}
	}
	var laterRanges []wire.Range
	for _, order := range slices.Backward(slices.Sorted(maps.Keys(rangesByOrder))) {
		excludedRanges := append(wire.Range{}.ListGaps(rangesByOrder[order]), laterRanges...)
		for _, users := range (wire.Range{}).ListGaps(excludedRanges) {
			raised, laterRanges = append(raised, placement.RangeIncarnation{Range: users, Order: order}), append(laterRanges, users)
		}
	}
	return raised
}

// Supersedes compares only at the start of stored.Range. A current replica that has
// yet to apply a split also holds the range of the child, which may have been replaced since.
func (m MinIncarnations) Supersedes(stored placement.RangeIncarnation) bool {
	return slices.ContainsFunc(m, func(minimum placement.RangeIncarnation) bool {
		return minimum.Range.Contains(stored.Range.Start) && minimum.Order > stored.Order
	})
}

// Covers reports whether m supersedes every incarnation before that of partition.
func (m MinIncarnations) Covers(partition *Partition) bool {
	order := partition.GetIncarnationOrder()
	return order == 0 || m.Supersedes(placement.RangeIncarnation{Range: partition.Range, Order: order - 1})
}

// IsRebuilding reports whether rebuilt records have yet to find the group of some range.
func (s *State) IsRebuilding() bool { return s.IsRebuilt && (s.unplacedCount > 0 || s.hasGaps) }
