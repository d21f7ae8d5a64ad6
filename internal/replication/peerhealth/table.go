// Package peerhealth holds what one process knows about the health of the cluster's
// nodes. It guides elections, routing and leadership; no answer's correctness depends on it.
package peerhealth

import (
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

	// gatewayFailureLifetime bounds how often leadership returns to a node that a gateway cannot reach.
	gatewayFailureLifetime = 5 * time.Minute

	// reportLifetime is the age at which a Report is ignored.
	reportLifetime = 30 * time.Second
)

// DiskState describes the disk that holds a storage node's records. Of two known
// states, the greater is the worse.
type DiskState uint8

// The states of a disk.
const (
	DiskUnknown DiskState = iota
	DiskHealthy
	// DiskLow means that the disk may soon be full.
	DiskLow
	// DiskUnusable means that the disk is full or hung, so its node cannot take writes as a leader.
	DiskUnusable
)

// IsBetterThan is false if either state is unknown.
func (s DiskState) IsBetterThan(other DiskState) bool { return s != DiskUnknown && s < other }

// Report is what a storage node says about itself.
type Report struct {
	// Latency is the time of a round trip to its peers plus a log sync, or zero if unknown.
	Latency time.Duration
	Disk    DiskState
}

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

	gatewayFailedAt time.Time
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

// RecordGatewayFailure notes that a gateway cannot reach the node.
func (p *Peer) RecordGatewayFailure(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.gatewayFailedAt = now
}

// HasGatewayFailure reports whether RecordGatewayFailure was called within gatewayFailureLifetime.
func (p *Peer) HasGatewayFailure(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.gatewayFailedAt) < gatewayFailureLifetime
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

// ScalePingTimeout doubles timeout for a node that has recently answered late.
func (p *Peer) ScalePingTimeout(timeout time.Duration, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.lateAnswerAt) < slowPeerDuration {
		return 2 * timeout
	}
	return timeout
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
