package client

import "context"

// ConfirmNode states that the seal store that a key node now uses is on its intended
// medium, and returns once that store holds a share of the root. If the store is a new
// one, the node's former store is given up for good.
func (c *Client) ConfirmNode(ctx context.Context, request ConfirmRequest) error {
	_, err := postJSON[ConfirmRequest](ctx, c, "nodes/confirm", request)
	return err
}
