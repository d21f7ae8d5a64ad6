package devcluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/harbornote/shredstore/internal/api/wire"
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
		if err := checkAddress(fmt.Sprintf("127.0.0.1:%d", basePort+offset)); err != nil {
			return err
		}
	}
	return nil
}

// checkAddress returns an error unless a listener can bind address.
func checkAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// checkAddresses fails if an address of a node is in use. The process behind it
// could otherwise answer that node's readiness probe.
func (l *Layout) checkAddresses() error {
	counts := map[wire.Role]int{wire.RoleKey: l.KeyNodeCount, wire.RoleStorage: l.StorageNodeCount, wire.RoleGateway: l.GatewayCount}
	for role, count := range counts {
		for index := range count {
			addresses := l.GetAddresses(l, role, index)
			err := cmp.Or(checkAddress(addresses.Listen), checkAddress(addresses.Metrics))
			if role == wire.RoleGateway {
				err = cmp.Or(checkAddress(addresses.S3), err)
			}
			if err != nil {
				return fmt.Errorf("node %s: %w; stop the process that uses the port, or choose another --base-port", formatNodeName(role, index), err)
			}
		}
	}
	return nil
}
