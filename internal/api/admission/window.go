package admission

import (
	"math"
	"time"
)

const (
	unlimitedWindow = math.MaxInt64
	// minTargetLatency is the latency that keeps a resource with group commit busy.
	minTargetLatency = 50 * time.Millisecond
	// The throughput and the mean latency follow the samples with a time constant of smoothingSampleCount.
	smoothingSampleCount = 5
	// A base latency of degradedLatency, beyond two round trips, is accepted only if all peers are slow too.
	degradedLatency = 500 * time.Millisecond
	degradedCost    = 64
	// A trial starts once the latency has been high for trialDelay, and ends once it has not fallen for trialTimeout.
	trialDelay   = 600 * time.Millisecond
	trialTimeout = 500 * time.Millisecond
	// Trials are repeated every minTrialPeriod, or every trialPeriodFactor base latencies. An open window or
	// a confirmed base latency multiplies the latter by confirmedPeriodFactor.
	confirmedPeriodFactor = 4
	minTrialPeriod        = 4 * time.Second
	trialPeriodFactor     = 8
	// A window grows while over 1/unqueuedShareDivisor of its requests meet no queue, up to maxWindowLatency of work.
	unqueuedShareDivisor = 4
	maxWindowLatency     = 250 * time.Millisecond
)

// completions sums served requests. weightedLatency is the sum of cost times latency.
type completions struct {
	cost            int64
	weightedLatency time.Duration
}

func (c completions) getMeanLatency() time.Duration {
	return c.weightedLatency / time.Duration(max(c.cost, 1))
}

// windowSample describes one sampleInterval of the requests that a Queue has let pass.
type windowSample struct {
	// fresh is the part of completed that was admitted after the start of the latest trial.
	completed, fresh completions
	// unqueuedCost is the part of completed with a latency below getUnqueuedLatency.
	unqueuedCost, activeCost int64
	// stallDuration is the time without a completion.
	stallDuration, roundTripTime time.Duration
	// isContended means that enough requests are pending to justify a window.
	isContended bool
	load        loadState
	// hasFastPeer means that another queue of the Group has a low latency.
	hasFastPeer bool
	// usualCost completed in an interval before the current backlog.
	usualCost float64
	// endedAt is the end of the interval on the wall clock.
	endedAt time.Time
}

// window bounds the cost that a resource serves at once, so that any excess waits in the gateway.
//
// A high latency may be a queue inside the resource, or just its latency. A trial tells them apart at the price of
// a delay, and refuses nothing: a small window empties a queue, but leaves any other latency as it is.
type window struct {
	limit int64
	// baseLatency is the latency without a queue, as far as a trial has found it. A window keeps the latency at targetLatency.
	baseLatency, targetLatency time.Duration
	// isBaseConfirmed means that the latest trial did not change baseLatency much.
	isBaseConfirmed bool
	// isDegraded means that the resource is far slower than its peers even without a queue. Its requests
	// would hold the connections that the others need, so it only gets a window of degradedCost.
	isDegraded bool
	// latency is that of the latest sample with completions. highDuration is how long it has been far above the target.
	latency, highDuration time.Duration
	// throughput is the smoothed cost that completes in an interval outside trials, and meanLatency its latency.
	throughput  float64
	meanLatency time.Duration
	// unqueuedThroughput is the part of throughput that has met no queue, and meanActiveCost the smoothed cost inside the resource.
	unqueuedThroughput, meanActiveCost float64
	// trial is nil unless the window is measuring baseLatency.
	trial *trial
}

type trial struct {
	// These preceded the trial.
	wasOpen                            bool
	initialLatency, initialBaseLatency time.Duration
	// lowestLatency is zero until one of the trial's own requests has completed.
	lowestLatency time.Duration
	// sinceFall is the time since lowestLatency last fell by a tenth.
	sinceFall   time.Duration
	sampleCount int
	// initialWaitingCost waited for the window when the trial started.
	initialWaitingCost int64
}

// getTargetLatency leaves room for group commit. A lone request takes one sync, and one under a steady load also waits
// for the previous sync and for its batch to be sent.
func getTargetLatency(baseLatency time.Duration) time.Duration {
	return max(minTargetLatency, baseLatency*5/2-minTargetLatency*2/3)
}

func newWindow() window { return window{limit: unlimitedWindow, targetLatency: minTargetLatency} }

// getExpectedLatency is how long the resource may take without having stalled.
func (w *window) getExpectedLatency() time.Duration {
	return min(max(w.baseLatency, w.latency), failoverTimeout)
}

// getUnqueuedLatency returns the latency below which a request has met no queue that a window should shorten.
// A baseLatency above minTargetLatency does not count, because it may consist of the queues of other gateways.
func (w *window) getUnqueuedLatency() time.Duration {
	return max(w.targetLatency/3, min(w.baseLatency, minTargetLatency)*5/4, minTargetLatency*9/10)
}

// isMostlyUnqueued reports that the resource has no standing queue, whatever pauses and jitter add to its mean latency.
func (w *window) isMostlyUnqueued() bool { return w.unqueuedThroughput > w.throughput/2 }

// isSaturated reports that the window keeps a queue inside the resource, so that a larger one would only add latency.
func (w *window) isSaturated() bool {
	return w.limit != unlimitedWindow && w.meanLatency > w.targetLatency*3/4 && !w.isMostlyUnqueued()
}

// addSample reports whether a trial has started.
func (w *window) addSample(latest windowSample) (hasTrialStarted bool) {
	if latest.completed.cost > 0 || latest.activeCost == 0 {
		w.latency = latest.completed.getMeanLatency()
		w.meanLatency += (w.latency - w.meanLatency) / smoothingSampleCount
	}
	if latest.completed.cost > 0 {
		w.baseLatency = min(w.baseLatency, w.latency)
		w.isDegraded = w.isDegraded && w.latency > 2*minTargetLatency && latest.hasFastPeer
	}
	isOpen := w.limit == unlimitedWindow
	isHigh := max(w.latency, latest.stallDuration) > w.targetLatency+max(minTargetLatency/2, w.targetLatency/4)
	w.highDuration = extendWhile(w.highDuration, isHigh && w.trial == nil)
	if w.trial != nil {
		isOpen = w.continueTrial(latest)
	} else {
		// A long stall says nothing about the capacity.
		if latest.stallDuration <= max(2*sampleInterval, w.targetLatency) {
			sampleCount := float64(max(smoothingSampleCount, 2*w.targetLatency/sampleInterval))
			w.throughput += (float64(latest.completed.cost) - w.throughput) / sampleCount
			w.unqueuedThroughput += (float64(latest.unqueuedCost) - w.unqueuedThroughput) / sampleCount
			w.meanActiveCost += (float64(latest.activeCost) - w.meanActiveCost) / sampleCount
		}
		isOpen = isOpen || latest.load == loadCalm && !w.isDegraded
		if hasTrialStarted = !w.isDegraded && w.isTrialDue(latest, isOpen); hasTrialStarted {
			w.startTrial(latest, isOpen)
			isOpen = false
		}
	}

	w.targetLatency = getTargetLatency(max(w.baseLatency, latest.roundTripTime))
	switch {
	case isOpen:
		w.limit = unlimitedWindow
	case w.isDegraded:
		w.limit = degradedCost
	case w.trial != nil:
		w.limit = getWindowCost(w.throughput, max(minTargetLatency/2, latest.roundTripTime))
	default:
		w.limit = w.computeLimit(latest)
	}
	return hasTrialStarted
}

// computeLimit returns the size of a closed window. Throughput times targetLatency alone shrinks without end
// while pauses, jitter or the queues of others keep the mean latency above the target.
func (w *window) computeLimit(latest windowSample) int64 {
	throughput := w.throughput
	// A queue that is catching up must not lose its usual share to those that have less to catch up.
	if latest.load != loadOverloaded && w.meanLatency < w.targetLatency*5/4 {
		throughput = max(throughput, latest.usualCost)
	}
	growthFactor := unqueuedShareDivisor * w.unqueuedThroughput / max(w.throughput, 1)
	unqueuedLimit := min(int64(growthFactor*w.meanActiveCost), getWindowCost(w.throughput, maxWindowLatency))
	return max(getWindowCost(throughput, w.targetLatency), unqueuedLimit, minActiveCost)
}

// getWindowCost applies Little's law. It rounds up, so that the queues of one resource slowly approach equal windows.
func getWindowCost(throughput float64, latency time.Duration) int64 {
	return int64(throughput*float64(latency)/float64(sampleInterval)) + 1
}

func (w *window) startTrial(latest windowSample, isOpen bool) {
	if w.limit == unlimitedWindow {
		w.unqueuedThroughput, w.meanActiveCost = 0, 0
		if latest.stallDuration > 0 {
			w.throughput = max(w.throughput, latest.usualCost)
		}
	}
	w.trial = &trial{initialLatency: w.latency, initialBaseLatency: w.baseLatency, wasOpen: isOpen}
}

func (w *window) isTrialDue(latest windowSample, isOpen bool) bool {
	if isOpen && !latest.isContended {
		return false
	}
	if w.highDuration >= trialDelay && w.latency > w.targetLatency && (!isOpen || latest.load >= loadSuspect) {
		return true
	}
	if isOpen && w.baseLatency <= 2*latest.roundTripTime+minTargetLatency {
		return false
	}
	// A trial may mistake the queues of other gateways for the base latency, so they all repeat it at the
	// same time of the wall clock. Each period is a multiple of the shorter ones.
	period, minPeriod := minTrialPeriod, trialPeriodFactor*w.baseLatency
	if isOpen || w.isBaseConfirmed {
		minPeriod *= confirmedPeriodFactor
	}
	for period < minPeriod {
		period *= 2
	}
	return latest.endedAt.Sub(latest.endedAt.Truncate(period)) < sampleInterval
}

// continueTrial reports whether the trial has ended without finding a queue.
func (w *window) continueTrial(latest windowSample) (opensWindow bool) {
	t := w.trial
	t.sampleCount++
	t.sinceFall = extendWhile(t.sinceFall, t.lowestLatency > 0 || latest.activeCost == 0)
	if latency := max(latest.fresh.getMeanLatency(), 1); latest.fresh.cost > 0 && (t.lowestLatency == 0 || latency < t.lowestLatency) {
		if t.lowestLatency == 0 || latency < t.lowestLatency*9/10 {
			t.sinceFall = 0
		}
		t.lowestLatency = latency
	}
	isSlow := t.lowestLatency >= degradedLatency+2*latest.roundTripTime
	if isSlow && latest.hasFastPeer && t.sinceFall >= trialTimeout {
		w.isDegraded, w.baseLatency, w.trial = true, 0, nil
		return false
	}
	isNegligible := t.lowestLatency > 0 && t.lowestLatency <= minTargetLatency*2/3
	isConfirmed := t.lowestLatency > 0 && (t.lowestLatency-t.initialBaseLatency).Abs() <= t.initialBaseLatency/8
	if !isNegligible && !isConfirmed && t.sinceFall < trialTimeout {
		return false
	}
	w.isBaseConfirmed = isConfirmed
	w.baseLatency, w.meanLatency, w.trial = min(t.lowestLatency, failoverTimeout), t.lowestLatency, nil
	foundQueue := isNegligible || t.initialLatency > getTargetLatency(t.lowestLatency)
	return !foundQueue && (t.wasOpen || !isConfirmed && latest.load != loadOverloaded)
}
