package placement

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// MethodClaimRuleChanges needs wire.ClusterVersion6.
const MethodClaimRuleChanges = wire.ControllerMethodBase + 62

// ClaimRuleChanges returns users whose change of lifecycle rules is overdue. The controller offers them again if they
// stay unfinished. It needs the gateway role.
func (c *Client) ClaimRuleChanges(ctx context.Context) ([]wire.StorageID, error) {
	return transport.CallJSON[[]wire.StorageID](ctx, c, transport.LaneControl, MethodClaimRuleChanges, struct{}{})
}
