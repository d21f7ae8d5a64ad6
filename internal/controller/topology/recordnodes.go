package topology

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The special values of Records.RecordNodeCount.
const (
	// AllRecordNodes is that of a cluster that was created with a partition count.
	AllRecordNodes = 0
	// UnknownRecordNodes is that of rebuilt records until every partition is found.
	UnknownRecordNodes = -1
)

// countReplicasByNode returns how many targets include each node.
func (r *Records) countReplicasByNode() map[wire.NodeID]int {
	counts := map[wire.NodeID]int{}
	for _, partition := range r.Partitions {
		for _, replica := range partition.Target {
			counts[replica.Node()]++
		}
	}
	return counts
}

// markSurplus chooses RecordNodeCount of eligible to hold the partitions, and marks the
// others. It takes the zones and then the hosts in turn. Within those it prefers the
// nodes that hold the most, so the choice changes only when it must.
func markSurplus(records *Records, eligible []*candidate) {
	if records.RecordNodeCount <= AllRecordNodes || records.RecordNodeCount >= len(eligible) {
		return
	}
	replicaCounts := records.countReplicasByNode()
	for _, node := range eligible {
		node.isSurplus = true
	}
	// A node that is briefly down keeps its share, but gets no new one.
	remaining := slices.DeleteFunc(slices.Clone(eligible), func(node *candidate) bool { return !node.IsUp && replicaCounts[node.id] == 0 })
	zoneCounts, hostCounts := map[string]int{}, map[string]int{}
	for range min(records.RecordNodeCount, len(remaining)) {
		chosen := chooseCandidate(remaining, nil, func(node *candidate) rank {
			fullness, hostCount := 0, 0
			if node.IsDiskExhausted || (node.IsDiskFull && replicaCounts[node.id] == 0) {
				fullness = 1
			}
			if node.host != "" {
				hostCount = hostCounts[node.host]
			}
			return rank{fullness, zoneCounts[node.zone], hostCount, -replicaCounts[node.id]}
		})
		chosen.isSurplus = false
		zoneCounts[chosen.zone]++
		hostCounts[chosen.host]++
		remaining = slices.DeleteFunc(remaining, func(node *candidate) bool { return node == chosen })
	}
}

// RecordNodeSizer follows the demand with Records.RecordNodeCount. It adds nodes at
// once, and releases them only after a whole day of needing half, so that the daily
// cycle of the load moves nothing.
type RecordNodeSizer struct {
	lowSince  time.Time
	peakCount int
}

const consolidationDelay = 24 * time.Hour

// ChooseCount returns the next RecordNodeCount, or zero to keep the current one.
func (s *RecordNodeSizer) ChooseCount(records *Records, neededCount int, now time.Time) int {
	current := records.RecordNodeCount
	switch {
	case current == UnknownRecordNodes:
		if slices.ContainsFunc(records.Partitions, func(partition *Partition) bool { return !partition.IsPlaced() }) || len(records.ListGaps()) > 0 {
			return 0
		}
		return max(neededCount, len(records.countReplicasByNode()))
	case current == AllRecordNodes:
		current = records.CountUsableNodes()
	case neededCount > current:
		*s = RecordNodeSizer{}
		return neededCount
	}
	if 2*neededCount > current {
		*s = RecordNodeSizer{}
		return 0
	}
	if s.peakCount = max(s.peakCount, neededCount); s.lowSince.IsZero() {
		s.lowSince = now
	}
	if now.Sub(s.lowSince) < consolidationDelay {
		return 0
	}
	defer func() { *s = RecordNodeSizer{} }()
	return s.peakCount
}
