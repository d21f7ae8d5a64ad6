package harness

import (
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"
)

const proxyBufferBytes = 32 << 10

// direction is a pair of node IPs.
type direction struct{ source, destination string }

// Network proxies every connection between nodes. Bytes in a blocked direction
// are held, without any error, and delivered late when the block ends.
type Network struct {
	t             testing.TB
	zoneRoundTrip time.Duration
	zones         sync.Map // IP to zone

	mu       sync.Mutex
	changed  *sync.Cond
	blocked  map[direction]bool
	degraded map[direction]Degradation
}

func newNetwork(t testing.TB, zoneRoundTrip time.Duration) *Network {
	n := &Network{t: t, zoneRoundTrip: zoneRoundTrip, blocked: map[direction]bool{}, degraded: map[direction]Degradation{}}
	n.changed = sync.NewCond(&n.mu)
	t.Cleanup(n.Heal)
	return n
}

// Block holds what each of sources sends to each of destinations.
func (n *Network) Block(sources, destinations []*Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, source := range sources {
		for _, destination := range destinations {
			n.blocked[direction{source.IP, destination.IP}] = source != destination
		}
	}
}

// Partition blocks both directions between two sets of nodes.
func (n *Network) Partition(left, right []*Node) {
	n.Block(left, right)
	n.Block(right, left)
}

// Degradation is the condition of the links between two sets of nodes.
type Degradation struct {
	RoundTrip time.Duration
	// LossPercent of the writes in each direction arrive after TCP's minimum retransmission timeout, and delay those behind them.
	LossPercent int
}

// Degrade applies degradation to both directions between two sets of nodes, also to open connections.
func (n *Network) Degrade(left, right []*Node, degradation Degradation) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range left {
		for _, b := range right {
			if a != b {
				n.degraded[direction{a.IP, b.IP}], n.degraded[direction{b.IP, a.IP}] = degradation, degradation
			}
		}
	}
}

// Heal ends every block and degradation.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.blocked)
	clear(n.degraded)
	n.changed.Broadcast()
}

func (n *Network) addNode(node *Node) {
	n.zones.Store(node.IP, node.GetZone())
	listener, err := net.Listen("tcp", net.JoinHostPort(node.IP, proxyPort))
	RequireNoError(n.t, err)
	n.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go n.proxyConnection(caller, node.IP)
		}
	}()
}

func (n *Network) proxyConnection(caller net.Conn, calleeIP string) {
	callerIP := caller.RemoteAddr().(*net.TCPAddr).IP.String()
	callee, err := net.Dial("tcp", net.JoinHostPort(calleeIP, nodePort))
	if err != nil {
		_ = caller.Close()
		return
	}
	go n.copyBytes(direction{calleeIP, callerIP}, callee, caller)
	n.copyBytes(direction{callerIP, calleeIP}, caller, callee)
}

func (n *Network) copyBytes(way direction, source, destination net.Conn) {
	defer func() { _ = destination.Close() }()
	zoneDelay := n.getZoneDelay(way)
	buffer := make([]byte, proxyBufferBytes)
	for {
		length, readErr := source.Read(buffer)
		delay := zoneDelay + n.waitUntilUnblocked(way).drawDelay()
		delayed, isDelayed := destination.(*delayedConnection)
		if !isDelayed && delay > 0 {
			delayed = newDelayedConnection(destination)
			destination = delayed
		}
		if delayed != nil {
			delayed.delay = delay
		}
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			return
		}
	}
}

// drawDelay returns the delay of one write in one direction.
func (d Degradation) drawDelay() time.Duration {
	const retransmissionTimeout = 200 * time.Millisecond
	if rand.IntN(100) < d.LossPercent {
		return d.RoundTrip/2 + retransmissionTimeout
	}
	return d.RoundTrip / 2
}

func (n *Network) waitUntilUnblocked(way direction) Degradation {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.blocked[way] {
		n.changed.Wait()
	}
	return n.degraded[way]
}
