package agent

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

const (
	// takeoverDelay is how long a follower leaves a move to the leader's agent before it
	// checks that the move is in progress. An agent acts within about a second.
	takeoverDelay = 5 * time.Second
	// slowMoveDuration is the age from which heartbeats describe a move.
	slowMoveDuration = 10 * time.Second
)

// moveTimer measures the age of a partition's current membership change.
type moveTimer struct {
	version uint32
	// startedAt is zero while the partition does not change.
	startedAt, checkedAt time.Time
}

func (t moveTimer) getDuration(now time.Time) time.Duration {
	if t.startedAt.IsZero() {
		return 0
	}
	return now.Sub(t.startedAt)
}

// superviseMove keeps a move from depending on the agent of one node. The leader's agent
// may be blocked on a hung disk or cut off from the controller, while its replica still leads.
func (r *replica) superviseMove(status multiraft.Status, disk peerhealth.DiskState, now time.Time) {
	switch {
	case !r.IsChanging:
		r.move = moveTimer{}
	case r.move.startedAt.IsZero() || r.move.version != r.Version:
		r.move = moveTimer{version: r.Version, startedAt: now, checkedAt: now}
	case !status.IsLeader && disk < peerhealth.DiskUnusable && now.Sub(r.move.checkedAt) >= takeoverDelay:
		r.move.checkedAt = now
		r.group.RequestTakeover()
	}
}

func describeMove(id wire.PartitionID, status multiraft.Status, duration time.Duration) placement.MoveReport {
	return placement.MoveReport{
		Partition: id, Duration: duration, Term: status.Term, Leader: status.Leader,
		Voters: status.Membership.Voters, Learners: status.Membership.Learners, Lagging: status.Lagging,
	}
}
