package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition"
)

// applyMap reports whether every assigned replica runs. It requires that current
// reflects s.reported.
func (s *replicaSet) applyMap(current *placement.Map) (isComplete bool, err error) {
	if err := s.recoverReplicas(current); err != nil {
		return false, err
	}
	if isComplete, err = s.removeReplicas(current); err != nil {
		return false, err
	}
	var peers []wire.NodeID
	previous, stored := s.replicas, s.server.ListReplicas()
	s.replicas, s.repairing = map[wire.PartitionID]*replica{}, nil
	for _, placed := range current.ListPartitions() {
		id, assigned := placed.Partition, placed.FindReplica(s.self)
		if assigned == 0 || s.diverged[id] || (s.hasUnassignedReplicas() && cmp.Or(stored[id], assigned) != assigned) {
			continue
		}
		if err := s.server.StartReplica(describeReplica(placed, assigned)); errors.Is(err, engine.ErrOverlap) || errors.Is(err, wire.ErrConflict) {
			if errors.Is(err, multiraft.ErrRepairPending) {
				s.repairing = append(s.repairing, id)
			}
			isComplete = false
			continue
		} else if err != nil {
			return false, fmt.Errorf("start replica %s of partition %d: %w", assigned, id, err)
		}
		s.replicas[id] = cmp.Or(previous[id], &replica{group: s.server.GetGroup(id)})
		s.replicas[id].Partition = placed
		s.server.SetRestoring(id, placed.IsRestoring)
		s.server.SetAssignment(&placed.Assignment)
		s.server.SetReturned(id, placed.HasReturnedReplicas)
		peers = append(peers, placed.Nodes...)
	}
	s.health.setPeers(peers)
	return isComplete, s.server.StartMaintenance()
}

func describeReplica(placed *placement.Partition, assigned wire.ReplicaID) partition.ReplicaConfig {
	return partition.ReplicaConfig{
		Partition: placed.Partition, Replica: assigned, InitialVoters: placed.InitialVoters, PreferredLeader: placed.PreferredLeader,
		Descriptor: placed.Descriptor, IncarnationOrder: placed.GetIncarnationOrder(), IsRestoring: placed.IsRestoring,
		OriginIndex: placed.OriginIndex, IsTarget: slices.Contains(placed.Target, assigned),
		AssignedReplicas: slices.Concat(placed.Target, placed.Outgoing),
	}
}

// recoverReplicas starts with the highest range, which it may take from the replica of
// a lower one. After an error nothing may be removed.
func (s *replicaSet) recoverReplicas(current *placement.Map) error {
	stored := s.server.ListReplicas()
	for _, placed := range slices.Backward(current.ListPartitions()) {
		assigned := placed.FindReplica(s.self)
		if assigned == 0 || assigned != placed.RecoveredReplica || stored[placed.Partition] == assigned {
			continue
		}
		if err := s.server.RecoverReplica(describeReplica(placed, assigned)); err != nil {
			return fmt.Errorf("recover partition %d: %w", placed.Partition, err)
		}
	}
	return nil
}

// removeReplicas deletes the replicas that current does not assign, except those that a
// split has created since the last report and those that releaseReplicas keeps.
// It stops after maxRemovalDuration, and reports whether none is left.
func (s *replicaSet) removeReplicas(current *placement.Map) (isComplete bool, err error) {
	stored, unreported := s.server.ListReplicas(), s.listUnreported()
	isComplete = true
	var unassigned, released []wire.PartitionID
	for id, replica := range stored {
		switch {
		case current.GetPartition(id).FindReplica(s.self) == replica, s.diverged[id]:
		case slices.ContainsFunc(unreported, func(split placement.StoredReplica) bool { return split.Partition == id }):
			isComplete = false
		case s.released[id] == replica:
			released = append(released, id)
		default:
			unassigned = append(unassigned, id)
		}
	}
	newlyReleased, err := s.releaseReplicas(unassigned)
	if err != nil && !errors.Is(err, errSavePostponed) {
		return false, err
	}
	s.released = map[wire.PartitionID]wire.ReplicaID{}
	startedAt := time.Now()
	for index, id := range append(released, newlyReleased...) {
		// Removals delay the next heartbeat. The controller treats a silent node as dead, and would unassign its
		// other replicas too.
		if index > 0 && time.Since(startedAt) >= s.maxRemovalDuration {
			s.released[id] = stored[id]
		} else if err := s.server.RemoveReplica(id); err != nil {
			return false, fmt.Errorf("remove replica %s of partition %d: %w", stored[id], id, err)
		}
	}
	s.undecidedCount = len(unassigned) - len(newlyReleased)
	return isComplete && !s.hasUnassignedReplicas(), nil
}

func (s *replicaSet) hasUnassignedReplicas() bool { return s.undecidedCount+len(s.released) > 0 }

// listUnreported returns the replicas that splits have changed since the last report.
func (s *replicaSet) listUnreported() []placement.StoredReplica {
	return slices.DeleteFunc(s.server.ListSplitReplicas(), func(stored placement.StoredReplica) bool { return s.reported[stored.Partition] == stored })
}
