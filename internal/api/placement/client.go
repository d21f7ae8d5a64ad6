package placement

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// Client calls the controller leader. Every method is idempotent, follows
// redirections and retries until its context ends.
type Client struct{ leader *transport.LeaderClient }

// NewClient returns a client of the key nodes in the directory of endpoint.
func NewClient(endpoint *transport.Endpoint) *Client {
	return &Client{leader: transport.NewLeaderClient(endpoint)}
}

// Call implements transport.Caller.
func (c *Client) Call(ctx context.Context, lane transport.Lane, method wire.Method, payload []byte) ([]byte, error) {
	return c.leader.Call(ctx, lane, method, payload)
}

// AdmitNode returns nil once a majority has synced the node's description. It
// fails with wire.ErrDenied if the node was removed, and with wire.ErrConflict if
// its name is in use by another role. Only a key node may admit other nodes.
func (c *Client) AdmitNode(ctx context.Context, node Node) error {
	_, err := transport.CallJSON[struct{}](ctx, c, transport.LaneControl, MethodAdmitNode, node)
	return err
}

// RegisterStore starts a storage node's session. The node may start replicas
// only from a map that covers the returned version.
func (c *Client) RegisterStore(ctx context.Context, registration Registration) (Version, error) {
	return transport.CallJSON[Version](ctx, c, transport.LaneControl, MethodRegisterStore, registration)
}

// SendHeartbeat reports a storage node's state.
func (c *Client) SendHeartbeat(ctx context.Context, heartbeat Heartbeat) (HeartbeatReply, error) {
	return transport.CallJSON[HeartbeatReply](ctx, c, transport.LaneControl, MethodHeartbeat, heartbeat)
}

// CheckReleased reports whether no partition needs any store of the calling node.
// It needs no session, so a node can ask even if it cannot open its store.
func (c *Client) CheckReleased(ctx context.Context) (bool, error) {
	return transport.CallJSON[bool](ctx, c, transport.LaneControl, MethodCheckReleased, struct{}{})
}
