package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/harbornote/shredstore/internal/wire"
)

// FindFreePorts searches blocks of ports below the kernel's ephemeral range.
const (
	firstSearchedPort = 20000
	portBlockSize     = 32
	portBlockCount    = 300
)

// AssignConsecutivePorts returns an Options.GetAddresses for loopback. The
// gateways serve S3 from basePort up, and each node takes two more ports.
func AssignConsecutivePorts(basePort int) func(*Layout, wire.Role, int) Addresses {
	return func(layout *Layout, role wire.Role, index int) Addresses {
		nodeIndex := index
		if role != wire.RoleKey {
			nodeIndex += layout.KeyNodeCount
		}
		if role == wire.RoleGateway {
			nodeIndex += layout.StorageNodeCount
		}
		formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
		offset := layout.GatewayCount + 2*nodeIndex
		return Addresses{S3: formatAddress(index), Listen: formatAddress(offset), Metrics: formatAddress(offset + 1)}
	}
}

// FindFreePorts returns a base port with room for a cluster of the default size.
func FindFreePorts() (basePort int, err error) {
	for _, blockIndex := range rand.Perm(portBlockCount) {
		basePort = firstSearchedPort + blockIndex*portBlockSize
		if err = checkPortBlock(basePort); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports: %w", portBlockSize, err)
}

func checkPortBlock(basePort int) error {
	for offset := range portBlockSize {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", basePort+offset))
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}
