package partition

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// ReplicaConfig describes a replica to start. See multiraft.GroupConfig.
type ReplicaConfig struct {
	Partition     wire.PartitionID
	Replica       wire.ReplicaID
	InitialVoters []wire.ReplicaID
	// AssignedReplicas are those of placement.Assignment, outgoing ones included.
	AssignedReplicas []wire.ReplicaID
	// Descriptor is that with which InitialVoters created the group.
	Descriptor      placement.Descriptor
	PreferredLeader wire.NodeID
	// IncarnationOrder is that of the group, or zero if it is unknown.
	IncarnationOrder uint64
	// OriginIndex is as in placement.Assignment.
	OriginIndex uint64
	// IsTarget means that the replica belongs to placement.Assignment.Target. Any other may be of an earlier incarnation.
	IsTarget bool
	// IsRestoring is the initial value of SetRestoring.
	IsRestoring  bool
	isFirstStart bool
	silentVoters []wire.ReplicaID
	userStates   userStateProgress
}

// StartReplica starts a stored replica or creates one, unless it is running. It fails
// with wire.ErrConflict if the partition is stored under another replica ID, with
// wire.ErrCorrupt if its index does not fit the log, and with engine.ErrOverlap if
// it cannot create its group yet.
func (s *Server) StartReplica(config ReplicaConfig) error {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	if s.ctx.Err() != nil {
		return fmt.Errorf("the storage server is closed: %w", wire.ErrUnavailable)
	}
	if r := s.getReplica(config.Partition); r != nil {
		if r.id != config.Replica {
			return fmt.Errorf("partition %d is running as replica %s: %w", config.Partition, r.id, wire.ErrConflict)
		}
		return nil
	}
	if err := s.ensureMaintenance(); err != nil {
		return err
	}
	return s.startReplica(config)
}

// startReplica requires lifecycleMutex.
func (s *Server) startReplica(config ReplicaConfig) (err error) {
	r := newReplica(s, config)
	if err = s.checkIncarnation(r.partition, config); err == nil {
		err = s.bootstrapRange(r.partition, config)
	}
	if err != nil {
		r.cancel()
		return err
	}
	group := multiraft.GroupConfig{
		ID: config.Partition.Group(), Replica: config.Replica, InitialVoters: config.InitialVoters,
		PreferredLeader: config.PreferredLeader, StateMachine: r, IsFirstStart: config.isFirstStart, SilentVoters: config.silentVoters,
		AssignedReplicas: config.AssignedReplicas,
	}
	if origin := r.getOrigin(); origin != nil {
		r.hasStartedFromOrigin = true
		group.Origin = &multiraft.Origin{Term: origin.Term, Index: r.partition.GetAppliedIndex(), Voters: origin.Voters}
		pending, _ := s.pendingChildren.LoadAndDelete(config.Partition)
		if child, exists := pending.(ReplicaConfig); exists && child.Replica == config.Replica {
			group.IsFirstStart, group.SilentVoters, config.userStates = child.isFirstStart, child.silentVoters, child.userStates
		}
	}
	r.userStates.initialize(r.id.Node(), config.userStates)
	if r.group, err = s.host.StartGroup(group); err != nil {
		r.cancel()
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[config.Partition] = r
	s.requestUserStateComparisons()
	return nil
}

// getOrigin returns the partition's engine.Origin if it names this replica, or nil.
func (r *replica) getOrigin() *engine.Origin {
	if origin := r.partition.GetOrigin(); origin != nil && origin.Replica == r.id {
		return origin
	}
	return nil
}

// stopReplica requires lifecycleMutex. It keeps the replica's data.
func (s *Server) stopReplica(partition wire.PartitionID) error {
	s.mutex.Lock()
	if r := s.replicas[partition]; r != nil {
		r.cancel()
		delete(s.replicas, partition)
	}
	s.mutex.Unlock()
	return s.host.StopGroup(partition.Group())
}

// GetGroup returns the group of a replica that StartReplica has started. A split
// replaces the group of a replica that was empty.
func (s *Server) GetGroup(partition wire.PartitionID) *multiraft.Group {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	return s.host.GetGroup(partition.Group())
}

// getReplica returns a running replica, or nil.
func (s *Server) getReplica(partition wire.PartitionID) *replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.replicas[partition]
}

// bootstrapRange gives partition its range if it will apply its group's log from the start.
func (s *Server) bootstrapRange(partition *engine.Partition, config ReplicaConfig) error {
	switch stored := s.host.DescribeStoredGroup(config.Partition.Group()); {
	case stored.IsRestoring:
	case stored.LastIndex > 0:
		// Any other descriptor was stored before the log was created, as checkIndex has verified.
		return partition.Bootstrap(s.engine.GetInitialDescriptor(config.Partition))
	case slices.Contains(config.InitialVoters, config.Replica) && (stored.Replica != config.Replica || stored.Term == 0):
		if config.Descriptor.Generation == 0 {
			config.Descriptor = s.engine.GetInitialDescriptor(config.Partition)
		}
		var origin *engine.Origin
		if config.OriginIndex != 0 {
			origin = &engine.Origin{Term: 1, Replica: config.Replica, Voters: config.InitialVoters}
		}
		err := partition.BootstrapIncarnation(config.Descriptor, config.IncarnationOrder, config.OriginIndex, origin)
		if err != nil || partition.GetAppliedIndex() == config.OriginIndex {
			return err
		}
		return fmt.Errorf("a late split has just created partition %d in an earlier incarnation: %w", config.Partition, wire.ErrConflict)
	}
	return nil
}

// StartMaintenance starts reclamation and the other background work, which the
// first StartReplica also does. A node without replicas needs it to free its disk.
func (s *Server) StartMaintenance() error {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	return s.ensureMaintenance()
}

func (s *Server) ensureMaintenance() error {
	if s.isMaintaining || s.ctx.Err() != nil {
		return nil
	}
	s.isMaintaining = true
	defer s.startMaintenance()
	return s.removeOrphanedPartitions()
}

// removeOrphanedPartitions finishes the removals that a crash interrupted. It runs
// before the first replica starts.
func (s *Server) removeOrphanedPartitions() error {
	stored := s.ListReplicas()
	for _, partition := range s.engine.ListPartitions() {
		if id := partition.ID(); stored[id] == 0 {
			if err := s.engine.RemovePartition(id); err != nil {
				return err
			}
		}
	}
	return nil
}

// SetRestoring sets whether a running replica refuses gateways because its fences
// and data are being restored. A gateway's map may be too old to show that.
func (s *Server) SetRestoring(partition wire.PartitionID, isRestoring bool) {
	if r := s.getReplica(partition); r != nil {
		r.isRestoring.Store(isRestoring)
	}
}

// SetReturned passes placement.Assignment.HasReturnedReplicas to a running replica.
func (s *Server) SetReturned(partition wire.PartitionID, hasReturnedReplicas bool) {
	if r := s.getReplica(partition); r != nil {
		r.hasReturnedReplicas.Store(hasReturnedReplicas)
	}
}

// RemoveReplica stops a replica, if it runs, and durably deletes its data.
func (s *Server) RemoveReplica(partition wire.PartitionID) error {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	if err := errors.Join(s.stopReplica(partition), s.host.RemoveGroup(partition.Group())); err != nil {
		return err
	}
	return s.engine.RemovePartition(partition)
}

// ListReplicas returns the stored replicas, started or not, and the children of
// splits that have no log yet.
func (s *Server) ListReplicas() map[wire.PartitionID]wire.ReplicaID {
	replicas := make(map[wire.PartitionID]wire.ReplicaID)
	for _, partition := range s.engine.ListPartitions() {
		if origin := partition.GetOrigin(); origin != nil && !s.host.HasLog(partition.ID().Group(), origin.Replica) {
			replicas[partition.ID()] = origin.Replica
		}
	}
	for group, replica := range s.host.ListStoredGroups() {
		if partition, isPartition := group.Partition(); isPartition {
			replicas[partition] = replica
		}
	}
	return replicas
}

// listRunningReplicas returns the started replicas in a varying order.
func (s *Server) listRunningReplicas() []*replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.replicas))
}

// beginCall returns a replica that serves caller, and delays Close until s.calls.Done.
func (s *Server) beginCall(partition wire.PartitionID, caller wire.Role) (*replica, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	r := s.replicas[partition]
	if r == nil {
		return nil, fmt.Errorf("node %s runs no replica of partition %d: %w", s.config.Endpoint.ID(), partition, wire.ErrNotLeader)
	}
	if caller == wire.RoleGateway && (r.isRestoring.Load() || r.isRecovering.Load()) {
		return nil, fmt.Errorf("partition %d is being restored: %w", partition, wire.ErrNotLeader)
	}
	if caller == wire.RoleGateway && r.userStates.isClosed.Load() && s.canListUserStates() {
		return nil, fmt.Errorf("partition %d waits for its fences and holds from the key service: %w", partition, wire.ErrNotLeader)
	}
	s.calls.Add(1)
	return r, nil
}
