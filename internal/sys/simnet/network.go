// Package simnet is an in-memory TCP network with faults, for tests that run in the virtual
// time of testing/synctest.
package simnet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// Each segment takes from minLatency to twice as long, plus the delay of its link.
	minLatency = 100 * time.Microsecond
	// MaxRoundTripTime is that of a link without a fault.
	MaxRoundTripTime = 4 * minLatency
	// dialTimeout and userTimeout are those that package transport sets on its sockets.
	dialTimeout = 2 * time.Second
	userTimeout = 5 * time.Second
	// retransmissionTimeout is the minimum of Linux.
	retransmissionTimeout = 200 * time.Millisecond
	// synInterval is the time after which a dial over a cut link tries again.
	synInterval        = time.Second
	firstEphemeralPort = 32768
)

// Link is the condition of the path from one IP address to another. The zero value is healthy.
type Link struct {
	Delay time.Duration
	// LossPercent of the segments are retransmitted after retransmissionTimeout, which doubles if that is lost too.
	LossPercent int
	// IsCut holds back every segment, as retransmission does. A connection fails if that lasts for 5 s.
	IsCut bool
	// MaxSegmentBytes, unless it is 0, cuts each connection at its first larger write, as a wrong MTU does.
	MaxSegmentBytes int
}

// drawDelay returns the time that one segment takes.
func (l Link) drawDelay() time.Duration {
	delay := drawLatency() + l.Delay
	for timeout := retransmissionTimeout; timeout < userTimeout && rand.IntN(100) < l.LossPercent; timeout *= 2 {
		delay += timeout
	}
	return delay
}

type path struct{ source, destination netip.Addr }

// Network is a set of processes that reach each other by IP address. It is safe for concurrent use.
type Network struct {
	mutex        sync.Mutex
	links        map[path]Link
	listeners    map[netip.AddrPort]*listener
	pipes        map[*pipe]struct{}
	isPoweredOff map[netip.Addr]bool
	portCount    int
}

// New returns a network whose links are healthy.
func New() *Network {
	return &Network{
		links: map[path]Link{}, listeners: map[netip.AddrPort]*listener{},
		pipes: map[*pipe]struct{}{}, isPoweredOff: map[netip.Addr]bool{},
	}
}

// SetLink changes one direction between two addresses, also for open connections.
func (n *Network) SetLink(source, destination netip.Addr, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links[path{source, destination}] = link
	n.updatePipesLocked()
}

// Heal makes every link healthy.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.links)
	n.updatePipesLocked()
}

func (n *Network) updatePipesLocked() {
	for p := range n.pipes {
		p.setLink(n.links[p.path])
	}
}

// Process owns the sockets of one process. It is safe for concurrent use.
type Process struct {
	network *Network
	ip      netip.Addr
	// resumesAt is the end of the latest pause.
	resumesAt atomic.Pointer[time.Time]
	// The network's mutex guards the remaining fields.
	isKilled    bool
	connections map[*connection]struct{}
}

// StartProcess powers on the machine at ip, and returns a process on it.
func (n *Network) StartProcess(ip netip.Addr) *Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isPoweredOff[ip] {
		for orphaned := range n.pipes {
			if orphaned.path.source == ip {
				orphaned.reverse.update(func() { orphaned.reverse.isReaderRebooted = true })
			}
		}
	}
	delete(n.isPoweredOff, ip)
	return &Process{network: n, ip: ip, connections: map[*connection]struct{}{}}
}

// Kill closes the process's sockets, and refuses it new ones. With isPowerLoss its
// peers learn of that only by a timeout.
func (p *Process) Kill(isPowerLoss bool) {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p.isKilled, n.isPoweredOff[p.ip] = true, isPowerLoss
	for _, l := range n.listeners {
		if l.process == p {
			l.closeLocked()
		}
	}
	for c := range p.connections {
		if isPowerLoss {
			c.output.dropSegments(userTimeout)
		}
		c.closeLocked()
	}
}

// Pause makes the process's reads and writes wait for duration, as SIGSTOP does. Its peers can still
// connect and send. Unlike those of a stopped process, its timers keep running.
func (p *Process) Pause(duration time.Duration) { p.resumesAt.Store(new(time.Now().Add(duration))) }

func (p *Process) waitWhilePaused() {
	if resumesAt := p.resumesAt.Load(); resumesAt != nil {
		time.Sleep(time.Until(*resumesAt))
	}
}

func (p *Process) allocateAddressLocked() netip.AddrPort {
	p.network.portCount++
	return netip.AddrPortFrom(p.ip, uint16(firstEphemeralPort+p.network.portCount%firstEphemeralPort))
}

// Listen accepts connections at the port of address, or at a new one if that is 0.
func (p *Process) Listen(address string) (net.Listener, error) {
	bound, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	if bound.Port() == 0 {
		bound = p.allocateAddressLocked()
	}
	if p.isKilled || bound.Addr() != p.ip || p.network.listeners[bound] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRNOTAVAIL}
	}
	l := &listener{process: p, address: bound, changed: sync.NewCond(&p.network.mutex)}
	p.network.listeners[bound] = l
	return l, nil
}

// Dial connects to address, which is IP:PORT.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	for deadline := time.Now().Add(dialTimeout); err == nil; {
		roundTripTime, isReachable := p.probePath(remote.Addr())
		switch remaining := time.Until(deadline); {
		case remaining <= 0:
			err = os.ErrDeadlineExceeded
		case !isReachable || roundTripTime > remaining:
			err = wait.Sleep(ctx, min(synInterval, remaining))
		default:
			if err = wait.Sleep(ctx, roundTripTime); err != nil {
				break
			}
			if established := p.connect(remote); established != nil {
				return established, nil
			}
			err = os.NewSyscallError("connect", syscall.ECONNREFUSED)
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(remote), Err: err}
}

func drawLatency() time.Duration { return minLatency + rand.N(minLatency) }

func (p *Process) probePath(remote netip.Addr) (roundTripTime time.Duration, isReachable bool) {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	forward, backward := n.links[path{p.ip, remote}], n.links[path{remote, p.ip}]
	return 2*drawLatency() + forward.Delay + backward.Delay, !p.isKilled && !n.isPoweredOff[remote] && !forward.IsCut && !backward.IsCut
}

// connect returns nil if nothing listens at remote.
func (p *Process) connect(remote netip.AddrPort) *connection {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[remote]
	if l == nil || p.isKilled {
		return nil
	}
	local := p.allocateAddressLocked()
	forward, backward := n.addPipeLocked(path{p.ip, remote.Addr()}), n.addPipeLocked(path{remote.Addr(), p.ip})
	forward.reverse, backward.reverse = backward, forward
	dialed := &connection{process: p, local: local, remote: remote, input: backward, output: forward}
	accepted := &connection{process: l.process, local: remote, remote: local, input: forward, output: backward}
	p.connections[dialed], l.process.connections[accepted] = struct{}{}, struct{}{}
	l.backlog = append(l.backlog, accepted)
	l.changed.Signal()
	return dialed
}

func (n *Network) addPipeLocked(direction path) *pipe {
	added := newPipe(direction)
	added.setLink(n.links[direction])
	n.pipes[added] = struct{}{}
	return added
}

type listener struct {
	process *Process
	address netip.AddrPort
	// The network's mutex guards the remaining fields.
	changed  *sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	delete(l.process.network.listeners, l.address)
	for _, unaccepted := range l.backlog {
		unaccepted.closeLocked()
	}
	l.isClosed, l.backlog = true, nil
	l.changed.Broadcast()
}
