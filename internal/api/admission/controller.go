package admission

import (
	"math"
	"time"
)

const (
	// A controller judges a queue by its last windowLength samples.
	sampleInterval = 100 * time.Millisecond
	windowLength   = 10
	// targetQueueDelay is the wait, beyond the resource's own latency, that keeps the resource busy.
	targetQueueDelay = 20 * time.Millisecond
	// MaxQueueDelay bounds the wait that an overloaded Queue permits to bridge the pauses of its resource.
	MaxQueueDelay = 500 * time.Millisecond
	// failoverTimeout is longer than a failover, and maxStandingTime than the catch-up after it.
	failoverTimeout = 2 * time.Second
	maxStandingTime = 30 * time.Second
	// burstAllowance is the excess of arrivals, in time at their usual rate, that bursts explain.
	burstAllowance = 750 * time.Millisecond
)

// completions sums served requests. weightedLatency is the sum of cost times latency.
type completions struct {
	cost            int64
	weightedLatency time.Duration
}

func (c completions) getMeanLatency() time.Duration {
	return c.weightedLatency / time.Duration(max(c.cost, 1))
}

// sample describes one sampleInterval of a Queue.
type sample struct {
	// admittedCost is the length of the queue at the end of the interval.
	admittedCost int64
	// unloaded is the part of completed that found less than MinLimit in the queue.
	completed, unloaded completions
	// wasFull means that the queue refused an owner who did not dominate it.
	hasRefused, wasFull bool
	// delay is the mean latency, or the time that admittedCost needs if that is more. The controller sets it.
	delay time.Duration
}

// controller computes the limit of a Queue. As in CoDel, its signal is the lowest delay
// of a window: a burst or a pause raises only some samples, and an overload all of them.
type controller struct {
	Config

	// window holds the latest samples, newest first.
	window [windowLength]sample
	// baseLatency is the latency of the resource without a queue.
	baseLatency time.Duration
	steps       stepDetector
	// usualCost is the mean cost that arrived in an interval before the queue began to stand.
	usualCost float64
	standing  standingQueue
	// allowedDelay is the limit in time at the resource's throughput. It is zero without an overload.
	allowedDelay time.Duration
}

// standingQueue describes the time since the delay was last within its target.
type standingQueue struct {
	duration time.Duration
	// excessCost is how far arrivals lead usualCost, and backlogCost how far completions trail it.
	excessCost, backlogCost, peakBacklogCost float64
}

// windowSummary holds the totals and extremes of a window.
type windowSummary struct {
	completedCost, peakCompletedCost int64
	minDelay                         time.Duration
	// refusingCount is the number of samples with a refusal.
	refusingCount int
	wasFull       bool
}

// updateLimit accounts for latest, and returns the limit for the next interval.
func (c *controller) updateLimit(latest sample) int64 {
	arrivedCost := latest.completed.cost + latest.admittedCost - c.window[0].admittedCost
	summary := c.addSample(latest)
	c.updateBaseLatency(latest)
	if latency := c.steps.detectLatency(summary); c.allowedDelay == 0 {
		c.baseLatency = max(c.baseLatency, latency)
	}
	unloadedLatency := c.getUnloadedLatency(summary.minDelay)
	targetDelay := unloadedLatency + targetQueueDelay
	c.updateStandingQueue(float64(arrivedCost), targetDelay)

	if summary.refusingCount == 0 && !c.detectOverload(summary.minDelay, targetDelay) {
		c.allowedDelay = 0
		return math.MaxInt64
	}
	// Refusals at a lowest delay under the target leave the resource idle between pauses. That is
	// accepted for an owner who exceeds a share in every interval, so that the others wait less.
	isOneOwnersFlood := summary.refusingCount == windowLength && !summary.wasFull
	if delayError := targetDelay - summary.minDelay; isOneOwnersFlood {
		c.allowedDelay = targetDelay
	} else if delayError < 0 || latest.hasRefused {
		c.allowedDelay += delayError / (windowLength / 2)
	}
	c.allowedDelay = min(max(c.allowedDelay, targetDelay), unloadedLatency+MaxQueueDelay)
	if summary.peakCompletedCost == 0 && c.OutageLimit > 0 {
		return c.OutageLimit
	}
	// This is Little's law. A limit that followed each dip of the throughput would deepen the dip.
	return max(c.MinLimit, summary.peakCompletedCost*int64(c.allowedDelay)/int64(sampleInterval))
}

func (c *controller) addSample(latest sample) windowSummary {
	copy(c.window[1:], c.window[:])
	c.window[0] = latest
	summary := windowSummary{minDelay: math.MaxInt64}
	for _, each := range c.window {
		summary.completedCost += each.completed.cost
		summary.peakCompletedCost = max(summary.peakCompletedCost, each.completed.cost)
		summary.wasFull = summary.wasFull || each.wasFull
		if each.hasRefused {
			summary.refusingCount++
		}
	}
	drainTime := sampleInterval * time.Duration(latest.admittedCost) / time.Duration(max(summary.peakCompletedCost, 1))
	c.window[0].delay = max(drainTime, latest.completed.getMeanLatency())
	for _, each := range c.window {
		summary.minDelay = min(summary.minDelay, each.delay)
	}
	return summary
}

// updateBaseLatency lowers baseLatency at once. It raises it only while the queue is short,
// and slowly, because the queues of other gateways and partitions may share the resource.
func (c *controller) updateBaseLatency(latest sample) {
	// Fewer requests than this may all be of a kind that never waits.
	minSampleCost := max(c.MinLimit/16, 1)
	meanAdmittedCost := int64(latest.completed.weightedLatency / sampleInterval)
	if latest.completed.cost >= minSampleCost && meanAdmittedCost <= c.MinLimit {
		c.baseLatency += time.Millisecond
	}
	for _, requests := range []completions{latest.completed, latest.unloaded} {
		if requests.cost >= minSampleCost {
			c.baseLatency = min(c.baseLatency, requests.getMeanLatency())
		}
	}
}

// getUnloadedLatency returns baseLatency, or the network's round-trip time if that is more.
// The latency of requests alone cannot tell a delayed link from the queues of other gateways.
func (c *controller) getUnloadedLatency(minDelay time.Duration) time.Duration {
	if c.GetRoundTripTime == nil || c.allowedDelay == 0 && minDelay <= c.baseLatency+targetQueueDelay {
		return c.baseLatency
	}
	return max(c.baseLatency, c.GetRoundTripTime())
}

func (c *controller) updateStandingQueue(arrivedCost float64, targetDelay time.Duration) {
	if c.window[0].delay <= targetDelay {
		c.standing = standingQueue{}
		c.usualCost += (arrivedCost - c.usualCost) / windowLength
		return
	}
	c.standing.duration += sampleInterval
	c.standing.excessCost += arrivedCost - c.usualCost
	c.standing.backlogCost += c.usualCost - float64(c.window[0].completed.cost)
	c.standing.peakBacklogCost = max(c.standing.peakBacklogCost, c.standing.backlogCost)
}

// detectOverload reports a long standing queue that no failover explains. The queue's length cannot
// tell the two apart, because clients with bounded connection pools hold most of it.
func (c *controller) detectOverload(minDelay, targetDelay time.Duration) bool {
	isLong := c.window[0].admittedCost > c.MinLimit && minDelay > 2*targetDelay
	if !isLong || c.standing.duration < failoverTimeout || c.IsContended != nil && !c.IsContended() {
		return false
	}
	// After a failover, arrivals only catch up with usualCost. peakBacklogCost is a margin for its error.
	burstCost := c.usualCost * float64(burstAllowance) / float64(sampleInterval)
	hasDemandRisen := c.standing.excessCost > max(c.standing.peakBacklogCost, burstCost)
	hasCapacityFallen := c.window[0].delay >= failoverTimeout ||
		c.standing.backlogCost >= c.usualCost*float64(failoverTimeout/sampleInterval)
	return hasDemandRisen || hasCapacityFallen || c.standing.duration >= maxStandingTime
}
