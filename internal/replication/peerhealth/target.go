package peerhealth

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// target is a prober's state for one watched node.
type target struct {
	id      wire.NodeID
	peer    *Peer
	history history
	opinion opinion
	// pendingSince holds the send times of the unanswered probes, oldest first.
	pendingSince []time.Time
	// latestRoundTrip is that of the latest answered probe, which was sent at answeredProbeAt.
	latestRoundTrip time.Duration
	answeredProbeAt time.Time
	// baseRoundTrip follows a shorter round trip at once, and a longer one slowly.
	baseRoundTrip time.Duration
	// previousLatency is the result of measureLatency in the last round that took the node in turn.
	previousLatency time.Duration

	failedRoundCount int
	failedAt         time.Time
	// reconnectionDeadline is zero once the node has answered after an outage of the prober.
	reconnectionDeadline time.Time
	// complaints holds what callers have reported about the node, and this peer of it passes on.
	complaints complaintTimers
}

// measureLatency returns the latency of the probe that was sent at sentAt, or an estimate if that is pending.
func (t *target) measureLatency(sentAt, now time.Time) time.Duration {
	switch {
	case t.answeredProbeAt.Equal(sentAt):
		return t.latestRoundTrip
	case t.peer.isSilent() || len(t.pendingSince) == 0:
		return unansweredLatency
	}
	return max(now.Sub(t.pendingSince[0]), t.latestRoundTrip)
}

func (t *target) isLost(now time.Time) bool {
	return t.peer.isSilent() || len(t.pendingSince) > 0 && now.Sub(t.pendingSince[0]) >= roundDuration+2*t.latestRoundTrip
}

// recordRoundTrip reports whether roundTripTime was much longer than the link's delay explains.
func (t *target) recordRoundTrip(roundTripTime time.Duration) (isStall bool) {
	const riseDivisor = 64
	if t.answeredProbeAt.IsZero() {
		t.baseRoundTrip = roundTripTime
	}
	isStall = roundTripTime >= roundDuration+2*t.baseRoundTrip
	t.latestRoundTrip, t.baseRoundTrip = roundTripTime, min(roundTripTime, t.baseRoundTrip+(roundTripTime-t.baseRoundTrip)/riseDivisor)
	return isStall
}

// isUnsettled reports whether frequent probes would soon change what is known about the node.
func (t *target) isUnsettled(now time.Time) bool {
	if t.peer.isSilent() {
		return t.failedRoundCount <= minFailedRoundCount
	}
	report := t.peer.GetReport(now)
	if report.IsRecovering {
		// Without requests and bursts, packet loss stalls too few probes, so the verdict would end before its cause.
		return report.proberCount < sufficientProberCount
	}
	// On saturated hosts, an opinion needs more late samples than history.isUnsettled covers.
	isUndecided := t.opinion == opinionNormal && t.history.countSamples(lateExcess, unsettledLength) > 0
	return report.Slowness == NotSlow && (t.isLost(now) || isUndecided || t.history.isUnsettled() || report.isDoubted)
}

func (t *target) needsFocus(now time.Time) bool {
	if t.peer.needsProbe(now) || t.complaints.getRoles(now) != 0 {
		return true
	}
	if t.opinion == opinionNormal {
		return t.history.countSamples(lateExcess, 2) == 2
	}
	report := t.peer.GetReport(now)
	return report.Slowness == NotSlow || report.proberCount < sufficientProberCount
}
