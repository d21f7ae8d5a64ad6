package peerhealth

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// TickInterval is the time between the calls of Detector.Tick while a peer is active.
	TickInterval = 50 * time.Millisecond

	// A peer is active for activeDuration after MarkUsed, and after MarkAwaited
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
)

// Detector decides for all Raft groups which nodes are reachable. Any message
// is evidence of life, so pings are sent only on silent links. Time advances
// only through Tick, so a pause of this process does not count against a peer.
type Detector struct {
	// GetPeer returns a node's entry in the process's Table.
	GetPeer  func(wire.NodeID) *Peer
	SendPing func(wire.NodeID)
	// IsDisconnected reports whether the connection that carries pings has failed.
	IsDisconnected func(wire.NodeID) bool
	// ObserveChange is called when a peer fails, returns or has restarted.
	ObserveChange func(wire.NodeID)
	// ObserveActivity is called when a peer needs frequent ticks.
	ObserveActivity func()
	// ObserveLateAnswer is called by Tick.
	ObserveLateAnswer func(wire.NodeID)

	// updateMutex serializes the replacement of peers, which is immutable.
	updateMutex sync.Mutex
	peers       atomic.Pointer[map[wire.NodeID]*peerState]
}

// peerState holds the timers for one watched peer.
type peerState struct {
	health *Peer

	wasHeard   atomic.Bool
	wasUsed    atomic.Bool
	wasAwaited atomic.Bool
	// isDisconnected means that a send has failed since the peer was last heard.
	isDisconnected atomic.Bool
	isSuspected    atomic.Bool
	instanceID     atomic.Uint64

	// These fields belong to Tick.
	usedRemaining    time.Duration
	awaitedRemaining time.Duration
	silence          time.Duration
	isPinged         bool
	sinceFirstPing   time.Duration
	sinceLastPing    time.Duration
}

func (d *Detector) loadPeers() map[wire.NodeID]*peerState {
	if peers := d.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (d *Detector) updatePeers(modify func(map[wire.NodeID]*peerState)) {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	peers := map[wire.NodeID]*peerState{}
	maps.Copy(peers, d.loadPeers())
	modify(peers)
	d.peers.Store(&peers)
}

// getPeer starts to watch node if necessary.
func (d *Detector) getPeer(node wire.NodeID) *peerState {
	peer := d.loadPeers()[node]
	if peer == nil {
		d.updatePeers(func(peers map[wire.NodeID]*peerState) {
			if peers[node] == nil {
				peers[node] = &peerState{health: d.GetPeer(node)}
			}
			peer = peers[node]
		})
	}
	return peer
}

// RetainPeers stops watching the nodes that are not in members.
func (d *Detector) RetainPeers(members map[wire.NodeID]bool) {
	d.updatePeers(func(peers map[wire.NodeID]*peerState) {
		maps.DeleteFunc(peers, func(node wire.NodeID, _ *peerState) bool { return !members[node] })
	})
}

// IsReachable reports whether node is not suspected, and starts to watch it.
func (d *Detector) IsReachable(node wire.NodeID) bool {
	return !d.getPeer(node).isSuspected.Load()
}

// CountSuspected returns the number of watched nodes that are not reachable.
func (d *Detector) CountSuspected() (count int) {
	for _, peer := range d.loadPeers() {
		if peer.isSuspected.Load() {
			count++
		}
	}
	return count
}

// MarkUsed watches node closely, because further requests are likely to depend on it.
func (d *Detector) MarkUsed(node wire.NodeID) {
	if peer := d.getPeer(node); !peer.wasUsed.Load() {
		peer.wasUsed.Store(true)
		d.ObserveActivity()
	}
}

// MarkAwaited watches node closely until it is heard.
func (d *Detector) MarkAwaited(node wire.NodeID) {
	if peer := d.getPeer(node); !peer.wasAwaited.Load() {
		peer.wasAwaited.Store(true)
		d.ObserveActivity()
	}
}

// MarkDisconnected makes one silent tick suffice for suspicion. The connections
// of a killed process fail at once, so no timeout is needed to detect it.
func (d *Detector) MarkDisconnected(node wire.NodeID) {
	d.getPeer(node).isDisconnected.Store(true)
}

// MarkHeard records any message from node.
func (d *Detector) MarkHeard(node wire.NodeID) {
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
		d.ObserveChange(node)
	}
}

// RecordInstance takes the random ID under which a peer's host was opened.
func (d *Detector) RecordInstance(node wire.NodeID, instanceID uint64) {
	if previous := d.getPeer(node).instanceID.Swap(instanceID); previous != 0 && previous != instanceID {
		d.ObserveChange(node)
	}
}

// Tick reports whether any peer is active.
func (d *Detector) Tick(elapsed time.Duration) (hasActivePeer bool) {
	for node, peer := range d.loadPeers() {
		var needsPing, hasChanged bool
		if peer.wasHeard.Swap(false) {
			if peer.recordAnswer() {
				d.ObserveLateAnswer(node)
			}
			peer.tickActivity(elapsed)
			// The first ping tells the peer of a restart that was too quick to notice.
			needsPing, hasChanged = peer.instanceID.Load() == 0, peer.isSuspected.Swap(false)
		} else {
			if peer.isPinged && d.IsDisconnected(node) {
				peer.isDisconnected.Store(true)
			}
			peer.tickActivity(elapsed)
			needsPing, hasChanged = peer.tickSilence(elapsed)
		}
		if needsPing {
			d.SendPing(node)
		}
		if hasChanged {
			d.ObserveChange(node)
		}
		hasActivePeer = hasActivePeer || peer.isActive()
	}
	return hasActivePeer
}

func (p *peerState) isActive() bool { return p.usedRemaining > 0 || p.awaitedRemaining > 0 }

// recordAnswer ends the peer's silence.
func (p *peerState) recordAnswer() (isLate bool) {
	isLate = p.isPinged && p.health.RecordPingAnswer(p.sinceFirstPing, time.Now())
	p.silence, p.isPinged, p.awaitedRemaining = 0, false, 0
	return isLate
}

func (p *peerState) tickActivity(elapsed time.Duration) {
	p.usedRemaining = max(p.usedRemaining-elapsed, 0)
	p.awaitedRemaining = max(p.awaitedRemaining-elapsed, 0)
	if p.wasUsed.Swap(false) {
		p.usedRemaining = activeDuration
	}
	if p.wasAwaited.Swap(false) {
		p.awaitedRemaining = activeDuration
	}
	// The peer must stay active until the timeout of a ping that this activity has caused.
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
		silenceLimit, timeout, pingInterval = activeSilence, p.health.ScalePingTimeout(activePingTimeout, time.Now()), activeSilence
	}
	switch {
	case !p.isPinged && p.silence >= silenceLimit:
		p.isPinged, p.sinceFirstPing, p.sinceLastPing, needsPing = true, 0, 0, true
	case p.isPinged && p.sinceLastPing >= pingInterval:
		p.sinceLastPing, needsPing = 0, true
	}
	hasFailed := p.isDisconnected.Load() || p.isPinged && p.sinceFirstPing >= timeout
	if hasFailed {
		p.health.RecordFailure(time.Now())
	}
	return needsPing, hasFailed && !p.isSuspected.Swap(true)
}
