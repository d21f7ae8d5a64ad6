package partition

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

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
	s.freeDiskBytes.Store(freeBytes)
	s.diskState.Store(uint32(classifyFreeDisk(freeBytes, s.config.ReservedDiskBytes, s.GetDiskState())))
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
		return !s.config.Endpoint.GetHealth(voter.Node()).GetReport(time.Now()).Disk.IsBetterThan(state)
	})
	if len(successors) <= len(status.Membership.Voters)/2 {
		return 0
	}
	return successors[int(id)%len(successors)].Node()
}

// checkLeaderDisk refuses new data on a leader with less than reservedBytes free. If a
// majority has space, it hands over instead, and the client repeats the write there.
func (r *replica) checkLeaderDisk(reservedBytes int64) error {
	s := r.server
	if s.freeDiskBytes.Load() >= reservedBytes {
		return nil
	}
	if successor := s.FindVoterWithBetterDisk(r.partition.ID(), r.group.GetStatus(), peerhealth.DiskUnusable); successor != 0 {
		r.group.TransferLeadership(successor)
		return &wire.NotLeaderError{Leader: successor}
	}
	return s.checkFreeDisk(reservedBytes)
}

func (s *Server) checkFreeDisk(reservedBytes int64) error {
	if freeBytes := s.freeDiskBytes.Load(); freeBytes < reservedBytes {
		s.metrics.refusedCalls.WithLabelValues("disk_full").Inc()
		return fmt.Errorf("%d bytes of free disk space are below the reserve of %d: %w", freeBytes, reservedBytes, wire.ErrDiskFull)
	}
	return nil
}

// ShouldDeferCampaign implements multiraft.CampaignGate.
func (r *replica) ShouldDeferCampaign() bool {
	return r.server.GetDiskState() == peerhealth.DiskUnusable
}
