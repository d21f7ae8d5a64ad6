package topology

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Damage lists the partitions that cannot elect a leader.
type Damage struct {
	// Unreachable partitions have a majority once nodes that are down return.
	Unreachable []*Partition
	// Lost partitions have a majority of their voters on wiped disks or removed
	// nodes or, in rebuilt records, have not been found on any majority.
	Lost []*Partition
	// Gaps are the ranges of lost partitions of which rebuilt records know nothing.
	Gaps []wire.Range
	// MayHoldData means that a replica of a lost partition may hold data.
	MayHoldData bool
}

// AssessDamage finds the partitions that a restore must wait for or re-create.
func AssessDamage(records *Records, health map[wire.NodeID]Health) Damage {
	damage := Damage{Gaps: records.ListGaps()}
	unplacedCount := 0
	for _, partition := range records.Partitions {
		remainingCount, upCount, hasSilentLearner := 0, 0, false
		for replica := range partition.Replicas() {
			if records.Nodes[replica.Node()].IsRemoved {
				continue
			}
			if !partition.IsPlaced() || !slices.Contains(partition.Voters, replica) {
				// Only its node can tell whether a learner has data, and any replica in rebuilt records may be one.
				hasSilentLearner = hasSilentLearner || !health[replica.Node()].IsUp
				continue
			}
			remainingCount++
			if health[replica.Node()].IsUp {
				upCount++
			}
		}
		if !partition.IsPlaced() {
			unplacedCount++
		}
		if records.IsLost(partition) {
			damage.Lost = append(damage.Lost, partition)
			damage.MayHoldData = damage.MayHoldData || remainingCount > 0 || hasSilentLearner
		} else if upCount < partition.GetMajority() {
			damage.Unreachable = append(damage.Unreachable, partition)
		}
	}
	// If some partitions were found, the others may be on nodes that have not
	// registered yet. If none was, the storage tier is new.
	if len(damage.Gaps) > 0 || (unplacedCount > 0 && unplacedCount < len(records.Partitions)) {
		damage.MayHoldData = true
	}
	return damage
}

// IsLost reports whether partition belongs in Damage.Lost.
func (r *Records) IsLost(partition *Partition) bool {
	remainingCount := 0
	for replica := range partition.Replicas() {
		if !r.Nodes[replica.Node()].IsRemoved && slices.Contains(partition.Voters, replica) {
			remainingCount++
		}
	}
	return !partition.IsPlaced() || remainingCount < partition.GetMajority()
}
