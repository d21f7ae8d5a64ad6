package client

import "context"

// The values of NodeStatus.KeyWiping.
const (
	KeyWipingActive = "active"
	// KeyWipingInactive means that the binary leaves copies of erased keys in memory.
	KeyWipingInactive = "inactive"
	// KeyWipingSwappable means that the kernel may write keys to a swap device.
	KeyWipingSwappable = "swappable"
)

// ConfirmRequest is the body of POST nodes/confirm, and of its response.
type ConfirmRequest struct {
	Node string `json:"node"`
	// IsDestroyed states instead that the node's former seal stores are destroyed.
	IsDestroyed bool `json:"destroyed,omitempty"`
}

// ConfirmNode states that the seal store that a key node now uses is on its intended
// medium, and returns once that store holds a share of the root. If the store is a new
// one, the node's former store is given up for good.
func (c *Client) ConfirmNode(ctx context.Context, request ConfirmRequest) error {
	_, err := postJSON[ConfirmRequest](ctx, c, "nodes/confirm", request)
	return err
}
