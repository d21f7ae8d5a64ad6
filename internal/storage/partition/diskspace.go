package partition

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

// successorTimeout is how long a leader whose disk has become full waits for a successor. It has no
// reports of its peers' disks after its start or an idle period, and no caught-up follower after an election.
const successorTimeout = 3 * time.Second

// classifyFreeDisk leaves DiskLow only well above the limit at which it enters it, because
// log segments and reclamation move the free space by more than 100 MiB within seconds.
func classifyFreeDisk(freeBytes, reservedBytes int64, previous peerhealth.DiskState) peerhealth.DiskState {
	switch {
	case freeBytes < reservedBytes+reservedBytes/4:
		return peerhealth.DiskUnusable
	case freeBytes < 2*reservedBytes, freeBytes < 3*reservedBytes && previous >= peerhealth.DiskLow:
		return peerhealth.DiskLow
	}
	return peerhealth.DiskHealthy
}

func (s *Server) recordFreeDisk(freeBytes int64) {
	previous := s.GetDiskState()
	state := classifyFreeDisk(freeBytes, s.config.ReservedDiskBytes, previous)
	// As for new data, a follower keeps a quarter of the reserve more than a leader, whose knowledge of it lags.
	if freeBytes < s.config.ReservedDiskBytes*3/4 && s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion6 {
		state = peerhealth.DiskExhausted
	}
	if state != previous {
		s.diskStateChangedAt.Store(new(time.Now()))
	}
	s.freeDiskBytes.Store(freeBytes)
	s.diskState.Store(uint32(state))
}

// GetDiskState classifies the node's free disk space.
func (s *Server) GetDiskState() peerhealth.DiskState { return peerhealth.DiskState(s.diskState.Load()) }

// FindVoterWithBetterDisk returns the successor for a leader whose disk is in state, or
// zero unless a majority of the voters is caught up and has a better disk.
func (s *Server) FindVoterWithBetterDisk(id wire.PartitionID, status multiraft.Status, state peerhealth.DiskState) wire.NodeID {
	if state == peerhealth.DiskHealthy {
		return 0
	}
	successors := slices.DeleteFunc(status.ListSuccessors(), func(voter wire.ReplicaID) bool {
		return !s.getPeerDiskState(voter).IsBetterThan(state)
	})
	if len(successors) <= len(status.Membership.Voters)/2 {
		return 0
	}
	return successors[int(id)%len(successors)].Node()
}

// checkLeaderDisk refuses new data unless a majority of the voters has space. A leader with less
// than reservedBytes free hands over to such a majority, and the client repeats the write there.
func (r *replica) checkLeaderDisk(reservedBytes int64) error {
	s, status := r.server, r.group.GetStatus()
	if s.freeDiskBytes.Load() >= reservedBytes {
		if isDeletion := reservedBytes < s.config.ReservedDiskBytes; isDeletion {
			return s.checkFollowerDisks(status, peerhealth.DiskExhausted)
		}
		return s.checkFollowerDisks(status, peerhealth.DiskUnusable)
	}
	if successor := s.FindVoterWithBetterDisk(r.partition.ID(), status, peerhealth.DiskUnusable); successor != 0 {
		r.group.TransferLeadership(successor)
		return &wire.NotLeaderError{Leader: successor}
	}
	if s.awaitsSuccessor(status.Membership.Voters) {
		return &wire.NotLeaderError{}
	}
	return s.checkFreeDisk(reservedBytes)
}

// checkFollowerDisks refuses new data whose commit needs a follower whose disk is in fullState or worse.
// A follower appends whatever it receives, and closes its store once the disk is full.
func (s *Server) checkFollowerDisks(status multiraft.Status, fullState peerhealth.DiskState) error {
	now, voters := time.Now(), status.Membership.Voters
	unusableCount, failedCount := 0, 0
	for _, voter := range voters {
		switch health := s.config.Endpoint.GetHealth(voter.Node()); {
		case voter == status.Replica:
		case health.GetReport(now).Disk >= fullState:
			unusableCount++
		case slices.Contains(status.Lagging, voter) && (health.HasFailed(now) || health.GetReport(now).Disk == peerhealth.DiskUnknown):
			failedCount++
		}
	}
	if unusableCount == 0 || len(voters)-unusableCount-failedCount > len(voters)/2 {
		return nil
	}
	s.metrics.refusedCalls.WithLabelValues("disk_full").Inc()
	return fmt.Errorf("of %d voters, %d have a full or hung disk and %d are unreachable: %w", len(voters), unusableCount, failedCount, wire.ErrDiskFull)
}

func (s *Server) awaitsSuccessor(voters []wire.ReplicaID) bool {
	changedAt := s.diskStateChangedAt.Load()
	if changedAt == nil || time.Since(*changedAt) >= successorTimeout {
		return false
	}
	candidates := slices.DeleteFunc(slices.Clone(voters), func(voter wire.ReplicaID) bool {
		return voter.Node() == s.config.Endpoint.ID() || s.getPeerDiskState(voter) >= peerhealth.DiskUnusable
	})
	return len(candidates) > len(voters)/2
}

func (s *Server) getPeerDiskState(peer wire.ReplicaID) peerhealth.DiskState {
	return s.config.Endpoint.GetHealth(peer.Node()).GetReport(time.Now()).Disk
}

func (s *Server) checkFreeDisk(reservedBytes int64) error {
	if freeBytes := s.freeDiskBytes.Load(); freeBytes < reservedBytes {
		s.metrics.refusedCalls.WithLabelValues("disk_full").Inc()
		return fmt.Errorf("%d bytes of free disk space are below the reserve of %d: %w", freeBytes, reservedBytes, wire.ErrDiskFull)
	}
	return nil
}

// ShouldDeferCampaign implements statemachine.CampaignGate.
func (r *replica) ShouldDeferCampaign() bool {
	return r.server.GetDiskState() >= peerhealth.DiskUnusable
}
