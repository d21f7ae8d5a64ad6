package storageclient

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// A takeover needs minRedirectCount redirections to a failed node over takeoverTimeout. Followers notice a
// leader that has stopped much sooner, and a pause of this process adds no redirections.
const (
	takeoverTimeout  = 5 * time.Second
	minRedirectCount = 10
)

// failedRedirects describes the redirections to one failed node since the partition's last answer.
type failedRedirects struct {
	leader  wire.NodeID
	firstAt time.Time
	count   int
	// successor is the follower that will be asked to take over.
	successor wire.NodeID
}

// recordRedirect returns the follower to ask if a takeover is due, and then starts again. Otherwise it returns zero.
// It avoids the follower that it returned last, which another gateway may be unable to reach.
func (r *route) recordRedirect(follower, leader wire.NodeID, now time.Time) (successor wire.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f := &r.redirects
	if f.leader != leader {
		*f = failedRedirects{leader: leader, firstAt: now, successor: follower}
	}
	if follower != r.previousSuccessor {
		f.successor = follower
	}
	if f.count++; f.count < minRedirectCount || now.Sub(f.firstAt) < takeoverTimeout {
		return 0
	}
	r.previousSuccessor, *f = f.successor, failedRedirects{}
	return r.previousSuccessor
}

// replaceUnreachableLeader takes the error err of follower. If it names a leader that this gateway
// cannot reach, a follower is asked to take over. A key leader resigns instead.
func (r *route) replaceUnreachableLeader(ctx context.Context, follower wire.NodeID, err error) {
	endpoint, leader, now := r.client.endpoint, wire.GetLeaderHint(err), time.Now()
	if endpoint.Role() != wire.RoleGateway || leader == 0 || !endpoint.GetHealth(leader).HasFailed(now) {
		return
	}
	if successor := r.recordRedirect(follower, leader, now); successor != 0 {
		request := storageapi.TakeoverRequest{Partition: r.partition, Leader: leader}
		// Further redirections repeat a request that has failed.
		_, _ = transport.CallJSON[struct{}](ctx, endpoint.To(successor), transport.LaneControl, storageapi.MethodRequestTakeover, request)
	}
}
