package transport

import (
	"net"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Two storage nodes send their one-way messages of a lane over one connection, so
// that TCP's acknowledgments travel with the messages of the other direction. That
// halves the packets and the handshakes (journal/sparse-writes.md).
//
// The dialing node offers its connection by setting the call ID of its messages to
// the lane plus one. If both nodes have dialed, they use the connection of the one
// with the lower ID.

// duplexKey identifies the offered connection of one lane to one peer.
type duplexKey struct {
	node wire.NodeID
	lane Lane
}

// Send queues a one-way message without blocking. The message may be lost even
// if Send returns nil.
func (e *Endpoint) Send(node wire.NodeID, lane Lane, method wire.Method, payload []byte) error {
	return e.SendInGroup(nil, node, lane, method, payload)
}

// SendInGroup is Send, but group defers the message.
func (e *Endpoint) SendInGroup(group *FlushGroup, node wire.NodeID, lane Lane, method wire.Method, payload []byte) error {
	peer, err := e.findPeer(node)
	if err != nil {
		return err
	}
	header := frameHeader{kind: frameMessage, method: method}
	if peer.isDuplex() {
		if offered := peer.findOfferedConnection(lane); offered != nil && (node < e.ID() || !peer.isConnected(lane)) {
			return offered.queue.push(group, header, payload, maxRequestQueueBytes)
		}
		header.callID = uint32(lane) + 1
	}
	connection, err := peer.getConnection(lane)
	if err != nil {
		return err
	}
	return connection.queue.push(group, header, payload, maxRequestQueueBytes)
}

// IsDisconnected reports whether the last connection of lane to node has failed
// and none has replaced it. Only a Send or a Call dials again.
func (e *Endpoint) IsDisconnected(node wire.NodeID, lane Lane) bool {
	peer, err := e.findPeer(node)
	return err != nil || peer.lanes[lane].Load() != nil && !peer.isConnected(lane) && peer.findOfferedConnection(lane) == nil
}

func (p *peerLanes) isDuplex() bool {
	return p.info.Role == wire.RoleStorage && p.endpoint.Role() == wire.RoleStorage
}

// isConnected reports whether this node's connection of lane is open or being dialed.
func (p *peerLanes) isConnected(lane Lane) bool {
	connection := p.lanes[lane].Load()
	return connection != nil && connection.failure.Load() == nil
}

// findOfferedConnection returns nil unless the peer has offered a connection that is still open.
func (p *peerLanes) findOfferedConnection(lane Lane) *serverConnection {
	if slot, exists := p.endpoint.offers.Load(duplexKey{p.info.ID, lane}); exists {
		if offered := slot.(*atomic.Pointer[serverConnection]).Load(); offered != nil && offered.ctx.Err() == nil {
			return offered
		}
	}
	return nil
}

// acceptOffer runs for every message, so that a connection of the peer's previous
// process cannot displace the current one for longer than it delivers messages.
func (s *serverConnection) acceptOffer(header frameHeader) {
	if header.kind != frameMessage || header.callID == 0 || header.callID > laneCount || s.peer.Role != wire.RoleStorage {
		return
	}
	if s.offerSlot == nil {
		slot, _ := s.endpoint.offers.LoadOrStore(duplexKey{s.peer.ID, Lane(header.callID - 1)}, new(atomic.Pointer[serverConnection]))
		s.offerSlot = slot.(*atomic.Pointer[serverConnection])
	}
	if s.offerSlot.Load() != s {
		s.offerSlot.Store(s)
	}
}

// newReverseConnection returns the context in which a dialed connection dispatches
// the peer's messages. It has no queue, since a message gets no reply.
func (c *clientConnection) newReverseConnection(endpoint *Endpoint) *serverConnection {
	return &serverConnection{endpoint: endpoint, peer: Peer{ID: c.peer.ID, Role: c.peer.Role}, ctx: c.ctx, cancel: c.cancel}
}

// setAcceptedSocketOptions gives an accepted connection the timeouts of a dialed one.
// If that fails, TCP's own timeouts remain.
func setAcceptedSocketOptions(connection net.Conn) {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		_ = tcp.SetKeepAliveConfig(keepAliveConfig)
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = setSocketOptions("", "", raw)
		}
	}
}
