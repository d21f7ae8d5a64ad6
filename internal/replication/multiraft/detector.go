package multiraft

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A peer is active for activeDuration after markUsed, and after markAwaited
	// until it is heard.
	activeDuration = 500 * time.Millisecond
	// A peer is pinged after a period of silence, and suspected if it stays
	// silent for the timeout after that.
	activeSilence     = 100 * time.Millisecond
	activePingTimeout = 250 * time.Millisecond
	idleSilence       = 5 * time.Second
	idlePingTimeout   = 2 * time.Second
	// suspectPingInterval spaces the pings that look for a peer's return.
	suspectPingInterval = 500 * time.Millisecond
	// A peer that answers a ping after minLateAnswerDelay, but before
	// maxLateAnswerDelay, is busy, not paused. Its activePingTimeout is doubled for
	// slowPeerDuration.
	minLateAnswerDelay = 150 * time.Millisecond
	maxLateAnswerDelay = time.Second
	slowPeerDuration   = 30 * time.Second
)

// failureDetector decides for all groups which nodes are reachable. Any message
// is evidence of life, so pings are sent only on silent links. Time advances
// only through tick, so a pause of this process does not count against a peer.
type failureDetector struct {
	sendPing func(wire.NodeID)
	// isDisconnected reports whether the connection that carries pings has failed.
	isDisconnected func(wire.NodeID) bool
	// observeChange is called when a peer fails, returns or has restarted.
	observeChange func(wire.NodeID)
	// observeActivity is called when a peer needs frequent ticks.
	observeActivity func()
	// observeLateAnswer is called by tick.
	observeLateAnswer func(wire.NodeID)

	// updateMutex serializes the replacement of peers, which is immutable.
	updateMutex sync.Mutex
	peers       atomic.Pointer[map[wire.NodeID]*peerState]
}

type peerState struct {
	wasHeard   atomic.Bool
	wasUsed    atomic.Bool
	wasAwaited atomic.Bool
	// isDisconnected means that a send has failed since the peer was last heard.
	isDisconnected atomic.Bool
	isSuspected    atomic.Bool
	instanceID     atomic.Uint64

	// These fields belong to tick.
	usedRemaining    time.Duration
	awaitedRemaining time.Duration
	slowRemaining    time.Duration
	silence          time.Duration
	isPinged         bool
	sinceFirstPing   time.Duration
	sinceLastPing    time.Duration
}

func (d *failureDetector) loadPeers() map[wire.NodeID]*peerState {
	if peers := d.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (d *failureDetector) updatePeers(modify func(map[wire.NodeID]*peerState)) {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	peers := map[wire.NodeID]*peerState{}
	maps.Copy(peers, d.loadPeers())
	modify(peers)
	d.peers.Store(&peers)
}

// getPeer starts to watch node if necessary.
func (d *failureDetector) getPeer(node wire.NodeID) *peerState {
	peer := d.loadPeers()[node]
	if peer == nil {
		d.updatePeers(func(peers map[wire.NodeID]*peerState) {
			if peers[node] == nil {
				peers[node] = &peerState{}
			}
			peer = peers[node]
		})
	}
	return peer
}

// retainPeers stops watching the nodes that are not in members.
func (d *failureDetector) retainPeers(members map[wire.NodeID]bool) {
	d.updatePeers(func(peers map[wire.NodeID]*peerState) {
		maps.DeleteFunc(peers, func(node wire.NodeID, _ *peerState) bool { return !members[node] })
	})
}

func (d *failureDetector) isReachable(node wire.NodeID) bool {
	return !d.getPeer(node).isSuspected.Load()
}

func (d *failureDetector) countSuspected() (count int) {
	for _, peer := range d.loadPeers() {
		if peer.isSuspected.Load() {
			count++
		}
	}
	return count
}

// markUsed watches node closely, because further requests are likely to depend on it.
func (d *failureDetector) markUsed(node wire.NodeID) {
	if peer := d.getPeer(node); !peer.wasUsed.Load() {
		peer.wasUsed.Store(true)
		d.observeActivity()
	}
}

// markAwaited watches node closely until it is heard.
func (d *failureDetector) markAwaited(node wire.NodeID) {
	if peer := d.getPeer(node); !peer.wasAwaited.Load() {
		peer.wasAwaited.Store(true)
		d.observeActivity()
	}
}

// markDisconnected makes one silent tick suffice for suspicion. The connections
// of a killed process fail at once, so no timeout is needed to detect it.
func (d *failureDetector) markDisconnected(node wire.NodeID) {
	d.getPeer(node).isDisconnected.Store(true)
}

func (d *failureDetector) markHeard(node wire.NodeID) {
	peer := d.getPeer(node)
	if !peer.wasHeard.Load() {
		peer.wasHeard.Store(true)
	}
	if peer.wasAwaited.Load() {
		peer.wasAwaited.Store(false)
	}
	if peer.isDisconnected.Load() {
		peer.isDisconnected.Store(false)
	}
	if peer.isSuspected.Load() && peer.isSuspected.Swap(false) {
		d.observeChange(node)
	}
}

// recordInstance takes the random ID under which a peer's host was opened.
func (d *failureDetector) recordInstance(node wire.NodeID, instanceID uint64) {
	if previous := d.getPeer(node).instanceID.Swap(instanceID); previous != 0 && previous != instanceID {
		d.observeChange(node)
	}
}

// tick reports whether any peer is active.
func (d *failureDetector) tick(elapsed time.Duration) (hasActivePeer bool) {
	for node, peer := range d.loadPeers() {
		var needsPing, hasChanged bool
		if peer.wasHeard.Swap(false) {
			if peer.recordAnswer() {
				d.observeLateAnswer(node)
			}
			peer.tickActivity(elapsed)
			// The first ping tells the peer of a restart that was too quick to notice.
			needsPing, hasChanged = peer.instanceID.Load() == 0, peer.isSuspected.Swap(false)
		} else {
			if peer.isPinged && d.isDisconnected(node) {
				peer.isDisconnected.Store(true)
			}
			peer.tickActivity(elapsed)
			needsPing, hasChanged = peer.tickSilence(elapsed)
		}
		if needsPing {
			d.sendPing(node)
		}
		if hasChanged {
			d.observeChange(node)
		}
		hasActivePeer = hasActivePeer || peer.isActive()
	}
	return hasActivePeer
}

func (p *peerState) isActive() bool { return p.usedRemaining > 0 || p.awaitedRemaining > 0 }

// recordAnswer ends the peer's silence.
func (p *peerState) recordAnswer() (isLate bool) {
	isLate = p.isPinged && p.sinceFirstPing >= minLateAnswerDelay && p.sinceFirstPing < maxLateAnswerDelay
	if isLate {
		p.slowRemaining = slowPeerDuration
	}
	p.silence, p.isPinged, p.awaitedRemaining = 0, false, 0
	return isLate
}

func (p *peerState) tickActivity(elapsed time.Duration) {
	p.usedRemaining = max(p.usedRemaining-elapsed, 0)
	p.awaitedRemaining = max(p.awaitedRemaining-elapsed, 0)
	p.slowRemaining = max(p.slowRemaining-elapsed, 0)
	if p.wasUsed.Swap(false) {
		p.usedRemaining = activeDuration
	}
	if p.wasAwaited.Swap(false) {
		p.awaitedRemaining = activeDuration
	}
	// The activity must outlast the timeout of a ping that it has caused.
	if p.isPinged && p.isActive() && !p.isSuspected.Load() {
		p.awaitedRemaining = activeDuration
	}
}

func (p *peerState) tickSilence(elapsed time.Duration) (needsPing, hasChanged bool) {
	p.silence += elapsed
	p.sinceFirstPing += elapsed
	p.sinceLastPing += elapsed
	silenceLimit, timeout, pingInterval := idleSilence, idlePingTimeout, suspectPingInterval
	if p.isActive() {
		silenceLimit, timeout, pingInterval = activeSilence, activePingTimeout, activeSilence
		if p.slowRemaining > 0 {
			timeout *= 2
		}
	}
	switch {
	case !p.isPinged && p.silence >= silenceLimit:
		p.isPinged, p.sinceFirstPing, p.sinceLastPing, needsPing = true, 0, 0, true
	case p.isPinged && p.sinceLastPing >= pingInterval:
		p.sinceLastPing, needsPing = 0, true
	}
	hasFailed := p.isDisconnected.Load() || p.isPinged && p.sinceFirstPing >= timeout
	return needsPing, hasFailed && !p.isSuspected.Swap(true)
}
