package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// SaveControllerState commits saved, unless the key service has a later state. It does
// not wait for the key archive. Only key nodes may call it.
func (c *Client) SaveControllerState(ctx context.Context, saved keyapi.ControllerState) error {
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneDefault, keyapi.MethodSaveControllerState, saved)
	return err
}

// GetControllerState returns the latest saved state, or zero. Only key nodes may call it.
func (c *Client) GetControllerState(ctx context.Context) (keyapi.ControllerState, error) {
	return transport.CallJSON[keyapi.ControllerState](ctx, c.leader, transport.LaneDefault, keyapi.MethodGetControllerState, struct{}{})
}
