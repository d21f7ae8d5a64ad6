package adminapi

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
