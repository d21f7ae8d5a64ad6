package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ListUserStates returns one page of the fences and holds that a partition may lack. It needs wire.ClusterVersion6.
func (c *Client) ListUserStates(ctx context.Context, query keyapi.UserStateQuery) (keyapi.UserStatePage, error) {
	return transport.CallJSON[keyapi.UserStatePage](ctx, c.leader, transport.LaneDefault, keyapi.MethodListUserStates, query)
}
