package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	// minLeadershipDuration delays the transfer to the preferred leader, which
	// may just have resigned because it is stopping.
	minLeadershipDuration = 3 * time.Second
	// maxTransfersPerPass spreads the short stalls that transfers cause.
	maxTransfersPerPass = 16
	resignTimeout       = 500 * time.Millisecond
	resignPollInterval  = 10 * time.Millisecond

	// A leader resigns once its latency exceeds slowRatio times the fastest voter's
	// plus latencyMargin. The preferred leader returns at recoveredRatio.
	slowRatio      = 1.4
	recoveredRatio = 1.1
	latencyMargin  = 2 * time.Millisecond
)

// candidate is a voter that is caught up. Its latency is zero if unknown.
type candidate struct {
	node    wire.NodeID
	latency time.Duration
	// Both are false while the state of the disk is unknown.
	isDiskFull, hasDiskSpace bool
}

func (c candidate) isSlowerThan(other candidate, ratio float64) bool {
	return c.latency > time.Duration(float64(other.latency)*ratio)+latencyMargin
}

// selectLeader returns the node that should lead: the preferred one, unless it is
// slow. Every request passes the leader, whereas a majority commits without a
// slow follower. A leader with a nearly full disk refuses new data, so it hands over
// if a majority of voterCount has space, and otherwise keeps protecting the reserves.
func selectLeader(leader candidate, followers []candidate, preferred wire.NodeID, voterCount int) wire.NodeID {
	followers = slices.DeleteFunc(slices.Clone(followers), func(follower candidate) bool {
		return follower.isDiskFull || (leader.isDiskFull && !follower.hasDiskSpace)
	})
	if leader.isDiskFull {
		if len(followers) <= voterCount/2 {
			return leader.node
		}
		leader, followers = followers[0], followers[1:]
	}
	fastest := leader
	for _, follower := range followers {
		if follower.latency > 0 && (fastest.latency == 0 || follower.latency < fastest.latency) {
			fastest = follower
		}
	}
	for _, follower := range followers {
		if follower.node == preferred && !follower.isSlowerThan(fastest, recoveredRatio) {
			return preferred
		}
	}
	if leader.isSlowerThan(fastest, slowRatio) {
		return fastest.node
	}
	return leader.node
}

// selectSuccessor applies selectLeader to a group that this node leads.
func (s *replicaSet) selectSuccessor(r *replica, status multiraft.Status, now time.Time) wire.NodeID {
	var followers []candidate
	for _, voter := range listSuccessors(status) {
		followers = append(followers, s.latencies.describePeer(voter.Node(), now))
	}
	leader := candidate{node: s.self, latency: s.latencies.getLatency(s.self, now), isDiskFull: s.server.IsDiskNearlyFull()}
	if leader.isDiskFull && len(followers) > 0 {
		// Each follower is first for an equal share of the partitions.
		first := int(r.Partition.Partition) % len(followers)
		followers = slices.Concat(followers[first:], followers[:first])
	}
	return selectLeader(leader, followers, r.PreferredLeader, len(status.Membership.Voters))
}

// listSuccessors returns the other voters that are caught up with the leader.
func listSuccessors(status multiraft.Status) []wire.ReplicaID {
	return slices.DeleteFunc(slices.Clone(status.Membership.Voters), func(voter wire.ReplicaID) bool {
		return voter == status.Replica || slices.Contains(status.Lagging, voter)
	})
}

// resignLeadership hands over the groups that this node leads, so that stopping
// it causes no election timeout.
func (s *replicaSet) resignLeadership() {
	deadline := time.Now().Add(resignTimeout)
	var transfers sync.WaitGroup
	for id, r := range s.replicas {
		transfers.Go(func() {
			for status := r.group.GetStatus(); status.IsLeader && time.Now().Before(deadline); status = r.group.GetStatus() {
				successors := listSuccessors(status)
				if len(successors) == 0 {
					return
				}
				r.group.TransferLeadership(successors[int(id)%len(successors)].Node())
				time.Sleep(resignPollInterval)
			}
		})
	}
	transfers.Wait()
}
