package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Recovery starts a new incarnation of each of Survivors' partitions from one replica.
type Recovery struct {
	Incarnation uint64     `json:"incarnation"`
	Survivors   []Survivor `json:"survivors"`
	// UsesGenerationRange applies getMinVersion. It needs wire.ClusterVersion4.
	UsesGenerationRange bool `json:"uses_generation_range,omitempty"`
	// RecordsReplacedOrder sets Partition.ReplacedOrder. It needs wire.ClusterVersion5.
	RecordsReplacedOrder bool `json:"records_replaced_order,omitempty"`
}

// Survivor names the node that has the newest data of a partition without a majority.
type Survivor struct {
	Partition wire.PartitionID `json:"id"`
	// BaseIndex is as in Move.
	BaseIndex uint64      `json:"base"`
	Node      wire.NodeID `json:"node"`
}

// recoverPartitions changes all partitions or none, because a replica that missed a
// split is the survivor of both its halves.
func (s *State) recoverPartitions(recovery *Recovery) error {
	for _, survivor := range recovery.Survivors {
		if s.GetPartition(survivor.Partition).ModifiedIndex != survivor.BaseIndex || s.Nodes[survivor.Node].IsRemoved {
			return fmt.Errorf("partition %d changed while its recovery was planned; try again: %w", survivor.Partition, wire.ErrConflict)
		}
	}
	hasGroupState := placement.GetIncarnationOrder(recovery.Incarnation) != 0
	for _, survivor := range recovery.Survivors {
		s.updatePartition(survivor.Partition, func(p *Partition) {
			version := p.findUnusedVersion()
			if recovery.UsesGenerationRange {
				version = max(version, getMinVersion(placement.GetKeyIncarnation(recovery.Incarnation)))
			}
			voters := []wire.ReplicaID{wire.NewReplicaID(survivor.Node, version)}
			// The other survivors are kept until the new group has elected its leader.
			others := slices.DeleteFunc(slices.Collect(p.Replicas()), func(replica wire.ReplicaID) bool {
				return replica.Node() == survivor.Node || s.Nodes[replica.Node()].IsRemoved
			})
			replacedOrder := p.getNextReplacedOrder(recovery.RecordsReplacedOrder)
			*p = Partition{Voters: voters, CreatedIndex: s.logIndex, ReplacedOrder: replacedOrder, Assignment: placement.Assignment{
				Partition: p.Partition, Descriptor: p.getNextDescriptor(), Incarnation: recovery.Incarnation, Version: version,
				OriginIndex: p.getMinOriginIndex(), GraceEnd: p.GraceEnd,
				Target: voters, Outgoing: others, PreferredLeader: survivor.Node, IsChanging: true, IsRestoring: true, RecoveredReplica: voters[0],
				IsFilling: p.IsFilling, HasReturnedReplicas: p.HasReturnedReplicas, IsRecovering: hasGroupState, HasMissingReplicas: hasGroupState,
			}}
		})
	}
	return nil
}

// CanFinishRecovery reports whether the partition's recovery is unfinished, and has at least minReplicaCount voters.
func (p *Partition) CanFinishRecovery(minReplicaCount int) bool {
	return p.IsRecoveryUnfinished() && !p.IsChanging && len(p.Voters) >= minReplicaCount
}

func (s *State) finishRecoveries(recovered map[wire.PartitionID]wire.ReplicaID) {
	for id, replica := range recovered {
		if s.GetPartition(id).RecoveredReplica == replica {
			s.updatePartition(id, func(next *Partition) { next.RecoveredReplica, next.IsRestoring, next.IsRecovering = 0, false, false })
		}
	}
}

// ChooseSurvivor returns the replica among states that has the newest data of
// partition. states describes the replicas of lost partitions, and the result may be
// one of an ancestor that has not applied the split. It fails with wire.ErrNotFound if there is none.
func ChooseSurvivor(partition *Partition, states []placement.ReplicaState) (placement.ReplicaState, error) {
	var own, usable []placement.ReplicaState
	for _, state := range states {
		if state.Partition == partition.Partition {
			own = append(own, state)
		} else if state.Range.Covers(partition.Range) {
			usable = append(usable, state)
		}
	}
	if len(own) > 0 {
		usable = own
	}
	if len(usable) == 0 {
		return placement.ReplicaState{}, fmt.Errorf("no replica survives: %w", wire.ErrNotFound)
	}
	// Among ancestors, the nearest has the highest start.
	best := slices.MaxFunc(usable, func(a, b placement.ReplicaState) int {
		return cmp.Or(a.Range.Start.Compare(b.Range.Start), cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
	if !best.Range.Covers(partition.Range) {
		return best, fmt.Errorf("it has just split; try again: %w", wire.ErrConflict)
	}
	remainingCount := 0
	for _, voter := range best.Voters {
		if slices.ContainsFunc(own, func(state placement.ReplicaState) bool { return state.Replica == voter }) {
			remainingCount++
		}
	}
	if remainingCount > len(best.Voters)/2 {
		return best, fmt.Errorf("a majority of its voters runs, so it needs no recovery: %w", wire.ErrConflict)
	}
	return best, nil
}
