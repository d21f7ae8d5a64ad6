package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// RenewLease registers the caller if necessary and returns the next part of the
// revocation feed. It fails with wire.ErrStale if the key service is behind
// request.Confirmed. Only gateways may call it.
func (c *Client) RenewLease(ctx context.Context, request keyapi.LeaseRequest) (keyapi.LeaseReply, error) {
	request.StartedAt, request.WallTimeMillis = c.startedAt, c.clock.Now().UnixMilli()
	return transport.CallJSON[keyapi.LeaseReply](ctx, c.leader, transport.LaneControl, keyapi.MethodRenewLease, request)
}

// ReleaseLease deregisters a gateway that has stopped serving and wiped its
// keys, so that receipts do not wait for its lease to expire.
func (c *Client) ReleaseLease(ctx context.Context, session keyapi.Session) error {
	request := keyapi.LeaseRequest{Session: session, StartedAt: c.startedAt}
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneControl, keyapi.MethodReleaseLease, request)
	return err
}
