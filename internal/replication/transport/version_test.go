package transport

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestOnlyAnOutdatedGatewayIsRefusedAsUnavailable(t *testing.T) {
	endpoint := new(Endpoint)
	endpoint.RaiseClusterVersion(wire.MaxClusterVersion)
	for role, expected := range map[wire.Role]error{
		wire.RoleGateway: wire.ErrUnavailable, wire.RoleStorage: wire.ErrDenied, wire.RoleKey: wire.ErrDenied, wire.RoleUnenrolled: wire.ErrDenied,
	} {
		connection := &serverConnection{endpoint: endpoint, peer: Peer{Role: role}, version: wire.MaxClusterVersion - 1}
		if err := connection.checkVersion(); !errors.Is(err, expected) {
			t.Errorf("role %s: error = %v, expected %v", role, err, expected)
		}
	}
}
