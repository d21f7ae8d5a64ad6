package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ListUserStates returns one page of the fences and holds that a partition may lack. It needs wire.ClusterVersion6.
func (c *Client) ListUserStates(ctx context.Context, query keyapi.UserStateQuery) (keyapi.UserStatePage, error) {
	return transport.CallJSON[keyapi.UserStatePage](ctx, c.leader, transport.LaneDefault, keyapi.MethodListUserStates, query)
}

// RaiseRuleGeneration raises the keyapi.UserWatermark.RuleGeneration of user, and returns once the key archive has it.
func (c *Client) RaiseRuleGeneration(ctx context.Context, user wire.StorageID, generation int64) error {
	minimum := keyapi.UserWatermark{User: user, RuleGeneration: generation}
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneDefault, keyapi.MethodRaiseRuleGeneration, minimum)
	return err
}
