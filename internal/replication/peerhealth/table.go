package peerhealth

import (
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// failureLifetime is how long a node that gave no answer is avoided. It outlives an
	// election, during which the node's followers still name it as their leader.
	failureLifetime = 600 * time.Millisecond

	// refusalLifetime outlasts the interval between the pings of a suspected node.
	refusalLifetime = 2 * time.Second

	// A node that answers a ping after minLateAnswerDelay, but before maxLateAnswerDelay,
	// is busy, not paused. Its ping timeouts are doubled for slowPeerDuration.
	minLateAnswerDelay = 150 * time.Millisecond
	maxLateAnswerDelay = time.Second
	slowPeerDuration   = 30 * time.Second

	// readLatencyLifetime is how long a node's read latency counts without a new sample.
	readLatencyLifetime = 10 * time.Second
	// readLatencyWeightDivisor sets the weight of a sample in the moving average.
	readLatencyWeightDivisor = 8

	// roundTripSampleCount round trips must all be long to count as the link's delay, because one
	// may include a handshake or a pause. They count for roundTripLifetime without a new one.
	roundTripSampleCount = 3
	roundTripLifetime    = 10 * time.Second
	// maxRoundTripTime bounds the extension of a timeout. A longer delay is an outage.
	maxRoundTripTime = 2 * time.Second

	// probeRequestLifetime is how long RequestProbes lasts.
	probeRequestLifetime = time.Second

	// reportLifetime is the age at which a Report is ignored.
	reportLifetime = 30 * time.Second
)

// Table holds a Peer for each node, the process's own included. The zero value is
// empty, and it is safe for concurrent use.
type Table struct {
	peers sync.Map // wire.NodeID to *Peer
}

// GetPeer never returns nil.
func (t *Table) GetPeer(node wire.NodeID) *Peer {
	peer, exists := t.peers.Load(node)
	if !exists {
		peer, _ = t.peers.LoadOrStore(node, new(Peer))
	}
	return peer.(*Peer)
}

// Peer is the health of one node. It is safe for concurrent use.
type Peer struct {
	mutex      sync.Mutex
	report     Report
	reportedAt time.Time
	// failedAt is zero if the node has answered since its last failure.
	failedAt     time.Time
	refusedAt    time.Time
	lateAnswerAt time.Time
	readLatency  time.Duration
	readAt       time.Time

	// roundTrips holds the latest round trips, newest first.
	roundTrips        [roundTripSampleCount]time.Duration
	roundTripAt       time.Time
	probesRequestedAt time.Time
}

// RecordFailure notes that the node refused a connection or left a ping unanswered.
func (p *Peer) RecordFailure(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failedAt = now
}

// HasFailed reports whether the node has failed recently and not answered since.
func (p *Peer) HasFailed(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.failedAt) < failureLifetime
}

// isSilent reports whether the node has not answered since its last failure, however long ago that was.
func (p *Peer) isSilent() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.failedAt.IsZero()
}

// RequestProbes makes the Monitor probe the node in its next rounds, even if it watches too many nodes to probe all.
func (p *Peer) RequestProbes(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.probesRequestedAt = now
}

func (p *Peer) needsProbe(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.failedAt.IsZero() || now.Sub(p.probesRequestedAt) < probeRequestLifetime
}

// RecordRefusal notes that the node's host refused a connection, so the node's process does not run.
func (p *Peer) RecordRefusal(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refusedAt = now
}

// IsStopped reports whether the node has refused a connection recently and not answered since.
func (p *Peer) IsStopped(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.refusedAt) < refusalLifetime
}

// RecordPingAnswer notes that the node answered a ping, or accepted a connection, after delay.
func (p *Peer) RecordPingAnswer(delay time.Duration, now time.Time) (isLate bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failedAt, p.refusedAt = time.Time{}, time.Time{}
	isLate = delay >= minLateAnswerDelay && delay < maxLateAnswerDelay
	if isLate {
		p.lateAnswerAt = now
	}
	return isLate
}

// RecordRoundTrip notes that the node answered a request without work after roundTripTime.
func (p *Peer) RecordRoundTrip(roundTripTime time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.roundTripAt) > roundTripLifetime {
		clear(p.roundTrips[:])
	}
	copy(p.roundTrips[1:], p.roundTrips[:])
	p.roundTrips[0], p.roundTripAt = min(max(roundTripTime, 0), maxRoundTripTime), now
}

// GetRoundTripTime returns the shortest of the latest round trips, or zero if there are too few recent ones.
func (p *Peer) GetRoundTripTime(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.roundTripAt) > roundTripLifetime {
		return 0
	}
	return slices.Min(p.roundTrips[:])
}

// GetLongestRoundTripTime returns the longest of the latest round trips, or zero if none is recent.
func (p *Peer) GetLongestRoundTripTime(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.roundTripAt) > roundTripLifetime {
		return 0
	}
	return slices.Max(p.roundTrips[:])
}

// ExtendTimeout adds roundTripCount times the longest of the latest round trips to timeout.
func (p *Peer) ExtendTimeout(timeout time.Duration, roundTripCount int, now time.Time) time.Duration {
	return timeout + time.Duration(roundTripCount)*p.GetLongestRoundTripTime(now)
}

// ScalePingTimeout doubles timeout for a node that has recently answered late, and allows for two round trips.
func (p *Peer) ScalePingTimeout(timeout time.Duration, now time.Time) time.Duration {
	p.mutex.Lock()
	if now.Sub(p.lateAnswerAt) < slowPeerDuration {
		timeout *= 2
	}
	p.mutex.Unlock()
	return p.ExtendTimeout(timeout, 2, now)
}

// RecordRead adds the duration of a chunk read to the node's moving average.
func (p *Peer) RecordRead(startedAt, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample := now.Sub(startedAt)
	if now.Sub(p.readAt) > readLatencyLifetime {
		p.readLatency = sample
	}
	p.readLatency, p.readAt = p.readLatency+(sample-p.readLatency)/readLatencyWeightDivisor, now
}

// GetReadLatency returns zero if there is no recent sample, so the next read measures it again.
func (p *Peer) GetReadLatency(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.readAt) > readLatencyLifetime {
		return 0
	}
	return p.readLatency
}

// RecordReport replaces the node's report.
func (p *Peer) RecordReport(report Report, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.report, p.reportedAt = report, now
}

// GetReport returns the zero Report if the node has made none recently.
func (p *Peer) GetReport(now time.Time) Report {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.reportedAt) >= reportLifetime {
		return Report{}
	}
	return p.report
}
