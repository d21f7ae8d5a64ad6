package transport

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// redialDelay is how long calls fail at once after a connection has failed.
	redialDelay = 50 * time.Millisecond
	// One goroutine decrypts all frames of a connection, 1 to 2 GB/s. Once
	// LaneBulk has busyCallCount calls pending, further ones use overflow lanes.
	busyCallCount     = 2
	overflowLaneCount = 7
)

// peerLanes holds the connections to one peer and replaces those that fail.
type peerLanes struct {
	endpoint *Endpoint
	info     PeerInfo
	lanes    [laneCount + overflowLaneCount]atomic.Pointer[clientConnection]

	mu     sync.Mutex // guards closed and stores to lanes
	closed bool
}

// selectBulkLane returns the first bulk lane that is not busy, or else the one
// with the fewest pending calls.
func (p *peerLanes) selectBulkLane() Lane {
	selected, minCallCount := LaneBulk, math.MaxInt
	for lane := LaneBulk; lane <= LaneBulk+overflowLaneCount && minCallCount >= busyCallCount; lane++ {
		connection := p.lanes[lane].Load()
		if connection == nil {
			return lane
		}
		if callCount := connection.countPendingCalls(); callCount < minCallCount {
			selected, minCallCount = lane, callCount
		}
	}
	return selected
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
