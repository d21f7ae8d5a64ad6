package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	acceptRetryDelay = 100 * time.Millisecond
	// maxHandlersPerConnection bounds the goroutines that one connection can start.
	maxHandlersPerConnection = 1 << 15

	// Limits for callers without a certificate.
	maxUnenrolledPayloadBytes   = 16 << 10
	maxUnenrolledFrameCount     = 1024
	unenrolledConnectionTimeout = time.Minute
)

// Handler answers a request. ctx ends at the caller's deadline or when the
// connection closes. The result of a one-way message is discarded.
type Handler func(ctx context.Context, peer Peer, payload []byte) ([]byte, error)

// Request is a call or one-way message passed to an inline handler.
type Request struct {
	Peer    Peer
	Payload []byte

	inbound *serverConnection
	header  frameHeader
	group   *FlushGroup
}

// DeferReply has group defer the reply.
func (r *Request) DeferReply(group *FlushGroup) { r.group = group }

// Reply answers the request with payload, or with err if it is not nil. It does
// not block, and does nothing for a one-way message. Call it once.
func (r Request) Reply(payload []byte, err error) {
	if r.header.kind != frameRequest {
		return
	}
	header := frameHeader{kind: frameReply, callID: r.header.callID}
	if err != nil {
		header.kind, payload = frameError, wire.AppendError(nil, err)
	}
	r.queueReply(header, payload, nil)
}

// ReplyWithoutCopy is like Reply, but payload must stay unchanged until release is
// called. release must not block, and is not called if the reply is lost.
func (r Request) ReplyWithoutCopy(payload []byte, release func()) {
	if len(payload) < minBorrowedBytes || r.header.kind != frameRequest {
		r.Reply(payload, nil)
		release()
		return
	}
	r.queueReply(frameHeader{kind: frameReply, callID: r.header.callID}, payload, release)
}

func (r Request) queueReply(header frameHeader, payload []byte, release func()) {
	if r.group != nil {
		header.timeoutMillis = r.group.intervalMicros.Load()
	}
	err := r.inbound.queue.pushBorrowed(r.group, header, payload, release, maxReplyQueueBytes)
	if errors.Is(err, wire.ErrInvalid) {
		// The handler has run, so the caller must not take this for a refusal that changed nothing.
		r.Reply(nil, fmt.Errorf("the reply is %w, because its %d bytes exceed the limit of %d", wire.ErrUnavailable, len(payload), MaxPayloadBytes))
	} else if err != nil {
		r.inbound.cancel() // a dropped reply would leave the caller waiting
	}
}

type registeredHandler struct {
	roles  wire.Role
	handle func(Request)
}

// HandleInline registers, or replaces, the handler of method for callers that
// have one of roles. handle runs on the connection's reading goroutine and must
// not block; it may reply later from any goroutine.
func (e *Endpoint) HandleInline(method wire.Method, roles wire.Role, handle func(Request)) {
	e.handlers.Store(method, registeredHandler{roles: roles, handle: handle})
}

// Handle is like HandleInline, but runs handle on a goroutine of its own.
func (e *Endpoint) Handle(method wire.Method, roles wire.Role, handle Handler) {
	e.HandleInline(method, roles, func(request Request) {
		if request.inbound.handlerCount.Add(1) > maxHandlersPerConnection {
			request.inbound.handlerCount.Add(-1)
			request.Reply(nil, fmt.Errorf("handler count at limit %d: %w", maxHandlersPerConnection, wire.ErrOverloaded))
			return
		}
		go request.runHandler(handle)
	})
}

// RemoveHandler makes calls to method fail with wire.ErrUnavailable, as they do
// before a handler is registered.
func (e *Endpoint) RemoveHandler(method wire.Method) { e.handlers.Delete(method) }

func (r Request) runHandler(handle Handler) {
	defer r.inbound.handlerCount.Add(-1)
	ctx := r.inbound.ctx
	if r.header.timeoutMillis > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(r.header.timeoutMillis)*time.Millisecond)
		defer cancel()
	}
	r.Reply(handle(ctx, r.Peer, r.Payload))
}

// Serve accepts connections in the background until Close, which closes listener.
func (e *Endpoint) Serve(listener net.Listener) {
	context.AfterFunc(e.ctx, func() { _ = listener.Close() })
	e.startGoroutine(func() {
		for {
			raw, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				e.config.Logger.Warn("accepting a node connection failed", "error", err)
				time.Sleep(acceptRetryDelay)
			default:
				e.unverifiedConnections.Touch(raw)
				if !e.startGoroutine(func() { e.serveConnection(raw) }) {
					_ = raw.Close()
				}
			}
		}
	})
}

// serverConnection is the accepting side of a connection.
type serverConnection struct {
	endpoint     *Endpoint
	peer         Peer
	version      wire.ClusterVersion
	ctx          context.Context
	cancel       context.CancelFunc
	queue        *sendQueue
	frameCount   int
	handlerCount atomic.Int32
	// refusal answers every request of a removed peer.
	refusal error
	// offerSlot is nil unless the peer accepts messages on this connection.
	offerSlot *atomic.Pointer[serverConnection]
}

func (e *Endpoint) serveConnection(raw net.Conn) {
	s := &serverConnection{endpoint: e, queue: newSendQueue()}
	s.ctx, s.cancel = context.WithCancel(e.ctx)
	setAcceptedSocketOptions(raw)
	err := s.serve(raw)
	e.unverifiedConnections.Remove(raw)
	s.cancel()
	s.queue.close()
	e.mu.Lock()
	delete(e.serverConnections, s)
	e.mu.Unlock()
	e.config.Logger.Debug("node connection ended", "address", raw.RemoteAddr().String(), "error", err)
}

func (s *serverConnection) serve(raw net.Conn) error {
	config := s.endpoint.config.Credentials.NewServerConfig()
	config.NextProtos = protocolNames
	socket, err := performHandshake(s.ctx, raw, tls.Server, config, new(atomic.Uint64))
	if err != nil {
		return err
	}
	s.peer = s.endpoint.identifyPeer(s.ctx, socket, s.cancel)
	s.version = getSharedVersion(socket.Conn)
	if err := s.endpoint.admitConnection(s); err != nil {
		return err
	}
	maxPayloadBytes := uint32(MaxPayloadBytes)
	if s.peer.Role == wire.RoleUnenrolled {
		maxPayloadBytes = maxUnenrolledPayloadBytes
		defer time.AfterFunc(unenrolledConnectionTimeout, s.cancel).Stop()
	} else {
		s.endpoint.unverifiedConnections.Remove(raw)
	}
	s.endpoint.startGoroutine(func() {
		defer s.cancel()
		_ = s.queue.drain(s.ctx, socket) // the reading goroutine reports the failure
	})
	return readFrames(socket, maxPayloadBytes, s.handleFrame)
}

func (e *Endpoint) admitConnection(s *serverConnection) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.denied[s.peer.ID] {
		s.refusal = fmt.Errorf("node %s was removed from the cluster; join under another name: %w", s.peer.ID, wire.ErrDenied)
		// A storage node serves without the key nodes, so it would take their silence for an outage and stay ready.
		if s.peer.Role != wire.RoleStorage || e.config.Credentials.GetCertificateStatus().Role != wire.RoleKey {
			return s.refusal
		}
		s.peer.Role = wire.RoleUnenrolled
	}
	e.serverConnections[s] = struct{}{}
	return nil
}

// CountCallers returns how many nodes of role are connected to this one, up to limit.
func (e *Endpoint) CountCallers(role wire.Role, limit int) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	callers := map[wire.NodeID]bool{}
	for inbound := range e.serverConnections {
		if len(callers) == limit {
			break
		}
		if inbound.peer.Role == role {
			callers[inbound.peer.ID] = true
		}
	}
	return len(callers)
}

func (s *serverConnection) handleFrame(header frameHeader, payload []byte) error {
	if err := s.ctx.Err(); err != nil { // frames may still be buffered after DenyPeer
		return err
	}
	if s.frameCount++; s.peer.Role == wire.RoleUnenrolled && s.frameCount > maxUnenrolledFrameCount {
		return fmt.Errorf("unenrolled caller sent more than %d frames", maxUnenrolledFrameCount)
	}
	switch header.kind {
	case framePing:
		return s.queue.push(nil, frameHeader{kind: framePong}, nil, maxReplyQueueBytes)
	case frameRequest, frameMessage:
		if s.refusal != nil {
			Request{inbound: s, header: header}.Reply(nil, s.refusal)
			return nil
		}
		s.acceptOffer(header)
		s.endpoint.dispatchRequest(Request{Peer: s.peer, Payload: payload, inbound: s, header: header})
		return nil
	default:
		return fmt.Errorf("client sent frame kind %d", header.kind)
	}
}

func (e *Endpoint) dispatchRequest(request Request) {
	if err := request.inbound.checkVersion(); err != nil {
		request.Reply(nil, err)
		return
	}
	method := request.header.method
	value, exists := e.handlers.Load(method)
	if !exists {
		request.Reply(nil, fmt.Errorf("node %s is not serving method %#x: %w", e.ID(), method, wire.ErrUnavailable))
		return
	}
	handler := value.(registeredHandler)
	if request.Peer.Role&handler.roles == 0 {
		request.Reply(nil, newRoleError(request.Peer, method))
		return
	}
	handler.handle(request)
}
