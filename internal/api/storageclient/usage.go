package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// GetUsage returns the usage of user at one instant. It needs wire.ClusterVersion5.
func (c *Client) GetUsage(ctx context.Context, user wire.StorageID) (storageapi.UsageResult, error) {
	reply, err := c.readUserOnLane(ctx, transport.LaneDefault, user, storageapi.MethodGetUsage, user[:])
	if err != nil {
		return storageapi.UsageResult{}, err
	}
	return storageapi.DecodeUsageResult(reply.body)
}
