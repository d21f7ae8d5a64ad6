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
}

// recordRedirect reports whether a takeover is due, and then starts again.
func (f *failedRedirects) recordRedirect(leader wire.NodeID, now time.Time) (isDue bool) {
	if f.leader != leader {
		*f = failedRedirects{leader: leader, firstAt: now}
	}
	f.count++
	if isDue = f.count >= minRedirectCount && now.Sub(f.firstAt) >= takeoverTimeout; isDue {
		*f = failedRedirects{}
	}
	return isDue
}

// replaceUnreachableLeader asks follower, which has failed with err, to take over from a leader that
// this gateway cannot reach. A key leader resigns instead.
func (r *route) replaceUnreachableLeader(ctx context.Context, follower wire.NodeID, err error) {
	endpoint, leader, now := r.client.endpoint, wire.GetLeaderHint(err), time.Now()
	if endpoint.Role() != wire.RoleGateway || leader == 0 || !endpoint.GetHealth(leader).HasFailed(now) {
		return
	}
	r.mutex.Lock()
	isDue := r.redirects.recordRedirect(leader, now)
	r.mutex.Unlock()
	if isDue {
		request := storageapi.TakeoverRequest{Partition: r.partition, Leader: leader}
		// Further redirections repeat a request that has failed.
		_, _ = transport.CallJSON[struct{}](ctx, endpoint.To(follower), transport.LaneControl, storageapi.MethodRequestTakeover, request)
	}
}
