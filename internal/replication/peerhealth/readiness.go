package peerhealth

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A gateway that has lost minLostPercent of a role's nodes is impaired if another has lost
	// lostPercentMargin fewer. For a smaller share, the lost nodes hand over their leaderships instead.
	minLostPercent    = 50
	lostPercentMargin = 15
	// A gateway is also impaired if its delay exceeds impairedDelayRatio times that of a typical gateway, plus verySlowExcess.
	impairedDelayRatio = 3
	// It is also impaired after minGatewayStallCount stalls within stallWindow, as with lost
	// packets or a shortage of CPU time, if that is more than stallRatio times the count of a typical gateway.
	minGatewayStallCount = 5
	stallWindow          = 3 * time.Second
	// minUnreadyStallCount keeps a gateway unready. Without requests and bursts, the same packet loss stalls fewer probes.
	minUnreadyStallCount = 3
	// impairmentDelay is how long the comparison must hold. If all gateways share a fault,
	// each of them has learned that by then.
	impairmentDelay = 700 * time.Millisecond
	// reconnectionDelay replaces impairmentDelay at the end of an outage that all gateways have shared,
	// because TCP's retransmissions make them reconnect at different times.
	reconnectionDelay = 3 * time.Second
	// saturatedImpairmentDelay replaces impairmentDelay while most gateways are saturated. Each of
	// them then stalls now and then, and removing one takes capacity from a cluster that lacks it. The delay outlasts
	// the time that admission needs to shorten the queue of an overloaded gateway.
	// The comparison may fail for saturatedGap at a time, which does not count toward the delay.
	saturatedImpairmentDelay = 3 * time.Second
	saturatedGap             = 500 * time.Millisecond
	// saturatedStallDelay applies to the stall count instead, without gaps. That count stays high for stallWindow
	// after one series of stalls. minSaturatedStallCount replaces minGatewayStallCount, which saturated hosts reach by chance.
	saturatedStallDelay    = 2 * stallWindow
	minSaturatedStallCount = 8
	// For returnDuration after it is ready again, a gateway has too little load to show what a typical one sees.
	returnDuration = 15 * time.Second
	// maxUnreadyHoldDuration is short, because an unready gateway's capacity is missing. maxSpareHoldDuration
	// replaces it while at most one in spareGatewayDivisor gateways is absent.
	maxUnreadyHoldDuration = 20 * time.Second
	maxSpareHoldDuration   = 80 * time.Second
	spareGatewayDivisor    = 10
	// Stalls alone remove one in spareGatewayDivisor gateways, or minStallingGatewayLimit if that is more.
	minStallingGatewayLimit = 3
)

// gatewayState says whether a gateway takes its share of the requests.
type gatewayState uint8

const (
	gatewayReady gatewayState = iota
	gatewayReturning
	gatewayUnready
)

// gatewayCounts describes the gateways that probe one node. absentCount of them are not in the state gatewayReady.
type gatewayCounts struct{ totalCount, absentCount int }

// canSpare reports whether at least half of the gateways remain without the one that is in state. Removing a gateway that
// is only overloaded passes its load to the others, which would then seem impaired in turn.
func (c gatewayCounts) canSpare(state gatewayState) bool {
	return 2*c.countAbsent(state) <= c.totalCount
}

// canSpareForStalls is stricter, because such a gateway still serves. Its users move to a few gateways that
// lack their keys, and the added work makes those stall too (journal/flapping-at-full-size.md).
func (c gatewayCounts) canSpareForStalls(state gatewayState) bool {
	return c.canSpare(state) && c.countAbsent(state) <= max(c.totalCount/spareGatewayDivisor, minStallingGatewayLimit)
}

// getMaxHoldDuration returns the limit of the holdTimer of the gateway that is in state.
func (c gatewayCounts) getMaxHoldDuration(state gatewayState) time.Duration {
	if c.countAbsent(state) <= c.totalCount/spareGatewayDivisor {
		return maxSpareHoldDuration
	}
	return maxUnreadyHoldDuration
}

// countAbsent returns absentCount for the case that the gateway that is in state becomes unready.
func (c gatewayCounts) countAbsent(state gatewayState) int {
	if state == gatewayReady {
		return c.absentCount + 1
	}
	return c.absentCount
}

func (t voteTable) countGateways() (counts gatewayCounts) {
	for _, v := range t {
		if v.role == wire.RoleGateway {
			counts.totalCount++
		}
		if v.role == wire.RoleGateway && v.gatewayState != gatewayReady {
			counts.absentCount++
		}
	}
	return counts
}

// gatewayTargetRoles are the roles that a gateway needs.
var gatewayTargetRoles = [...]wire.Role{wire.RoleStorage, wire.RoleKey}

// pathQuality describes how well a gateway reaches the nodes of one role.
type pathQuality struct {
	// lostPercent is the share of the nodes that have failed, or whose answer to a probe is overdue.
	lostPercent uint8
	// delay is the latency of a typical node that has not failed, or the lateness of the gateway's own timer.
	delay time.Duration
	// stallCount is the result of stallLog.countRounds.
	stallCount uint8
	// lostPartitionCount is the result of countLostPartitionsLocked.
	lostPartitionCount uint8
	// isSaturated is the result of jitterLog.isSaturated.
	isSaturated bool
}

// stall is a probe that was answered much later than is usual for its node.
type stall struct {
	node   wire.NodeID
	sentAt time.Time
}

// stallLog holds the stalls of the last stallWindow.
type stallLog []stall

// hasUnexplainedStall reports whether a node has stalled that is not known to be slow.
func (l *stallLog) hasUnexplainedStall(table *Table, now time.Time) bool {
	return slices.ContainsFunc(*l, func(s stall) bool { return table.GetPeer(s.node).GetReport(now).Slowness == NotSlow })
}

// countRounds deletes old stalls, and returns the number of rounds with a stall. It returns zero
// unless they affect most of the nodeCount nodes in a round, because only then is the prober the likely cause.
func (l *stallLog) countRounds(nodeCount int, now time.Time) uint8 {
	*l = slices.DeleteFunc(*l, func(s stall) bool { return now.Sub(s.sentAt) > stallWindow })
	nodes, rounds := map[wire.NodeID]bool{}, map[time.Time]bool{}
	for _, s := range *l {
		nodes[s.node], rounds[s.sentAt] = true, true
	}
	if 2*len(nodes) <= nodeCount {
		return 0
	}
	return uint8(len(rounds))
}

// connectivity is indexed like gatewayTargetRoles.
type connectivity [len(gatewayTargetRoles)]pathQuality

// summarizeConnectivity returns the smallest loss and the medians of the other figures, among the ready gateways in t.
// The smallest delay would be that of an idle gateway, against which all busy ones would seem impaired.
func (t voteTable) summarizeConnectivity() (summary connectivity, exists bool) {
	for index := range summary {
		var delays []time.Duration
		var stallCounts, lostPartitionCounts []uint8
		saturatedCount := 0
		summary[index].lostPercent = 100
		for _, v := range t {
			if v.hasConnectivity {
				summary[index].lostPercent, exists = min(summary[index].lostPercent, v.connectivity[index].lostPercent), true
			}
			if v.hasConnectivity && v.gatewayState == gatewayReady {
				delays = append(delays, v.connectivity[index].delay)
				stallCounts = append(stallCounts, v.connectivity[index].stallCount)
				lostPartitionCounts = append(lostPartitionCounts, v.connectivity[index].lostPartitionCount)
				if v.connectivity[index].isSaturated {
					saturatedCount++
				}
			}
		}
		summary[index].delay, summary[index].stallCount = findLowerMedian(delays), findLowerMedian(stallCounts)
		summary[index].lostPartitionCount, summary[index].isSaturated = findLowerMedian(lostPartitionCounts), 2*saturatedCount > len(delays)
	}
	return summary, exists
}

// describeStalls returns the empty string unless the answers of role stall much more often for own than for other.
// A delay that has just begun for all gateways also counts as stalls, so other must have none.
func describeStalls(role wire.Role, own, other pathQuality, isUnready bool) string {
	minCount := uint8(minGatewayStallCount)
	if other.isSaturated {
		minCount = minSaturatedStallCount
	} else if isUnready {
		minCount = minUnreadyStallCount
	}
	if own.stallCount < minCount || int(own.stallCount) <= stallRatio*int(other.stallCount) || other.delay >= roundDuration {
		return ""
	}
	return fmt.Sprintf("answers of %s nodes to this gateway stalled %d times in %s, compared with %d for other gateways",
		role, own.stallCount, stallWindow, other.stallCount)
}

// describeLostPartitions returns the empty string unless own has lost more partitions than one of summaries.
func describeLostPartitions(own connectivity, summaries []connectivity) string {
	for _, summary := range summaries {
		if ownCount, otherCount := own[0].lostPartitionCount, summary[0].lostPartitionCount; ownCount > otherCount {
			return fmt.Sprintf("no replica of %d partitions answers this gateway, compared with %d partitions for other gateways", ownCount, otherCount)
		}
	}
	return ""
}

// describeImpairment returns the empty string unless own is much worse than one of summaries,
// or so bad that the gateway can answer no request.
func describeImpairment(own connectivity, summaries []connectivity) string {
	for _, summary := range summaries {
		for index, role := range gatewayTargetRoles {
			path, other := own[index], summary[index]
			if path.lostPercent >= minLostPercent && int(path.lostPercent) >= int(other.lostPercent)+lostPercentMargin {
				return fmt.Sprintf("%d%% of the %s nodes do not answer this gateway in time, compared with %d%% for another gateway",
					path.lostPercent, role, other.lostPercent)
			}
			if path.delay > impairedDelayRatio*other.delay+verySlowExcess {
				return fmt.Sprintf("%s nodes answer this gateway after %s, compared with %s for other gateways",
					role, path.delay.Round(time.Millisecond), other.delay.Round(time.Millisecond))
			}
		}
	}
	// The nodes of an isolated zone hear only from that zone's gateways, so no comparison shows this case.
	if own[0].lostPercent > minLostPercent && own[1].lostPercent > minLostPercent {
		return "this gateway reaches neither a majority of the key nodes nor a majority of the storage nodes"
	}
	return ""
}

// impairmentTimer turns the results of describeImpairment into a gateway's readiness.
type impairmentTimer struct {
	// since is zero unless the results until impairedAt were impairments. Each gap between them advances it.
	since, impairedAt, updatedAt time.Time
	// stallingSince is zero unless every result since then had a stallReason.
	stallingSince time.Time
	// outageSince is zero unless the gateway has lacked a partition, or a majority of one role, since then.
	outageSince time.Time
	reason      string
	hold        holdTimer
}

// comparison is the result of one comparison of a gateway with the others.
type comparison struct {
	// reason is empty unless the gateway is impaired. It must hold for delay, with interruptions of under maxGap.
	reason        string
	delay, maxGap time.Duration
	// stallReason holds the result of describeStalls, instead of reason, while most gateways are saturated.
	stallReason string
	// hasOnlyStalls means that describeStalls is the only source of reason.
	hasOnlyStalls bool
	// A gateway that lacksMajority of one role cannot serve, so it is unready however many others are.
	lacksMajority, lacksPartition bool
}

// update returns the reason for which the gateway is unready, or the empty string.
func (t *impairmentTimer) update(result comparison, counts gatewayCounts, now time.Time) string {
	reason, delay := result.reason, result.delay
	switch {
	case !result.lacksMajority && !result.lacksPartition:
		t.outageSince = time.Time{}
	case t.outageSince.IsZero():
		t.outageSince = now
	case t.since.Sub(t.outageSince) > impairmentDelay:
		delay = max(delay, reconnectionDelay)
	}
	t.recordComparison(result, now)
	if now.Sub(t.since) < delay {
		reason = ""
	}
	state := t.getState(now)
	if reason == "" && now.Sub(t.stallingSince) >= saturatedStallDelay {
		reason, result.hasOnlyStalls = result.stallReason, true
	}
	canSpare := counts.canSpare(state)
	if result.hasOnlyStalls {
		canSpare = counts.canSpareForStalls(state)
	}
	if reason != "" && (result.lacksMajority || canSpare) {
		t.reason = reason
		t.hold.recordEvidence(counts.getMaxHoldDuration(state), now)
	}
	if !t.hold.isHeld(now) {
		return ""
	}
	return t.reason
}

// recordComparison starts, continues or ends the periods that begin at since and at stallingSince.
func (t *impairmentTimer) recordComparison(result comparison, now time.Time) {
	switch {
	case result.reason != "" && t.since.IsZero():
		t.since, t.impairedAt = now, now
	case result.reason != "":
		t.impairedAt = now
	case !t.since.IsZero() && now.Sub(t.impairedAt) < result.maxGap:
		t.since = t.since.Add(now.Sub(t.updatedAt))
	default:
		t.since = time.Time{}
	}
	if result.stallReason == "" {
		t.stallingSince = time.Time{}
	} else if t.stallingSince.IsZero() {
		t.stallingSince = now
	}
	t.updatedAt = now
}

// isUndecided reports whether the gateway will be unready if the latest comparison keeps holding.
func (t *impairmentTimer) isUndecided(now time.Time) bool {
	return (!t.since.IsZero() || !t.stallingSince.IsZero()) && !t.hold.isHeld(now)
}

// isLeaving is isUndecided for a gateway without which enough others remain.
func (t *impairmentTimer) isLeaving(counts gatewayCounts, now time.Time) bool {
	return t.isUndecided(now) && counts.canSpare(t.getState(now))
}

func (t *impairmentTimer) getState(now time.Time) gatewayState {
	switch {
	case t.hold.isHeld(now):
		return gatewayUnready
	case now.Sub(t.hold.endsAt) < returnDuration:
		return gatewayReturning
	}
	return gatewayReady
}
