package keyclient

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ComputeTag returns the authentication tag of message under a permanent secret that
// survives a recovery. label names the kind of message. Only key nodes may call it,
// and it needs wire.ClusterVersion2.
func (c *Client) ComputeTag(ctx context.Context, label string, message []byte) ([sha256.Size]byte, error) {
	request := keyapi.TagRequest{Label: label, Digest: sha256.Sum256(message)}
	return transport.CallJSON[[sha256.Size]byte](ctx, c.leader, transport.LaneDefault, keyapi.MethodComputeTag, request)
}

// VerifyTag fails with wire.ErrCorrupt unless tag is the result of ComputeTag.
func (c *Client) VerifyTag(ctx context.Context, label string, message []byte, tag [sha256.Size]byte) error {
	expected, err := c.ComputeTag(ctx, label, message)
	if err == nil && subtle.ConstantTimeCompare(expected[:], tag[:]) == 0 {
		return fmt.Errorf("the %s has a wrong authentication tag: %w", label, wire.ErrCorrupt)
	}
	return err
}
