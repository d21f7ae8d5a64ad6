package admission

import "time"

const (
	// A retry loop is suspected once there have been over retryLoopFactor refusals for each completion for retryLoopDelay.
	// Twice the capacity causes one.
	retryLoopFactor = 2
	retryLoopDelay  = 2 * time.Second
	// A suspicion that refusals have refuted for refutationTime is not raised again for retryLoopBackoff.
	refutationTime   = 500 * time.Millisecond
	retryLoopBackoff = 30 * time.Second
)

// retryLoopDetector finds an overload that only consists of the retries of a few connections. Refusals shed none of
// that load, and the CPU time that they take raises the latency which sustains the overload. A longer queue
// holds all those connections, and so ends the refusals. It cannot end those of an open loop.
//
// The overloaded queues of the Group must show the excess together too. Queues that share a disk get unequal
// windows, so that one of them alone can show it at twice the capacity.
type retryLoopDetector struct {
	isSuspected bool
	// refusedCost belongs to the current interval.
	refusedCost                               int64
	excessDuration, refusingDuration, backoff time.Duration
	// groupExcessCost is Group.excessRefusedCost at the end of the previous interval.
	groupExcessCost int64
}

// addSample ends an interval. isEligible must be true for a suspicion to start or last.
func (d *retryLoopDetector) addSample(group *Group, completedCost int64, isEligible bool) {
	d.backoff = max(d.backoff-sampleInterval, 0)
	excessCost, previousGroupCost := d.refusedCost-retryLoopFactor*completedCost, d.groupExcessCost
	if isEligible {
		d.groupExcessCost = group.excessRefusedCost.Add(excessCost)
	}
	d.excessDuration = extendWhile(d.excessDuration, isEligible && excessCost > 0 && d.groupExcessCost > previousGroupCost)
	d.refusingDuration = extendWhile(d.refusingDuration, d.isSuspected && d.refusedCost > 0)
	if d.refusingDuration >= refutationTime {
		d.backoff = retryLoopBackoff
	}
	d.isSuspected = isEligible && d.backoff == 0 && (d.isSuspected || d.excessDuration >= retryLoopDelay)
	d.refusedCost = 0
}
