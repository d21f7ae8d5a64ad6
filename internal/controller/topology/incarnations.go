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
func (m MinIncarnations) RaiseTo(partitions []*Partition, minReplicaCount int) MinIncarnations {
	return m.raiseOrders(partitions, minReplicaCount, (*Partition).GetIncarnationOrder)
}

// RaiseSuccessors returns m with the first order of keyIncarnation for each placed partition that RaiseTo counts. Only
// the controllers of keyIncarnation and later can replace such a group, so no incarnation between the two may serve.
func (m MinIncarnations) RaiseSuccessors(partitions []*Partition, minReplicaCount int, keyIncarnation uint64) MinIncarnations {
	return m.raiseOrders(partitions, minReplicaCount, func(partition *Partition) uint64 {
		if !partition.IsPlaced() || keyIncarnation <= 1 {
			return 0
		}
		return placement.NewIncarnation(keyIncarnation, 0)
	})
}

// IsAbandoned reports whether stored follows the incarnation in m, but precedes minSuccessors, a result of RaiseSuccessors.
func (m MinIncarnations) IsAbandoned(stored placement.RangeIncarnation, minSuccessors MinIncarnations) bool {
	return !m.coversOrder(stored) && minSuccessors.Supersedes(stored)
}

func (m MinIncarnations) raiseOrders(partitions []*Partition, minReplicaCount int, getOrder func(*Partition) uint64) (raised MinIncarnations) {
	rangesByOrder := map[uint64][]wire.Range{}
	for _, minimum := range m {
		rangesByOrder[minimum.Order] = append(rangesByOrder[minimum.Order], minimum.Range)
	}
	for _, partition := range partitions {
		if order := getOrder(partition); order != 0 && (!partition.IsRecoveryUnfinished() || partition.CanFinishRecovery(minReplicaCount)) {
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
	return m.coversOrder(placement.RangeIncarnation{Range: partition.Range, Order: partition.GetIncarnationOrder()})
}

func (m MinIncarnations) coversOrder(incarnation placement.RangeIncarnation) bool {
	return incarnation.Order == 0 || m.Supersedes(placement.RangeIncarnation{Range: incarnation.Range, Order: incarnation.Order - 1})
}

// IsRebuilding reports whether rebuilt records have yet to find the group of some range.
func (s *State) IsRebuilding() bool { return s.IsRebuilt && (s.unplacedCount > 0 || s.hasGaps) }
