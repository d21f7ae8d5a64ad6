package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

const (
	// minLeadershipDuration delays the transfer to the preferred leader, which
	// may just have resigned because it is stopping.
	minLeadershipDuration = 3 * time.Second
	// maxTransfersPerPass spreads the short stalls that transfers cause.
	maxTransfersPerPass = 16
	resignTimeout       = 500 * time.Millisecond
	resignPollInterval  = 10 * time.Millisecond
)

// isFitToLead reports whether a voter with report may replace a leader with own, if nothing else requires a change.
func isFitToLead(report, own peerhealth.Report) bool {
	// With an unusable disk no majority has space, so the leader protects the reserves.
	return report.Slowness == peerhealth.NotSlow && own.Disk < peerhealth.DiskUnusable && !own.Disk.IsBetterThan(report.Disk)
}

// isCaughtUp reports whether node is a voter that lags neither in the group with status nor, as one of catchingUp, in another.
func isCaughtUp(node wire.NodeID, status multiraft.Status, catchingUp []wire.NodeID) bool {
	isSuccessor := slices.ContainsFunc(status.ListSuccessors(), func(voter wire.ReplicaID) bool { return voter.Node() == node })
	return isSuccessor && !slices.Contains(catchingUp, node)
}

// selectSuccessor returns the node that should lead a group that this node leads now. Only a
// better disk is a reason to select one of catchingUp, which are busy with the logs of other groups.
// If this node is slow, its multiraft.Host hands over.
func (s *replicaSet) selectSuccessor(r *replica, status multiraft.Status, own peerhealth.Report, catchingUp []wire.NodeID, now time.Time) wire.NodeID {
	if successor := s.server.FindVoterWithBetterDisk(r.Partition.Partition, status, own.Disk); successor != 0 {
		return successor
	}
	if r.Split != nil || r.IsChanging || !r.isTargetReached(status) || now.Sub(r.leadingSince) < minLeadershipDuration {
		return s.self
	}
	preferred := r.PreferredLeader
	if isCaughtUp(preferred, status, catchingUp) && isFitToLead(s.health.endpoint.GetHealth(preferred).GetReport(now), own) {
		return preferred
	}
	return s.self
}

// resignLeadership hands over the groups that this node leads, so that stopping
// it causes no election timeout.
func (s *replicaSet) resignLeadership() {
	deadline := time.Now().Add(resignTimeout)
	var transfers sync.WaitGroup
	for id, r := range s.replicas {
		transfers.Go(func() {
			for status := r.group.GetStatus(); status.IsLeader && time.Now().Before(deadline); status = r.group.GetStatus() {
				successors := status.ListSuccessors()
				if len(successors) == 0 {
					return
				}
				isSlow := func(voter wire.ReplicaID) bool {
					return s.server.Host().GetSlowness(voter.Node()) != peerhealth.NotSlow
				}
				if others := slices.DeleteFunc(slices.Clone(successors), isSlow); len(others) > 0 {
					successors = others
				}
				r.group.TransferLeadership(successors[int(id)%len(successors)].Node())
				time.Sleep(resignPollInterval)
			}
		})
	}
	transfers.Wait()
}
