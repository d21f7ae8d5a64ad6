package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/partition"
)

// replica is a running replica with its assignment.
type replica struct {
	*placement.Partition
	group *multiraft.Group
	// leadingSince is zero unless the replica led its group at the last pass.
	leadingSince time.Time
	move         moveTimer
}

// replicaSet makes the replicas of one server match the placement.
type replicaSet struct {
	server   *partition.Server
	self     wire.NodeID
	version  placement.Version
	replicas map[wire.PartitionID]*replica
	health   *nodeHealth
	// reported holds what the controller has been told in this session.
	reported map[wire.PartitionID]placement.StoredReplica
	// releaseReplicas is inactiveReplicaManager.releaseReplicas. It precedes every deletion of an unassigned replica.
	releaseReplicas func([]wire.PartitionID) ([]wire.PartitionID, error)
	// keepDivergedReplica is inactiveReplicaManager.keepDivergedReplica.
	keepDivergedReplica func(wire.PartitionID) error
	// diverged holds the stopped replicas that keepDivergedReplica has not saved yet. The map does not apply to them.
	diverged map[wire.PartitionID]bool
	// repairing holds the assigned replicas that wait for entries of their damaged log.
	repairing []wire.PartitionID
	// released holds the replicas that releaseReplicas has returned, and that a later pass deletes.
	released map[wire.PartitionID]wire.ReplicaID
	// maxRemovalDuration ends the deletions of one pass, which delay the next heartbeat.
	maxRemovalDuration time.Duration
	// undecidedCount is the number of unassigned replicas that releaseReplicas has not released.
	undecidedCount int
	// needsMapAgain means that the map of version may not have been applied in full.
	needsMapAgain bool
	staleTimers   staleReplicaTimers
}

func newReplicaSet(server *partition.Server, self wire.NodeID) *replicaSet {
	return &replicaSet{
		server: server, self: self, replicas: map[wire.PartitionID]*replica{}, diverged: map[wire.PartitionID]bool{},
		reported: map[wire.PartitionID]placement.StoredReplica{}, maxRemovalDuration: maxHeartbeatInterval,
	}
}

// reconcile applies a map that the controller has just confirmed to be current.
func (s *replicaSet) reconcile(current *placement.Map) error {
	if err := s.removeDivergedReplicas(); err != nil {
		return err
	}
	if current.Version != s.version || s.needsMapAgain {
		isComplete, err := s.applyMap(current)
		if err != nil {
			return err
		}
		s.version, s.needsMapAgain = current.Version, !isComplete
	}
	now, own, transferCount := time.Now(), s.health.endpoint.GetMonitor().GetOwnReport(), 0
	catchingUp := s.server.Host().ListCatchingUpNodes()
	for id, r := range s.replicas {
		if r.group = s.server.GetGroup(id); r.group == nil {
			clear(s.replicas)
			return fmt.Errorf("the replica of partition %d has stopped: %w", id, wire.ErrUnavailable)
		}
		status := r.group.GetStatus()
		r.superviseMove(status, own.Disk, now)
		if !status.IsLeader || !r.isAssignmentUsable(status) {
			r.leadingSince = time.Time{}
			continue
		}
		if r.leadingSince.IsZero() {
			r.leadingSince = now
		}
		if r.Split != nil {
			s.server.ProposeSplit(id, r.Generation, *r.Split)
		} else if r.IsChanging || !r.isTargetReached(status) {
			r.group.SetTarget(r.Target, nil)
		}
		if successor := s.selectSuccessor(r, status, own, catchingUp, now); successor != s.self && transferCount < maxTransfersPerPass {
			r.group.TransferLeadershipWhenReady(successor)
			r.leadingSince = now
			transferCount++
		}
	}
	return nil
}

// areAdmitted reports whether a leader has contacted the node's replica of every
// partition in current. Each group has then committed the addition of that replica
// with a majority that includes no retired store.
func (s *replicaSet) areAdmitted(current *placement.Map) bool {
	partitions := current.ListPartitions()
	return len(partitions) > 0 && !slices.ContainsFunc(partitions, func(partition *placement.Partition) bool {
		r := s.replicas[partition.Partition]
		return r == nil || r.group.GetStatus().Leader == 0
	})
}

// isAssignmentUsable reports whether the assignment has a target and is at least
// as new as every member of the group.
func (r *replica) isAssignmentUsable(status multiraft.Status) bool {
	isNewer := func(member wire.ReplicaID) bool { return member.Generation() > r.Version }
	return len(r.Target) > 0 && !slices.ContainsFunc(status.Membership.Voters, isNewer) && !slices.ContainsFunc(status.Membership.Learners, isNewer)
}

func (r *replica) isTargetReached(status multiraft.Status) bool {
	return len(status.Membership.Learners) == 0 && slices.Equal(status.Membership.Voters, r.Target)
}

// isReportDue reports whether the controller waits for this membership.
func (r *replica) isReportDue(status multiraft.Status) bool {
	return r.IsChanging && status.IsLeader && status.IsMembershipDurable && (len(r.Target) == 0 || r.isTargetReached(status))
}

// buildReport returns the part of a heartbeat that describes the replicas.
func (s *replicaSet) buildReport(ctx context.Context) placement.Heartbeat {
	ctx, cancel := context.WithTimeout(ctx, maxHeartbeatInterval/2)
	defer cancel()
	heartbeat := placement.Heartbeat{Build: wire.GetBuild(), Placement: s.version, Slowness: s.health.endpoint.GetMonitor().GetSlowness().String()}
	heartbeat.DamagedRecordCount, heartbeat.HasSentLostValue = s.server.CountDamagedRecords(), s.server.HasSentLostValue()
	heartbeat.Recovering = append(slices.Collect(maps.Keys(s.diverged)), s.repairing...)
	var mutex sync.Mutex
	var confirmations sync.WaitGroup
	for id, r := range s.replicas {
		status := r.group.GetStatus()
		if status.IsLeader {
			heartbeat.LeaderCount++
		}
		if status.IsRecovering || s.server.IsMissingChunks(id) {
			heartbeat.Recovering = append(heartbeat.Recovering, id)
		}
		if duration := r.move.getDuration(time.Now()); duration >= slowMoveDuration {
			heartbeat.SlowMoves = append(heartbeat.SlowMoves, describeMove(id, status, duration))
		}
		if !r.isReportDue(status) && (!status.IsLeader || s.server.GetGroupState(id) == r.GetGroupState()) {
			continue
		}
		// Outgoing replicas are deleted on this report, so a deposed leader must
		// not make it.
		confirmations.Go(func() {
			if _, err := r.group.ReadIndexAndWait(ctx); err != nil {
				return
			}
			report := placement.MembershipReport{Partition: id, Version: r.Version, Group: s.server.GetGroupState(id)}
			if confirmed := r.group.GetStatus(); r.isReportDue(confirmed) {
				report.Voters, report.Members = confirmed.Membership.Voters, slices.Concat(confirmed.Membership.Voters, confirmed.Membership.Learners)
			}
			if state, _ := s.server.DescribeReplica(id); state.Generation > 0 {
				report.Descriptor = state.Descriptor
			}
			mutex.Lock()
			defer mutex.Unlock()
			heartbeat.Memberships = append(heartbeat.Memberships, report)
		})
	}
	confirmations.Wait()
	return heartbeat
}
