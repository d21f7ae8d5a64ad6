package peerhealth

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// complaintLifetime is how long a node repeats, or acts on, the report that a caller cannot reach a node.
	complaintLifetime = time.Second
	// A node passes on no complaint about a peer that it could not reach itself within ownFailureLifetime.
	ownFailureLifetime = 3 * time.Second
	// activityLifetime is how long NoteActivity keeps the probes of peers frequent.
	activityLifetime = 2 * time.Second
	// minAssessmentInterval bounds the CPU time that the probes of many probers cause.
	minAssessmentInterval = 20 * time.Millisecond
)

// MonitorConfig connects a Monitor to its node.
type MonitorConfig struct {
	Self wire.NodeID
	Role wire.Role
	// SendProbe has node pass payload to its AnswerProbe. It returns nil and nil if
	// node has answered with an error, as one of an earlier release may.
	SendProbe func(ctx context.Context, node wire.NodeID, payload []byte) ([]byte, error)
	// StartGoroutine runs task with a context that ends when the node stops.
	StartGoroutine func(task func(context.Context))
	Logger         *slog.Logger
}

// Monitor probes the nodes that its process depends on, and tells each of them how it compares with the
// others of its role. From the votes that it receives in turn, it decides whether its own node is slow.
// A node that only waits for a slow one is therefore never blamed. It is safe for concurrent use.
type Monitor struct {
	Table

	config     MonitorConfig
	syncs      syncMeter
	background backgroundPacer
	slowness   atomic.Uint32
	impairment atomic.Pointer[string]
	// isActive is set by NoteActivity, and cleared by each round of the peers.
	isActive atomic.Bool

	// mutex also guards the fields of each probeGroup.
	mutex        sync.Mutex
	groups       map[wire.Role]*probeGroup
	getDiskState func() DiskState
	replicaSets  iter.Seq[[]wire.NodeID]
	votes        voteTable
	cpu          cpuMeter
	// complaints holds what peers have passed on about this node.
	complaints complaintTimers
	// decisiveComplaintAt is the time of the latest complaint that load does not explain. A key leader has
	// hundreds of callers, so under load the pings of a few time out by chance.
	decisiveComplaintAt time.Time
	// hasSlowSyncs is from the last assessment. The verdict may name a worse reason.
	hasSlowSyncs bool
	verdict      verdict
	readiness    impairmentTimer
	// reportedCounts is from the latest answer that a gateway has received.
	reportedCounts gatewayCounts
	// report, summary, hasSummary and gatewayCounts are the results of the last assessment.
	report        Report
	summary       connectivity
	hasSummary    bool
	gatewayCounts gatewayCounts
	assessedAt    time.Time
}

// complaintTimers holds when a gateway and a storage node last failed to reach one node.
type complaintTimers struct{ fromGateway, fromStorage time.Time }

func (t *complaintTimers) recordRoles(roles wire.Role, now time.Time) {
	if roles&wire.RoleGateway != 0 {
		t.fromGateway = now
	}
	if roles&wire.RoleStorage != 0 {
		t.fromStorage = now
	}
}

func (t *complaintTimers) getRoles(now time.Time) (roles wire.Role) {
	if now.Sub(t.fromGateway) < complaintLifetime {
		roles |= wire.RoleGateway
	}
	if now.Sub(t.fromStorage) < complaintLifetime {
		roles |= wire.RoleStorage
	}
	return roles
}

// NewMonitor returns a monitor that probes no node until Watch is called.
func NewMonitor(config MonitorConfig) *Monitor {
	return &Monitor{config: config, groups: map[wire.Role]*probeGroup{}, votes: voteTable{}}
}

// Watch probes the nodes of role that listNodes returns before each round, apart from this node. A later call
// for the same role replaces listNodes. The monitor does not modify its result.
func (m *Monitor) Watch(role wire.Role, listNodes func() []wire.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.groups[role] == nil {
		m.groups[role] = newProbeGroup(m, role)
		m.config.StartGoroutine(m.groups[role].run)
	}
	m.groups[role].listNodes = listNodes
}

// SetDiskReporter sets the source of Report.Disk. Nil means DiskUnknown. getDiskState must not block.
func (m *Monitor) SetDiskReporter(getDiskState func() DiskState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getDiskState = getDiskState
}

// RecordSync takes the duration of each sync of the node's log.
func (m *Monitor) RecordSync(duration time.Duration) { m.syncs.recordSync(duration, time.Now()) }

// NoteActivity says that requests depend on the node's peers. Without it they are probed rarely.
func (m *Monitor) NoteActivity() {
	if m.isActive.Load() || m.isActive.Swap(true) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peers := m.getPeerGroupLocked(); peers != nil && time.Since(peers.activeAt) >= activityLifetime {
		peers.requestRound()
	}
}

// GetSlowness returns the verdict on this node.
func (m *Monitor) GetSlowness() Slowness { return Slowness(m.slowness.Load()) }

// GetReport returns the latest report of node, which may be this one.
func (m *Monitor) GetReport(node wire.NodeID) Report {
	if node != m.config.Self {
		return m.GetPeer(node).GetReport(time.Now())
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.report
}

// MayBeSlowFromLoad reports whether the work of a leader can explain the verdict on this node.
func (m *Monitor) MayBeSlowFromLoad() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.report.Slowness.mayComeFromLoad() && !m.hasSlowSyncs && time.Since(m.decisiveComplaintAt) >= complaintLifetime
}

// GetOwnReport returns what this node says about itself.
func (m *Monitor) GetOwnReport() Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.assessLocked(time.Now())
	return m.report
}

// GetImpairment returns why this gateway serves much worse than others, or the empty string.
func (m *Monitor) GetImpairment() string {
	if reason := m.impairment.Load(); reason != nil {
		return *reason
	}
	return ""
}

// GetTypicalRoundTripTime returns the median among the probed nodes of role, or zero if that is unknown.
func (m *Monitor) GetTypicalRoundTripTime(role wire.Role) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if group := m.groups[role]; group != nil {
		return group.roundTripTime
	}
	return 0
}

// ArePeersDelayed reports whether a typical peer currently answers later than any supported distance explains,
// or the answer of some peer has stalled recently, as with packet loss.
func (m *Monitor) ArePeersDelayed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peers := m.getPeerGroupLocked()
	return peers != nil && (peers.isDelayed || len(peers.stalls) > 0)
}

// GetLatency returns the time of a round trip to a typical peer plus a log sync, or zero if no sync is recent.
func (m *Monitor) GetLatency() time.Duration {
	if syncs, _ := m.syncs.assessSyncs(time.Now()); syncs.mean > 0 {
		return syncs.mean + m.GetTypicalRoundTripTime(m.config.Role)
	}
	return 0
}

// IsStoreReachable sends one probe without a vote, and reports whether node has answered it with an open store.
func (m *Monitor) IsStoreReachable(ctx context.Context, node wire.NodeID) bool {
	probe := message{Report: m.GetOwnReport()}
	reply, err := m.config.SendProbe(ctx, node, probe.encode())
	if err != nil {
		return false
	}
	answer, err := decodeMessage(reply)
	return err == nil && answer.Disk != DiskUnknown
}

// getPeerGroupLocked returns the group of the node's own role, or nil.
func (m *Monitor) getPeerGroupLocked() *probeGroup {
	return m.groups[m.config.Role]
}

// AnswerProbe returns the answer to the probe of node, whose role is role. It does not block.
func (m *Monitor) AnswerProbe(node wire.NodeID, role wire.Role, payload []byte) ([]byte, error) {
	probe, err := decodeMessage(payload)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	ownRole := m.config.Role
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if probe.voteLifetime > 0 {
		m.votes[node] = vote{
			role: role, opinion: probe.opinion, gatewayState: probe.gatewayState, receivedAt: now, expiresAt: now.Add(probe.voteLifetime),
			unreachableSince: m.votes.getComplaintStartTimes(node, probe.unreachableNodes, now),
			connectivity:     probe.connectivity, hasConnectivity: probe.hasConnectivity && role == wire.RoleGateway,
		}
	}
	if role == ownRole {
		m.GetPeer(node).RecordReport(probe.Report, now)
		m.complaints.recordRoles(probe.complainantRoles, now)
		if probe.complainantRoles != 0 && (probe.isComplaintDecisive || ownRole != wire.RoleKey) {
			m.decisiveComplaintAt = now
		}
	} else if peers := m.groups[ownRole]; peers != nil {
		peers.acceptComplaintsLocked(probe.unreachableNodes, role, now)
	}
	if now.Sub(m.assessedAt) >= minAssessmentInterval {
		m.assessLocked(now)
	}
	answer := message{Report: m.report, gatewayCounts: m.gatewayCounts, connectivity: m.summary, hasConnectivity: m.hasSummary && role == wire.RoleGateway}
	return answer.encode(), nil
}

// assessLocked updates the node's report, and has the peers told if that has changed.
func (m *Monitor) assessLocked(now time.Time) {
	role := m.config.Role
	m.votes.deleteExpired(now)
	m.cpu.takeSample(now)
	evidence := m.votes.findSlowness(role)
	syncs, hasSlowSyncs := m.syncs.assessSyncs(now)
	switch complainants := m.complaints.getRoles(now); {
	case complainants&wire.RoleGateway != 0:
		evidence = UnreachableFromGateway
	case complainants != 0:
		evidence = UnreachableFromStorage
	case hasSlowSyncs:
		evidence = max(evidence, SlowSyncs)
	}
	m.hasSlowSyncs = hasSlowSyncs
	previous := m.report
	m.report = Report{Slowness: m.verdict.update(evidence, now), syncs: syncs, proberCount: len(m.votes), isDoubted: m.votes.isDoubted()}
	m.report.IsRecovering = m.report.Slowness != NotSlow && evidence == NotSlow
	if m.getDiskState != nil {
		m.report.Disk = m.getDiskState()
	}
	m.summary, m.hasSummary = m.votes.summarizeConnectivity()
	m.gatewayCounts, m.assessedAt = m.votes.countGateways(), now
	m.slowness.Store(uint32(m.report.Slowness))
	switch slowness := m.report.Slowness; slowness {
	case previous.Slowness:
	case NotSlow:
		m.config.Logger.Info("this node is no longer slow")
	default:
		m.config.Logger.Warn("this node is slow, so it hands over its leaderships", "reason", slowness.String())
	}
	hasChanged := m.report.Slowness != previous.Slowness || m.report.Disk != previous.Disk || m.report.IsRecovering != previous.IsRecovering
	if peers := m.groups[role]; peers != nil && hasChanged {
		peers.announceReportLocked()
	}
}

// getConnectivityLocked reports whether the node is a gateway that has probed both other roles.
func (m *Monitor) getConnectivityLocked() (own connectivity, exists bool) {
	if m.config.Role != wire.RoleGateway {
		return own, false
	}
	for index, role := range gatewayTargetRoles {
		group := m.groups[role]
		if group == nil || !group.hasQuality {
			return own, false
		}
		own[index] = group.quality
	}
	return own, true
}

// updateReadinessLocked compares a gateway with the others, as the latest answers describe them.
func (m *Monitor) updateReadinessLocked(now time.Time) {
	own, exists := m.getConnectivityLocked()
	if !exists {
		return
	}
	previous, reason := m.GetImpairment(), m.readiness.update(m.compareGatewaysLocked(own), m.reportedCounts, now)
	m.impairment.Store(&reason)
	if m.readiness.isUndecided(now) {
		for _, group := range m.groups {
			group.requestRound() // The comparison needs current summaries.
		}
	}
	if previous == "" && reason != "" {
		m.config.Logger.Warn("this gateway is impaired, so it fails /readyz", "reason", reason)
	} else if previous != "" && reason == "" {
		m.config.Logger.Info("this gateway is no longer impaired")
	}
}

func (m *Monitor) compareGatewaysLocked(own connectivity) comparison {
	var summaries []connectivity
	var stalls string
	result, isSaturated := comparison{delay: impairmentDelay}, false
	for index, role := range gatewayTargetRoles {
		// A gateway tells others the worst that may be true, and judges itself by what is certain.
		group := m.groups[role]
		own[index].delay, summaries = group.answeredDelay, append(summaries, group.summaries...)
		result.lacksMajority = result.lacksMajority || group.lacksMajority
		result.lacksPartition = result.lacksPartition || own[index].lostPartitionCount > 0
		if group.latestSummary != nil {
			other := group.latestSummary[index]
			stalls = cmp.Or(stalls, describeStalls(role, own[index], other, m.GetImpairment() != ""))
			isSaturated = isSaturated || other.isSaturated
		}
	}
	isSaturated = isSaturated && !result.lacksMajority
	if isSaturated {
		result.stallReason, stalls = stalls, ""
	}
	result.reason = describeImpairment(own, summaries)
	lostPartitions := describeLostPartitions(own, summaries)
	if result.reason == "" && stalls != "" {
		result.reason, result.hasOnlyStalls = stalls, lostPartitions == ""
	}
	if result.reason == "" && lostPartitions != "" {
		// The other gateways must have had time to probe the same nodes.
		result.reason, result.delay = lostPartitions, impairmentDelay+m.groups[wire.RoleStorage].getRotationDuration()
	}
	if isSaturated {
		result.delay, result.maxGap = max(result.delay, saturatedImpairmentDelay), saturatedGap
	}
	return result
}
