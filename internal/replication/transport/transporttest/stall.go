package transporttest

import (
	"net"
	"sync/atomic"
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
