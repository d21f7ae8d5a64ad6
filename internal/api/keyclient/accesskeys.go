package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// CreateAccessKey stores key, usually from wire.GenerateAccessKey. It returns
// once the key is durable and, after a bounded wait, every gateway has it.
// Retries are idempotent. An ID that was used for another secret or revoked
// gives wire.ErrConflict.
func (c *Client) CreateAccessKey(ctx context.Context, key wire.AccessKey) error {
	_, err := transport.CallJSON[struct{}](ctx, c.changes, transport.LaneDefault, keyapi.MethodCreateAccessKey, key)
	return err
}

// ListAccessKeys returns the valid access keys in order of creation.
func (c *Client) ListAccessKeys(ctx context.Context) ([]keyapi.AccessKeyInfo, error) {
	return transport.CallJSON[[]keyapi.AccessKeyInfo](ctx, c.leader, transport.LaneDefault, keyapi.MethodListAccessKeys, struct{}{})
}

// RevokeAccessKey invalidates a key and waits as CreateAccessKey does. An unreachable
// gateway may accept the key until ConfirmAccessKeys succeeds. Retries are
// idempotent. An unknown ID gives wire.ErrNotFound, and the last key with the
// admin permission gives wire.ErrConflict.
func (c *Client) RevokeAccessKey(ctx context.Context, accessKeyID string) error {
	_, err := transport.CallJSON[struct{}](ctx, c.changes, transport.LaneDefault, keyapi.MethodRevokeAccessKey, accessKeyID)
	return err
}

// ConfirmAccessKeys returns nil once every gateway has applied each earlier revocation, or has lost its
// lease. If that takes over a few seconds, it fails with wire.ErrOverloaded. It needs wire.ClusterVersion5.
func (c *Client) ConfirmAccessKeys(ctx context.Context) error {
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneDefault, keyapi.MethodConfirmAccessKeys, struct{}{})
	return err
}

// CheckAccessKey fails with wire.ErrDenied unless accessKeyID names a valid key. Only key nodes may call it.
func (c *Client) CheckAccessKey(ctx context.Context, accessKeyID string) error {
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneControl, keyapi.MethodCheckAccessKey, accessKeyID)
	return err
}
