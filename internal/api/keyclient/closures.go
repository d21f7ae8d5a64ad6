package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// AbortClosure makes the key service refuse the user's closures up to abandoned.Closure, unless
// one is scheduled already. GetSchedules then tells which of the two holds.
func (c *Client) AbortClosure(ctx context.Context, abandoned keyapi.AbandonedClosure) error {
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneDefault, keyapi.MethodAbortClosure, abandoned)
	return err
}
