package peerhealth

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// Late answers of congestedPeerCount peers within congestionWindow double the
	// duration of a tick. The window is in tick time, so it grows with the ticks.
	congestedPeerCount  = 3
	congestionWindow    = time.Second
	maxSlowdownExponent = 3
	// slowdownHalfLife is the time without congestion that halves the duration again.
	slowdownHalfLife = 5 * time.Second
)

// CongestionEstimator slows all of a host's timers while several peers answer
// late. The cause is then this node, the network or an overloaded cluster, and
// pings, retries and elections would add to it (journal/mass-restart.md). It
// belongs to the clock's goroutine.
type CongestionEstimator struct {
	latePeers map[wire.NodeID]bool
	windowAge time.Duration
	// hasDoubled limits each window to one doubling.
	hasDoubled       bool
	slowdownExponent int
	slowdownAge      time.Duration
}

// RecordLateAnswer counts node as late in the current window.
func (e *CongestionEstimator) RecordLateAnswer(node wire.NodeID) {
	if e.latePeers == nil {
		e.latePeers, e.windowAge = map[wire.NodeID]bool{}, 0
	}
	e.latePeers[node] = true
	if len(e.latePeers) == congestedPeerCount && !e.hasDoubled {
		e.slowdownExponent, e.slowdownAge, e.hasDoubled = min(e.slowdownExponent+1, maxSlowdownExponent), 0, true
	}
}

// Tick takes the interval before scaling.
func (e *CongestionEstimator) Tick(interval time.Duration) {
	if e.windowAge += interval; e.windowAge >= congestionWindow {
		e.latePeers, e.hasDoubled = nil, false
	}
	if e.slowdownAge += e.ScaleInterval(interval); e.slowdownAge >= slowdownHalfLife && !e.hasDoubled {
		e.slowdownExponent, e.slowdownAge = max(e.slowdownExponent-1, 0), 0
	}
}

// ScaleInterval returns how long to wait for a tick that counts as interval.
func (e *CongestionEstimator) ScaleInterval(interval time.Duration) time.Duration {
	return max(interval, TickInterval<<e.slowdownExponent)
}
