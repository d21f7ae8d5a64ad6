package devcluster

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestMoreGatewaysGetNoFewerCoresTogether(t *testing.T) {
	const coreCount, expectedTotal = 32, 20
	for gatewayCount := 1; gatewayCount <= 16; gatewayCount++ {
		var layout Layout
		layout.GatewayCount = gatewayCount
		if share := layout.getCPUShare(wire.RoleGateway, coreCount); share*gatewayCount < expectedTotal {
			t.Errorf("%d gateways get %d cores each, expected at least %d together", gatewayCount, share, expectedTotal)
		}
	}
}
