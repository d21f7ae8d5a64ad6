package admission

import (
	"math"
	"time"
)

// plateauLength is the number of windows for which the delay must be flat before and after a step.
const plateauLength = 3

// plateau summarizes consecutive windows by the lowest delay of each.
type plateau struct {
	minDelay, maxDelay time.Duration
	completedCost      int64
}

func mergePlateaus(plateaus []plateau) plateau {
	merged := plateau{minDelay: math.MaxInt64}
	for _, each := range plateaus {
		merged = plateau{min(merged.minDelay, each.minDelay), max(merged.maxDelay, each.maxDelay), merged.completedCost + each.completedCost}
	}
	return merged
}

// stepDetector recognizes a rise of the resource's own latency, as when a link is rerouted: the
// delay jumps from one level to another at the same throughput. In an overload the delay keeps
// growing, or the throughput changes, because the clients' connections are exhausted.
type stepDetector struct {
	sampleCount int
	// history holds one element for each of the latest windows, newest first.
	history [2*plateauLength + 2]plateau
	// before and after describe the latest step. They are zero once the delay has fallen again.
	before, after plateau
}

// detectLatency takes each interval's window. It returns the latency that a step has established, or zero.
func (d *stepDetector) detectLatency(window windowSummary) time.Duration {
	if d.sampleCount++; d.sampleCount%windowLength != 0 {
		return 0
	}
	copy(d.history[1:], d.history[:])
	d.history[0] = plateau{window.minDelay, window.minDelay, window.completedCost}
	// The step may fall into the window between the plateaus. Its pause in completions may begin in the one before.
	latest, earlier := mergePlateaus(d.history[:plateauLength]), mergePlateaus(d.history[plateauLength+1:][:plateauLength])
	earlier.completedCost = mergePlateaus(d.history[plateauLength+2:]).completedCost
	// A growing queue makes the newest window of a plateau its highest. A peak in an older window is only jitter.
	rise, growth := latest.minDelay-earlier.minDelay, d.history[0].minDelay-latest.minDelay+d.history[plateauLength+1].minDelay-earlier.minDelay
	switch {
	case rise > targetQueueDelay && growth <= rise/4 && latest.minDelay < failoverTimeout:
		d.before, d.after = earlier, latest
	case latest.maxDelay < (d.before.minDelay+d.after.minDelay)/2:
		d.before, d.after = plateau{}, plateau{}
	}
	// The tolerance is 5%, or three standard deviations of the difference of two counts of random arrivals.
	usualCost := float64(d.before.completedCost)
	if math.Abs(float64(latest.completedCost)-usualCost) > max(usualCost/20, 3*math.Sqrt(2*usualCost)) {
		return 0
	}
	return min(d.after.minDelay, latest.minDelay)
}
