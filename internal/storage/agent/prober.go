package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// methodExchangeReports carries the caller's peerhealth.Report, and returns the callee's.
// Release 0.3.0 sends an empty request.
const methodExchangeReports = wire.AgentMethodBase

const (
	probeInterval = 100 * time.Millisecond
	// A node sends the next probesPerRound probes only if its log has advanced or its
	// disk is not healthy, so an idle cluster sends none.
	probesPerRound = 10
	// A node's latency is the mean of its latest sampleCount samples without the
	// outlierCount highest, so that a single pause does not move leadership.
	sampleCount  = 100
	outlierCount = 5
	// sampleLifetime is the time without a new sample after which all are discarded.
	sampleLifetime = 30 * time.Second
)

// encodedDiskStates is indexed by the encoded state. Release 0.3.0 takes all but 1 for healthy.
var encodedDiskStates = []peerhealth.DiskState{peerhealth.DiskHealthy, peerhealth.DiskUnusable, peerhealth.DiskLow}

func encodeReport(report peerhealth.Report) []byte {
	return append(wire.AppendUvarint(nil, uint64(report.Latency)), byte(slices.Index(encodedDiskStates, report.Disk)))
}

func decodeReport(payload []byte) (report peerhealth.Report, err error) {
	decoder := wire.NewDecoder(payload)
	report.Latency = time.Duration(decoder.Uvarint())
	if code := int(decoder.Byte()); code < len(encodedDiskStates) {
		report.Disk = encodedDiskStates[code]
	}
	return report, decoder.Err()
}

// prober measures this node's latency, and exchanges reports with its peers. The latency
// is the time of a round trip to the peers plus that of a log sync, so it rises with a
// slow network, a slow disk and a shortage of CPU time.
type prober struct {
	endpoint *transport.Endpoint
	server   *partition.Server
	disk     *diskprobe.Monitor

	mutex     sync.Mutex
	samples   []time.Duration
	sampledAt time.Time
	peers     []wire.NodeID
}

func (p *prober) recordSample(latency time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.sampledAt) >= sampleLifetime {
		p.samples = nil
	}
	p.samples, p.sampledAt = append(p.samples[max(len(p.samples)+1-sampleCount, 0):], latency), now
}

// getLatency returns zero if this node's latency is unknown.
func (p *prober) getLatency(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.samples) < sampleCount || now.Sub(p.sampledAt) >= sampleLifetime {
		return 0
	}
	sorted := [sampleCount]time.Duration(p.samples)
	slices.Sort(sorted[:])
	var sum time.Duration
	for _, latency := range sorted[:sampleCount-outlierCount] {
		sum += latency
	}
	return sum / (sampleCount - outlierCount)
}

// buildReport describes this node.
func (p *prober) buildReport() peerhealth.Report {
	report := peerhealth.Report{Latency: p.getLatency(time.Now()), Disk: p.server.GetDiskState()}
	if p.disk.GetHealth().Problem != "" {
		report.Disk = peerhealth.DiskUnusable
	}
	return report
}

func (p *prober) recordReport(peer wire.NodeID, payload []byte) {
	if report, err := decodeReport(payload); err == nil {
		p.endpoint.GetHealth(peer).RecordReport(report, time.Now())
	}
}

// setPeers takes ownership of nodes, which may repeat and may include this node.
func (p *prober) setPeers(nodes []wire.NodeID) {
	slices.Sort(nodes)
	self := p.endpoint.ID()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peers = slices.DeleteFunc(slices.Compact(nodes), func(node wire.NodeID) bool { return node == self })
}

func (p *prober) listPeers() []wire.NodeID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peers
}

// run answers the peers' probes, and probes them in rotation, until ctx ends.
func (p *prober) run(ctx context.Context) {
	p.endpoint.HandleInline(methodExchangeReports, wire.RoleStorage, func(request transport.Request) {
		p.recordReport(request.Peer.ID, request.Payload)
		request.Reply(encodeReport(p.buildReport()), nil)
	})
	defer p.endpoint.RemoveHandler(methodExchangeReports)
	transport.HandleJSON(p.endpoint, storageapi.MethodRequestTakeover, wire.RoleGateway, p.handleTakeoverRequest)
	defer p.endpoint.RemoveHandler(storageapi.MethodRequestTakeover)
	p.endpoint.HandleInline(storageapi.MethodPing, wire.RoleGateway, func(request transport.Request) { request.Reply(nil, nil) })
	defer p.endpoint.RemoveHandler(storageapi.MethodPing)
	host := p.server.Host()
	position, remainingCount := host.GetPosition(), 0
	for probeNumber := 0; ctx.Err() == nil; {
		peers, previousPosition := p.listPeers(), position
		if position = host.GetPosition(); position != previousPosition {
			remainingCount = max(remainingCount, probesPerRound)
		}
		if p.buildReport().Disk != peerhealth.DiskHealthy {
			remainingCount = len(peers) + 1 // Every peer also learns of the disk's recovery.
		}
		if remainingCount == 0 || len(peers) == 0 {
			_ = wait.Sleep(ctx, probesPerRound*probeInterval)
			continue
		}
		p.probePeer(ctx, peers[probeNumber%len(peers)])
		probeNumber, remainingCount = probeNumber+1, remainingCount-1
		_ = wait.Sleep(ctx, probeInterval)
	}
}

// probePeer ignores a failure: that is a matter for the failure detector.
func (p *prober) probePeer(ctx context.Context, peer wire.NodeID) {
	sentAt := time.Now()
	if p.exchangeReports(ctx, peer) == nil {
		p.recordSample(time.Since(sentAt)+p.server.Host().GetMeanSyncDuration(), sentAt)
	}
}

func (p *prober) exchangeReports(ctx context.Context, peer wire.NodeID) error {
	reply, err := p.endpoint.Call(ctx, peer, transport.LaneControl, methodExchangeReports, encodeReport(p.buildReport()))
	if err == nil {
		p.recordReport(peer, reply)
	}
	return err
}
