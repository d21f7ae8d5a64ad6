package peerhealth

import (
	"cmp"
	"maps"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxVoteLifetime = 15 * time.Second
	maxProberCount  = 2500
	// minPeerVoteCount keeps one bad link between two key or storage nodes from making either of them slow.
	minPeerVoteCount = 2
	// One in verySlowVoteDivisor gateways suffices to make a node slow with opinionVerySlow.
	verySlowVoteDivisor = 4
	// A complaint is decisive if one in widespreadComplaintDivisor probers of one role makes it,
	// or if one prober has made it in every probe for lastingComplaintDuration.
	widespreadComplaintDivisor = 4
	lastingComplaintDuration   = 3 * time.Second
	// One in doubtfulVoteDivisor probers suffices to make the others probe more often.
	doubtfulVoteDivisor = 16

	// A verdict outlasts its evidence by a hold time. That doubles if the evidence returns within
	// holdResetDuration after the verdict has ended, so a fault that recurs causes ever fewer changes.
	minHoldDuration     = 5 * time.Second
	maxSlowHoldDuration = 160 * time.Second
	holdResetDuration   = 3 * time.Minute
)

// vote is the latest probe of one prober.
type vote struct {
	role                  wire.Role
	opinion               opinion
	receivedAt, expiresAt time.Time
	gatewayState          gatewayState
	// unreachableSince holds when the prober began to complain about each node that it cannot reach.
	unreachableSince map[wire.NodeID]time.Time
	// hasConnectivity is set for a ready gateway that has probed both other roles.
	connectivity    connectivity
	hasConnectivity bool
}

// voteTable is keyed by the prober.
type voteTable map[wire.NodeID]vote

func (t voteTable) deleteExpired(now time.Time) {
	maps.DeleteFunc(t, func(_ wire.NodeID, v vote) bool { return now.After(v.expiresAt) })
}

// countVotes returns the numbers of the probers of role in all, and with at least each of the two opinions.
func (t voteTable) countVotes(role wire.Role) (totalCount, slowCount, verySlowCount int) {
	for _, v := range t {
		if v.role != role || v.gatewayState == gatewayUnready {
			continue
		}
		totalCount++
		if v.opinion >= opinionSlow {
			slowCount++
		}
		if v.opinion >= opinionVerySlow {
			verySlowCount++
		}
	}
	return totalCount, slowCount, verySlowCount
}

// getComplaintStartTimes returns the vote.unreachableSince for a new probe of prober that lists unreachableNodes.
func (t voteTable) getComplaintStartTimes(prober wire.NodeID, unreachableNodes []wire.NodeID, now time.Time) map[wire.NodeID]time.Time {
	if len(unreachableNodes) == 0 {
		return nil
	}
	startTimes := make(map[wire.NodeID]time.Time, len(unreachableNodes))
	for _, node := range unreachableNodes {
		startTimes[node] = cmp.Or(t[prober].unreachableSince[node], now)
	}
	return startTimes
}

// isComplaintDecisive reports whether enough of the gateways, or of the storage nodes, cannot reach node,
// or one of them has not reached it for lastingComplaintDuration.
func (t voteTable) isComplaintDecisive(node wire.NodeID) bool {
	complaintCounts := map[wire.Role]int{}
	for _, v := range t {
		since, isUnreachable := v.unreachableSince[node]
		if !isUnreachable {
			continue
		}
		if v.receivedAt.Sub(since) >= lastingComplaintDuration {
			return true
		}
		complaintCounts[v.role]++
	}
	for role, complaintCount := range complaintCounts {
		if totalCount, _, _ := t.countVotes(role); widespreadComplaintDivisor*complaintCount >= totalCount {
			return true
		}
	}
	return false
}

// isDoubted reports whether enough probers have seen late probes that the others should look closely too.
func (t voteTable) isDoubted() bool {
	count := 0
	for _, v := range t {
		if v.opinion == opinionDoubtful {
			count++
		}
	}
	return count > 0 && doubtfulVoteDivisor*count >= len(t)
}

// findSlowness counts each role apart, because a fault may affect only the links to one of them.
func (t voteTable) findSlowness(ownRole wire.Role) Slowness {
	totalCount, slowCount, verySlowCount := t.countVotes(wire.RoleGateway)
	if 2*slowCount > totalCount || verySlowCount > 0 && verySlowVoteDivisor*verySlowCount >= totalCount {
		return SlowForClients
	}
	if ownRole == wire.RoleKey {
		if totalCount, slowCount, _ = t.countVotes(wire.RoleStorage); 2*slowCount > totalCount && slowCount >= minPeerVoteCount {
			return SlowForClients
		}
	}
	if totalCount, slowCount, _ = t.countVotes(ownRole); 2*slowCount > totalCount && slowCount >= minPeerVoteCount {
		return SlowForPeers
	}
	return NotSlow
}

// holdTimer makes a verdict outlast its evidence. The zero value has seen no evidence.
type holdTimer struct {
	duration time.Duration
	endsAt   time.Time
}

func (t *holdTimer) recordEvidence(maxDuration time.Duration, now time.Time) {
	switch sinceEnd := now.Sub(t.endsAt); {
	case sinceEnd > holdResetDuration:
		t.duration = minHoldDuration
	case sinceEnd >= 0:
		t.duration = min(2*t.duration, maxDuration)
	}
	t.endsAt = now.Add(t.duration)
}

func (t *holdTimer) isHeld(now time.Time) bool { return now.Before(t.endsAt) }

// verdict says whether this node is slow.
type verdict struct {
	hold holdTimer
	// slowness is the worst evidence since the verdict began.
	slowness Slowness
}

func (v *verdict) update(evidence Slowness, now time.Time) Slowness {
	if !v.hold.isHeld(now) {
		v.slowness = NotSlow
	}
	if evidence != NotSlow {
		v.hold.recordEvidence(maxSlowHoldDuration, now)
		v.slowness = max(v.slowness, evidence)
	}
	return v.slowness
}
