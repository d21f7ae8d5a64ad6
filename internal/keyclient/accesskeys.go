package keyclient

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

// AccessKeyInfo describes a valid access key. Key.Secret is empty.
type AccessKeyInfo struct {
	Key       wire.AccessKey `json:"key"`
	CreatedAt time.Time      `json:"created_at"`
	// ErasuresToday is the quota used since midnight UTC.
	ErasuresToday uint64 `json:"erasures_today"`
}

// CreateAccessKey stores key, usually from wire.GenerateAccessKey. It returns
// once the key is durable and, after a bounded wait, every gateway has it.
// Retries are idempotent. An ID that was used for another secret or revoked
// gives wire.ErrConflict.
func (c *Client) CreateAccessKey(ctx context.Context, key wire.AccessKey) error {
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneDefault, MethodCreateAccessKey, key)
	return err
}

// ListAccessKeys returns the valid access keys in order of creation.
func (c *Client) ListAccessKeys(ctx context.Context) ([]AccessKeyInfo, error) {
	return transport.CallJSON[[]AccessKeyInfo](ctx, c.leader, transport.LaneDefault, MethodListAccessKeys, struct{}{})
}

// RevokeAccessKey invalidates a key and waits as CreateAccessKey does; an
// unreachable gateway refuses the key when its lease ends. Retries are
// idempotent. An unknown ID gives wire.ErrNotFound, and the last key with the
// admin permission gives wire.ErrConflict.
func (c *Client) RevokeAccessKey(ctx context.Context, accessKeyID string) error {
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneDefault, MethodRevokeAccessKey, accessKeyID)
	return err
}
