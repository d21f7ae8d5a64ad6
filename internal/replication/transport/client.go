package transport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

// Reply is the outcome of a call.
type Reply struct {
	Payload []byte
	Err     error
	// FlushInterval, unless zero, is the time between the moments at which the peer writes such replies.
	FlushInterval time.Duration
}

// ReplyHandler receives the outcome of Endpoint.StartCall.
type ReplyHandler interface {
	// HandleReply runs on any goroutine, usually the connection's reader. It must not block, but may start calls.
	HandleReply(Reply)
}

// replyChannel passes the outcome of a call to the goroutine that waits for it.
type replyChannel chan Reply

func (c replyChannel) HandleReply(reply Reply) { c <- reply }

// StartedCall identifies a call in flight.
type StartedCall struct {
	connection *clientConnection
	callID     uint32
}

// Cancel fails the call with wire.ErrUnavailable and cause, unless it has completed.
func (c StartedCall) Cancel(cause error) {
	c.connection.completeCall(c.callID, Reply{Err: c.connection.newUnavailableError(cause)})
}

// pendingCall receives exactly one reply, from whoever removes it from
// clientConnection.pending.
type pendingCall struct {
	handler      ReplyHandler
	requestBytes int
}

type connectionFailure struct {
	err  error
	time time.Time
}

// clientConnection is the dialing side of a connection: it sends requests and
// messages, and receives replies and messages.
type clientConnection struct {
	config  *Config
	peer    PeerInfo
	health  *peerhealth.Peer
	ctx     context.Context
	cancel  context.CancelFunc
	queue   *sendQueue
	monitor *livenessMonitor
	reverse *serverConnection
	failure atomic.Pointer[connectionFailure]
	// resultChannels is that of the endpoint.
	resultChannels *sync.Pool

	mu           sync.Mutex
	lastCallID   uint32
	pending      map[uint32]pendingCall
	pendingBytes int
	refusal      error // if set, new calls fail with it
}

func newClientConnection(endpoint *Endpoint, peer PeerInfo) *clientConnection {
	c := &clientConnection{config: &endpoint.config, peer: peer, queue: newSendQueue(), pending: map[uint32]pendingCall{}}
	c.ctx, c.cancel = context.WithCancel(endpoint.ctx)
	c.resultChannels = &endpoint.resultChannels
	c.health = endpoint.GetHealth(peer.ID)
	c.monitor = newLivenessMonitor(c)
	c.reverse = c.newReverseConnection(endpoint)
	return c
}

// run dials the peer and serves the connection until it fails.
func (c *clientConnection) run() {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { c.fail(c.monitor.run()) })
	socket, roundTripTime, err := dialPeer(c.ctx, c.config, c.peer, &c.monitor.readCount)
	if errors.Is(err, syscall.ECONNREFUSED) {
		c.health.RecordRefusal(time.Now())
	}
	if err != nil {
		c.fail(err)
		return
	}
	peer := c.reverse.endpoint.identifyPeer(c.ctx, socket, func() { c.fail(errIdentityChanged) })
	if err := peer.Require(c.reverse.peer); err != nil {
		c.fail(err)
		return
	}
	c.reverse.version = getSharedVersion(socket.Conn)
	if c.reverse.checkVersion() != nil {
		c.fail(errOutdatedPeer)
		return
	}
	c.health.RecordPingAnswer(0, time.Now())
	c.monitor.roundTripNanos.Store(int64(roundTripTime))
	goroutines.Go(func() { c.fail(c.queue.drain(c.ctx, socket)) })
	c.fail(readFrames(socket, MaxPayloadBytes, c.handleFrame))
}

func (c *clientConnection) handleFrame(header frameHeader, payload []byte) error {
	if c.reverse.checkVersion() != nil {
		return errOutdatedPeer
	}
	switch header.kind {
	case frameReply:
		c.completeCall(header.callID, Reply{Payload: payload, FlushInterval: time.Duration(header.timeoutMillis) * time.Microsecond})
	case frameError:
		c.completeCall(header.callID, Reply{Err: wire.NewDecoder(payload).RemoteError()})
	case frameMessage:
		c.reverse.endpoint.dispatchRequest(Request{Peer: c.reverse.peer, Payload: payload, inbound: c.reverse, header: header})
	case framePong:
		c.monitor.notifyPong()
	default:
		return fmt.Errorf("server sent frame kind %d", header.kind)
	}
	return nil
}

func (c *clientConnection) call(ctx context.Context, group *FlushGroup, method wire.Method, payload []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, c.newUnavailableError(err)
	}
	replies := c.resultChannels.Get().(replyChannel)
	defer c.resultChannels.Put(replies)
	header := frameHeader{kind: frameRequest, method: method}
	if deadline, exists := ctx.Deadline(); exists {
		header.timeoutMillis = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	started, err := c.startCall(group, header, payload, replies)
	if err != nil {
		return nil, err
	}
	var reply Reply
	select {
	case reply = <-replies:
	case <-ctx.Done():
		started.Cancel(ctx.Err())
		reply = <-replies
	}
	return reply.Payload, reply.Err
}

func (c *clientConnection) startCall(group *FlushGroup, header frameHeader, payload []byte, handler ReplyHandler) (_ StartedCall, err error) {
	if header.callID, err = c.registerCall(pendingCall{handler: handler, requestBytes: len(payload)}); err != nil {
		return StartedCall{}, err
	}
	if err := c.queue.push(group, header, payload, maxRequestQueueBytes); err != nil {
		c.completeCall(header.callID, Reply{Err: err})
	}
	c.monitor.notifyCall()
	return StartedCall{connection: c, callID: header.callID}, nil
}

func (c *clientConnection) registerCall(call pendingCall) (callID uint32, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refusal != nil {
		c.health.RecordFailure(time.Now())
		return 0, c.refusal
	}
	for inUse := true; inUse; { // call IDs wrap around
		c.lastCallID++
		_, inUse = c.pending[c.lastCallID]
	}
	c.pending[c.lastCallID] = call
	c.pendingBytes += frameHeaderBytes + call.requestBytes
	return c.lastCallID, nil
}

// completeCall delivers reply unless the call has already completed.
func (c *clientConnection) completeCall(callID uint32, reply Reply) {
	c.mu.Lock()
	call, exists := c.pending[callID]
	if exists {
		delete(c.pending, callID)
		c.pendingBytes -= frameHeaderBytes + call.requestBytes
	}
	c.mu.Unlock()
	if exists {
		call.handler.HandleReply(reply)
	}
}

// getPendingBytes returns the size of the unanswered request frames.
func (c *clientConnection) getPendingBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pendingBytes
}

func (c *clientConnection) countPendingCalls() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.pending)
}

// refuseCalls fails pending calls with err, and new ones until acceptCalls.
func (c *clientConnection) refuseCalls(err error) {
	c.mu.Lock()
	refused := c.pending
	c.refusal, c.pending, c.pendingBytes = err, map[uint32]pendingCall{}, 0
	c.health.RecordFailure(time.Now())
	c.mu.Unlock()
	for _, call := range refused {
		call.handler.HandleReply(Reply{Err: err})
	}
}

func (c *clientConnection) acceptCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure.Load() == nil {
		c.refusal = nil
	}
}

// fail ends the connection. Only the first cause is kept.
func (c *clientConnection) fail(cause error) {
	failure := &connectionFailure{err: c.newUnavailableError(cause), time: time.Now()}
	if c.failure.CompareAndSwap(nil, failure) {
		c.cancel()
		c.queue.close()
		c.refuseCalls(failure.err)
	}
}

func (c *clientConnection) newUnavailableError(cause error) error {
	return fmt.Errorf("%s node at %s is %w: %w", c.peer.Role, c.peer.Address, wire.ErrUnavailable, cause)
}
