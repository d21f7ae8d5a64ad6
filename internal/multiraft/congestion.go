package multiraft

import (
	"time"

	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// Late answers of congestedPeerCount peers within congestionWindow double the
	// duration of a tick. The window is in tick time, so it grows with the ticks.
	congestedPeerCount = 3
	congestionWindow   = time.Second
	maxStretchExponent = 3
	// stretchHalfLife is the time without congestion that halves the duration again.
	stretchHalfLife = 5 * time.Second
)

// congestionEstimator slows all of a host's timers while several peers answer
// late. The cause is then this node, the network or an overloaded cluster, and
// pings, retries and elections would add to it (journal/mass-restart.md). It
// belongs to the clock's goroutine.
type congestionEstimator struct {
	latePeers map[wire.NodeID]bool
	windowAge time.Duration
	// hasStretched limits each window to one doubling.
	hasStretched    bool
	stretchExponent int
	stretchAge      time.Duration
}

func (e *congestionEstimator) recordLateAnswer(node wire.NodeID) {
	if e.latePeers == nil {
		e.latePeers, e.windowAge = map[wire.NodeID]bool{}, 0
	}
	if e.latePeers[node] = true; len(e.latePeers) == congestedPeerCount && !e.hasStretched {
		e.stretchExponent, e.stretchAge, e.hasStretched = min(e.stretchExponent+1, maxStretchExponent), 0, true
	}
}

// tick takes the interval before stretching.
func (e *congestionEstimator) tick(interval time.Duration) {
	if e.windowAge += interval; e.windowAge >= congestionWindow {
		e.latePeers, e.hasStretched = nil, false
	}
	if e.stretchAge += e.stretchInterval(interval); e.stretchAge >= stretchHalfLife && !e.hasStretched {
		e.stretchExponent, e.stretchAge = max(e.stretchExponent-1, 0), 0
	}
}

// stretchInterval returns how long to wait for a tick that counts as interval.
func (e *congestionEstimator) stretchInterval(interval time.Duration) time.Duration {
	return max(interval, tickInterval<<e.stretchExponent)
}
