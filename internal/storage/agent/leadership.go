package agent

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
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

// candidate is a voter that is caught up.
type candidate struct {
	node wire.NodeID
	peerhealth.Report
}

func (c candidate) isSlowerThan(other candidate, ratio float64) bool {
	return c.Latency > time.Duration(float64(other.Latency)*ratio)+latencyMargin
}

// selectLeader returns the node that should lead: the preferred one, unless it is slow
// or has a worse disk than the leader. Every request passes the leader, whereas a
// majority commits without a slow follower.
func selectLeader(leader candidate, followers []candidate, preferred wire.NodeID) wire.NodeID {
	if leader.Disk == peerhealth.DiskUnusable {
		return leader.node // No majority has space, so the leader protects the reserves.
	}
	followers = slices.DeleteFunc(slices.Clone(followers), func(follower candidate) bool { return leader.Disk.IsBetterThan(follower.Disk) })
	fastest := leader
	for _, follower := range followers {
		if follower.Latency > 0 && (fastest.Latency == 0 || follower.Latency < fastest.Latency) {
			fastest = follower
		}
	}
	for _, follower := range followers {
		if follower.node == preferred && !follower.isSlowerThan(fastest, recoveredRatio) {
			return preferred
		}
	}
	if leader.isSlowerThan(fastest, slowRatio) {
		// The first follower that is about as fast takes over, so that several share the load.
		return followers[slices.IndexFunc(followers, func(follower candidate) bool {
			return follower.Latency > 0 && follower.Latency < leader.Latency && !follower.isSlowerThan(fastest, recoveredRatio)
		})].node
	}
	return leader.node
}

// selectSuccessor returns the node that should lead a group that this node leads now. Only a
// better disk is a reason to select one of catchingUp, which are busy with the logs of other groups.
func (s *replicaSet) selectSuccessor(r *replica, status multiraft.Status, own peerhealth.Report, catchingUp []wire.NodeID, now time.Time) wire.NodeID {
	if successor := s.server.FindVoterWithBetterDisk(r.Partition.Partition, status, own.Disk); successor != 0 {
		return successor
	}
	if r.Split != nil || r.IsChanging || !r.isTargetReached(status) || now.Sub(r.leadingSince) < minLeadershipDuration {
		return s.self
	}
	var followers []candidate
	for _, voter := range status.ListSuccessors() {
		if node := voter.Node(); !slices.Contains(catchingUp, node) && !s.prober.endpoint.GetHealth(node).HasGatewayFailure(now) {
			followers = append(followers, candidate{node, s.prober.endpoint.GetHealth(node).GetReport(now)})
		}
	}
	// The IDs that one node leads share a stride, so their low bits may all be equal.
	if bits.OnesCount32(uint32(r.Partition.Partition))%2 == 1 {
		slices.Reverse(followers)
	}
	return selectLeader(candidate{s.self, own}, followers, r.PreferredLeader)
}

// handleTakeoverRequest serves storageapi.MethodRequestTakeover.
func (p *prober) handleTakeoverRequest(_ context.Context, _ transport.Peer, request storageapi.TakeoverRequest) (struct{}, error) {
	group := p.server.GetGroup(request.Partition)
	if group != nil && group.GetStatus().Leader == request.Leader && p.buildReport().Disk != peerhealth.DiskUnusable {
		p.endpoint.GetHealth(request.Leader).RecordGatewayFailure(time.Now())
		group.RequestUrgentTakeover()
	}
	return struct{}{}, nil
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
				r.group.TransferLeadership(successors[int(id)%len(successors)].Node())
				time.Sleep(resignPollInterval)
			}
		})
	}
	transfers.Wait()
}
