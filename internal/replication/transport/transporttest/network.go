// Package transporttest connects transport endpoints over TLS for package tests, and partitions
// them on request. It uses an in-memory network under virtualtime.Run, and otherwise loopback.
package transporttest

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/clock"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// pingTimeout is long enough that a loaded test machine fails no call in real time.
const pingTimeout = 10 * time.Second

const loopbackIP = "127.0.0.1"

// link is an unordered pair of nodes.
type link [2]wire.NodeID

func newLink(a, b wire.NodeID) link { return link{min(a, b), max(a, b)} }

// Network is a set of endpoints that share an authority and a directory.
type Network struct {
	// PingTimeout applies to the endpoints that are added later. Zero is that of a real node.
	PingTimeout time.Duration

	t         testing.TB
	authority *pki.Authority
	// simulated, sockets and clock are nil in real time.
	simulated *simnet.Network
	sockets   *simnet.Process
	clock     *clock.Clock

	endpointsMu sync.Mutex
	endpoints   map[transport.PeerInfo]*transport.Endpoint

	mu          sync.Mutex
	isolated    map[wire.NodeID]bool
	cut         map[link]bool
	delays      map[wire.NodeID]time.Duration
	connections map[link][]*stallableConn
}

// NewNetwork returns an empty network whose endpoints close with the test.
func NewNetwork(t testing.TB) *Network {
	t.Helper()
	authority, err := pki.NewAuthority(wire.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	n := &Network{
		t: t, authority: authority, endpoints: map[transport.PeerInfo]*transport.Endpoint{},
		isolated: map[wire.NodeID]bool{}, cut: map[link]bool{}, connections: map[link][]*stallableConn{},
		delays: map[wire.NodeID]time.Duration{}, PingTimeout: pingTimeout,
	}
	if virtualtime.IsChild() {
		n.simulated = simnet.New()
		n.sockets, n.clock, n.PingTimeout = n.simulated.StartProcess(netip.MustParseAddr(loopbackIP)), clock.NewSimulated(), 0
	}
	return n
}

// Listen returns a listener at a new address that the endpoints can dial.
func (n *Network) Listen() (net.Listener, error) {
	if n.sockets != nil {
		return n.sockets.Listen(loopbackIP + ":0")
	}
	return net.Listen("tcp", loopbackIP+":0")
}

func (n *Network) dial(ctx context.Context, peer transport.PeerInfo) (net.Conn, error) {
	if n.sockets != nil {
		return n.sockets.Dial(ctx, peer.Address)
	}
	return transport.NewTCPDialer(nil)(ctx, peer)
}

// AddEndpoint starts the node called name and enters it in every directory. To
// restart a node, add it again: its previous endpoint is closed.
func (n *Network) AddEndpoint(name string, role wire.Role) *transport.Endpoint {
	n.t.Helper()
	credentials, err := pki.NewCredentials(n.authority.Certificate(), name, role)
	if err != nil {
		n.t.Fatal(err)
	}
	listener, err := n.Listen()
	if err := errors.Join(err, n.authority.Certify(credentials)); err != nil {
		n.t.Fatal(err)
	}
	info := transport.PeerInfo{ID: wire.NewNodeID(name), Role: role, Address: listener.Addr().String()}
	endpoint := transport.NewEndpoint(transport.Config{
		Credentials: credentials, PingTimeout: n.PingTimeout, Dial: n.newDialer(info.ID), Clock: n.clock,
	})
	endpoint.Serve(listener)
	n.t.Cleanup(endpoint.Close)

	n.endpointsMu.Lock()
	defer n.endpointsMu.Unlock()
	for otherInfo, other := range n.endpoints {
		if otherInfo.ID == info.ID {
			other.Close()
			delete(n.endpoints, otherInfo)
			continue
		}
		other.SetPeer(info)
		endpoint.SetPeer(otherInfo)
	}
	endpoint.SetPeer(info)
	n.endpoints[info] = endpoint
	return endpoint
}

func (n *Network) newDialer(source wire.NodeID) transport.DialFunc {
	return func(ctx context.Context, peer transport.PeerInfo) (net.Conn, error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		pair := newLink(source, peer.ID)
		if n.isBlocked(pair) {
			return nil, errors.New("network partition")
		}
		raw, err := n.dial(ctx, peer)
		if err != nil {
			return nil, err
		}
		connection := &stallableConn{Conn: raw}
		n.connections[pair] = append(n.connections[pair], connection)
		if delay := n.delays[source] + n.delays[peer.ID]; delay > 0 {
			return newDelayedConn(connection, delay), nil
		}
		return connection, nil
	}
}

// SetDelay lengthens every round trip from or to node by delay. It closes the
// node's current connections.
func (n *Network) SetDelay(node wire.NodeID, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[node] = delay
	n.closeConnections(func(pair link) bool { return pair[0] == node || pair[1] == node })
}

func (n *Network) isBlocked(pair link) bool {
	return pair[0] != pair[1] && (n.cut[pair] || n.isolated[pair[0]] || n.isolated[pair[1]])
}

// Isolate cuts node off from all other nodes until Heal.
func (n *Network) Isolate(node wire.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isolated[node] = true
	n.closeConnections(n.isBlocked)
}

// Cut separates two nodes from each other until Heal.
func (n *Network) Cut(a, b wire.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[newLink(a, b)] = true
	n.closeConnections(n.isBlocked)
}

// Heal ends every partition.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.isolated)
	clear(n.cut)
}

func (n *Network) closeConnections(isSelected func(link) bool) {
	for pair, connections := range n.connections {
		if isSelected(pair) {
			for _, connection := range connections {
				_ = connection.Close()
			}
			delete(n.connections, pair)
		}
	}
}
