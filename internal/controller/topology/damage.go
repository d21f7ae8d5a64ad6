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
	// MayHoldData means that a replica of a lost partition may hold data.
	MayHoldData bool
}

// AssessDamage finds the partitions that a restore must wait for or re-create.
func AssessDamage(records *Records, health map[wire.NodeID]Health) Damage {
	var damage Damage
	unplacedCount := 0
	for _, partition := range records.Partitions {
		remainingCount, upCount := 0, 0
		for replica := range partition.Replicas() {
			if records.Nodes[replica.Node()].IsRemoved || (partition.IsPlaced() && !slices.Contains(partition.Voters, replica)) {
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
		if !partition.IsPlaced() || remainingCount < partition.GetMajority() {
			damage.Lost = append(damage.Lost, partition)
			damage.MayHoldData = damage.MayHoldData || remainingCount > 0
		} else if upCount < partition.GetMajority() {
			damage.Unreachable = append(damage.Unreachable, partition)
		}
	}
	// If some partitions were found, the others may be on nodes that have not
	// registered yet. If none was, the storage tier is new.
	if unplacedCount > 0 && unplacedCount < len(records.Partitions) {
		damage.MayHoldData = true
	}
	return damage
}
