package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	defaultPingTimeout = 300 * time.Millisecond
	// controllerPingTimeout applies from storage nodes to key nodes. No request waits
	// for those calls, and their retries from every node would overload a busy controller.
	controllerPingTimeout = 1500 * time.Millisecond
	// A connection with pending calls is pinged after an interval of silence, which is
	// minimal after a new call and doubles while the same calls stay pending,
	// so a long poll costs few pings.
	minPingInterval     = 100 * time.Millisecond
	maxPendingInterval  = 2 * time.Second
	unresponsiveTimeout = 5 * time.Second
	// transferTimePerByte, which equals 10 MB/s, extends the ping timeout for
	// the request bytes that may be queued ahead of the ping.
	transferTimePerByte = 100 * time.Nanosecond
	// unmeteredBytes of pending requests do not extend the ping timeout.
	unmeteredBytes = 8 << 20
	// pingTimeoutSteps divides the ping timeout, so that a pause of this
	// process consumes one step and does not count against the peer.
	pingTimeoutSteps = 3
)

var (
	errPingTimeout       = errors.New("ping timed out")
	errConnectionStalled = errors.New("the connection has stalled, although the peer answers on a new one")
)

// IsPingTimeout reports whether a call failed because its peer was silent. That peer may only be busy.
func IsPingTimeout(err error) bool {
	return errors.Is(err, errPingTimeout) || errors.Is(err, errConnectionStalled)
}

// livenessMonitor fails the calls of a connection whose peer has stopped
// answering, long before TCP would notice.
type livenessMonitor struct {
	connection     *clientConnection
	readCount      atomic.Uint64
	roundTripNanos atomic.Int64
	hasNewCall     atomic.Bool
	newCalls       chan struct{}
	pongs          chan struct{}
}

func newLivenessMonitor(connection *clientConnection) *livenessMonitor {
	return &livenessMonitor{connection: connection, newCalls: make(chan struct{}, 1), pongs: make(chan struct{}, 1)}
}

func (m *livenessMonitor) notifyCall() {
	if !m.hasNewCall.Load() && !m.hasNewCall.Swap(true) {
		sendSignal(m.newCalls)
	}
}

func (m *livenessMonitor) notifyPong() { sendSignal(m.pongs) }

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// run returns when the connection must end.
func (m *livenessMonitor) run() error {
	for {
		select {
		case <-m.newCalls:
			if err := m.watchPendingCalls(); err != nil {
				return err
			}
		case <-m.connection.ctx.Done():
			return errConnectionClosed
		}
	}
}

// watchPendingCalls returns nil once the connection is idle.
func (m *livenessMonitor) watchPendingCalls() error {
	for interval := minPingInterval; ; interval = min(2*interval, maxPendingInterval) {
		interrupt := m.newCalls
		if m.hasNewCall.Swap(false) {
			interval, interrupt = minPingInterval, nil
		}
		readCount, hadPendingCall := m.readCount.Load(), m.connection.getPendingBytes() > 0
		isElapsed := m.sleep(interval, interrupt)
		pendingBytes := m.connection.getPendingBytes()
		if pendingBytes == 0 && !m.hasNewCall.Load() || m.connection.ctx.Err() != nil {
			return nil
		}
		if isElapsed && hadPendingCall && m.readCount.Load() == readCount {
			if err := m.pingPeer(readCount, pendingBytes); err != nil {
				return err
			}
		}
	}
}

// pingPeer waits for any data from the peer, refusing calls while it is overdue.
func (m *livenessMonitor) pingPeer(readCount uint64, pendingBytes int) error {
	c := m.connection
	if err := c.queue.push(nil, frameHeader{kind: framePing}, nil, maxReplyQueueBytes); err != nil {
		return err
	}
	sentAt := time.Now()
	if !m.waitForRead(readCount, m.getPingTimeout(pendingBytes)) {
		c.refuseCalls(c.newUnavailableError(errPingTimeout))
		if err := m.waitForOverdueRead(readCount); err != nil {
			return err
		}
		c.acceptCalls()
	}
	// A ping that waited behind large requests says nothing about the peer.
	delay := time.Since(sentAt) - time.Duration(pendingBytes)*transferTimePerByte
	if c.health.RecordPingAnswer(delay, time.Now()) || delay >= c.config.PingTimeout {
		// On a link whose round trip exceeds the ping timeout, no probe succeeds until this has extended it.
		c.health.RecordRoundTrip(delay, time.Now())
	}
	return nil
}

// waitForOverdueRead returns nil once data arrives. It gives up early if the peer answers on a
// new connection, because TCP may take seconds to retransmit after a short outage.
func (m *livenessMonitor) waitForOverdueRead(readCount uint64) error {
	var isReachable atomic.Bool
	var probe sync.WaitGroup
	defer probe.Wait()
	ctx, cancel := context.WithCancel(m.connection.ctx)
	defer cancel()
	// Other roles may have Raft messages queued, which a slow link would have to carry again.
	if m.connection.config.Credentials.Identity().Role == wire.RoleGateway {
		probe.Go(func() { isReachable.Store(m.probePeer(ctx)) })
	}
	for range unresponsiveTimeout / minPingInterval {
		// A peer that resumes after a pause answers on both connections, in either order.
		wasReachable := isReachable.Load()
		if m.waitForRead(readCount, minPingInterval) {
			return nil
		}
		if wasReachable {
			return errConnectionStalled
		}
	}
	return errPingTimeout
}

// probePeer reports whether a handshake on a new connection succeeded before ctx ended.
func (m *livenessMonitor) probePeer(ctx context.Context) bool {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, m.getPingTimeout(0))
		_, _, err := dialPeer(attempt, m.connection.config, m.connection.peer, new(atomic.Uint64))
		if err == nil {
			cancel()
			return true
		}
		<-attempt.Done()
		cancel()
	}
	return false
}

func (m *livenessMonitor) getPingTimeout(pendingBytes int) time.Duration {
	c := m.connection
	timeout := c.health.ScalePingTimeout(c.config.PingTimeout, time.Now())
	if c.peer.Role == wire.RoleKey && c.config.Credentials.Identity().Role == wire.RoleStorage {
		timeout = max(timeout, controllerPingTimeout)
	}
	return timeout + 2*time.Duration(m.roundTripNanos.Load()) + time.Duration(max(pendingBytes-unmeteredBytes, 0))*transferTimePerByte
}

// waitForRead reports whether the connection's read count advanced in time.
func (m *livenessMonitor) waitForRead(readCount uint64, timeout time.Duration) bool {
	for step := 0; step < pingTimeoutSteps && m.connection.ctx.Err() == nil; {
		if m.sleep(timeout/pingTimeoutSteps, m.pongs) {
			step++
		}
		if m.readCount.Load() != readCount {
			return true
		}
	}
	return false
}

// sleep reports whether duration passed without an interrupt or a close.
func (m *livenessMonitor) sleep(duration time.Duration, interrupt <-chan struct{}) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-interrupt:
	case <-m.connection.ctx.Done():
	}
	return false
}
