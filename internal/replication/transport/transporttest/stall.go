package transporttest

import (
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/sys/simnet"
)

// stallableConn delivers no more writes once isStalled is set.
type stallableConn struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *stallableConn) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// StallConnections leaves the current connections open, but nothing that their dialing
// sides send arrives any more. New connections work.
func (n *Network) StallConnections() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, connections := range n.connections {
		for _, connection := range connections {
			connection.isStalled.Store(true)
		}
	}
}

// PauseConnections delays all traffic until resume is called. It needs virtual time.
func (n *Network) PauseConnections() (resume func()) {
	address := netip.MustParseAddr(loopbackIP)
	n.simulated.SetLink(address, address, simnet.Link{IsCut: true})
	return n.simulated.Heal
}
