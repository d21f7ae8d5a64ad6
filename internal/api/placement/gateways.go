package placement

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// MethodListGateways returns a Gateway for each one that is not removed. It needs wire.ClusterVersion5.
const MethodListGateways = wire.ControllerMethodBase + 60

// Gateway is a registered gateway.
type Gateway struct {
	Node
	// IsDown means that the controller has had no contact with it for longer than a key lease lasts.
	IsDown bool `json:"down,omitempty"`
}

// ListGateways needs the storage or the gateway role.
func (c *Client) ListGateways(ctx context.Context) ([]Gateway, error) {
	return transport.CallJSON[[]Gateway](ctx, c, transport.LaneControl, MethodListGateways, struct{}{})
}
