package placement

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// DialTimeout bounds DialStorageNode.
const DialTimeout = 2 * time.Second

// DialStorageNode reports whether node accepts a new connection from endpoint at node.Address.
func DialStorageNode(ctx context.Context, endpoint *transport.Endpoint, node Node) bool {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	peer, err := endpoint.Identify(ctx, wire.RoleStorage, node.Address)
	return err == nil && peer.ID == node.ID()
}
