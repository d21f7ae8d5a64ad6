// Package peerhealth holds what one process knows about the health of the cluster's
// nodes. It guides elections, routing and leadership; no answer's correctness depends on it.
package peerhealth

import (
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// reportLifetime is the age at which a Report is ignored.
const reportLifetime = 30 * time.Second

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
