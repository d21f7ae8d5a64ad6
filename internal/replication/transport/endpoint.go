package transport

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/sys/clock"
	"github.com/harbornote/shredstore/internal/sys/connlimit"
)

// Lane selects one of the connections to a peer, so that bulk transfers do not
// delay small requests and neither delays heartbeats. Messages on one lane
// arrive in order, but a reconnection may drop or reorder some. Concurrent calls
// on LaneBulk may use further connections.
type Lane uint8

// The lanes to each peer. Each is dialed on first use.
const (
	LaneControl Lane = iota
	LaneDefault
	LaneBulk

	laneCount = iota
)

// Peer is the authenticated identity of a caller.
type Peer = pki.Identity

// PeerInfo says where a node can be dialed.
type PeerInfo struct {
	ID      wire.NodeID `json:"id"`
	Role    wire.Role   `json:"role"`
	Address string      `json:"address"`
}

// DialFunc opens a connection to a peer.
type DialFunc func(ctx context.Context, peer PeerInfo) (net.Conn, error)

// Config configures an Endpoint. Only Credentials is required.
type Config struct {
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// Dial defaults to NewTCPDialer(nil).
	Dial DialFunc
	// Clock is the result of Endpoint.GetClock.
	Clock *clock.Clock
	// PingTimeout is how long a peer may leave a ping unanswered before calls
	// to it fail. It defaults to 300 ms, and measured round trips extend it.
	PingTimeout time.Duration
	// OfferedVersion, unless zero, is the only version that the endpoint offers to the nodes that it dials,
	// and may be below wire.MinClusterVersion. A node refuses its calls if the cluster version is higher.
	OfferedVersion wire.ClusterVersion
}

// Endpoint is one node's client and server. It is safe for concurrent use.
type Endpoint struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// unverifiedConnections holds the accepted connections that have shown no member's certificate.
	unverifiedConnections connlimit.Set

	handlers sync.Map // wire.Method to handler
	peers    sync.Map // wire.NodeID to *peerLanes
	seeds    sync.Map // wire.NodeID to the address passed to AddSeed
	offers   sync.Map // duplexKey to *atomic.Pointer[serverConnection]

	// resultChannels holds empty values of type replyChannel.
	resultChannels sync.Pool

	clusterVersion atomic.Uint32
	monitor        *peerhealth.Monitor

	mu                sync.Mutex // guards denied and serverConnections, and orders goroutine starts before Close
	denied            map[wire.NodeID]bool
	serverConnections map[*serverConnection]struct{}
}

// NewEndpoint returns an endpoint that can call peers. Serve makes it callable.
func NewEndpoint(config Config) *Endpoint {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.PingTimeout = cmp.Or(config.PingTimeout, defaultPingTimeout)
	if config.Dial == nil {
		config.Dial = NewTCPDialer(nil)
	}
	e := &Endpoint{
		unverifiedConnections: connlimit.Set{MaxCount: maxUnverifiedConnections},
		config:                config, denied: map[wire.NodeID]bool{}, serverConnections: map[*serverConnection]struct{}{}}
	e.resultChannels.New = func() any { return make(replyChannel, 1) }
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.startMonitor()
	e.startGoroutine(e.denyRemovedNodes)
	return e
}

// ID returns this node's ID.
func (e *Endpoint) ID() wire.NodeID { return e.config.Credentials.Identity().ID }

// Role returns this node's role.
func (e *Endpoint) Role() wire.Role { return e.config.Credentials.Identity().Role }

// GetClock returns this node's clock, or the system's if e is nil.
func (e *Endpoint) GetClock() *clock.Clock {
	if e == nil {
		return nil
	}
	return e.config.Clock
}

// Close ends every connection and waits for the connections' goroutines. It
// cancels the contexts of running handlers but does not wait for them.
func (e *Endpoint) Close() {
	e.mu.Lock()
	e.cancel()
	e.mu.Unlock()
	e.goroutines.Wait()
}

// startGoroutine runs task unless the endpoint is closed.
func (e *Endpoint) startGoroutine(task func()) (started bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() != nil {
		return false
	}
	e.goroutines.Go(task)
	return true
}

// SetPeer adds a node to the directory or changes its address. A node may add
// itself and then call itself.
func (e *Endpoint) SetPeer(info PeerInfo) {
	if peer, err := e.findPeer(info.ID); err == nil && peer.info == info {
		return
	}
	e.mu.Lock()
	var previous any
	if !e.denied[info.ID] {
		previous, _ = e.peers.Swap(info.ID, &peerLanes{endpoint: e, info: info})
	}
	e.mu.Unlock()
	if previous != nil {
		previous.(*peerLanes).close()
	}
}

// AddSeed is SetPeer for an address that the operator gave. The address stays
// the fallback for when a later one, which may come from old state, fails.
func (e *Endpoint) AddSeed(info PeerInfo) {
	e.seeds.Store(info.ID, info.Address)
	e.SetPeer(info)
}

// Identify returns which node of role listens at address.
func (e *Endpoint) Identify(ctx context.Context, role wire.Role, address string) (PeerInfo, error) {
	info, _, err := e.IdentifyWithVersion(ctx, role, address)
	return info, err
}

// IdentifyWithVersion also returns the newest cluster version that both nodes support.
func (e *Endpoint) IdentifyWithVersion(ctx context.Context, role wire.Role, address string) (PeerInfo, wire.ClusterVersion, error) {
	ctx, closeSocket := context.WithCancel(ctx)
	defer closeSocket()
	info := PeerInfo{Role: role, Address: address}
	socket, _, err := dialPeer(ctx, &e.config, info, new(atomic.Uint64))
	if err != nil {
		return PeerInfo{}, 0, err
	}
	identity := e.config.Credentials.IdentifyPeer(socket.ConnectionState().PeerCertificates, time.Now())
	info.ID = identity.ID
	return info, getSharedVersion(socket.Conn), identity.Require(Peer{Role: role})
}

// DenyPeer removes a node from the directory, ends its connections and refuses
// it from now on.
func (e *Endpoint) DenyPeer(id wire.NodeID) {
	e.mu.Lock()
	e.denied[id] = true
	for inbound := range e.serverConnections {
		if inbound.peer.ID == id {
			inbound.cancel()
		}
	}
	previous, _ := e.peers.LoadAndDelete(id)
	e.mu.Unlock()
	if previous != nil {
		previous.(*peerLanes).close()
	}
}

// IsDenied reports whether DenyPeer has been called for id.
func (e *Endpoint) IsDenied(id wire.NodeID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.denied[id]
}

// Reconnect ends the connections that this node dialed to nodes with one of
// roles, so that later calls present its current certificate.
func (e *Endpoint) Reconnect(roles wire.Role) {
	for id, value := range e.peers.Range {
		if previous := value.(*peerLanes); previous.info.Role&roles != 0 {
			e.peers.CompareAndSwap(id, previous, &peerLanes{endpoint: e, info: previous.info})
			previous.close()
		}
	}
}

// ListPeers returns the directory's nodes that have one of roles, by ID.
func (e *Endpoint) ListPeers(roles wire.Role) []PeerInfo {
	var peers []PeerInfo
	for _, value := range e.peers.Range {
		if info := value.(*peerLanes).info; info.Role&roles != 0 {
			peers = append(peers, info)
		}
	}
	slices.SortFunc(peers, func(a, b PeerInfo) int { return cmp.Compare(a.ID, b.ID) })
	return peers
}

// GetPeer returns the directory's entry for a node.
func (e *Endpoint) GetPeer(id wire.NodeID) (info PeerInfo, exists bool) {
	peer, err := e.findPeer(id)
	if err != nil {
		return PeerInfo{}, false
	}
	return peer.info, true
}

func (e *Endpoint) findPeer(id wire.NodeID) (*peerLanes, error) {
	value, exists := e.peers.Load(id)
	if !exists {
		return nil, fmt.Errorf("node %s has no known address: %w", id, wire.ErrUnavailable)
	}
	return value.(*peerLanes), nil
}

// Call sends a request once and returns the handler's reply or error. If ctx
// ends, the connection breaks or the peer stops answering pings, the error
// matches wire.ErrUnavailable and the outcome is unknown.
func (e *Endpoint) Call(ctx context.Context, node wire.NodeID, lane Lane, method wire.Method, payload []byte) ([]byte, error) {
	return e.CallInGroup(ctx, nil, node, lane, method, payload)
}

// CallInGroup is Call, but group defers the request.
func (e *Endpoint) CallInGroup(ctx context.Context, group *FlushGroup, node wire.NodeID, lane Lane, method wire.Method, payload []byte) ([]byte, error) {
	connection, err := e.selectConnection(node, lane)
	if err != nil {
		return nil, err
	}
	return connection.call(ctx, group, method, payload)
}

// StartCall is CallInGroup without waiting. Unless it returns an error, handler gets the outcome exactly once,
// possibly before StartCall has copied payload and returned. The call has no timeout of its own: the caller ends it with StartedCall.Cancel.
func (e *Endpoint) StartCall(group *FlushGroup, node wire.NodeID, lane Lane, method wire.Method, payload []byte, handler ReplyHandler) (StartedCall, error) {
	connection, err := e.selectConnection(node, lane)
	if err != nil {
		return StartedCall{}, err
	}
	return connection.startCall(group, frameHeader{kind: frameRequest, method: method}, payload, handler)
}

func (e *Endpoint) selectConnection(node wire.NodeID, lane Lane) (*clientConnection, error) {
	peer, err := e.findPeer(node)
	if err != nil {
		return nil, err
	}
	if lane == LaneBulk {
		lane = peer.selectBulkLane()
	}
	return peer.getConnection(lane)
}
