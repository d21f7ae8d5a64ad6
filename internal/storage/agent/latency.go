package agent

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// methodGetLatency returns a storage node's own latency, as uvarint nanoseconds, and
// since release 0.3.0 a byte that is 1 if its disk is nearly full.
const methodGetLatency = wire.AgentMethodBase

const (
	probeInterval = 100 * time.Millisecond
	// A node sends the next probesPerRound probes only if its log has advanced or a
	// disk is nearly full, so an idle cluster sends none.
	probesPerRound = 10
	// A node's latency is the mean of its latest sampleCount samples without the
	// outlierCount highest, so that a single pause does not move leadership.
	sampleCount  = 100
	outlierCount = 5
	// latencyLifetime is the age at which a sample or a peer's report is ignored.
	latencyLifetime = 30 * time.Second
)

type latencySample struct {
	latency time.Duration
	takenAt time.Time
}

func (s latencySample) isCurrent(now time.Time) bool { return now.Sub(s.takenAt) < latencyLifetime }

// latencyTable holds the latency of this node and of its peers. A node's latency
// is the time of a round trip to its peers plus that of a log sync, so it rises
// with a slow network, a slow disk and a shortage of CPU time.
type latencyTable struct {
	self wire.NodeID

	mutex   sync.Mutex
	samples []latencySample
	peers   []wire.NodeID
	reports map[wire.NodeID]latencySample
	// fullDisks says of each peer that has answered whether its disk is nearly full.
	fullDisks map[wire.NodeID]bool
}

func newLatencyTable(self wire.NodeID) *latencyTable {
	return &latencyTable{self: self, reports: map[wire.NodeID]latencySample{}, fullDisks: map[wire.NodeID]bool{}}
}

// getLatency returns zero if the latency of node is unknown.
func (t *latencyTable) getLatency(node wire.NodeID, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if report := t.reports[node]; report.isCurrent(now) {
		return report.latency
	}
	return 0
}

// describePeer returns what the probes have shown of node.
func (t *latencyTable) describePeer(node wire.NodeID, now time.Time) candidate {
	latency := t.getLatency(node, now)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isDiskFull, isKnown := t.fullDisks[node]
	return candidate{node: node, latency: latency, isDiskFull: isDiskFull, hasDiskSpace: isKnown && !isDiskFull && t.reports[node].isCurrent(now)}
}

func (t *latencyTable) hasFullPeer() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.peers, func(peer wire.NodeID) bool { return t.fullDisks[peer] })
}

// recordProbe adds one of this node's samples, and the latency that peer reported.
func (t *latencyTable) recordProbe(sample latencySample, peer wire.NodeID, peerLatency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reports[peer] = latencySample{latency: peerLatency, takenAt: sample.takenAt}
	if len(t.samples) > 0 && !t.samples[len(t.samples)-1].isCurrent(sample.takenAt) {
		t.samples = nil
	}
	t.samples = append(t.samples[max(len(t.samples)+1-sampleCount, 0):], sample)
	if len(t.samples) == sampleCount {
		t.reports[t.self] = latencySample{latency: computeTrimmedMean(t.samples), takenAt: sample.takenAt}
	}
}

func computeTrimmedMean(samples []latencySample) time.Duration {
	var latencies [sampleCount]time.Duration
	for index, sample := range samples {
		latencies[index] = sample.latency
	}
	slices.Sort(latencies[:])
	var sum time.Duration
	for _, latency := range latencies[:sampleCount-outlierCount] {
		sum += latency
	}
	return sum / (sampleCount - outlierCount)
}

// setPeers takes ownership of nodes, which may repeat and may include this node.
func (t *latencyTable) setPeers(nodes []wire.NodeID) {
	slices.Sort(nodes)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peers = slices.DeleteFunc(slices.Compact(nodes), func(node wire.NodeID) bool { return node == t.self })
}

func (t *latencyTable) selectPeer(probeNumber int) (peer wire.NodeID, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.peers) == 0 {
		return 0, false
	}
	return t.peers[probeNumber%len(t.peers)], true
}

// measure answers the peers' probes, and probes them in rotation, until ctx ends.
func (t *latencyTable) measure(ctx context.Context, endpoint *transport.Endpoint, server *partition.Server) {
	host := server.Host()
	endpoint.HandleInline(methodGetLatency, wire.RoleStorage, func(request transport.Request) {
		request.Reply(wire.AppendBool(binary.AppendUvarint(nil, uint64(t.getLatency(t.self, time.Now()))), server.IsDiskNearlyFull()), nil)
	})
	defer endpoint.RemoveHandler(methodGetLatency)
	position := host.GetPosition()
	for probeNumber := 0; wait.Sleep(ctx, probeInterval) == nil; probeNumber++ {
		if probeNumber%probesPerRound == 0 {
			for host.GetPosition() == position && !server.IsDiskNearlyFull() && !t.hasFullPeer() {
				if wait.Sleep(ctx, probesPerRound*probeInterval) != nil {
					return
				}
			}
			position = host.GetPosition()
		}
		if peer, found := t.selectPeer(probeNumber); found {
			t.probePeer(ctx, endpoint, peer, host.GetMeanSyncDuration())
		}
	}
}

// probePeer ignores a failure: that is a matter for the failure detector.
func (t *latencyTable) probePeer(ctx context.Context, endpoint *transport.Endpoint, peer wire.NodeID, syncDuration time.Duration) {
	sentAt := time.Now()
	reply, err := endpoint.Call(ctx, peer, transport.LaneControl, methodGetLatency, nil)
	if peerLatency, length := binary.Uvarint(reply); err == nil && length > 0 {
		t.recordProbe(latencySample{latency: time.Since(sentAt) + syncDuration, takenAt: sentAt}, peer, time.Duration(peerLatency))
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.fullDisks[peer] = len(reply) > length && reply[length] == 1
	}
}
