package peerhealth

import (
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// finishRound returns the interval between the start of current and that of the next round.
func (g *probeGroup) finishRound(current round) time.Duration {
	m := g.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	timerLateness := now.Sub(current.sentAt) - roundDuration
	latencies := make([]time.Duration, len(current.targets))
	for index, t := range current.targets {
		latencies[index] = t.measureLatency(current.sentAt, now)
	}
	g.measureGroupLocked(current, latencies, timerLateness, now)
	if timerLateness < maxTimerLateness {
		g.judgeTargetsLocked(current, latencies, now)
	}
	m.updateReadinessLocked(now)
	return g.chooseIntervalLocked(current, now)
}

// measureGroupLocked updates what is known about the typical node of the group, and about the prober itself.
func (g *probeGroup) measureGroupLocked(current round, latencies []time.Duration, timerLateness time.Duration, now time.Time) {
	var delays, changes, roundTripTimes []time.Duration
	var peerSyncs []syncSummary
	g.summaries, g.newSummaries = g.newSummaries, nil
	for index, t := range current.targets {
		if index >= current.rotatedCount || latencies[index] == unansweredLatency {
			continue
		}
		delays, changes = append(delays, latencies[index]), append(changes, (latencies[index]-t.previousLatency).Abs())
		t.previousLatency = latencies[index]
		if roundTripTime := t.peer.GetRoundTripTime(now); roundTripTime > 0 {
			roundTripTimes = append(roundTripTimes, roundTripTime)
		}
		if syncs := t.peer.GetReport(now).syncs; syncs.mean > 0 {
			peerSyncs = append(peerSyncs, syncs)
		}
	}
	g.roundTripTime, g.isDelayed = findLowerMedian(roundTripTimes), findLowerMedian(delays) >= verySlowExcess
	g.jitter.recordRound(max(findLowerMedian(changes), timerLateness))
	if g == g.monitor.getPeerGroupLocked() {
		g.monitor.syncs.setPeers(peerSyncs, current.sentAt)
	}
	lostCount, silentCount := 0, 0
	for _, t := range g.targets {
		if t.isLost(now) {
			lostCount++
		}
		if t.peer.isSilent() {
			silentCount++
		}
	}
	if g.lacksMajority || now.Before(g.settlesAt) {
		// A probe that has waited for a connection says nothing about the link.
		g.stalls = nil
	}
	g.hasQuality = len(g.targets) > 0
	g.answeredDelay = max(findTypicalRoundTrip(g.latestRoundTrips[:]), timerLateness)
	g.quality = pathQuality{
		lostPercent: uint8(100 * lostCount / max(len(g.targets), 1)),
		delay:       max(findLowerMedian(delays), g.answeredDelay),
		stallCount:  g.stalls.countRounds(current.rotatedCount, now),
		isSaturated: g.jitter.isSaturated(),
	}
	if lostCount > 0 {
		g.quality.lostPartitionCount = g.countLostPartitionsLocked(now)
	}
	lacksMajority := silentCount > 0 && 2*silentCount >= len(g.targets)
	if lacksMajority != g.lacksMajority || lacksMajority && silentCount < g.silentCount {
		g.settlesAt = now.Add(settlingDuration)
	}
	for _, t := range g.targets {
		if !t.peer.isSilent() {
			t.reconnectionDeadline = time.Time{}
		} else if g.lacksMajority && !lacksMajority {
			t.reconnectionDeadline = now.Add(reconnectionTimeout)
		}
	}
	g.lacksMajority, g.silentCount = lacksMajority, silentCount
}

// findTypicalRoundTrip returns the median of roundTrips, but at most a duration that most of their nodes have reached.
// When the interval between rounds grows, the late answers of several rounds arrive together, so a few nodes can have most of them,
// and their delay would seem to be the prober's.
func findTypicalRoundTrip(roundTrips []roundTrip) time.Duration {
	var durations []time.Duration
	longestByNode := map[wire.NodeID]time.Duration{}
	for _, r := range roundTrips {
		durations, longestByNode[r.node] = append(durations, r.duration), max(longestByNode[r.node], r.duration)
	}
	return min(findLowerMedian(durations), findLowerMedian(slices.Collect(maps.Values(longestByNode))))
}

// judgeTargetsLocked compares each probed node with the others, and lists the nodes to complain about.
func (g *probeGroup) judgeTargetsLocked(current round, latencies []time.Duration, now time.Time) {
	isSettled := !now.Before(g.settlesAt)
	stallCounts := make([]int, current.rotatedCount)
	for index := range stallCounts {
		stallCounts[index] = current.targets[index].history.countStalls()
	}
	for index, t := range current.targets {
		if latencies[index] == unansweredLatency {
			t.failedRoundCount, t.failedAt = t.failedRoundCount+1, now
		} else {
			t.failedRoundCount = 0
		}
		otherLatencies := omitIndex(latencies[:current.rotatedCount], index)
		baseline := findUpperMedian(otherLatencies)
		switch {
		case len(otherLatencies) == 0 || !isSettled || t.peer.IsStopped(now):
			t.history = history{} // A node that has restarted is not blamed for the time that it was down.
		case baseline != unansweredLatency:
			t.history.addSample(computeExcess(latencies[index], baseline), now)
		}
		t.opinion = t.history.formOpinion(findUpperMedian(omitIndex(stallCounts, index)), g.isSaturatedLocked())
	}
	g.unreachableNodes = nil
	// While most nodes are failing one after the other, it is not yet known which the prober keeps.
	hasCause := g.quality.lostPercent < minLostPercent || g.lacksMajority && g.silentCount < len(g.targets)
	// A gateway that is about to be unready for a lost partition needs no handover.
	isLeaving := g.quality.lostPartitionCount > 0 && g.monitor.readiness.isLeaving(g.monitor.reportedCounts, now)
	if !isSettled || !hasCause || isLeaving || g == g.monitor.getPeerGroupLocked() {
		return
	}
	minRoundCount := minFailedRoundCount
	if findUpperMedian(stallCounts) > 0 || g.quality.isSaturated || g.monitor.hasNoisyLinksLocked(now) {
		minRoundCount = minNoisyFailedRoundCount
	}
	for _, t := range g.targets {
		if t.failedRoundCount >= minRoundCount && t.peer.isSilent() && now.After(t.reconnectionDeadline) && len(g.unreachableNodes) < maxComplaintCount {
			g.unreachableNodes = append(g.unreachableNodes, t.id)
		}
	}
}

// hasNoisyLinksLocked reports whether one in noisyLinkDivisor of the nodes that a gateway watches, of either role, has
// stalled recently although it is neither slow nor silent. Packet loss can silence one link before a typical one stalls.
func (m *Monitor) hasNoisyLinksLocked(now time.Time) bool {
	if m.config.Role != wire.RoleGateway {
		return false
	}
	stalledNodes, targetCount := map[wire.NodeID]bool{}, 0
	for _, group := range m.groups {
		targetCount += len(group.targets)
		for _, s := range group.stalls {
			if peer := m.GetPeer(s.node); peer.GetReport(now).Slowness == NotSlow && !peer.isSilent() {
				stalledNodes[s.node] = true
			}
		}
	}
	return noisyLinkDivisor*len(stalledNodes) >= targetCount
}

// isSaturatedLocked reports whether opinions need saturatedRule. The jitterLog of a key or storage node fills
// late if it probes rarely or has few peers, so such a node also accepts what most gateways report about the role.
func (g *probeGroup) isSaturatedLocked() bool {
	return g.quality.isSaturated || g.jitter.isRising() || g.monitor.summary[slices.Index(gatewayTargetRoles[:], g.role)].isSaturated
}

// omitIndex returns a copy of values without the element at index, which may be out of range.
func omitIndex[Value any](values []Value, index int) []Value {
	if index >= len(values) {
		return slices.Clone(values)
	}
	return slices.Concat(values[:index], values[index+1:])
}

func (g *probeGroup) chooseIntervalLocked(current round, now time.Time) time.Duration {
	ownRole := g.monitor.config.Role
	if g.role == ownRole && g.monitor.isActive.Swap(false) {
		g.activeAt = now
	}
	isUnsettled := g.role == ownRole && g.uninformedCount > 0
	isUnsettled = isUnsettled || g.suspectsOwnLinkLocked(now)
	hasComplaint := len(g.unreachableNodes) > 0
	var proberCounts []int
	for _, t := range current.targets {
		isUnsettled = isUnsettled || t.isUnsettled(now)
		hasComplaint = hasComplaint || t.complaints.getRoles(now) != 0
		proberCounts = append(proberCounts, t.peer.GetReport(now).proberCount)
	}
	interval := max(steadyInterval, time.Duration(findUpperMedian(proberCounts))*intervalPerProber)
	if g.longestInterval = interval; ownRole != wire.RoleGateway {
		g.longestInterval = max(interval, idleInterval)
	}
	switch {
	case isUnsettled:
		return roundDuration
	case g.role == ownRole && hasComplaint, g.role == ownRole && now.Sub(g.activeAt) < activityLifetime:
		return steadyInterval
	case hasComplaint:
		return interval
	}
	return g.longestInterval
}
