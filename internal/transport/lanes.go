package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// redialDelay is how long calls fail at once after a connection has failed.
const redialDelay = 50 * time.Millisecond

// peerLanes holds the connections to one peer and replaces those that fail.
type peerLanes struct {
	endpoint *Endpoint
	info     PeerInfo
	lanes    [laneCount]atomic.Pointer[clientConnection]

	mu     sync.Mutex // guards closed and stores to lanes
	closed bool
}

// getConnection returns the lane's connection, which may still be dialing.
func (p *peerLanes) getConnection(lane Lane) (*clientConnection, error) {
	previous := p.lanes[lane].Load()
	if previous != nil {
		failure := previous.failure.Load()
		if failure == nil {
			return previous, nil
		}
		if time.Since(failure.time) < redialDelay {
			return nil, failure.err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, errConnectionClosed
	}
	if current := p.lanes[lane].Load(); current != previous {
		return current, nil
	}
	info := p.info
	if seed, exists := p.endpoint.seeds.Load(info.ID); exists && previous != nil && previous.peer == info {
		info.Address = seed.(string)
	}
	connection := newClientConnection(p.endpoint, info)
	if !p.endpoint.startGoroutine(connection.run) {
		return nil, errConnectionClosed
	}
	p.lanes[lane].Store(connection)
	return connection, nil
}

func (p *peerLanes) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for lane := range p.lanes {
		if connection := p.lanes[lane].Load(); connection != nil {
			connection.fail(errConnectionClosed)
		}
	}
}
