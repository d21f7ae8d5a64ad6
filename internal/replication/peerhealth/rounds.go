package peerhealth

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A round sends its probes together, and evaluates them after roundDuration. The next follows at once
	// while a node's state is unsettled, and otherwise begins steadyInterval after it, or idleInterval without activity.
	roundDuration  = 100 * time.Millisecond
	steadyInterval = 250 * time.Millisecond
	idleInterval   = 2 * time.Second
	// intervalPerProber spaces the rounds further, so that a node with many probers gets about 500 probes a second.
	intervalPerProber = 2 * time.Millisecond
	// A round probes rotationCount nodes in turn, and up to focusCount that need attention.
	rotationCount = 6
	focusCount    = 3
	// A slow node with sufficientProberCount probers gets enough votes from their rotations.
	sufficientProberCount = 32

	probeTimeout         = 2 * maxRoundTripTime
	maxPendingProbeCount = 16
	// unansweredLatency stands for the latency of a node that has failed.
	unansweredLatency = time.Hour
	// A round whose timer fires maxTimerLateness late measures the prober, so it yields no samples.
	maxTimerLateness = 50 * time.Millisecond

	// A node that has failed in minFailedRoundCount rounds in a row is reported to its peers.
	minFailedRoundCount = 4
	// minNoisyFailedRoundCount replaces it if a typical node has stalled too, or for a gateway one in noisyLinkDivisor
	// nodes, as with a prober that loses packets.
	minNoisyFailedRoundCount = 16
	noisyLinkDivisor         = 8
	maxComplaintCount        = 64
	// settlingDuration is how long a prober blames no node after it has lost or regained a majority
	// of them. Its connections fail and recover at different times within it.
	settlingDuration = 5 * time.Second
	// reconnectionTimeout is how long a prober that has regained a majority complains about no node that is still
	// silent from that outage. A busy node is the last to accept the connections of a whole zone.
	reconnectionTimeout = 20 * time.Second
)

// probeGroup probes the watched nodes of one role. The monitor's mutex guards it.
type probeGroup struct {
	monitor       *Monitor
	role          wire.Role
	listNodes     func() []wire.NodeID
	roundRequests chan struct{}

	nodes       []wire.NodeID
	targetsByID map[wire.NodeID]*target
	// targets is in random order, so that probers differ and each round spans the zones.
	targets   []*target
	nextIndex int
	// longestInterval is the interval if nothing needs attention.
	longestInterval time.Duration
	activeAt        time.Time
	// uninformedCount is the number of peers that have not been sent the changed report of this node.
	uninformedCount int

	lacksMajority    bool
	silentCount      int
	settlesAt        time.Time
	unreachableNodes []wire.NodeID
	roundTripTime    time.Duration
	// isDelayed means that a typical node took verySlowExcess in the last round.
	isDelayed  bool
	quality    pathQuality
	hasQuality bool
	// summaries holds those that arrived between the ends of the last two rounds, and newSummaries the later ones.
	summaries, newSummaries []connectivity
	// latestSummary is kept through the rounds in which a stall leaves none.
	latestSummary *connectivity
	stalls        stallLog
	jitter        jitterLog
	// latestRoundTrips holds those of the latest answers from any node, newest first.
	latestRoundTrips [rotationCount + focusCount]roundTrip
	// answeredDelay is quality.delay without the probes that are still pending.
	answeredDelay time.Duration
}

// roundTrip is one answered probe.
type roundTrip struct {
	node     wire.NodeID
	duration time.Duration
}

// round is one set of simultaneous probes.
type round struct {
	// targets starts with the rotatedCount that were taken in turn, which are the sample of typical nodes.
	targets      []*target
	rotatedCount int
	sentAt       time.Time
}

func newProbeGroup(monitor *Monitor, role wire.Role) *probeGroup {
	return &probeGroup{
		monitor: monitor, role: role, roundRequests: make(chan struct{}, 1), targetsByID: map[wire.NodeID]*target{}, longestInterval: idleInterval,
	}
}

func (g *probeGroup) requestRound() {
	select {
	case g.roundRequests <- struct{}{}:
	default:
	}
}

func (g *probeGroup) announceReportLocked() {
	g.uninformedCount = len(g.targets)
	g.requestRound()
}

func (g *probeGroup) run(ctx context.Context) {
	for {
		current := g.startRound()
		if wait.Sleep(ctx, roundDuration) != nil {
			return
		}
		select {
		case <-time.After(g.finishRound(current) - roundDuration):
		case <-g.roundRequests:
		case <-ctx.Done():
			return
		}
	}
}

func (g *probeGroup) startRound() round {
	m := g.monitor
	m.mutex.Lock()
	listNodes := g.listNodes
	m.mutex.Unlock()
	nodes := listNodes()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	g.setNodesLocked(nodes)
	now := time.Now()
	m.assessLocked(now)
	current := g.selectTargetsLocked(now)
	for _, t := range current.targets {
		if len(t.pendingSince) < maxPendingProbeCount {
			payload := g.buildProbeLocked(t, now).encode()
			t.pendingSince = append(t.pendingSince, now)
			m.config.StartGoroutine(func(ctx context.Context) { g.sendProbe(ctx, t, payload, now) })
			if g.needsBurstLocked(t, now) {
				m.config.StartGoroutine(func(ctx context.Context) { g.sendBurst(ctx, t.id, payload) })
			}
		}
	}
	return current
}

func (g *probeGroup) buildProbeLocked(t *target, now time.Time) *message {
	m := g.monitor
	probe := &message{Report: m.report, voteLifetime: time.Second + 2*g.longestInterval, gatewayState: m.readiness.getState(now)}
	if probe.gatewayState == gatewayUnready {
		return probe // No request depends on what an unready gateway sees.
	}
	probe.opinion = t.opinion
	if m.readiness.isUndecided(now) {
		probe.opinion = min(probe.opinion, opinionSlow) // The gateway itself may be the cause.
	}
	// If a probe reaches a node that had failed, the network has changed since the list was made.
	if t.failedRoundCount == 0 {
		probe.unreachableNodes = g.unreachableNodes
	}
	probe.complainantRoles = t.complaints.getRoles(now)
	probe.isComplaintDecisive = probe.complainantRoles != 0 && m.votes.isComplaintDecisive(t.id)
	probe.connectivity, probe.hasConnectivity = m.getConnectivityLocked()
	return probe
}

func (g *probeGroup) setNodesLocked(nodes []wire.NodeID) {
	if slices.Equal(nodes, g.nodes) {
		return
	}
	previous := g.targetsByID
	g.nodes, g.targetsByID = slices.Clone(nodes), make(map[wire.NodeID]*target, len(nodes))
	for _, node := range nodes {
		if previous[node] != nil {
			g.targetsByID[node] = previous[node]
		} else if node != g.monitor.config.Self {
			g.targetsByID[node] = &target{id: node, peer: g.monitor.GetPeer(node)}
		}
	}
	g.targets = slices.Collect(maps.Values(g.targetsByID))
	rand.Shuffle(len(g.targets), func(a, b int) { g.targets[a], g.targets[b] = g.targets[b], g.targets[a] })
	g.uninformedCount = len(g.targets)
}

func (g *probeGroup) selectTargetsLocked(now time.Time) round {
	targetCount := len(g.targets)
	if targetCount <= rotationCount+focusCount {
		g.uninformedCount = 0
		return round{targets: g.targets, rotatedCount: targetCount, sentAt: now}
	}
	selected := make([]*target, 0, rotationCount+focusCount)
	for range rotationCount {
		g.nextIndex = (g.nextIndex + 1) % targetCount
		selected = append(selected, g.targets[g.nextIndex])
	}
	g.uninformedCount = max(g.uninformedCount-rotationCount, 0)
	var candidates, failed []*target
	for _, t := range g.targets {
		switch {
		case !t.needsFocus(now) || slices.Contains(selected, t):
		case t.failedRoundCount > minFailedRoundCount:
			failed = append(failed, t) // The nodes of a lost zone must not displace those that are only slow.
		default:
			candidates = append(candidates, t)
		}
	}
	for _, class := range [][]*target{candidates, failed} {
		// The same nodes are selected until their state is known, because an opinion needs several samples.
		selected = append(selected, class[:min(len(class), cap(selected)-len(selected))]...)
	}
	return round{targets: selected, rotatedCount: rotationCount, sentAt: now}
}

func (g *probeGroup) sendProbe(ctx context.Context, t *target, payload []byte, sentAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reply, err := g.monitor.config.SendProbe(ctx, t.id, payload)
	now := time.Now()
	answer, decodingErr := decodeMessage(reply)
	g.monitor.mutex.Lock()
	defer g.monitor.mutex.Unlock()
	t.pendingSince = slices.DeleteFunc(t.pendingSince, sentAt.Equal)
	if err != nil {
		if errors.Is(err, wire.ErrUnavailable) && !t.peer.isSilent() {
			t.peer.RecordFailure(now)
		}
		return
	}
	t.peer.RecordPingAnswer(0, now)
	t.peer.RecordRoundTrip(now.Sub(sentAt), now)
	if sentAt.Before(t.answeredProbeAt) {
		return
	}
	if t.recordRoundTrip(now.Sub(sentAt)) {
		g.stalls = append(g.stalls, stall{node: t.id, sentAt: sentAt})
	}
	t.answeredProbeAt = sentAt
	copy(g.latestRoundTrips[1:], g.latestRoundTrips[:])
	g.latestRoundTrips[0] = roundTrip{node: t.id, duration: t.latestRoundTrip}
	if decodingErr == nil {
		t.peer.RecordReport(answer.Report, now)
		g.monitor.reportedCounts = answer.gatewayCounts
	}
	if decodingErr == nil && answer.hasConnectivity {
		g.newSummaries, g.latestSummary = append(g.newSummaries, answer.connectivity), &answer.connectivity
	}
}

// acceptComplaintsLocked takes the peers that a caller of role cannot reach, so that the next probes tell them.
func (g *probeGroup) acceptComplaintsLocked(nodes []wire.NodeID, role wire.Role, now time.Time) {
	for _, node := range nodes {
		t := g.targetsByID[node]
		if t == nil || now.Sub(t.failedAt) < ownFailureLifetime || t.peer.isSilent() {
			continue
		}
		if t.complaints.getRoles(now) == 0 {
			g.requestRound()
		}
		t.complaints.recordRoles(role, now)
	}
}
