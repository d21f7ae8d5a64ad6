package node

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// WipingOptions let a key node or gateway run although erased keys may outlive their receipt.
// They are off for that reason. Set them only for tests and trials, on a build or host that cannot comply (journal/switches.md).
type WipingOptions struct {
	AllowsUnwipedKeys bool
	AllowsSwap        bool
}

// checkProcess fails unless a process with the given properties may hold keys.
func (o WipingOptions) checkProcess(isWipingActive, isSwappable bool) error {
	switch {
	case !isWipingActive && !o.AllowsUnwipedKeys:
		return fmt.Errorf("this binary cannot wipe erased keys from memory; use a release, or build it with 'make build' or with "+
			"GOEXPERIMENT=runtimesecret on linux/amd64 or linux/arm64; for tests, pass --allow-unwiped-keys: %w", wire.ErrDenied)
	case isSwappable && !o.AllowsSwap:
		return fmt.Errorf("swap is enabled, so erased keys could remain on a disk; run 'swapoff -a', or set MemorySwapMax=0 "+
			"in the systemd unit; for tests, pass --allow-swap: %w", wire.ErrDenied)
	}
	return nil
}

// describeKeyWiping is measured for each report, because swap can be enabled at any time.
func (n *instance) describeKeyWiping() string {
	switch {
	case n.self.Role == wire.RoleStorage:
		return ""
	case !keymem.IsWipingActive():
		return adminapi.KeyWipingInactive
	case keymem.IsSwappable():
		return adminapi.KeyWipingSwappable
	}
	return adminapi.KeyWipingActive
}
