package admission

import (
	"context"
	"math"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"
)

const (
	admissionInterval = 100 * time.Millisecond
	// targetLatency is the mean latency of admitted requests during an overload,
	// unless twice the backend's unloaded latency is more.
	targetLatency = 30 * time.Millisecond
	// overloadDelay is how long a queue must persist before requests are
	// refused.
	overloadDelay = 3 * time.Second
	// maxBacklog, in time at the usual request rate, is how far completions may
	// trail that rate. It exceeds a failover.
	maxBacklog = 2 * time.Second
	// maxBusyPeriod detects a demand that has slowly risen above the capacity.
	maxBusyPeriod = 30 * time.Second
	// usualRateWindow is the time constant of the usual request rate.
	usualRateWindow = time.Second
	// recoveryDelay is how long no request is refused before an overload ends.
	recoveryDelay = time.Second
	// minStandingTime is how long the queue must not have drained to count as
	// standing. A backend that drains it between two pauses has spare capacity.
	minStandingTime = time.Second
	// smoothingFactor weights the newest interval in a moving average.
	smoothingFactor = 0.2
	// capacityDecay forgets the highest throughput over about ten seconds. A limit
	// that followed every dip would lower the throughput, and so itself, further.
	capacityDecay = 0.99
	// maxUnloadedLatency excludes stalled requests from the unloaded latency.
	maxUnloadedLatency = time.Second
	// minSampleRequests is the number of requests that make a sample of that latency.
	minSampleRequests = 64
	// A refusal costs almost half the CPU time of a small write, so refusing the
	// whole excess would starve a gateway that has no spare CPU. Such a gateway
	// queues for up to maxExtraLatency longer, until it completes
	// completionsPerRefusal requests for each one that it refuses.
	completionsPerRefusal = 8
	maxExtraLatency       = 500 * time.Millisecond
	extraLatencyStep      = 5 * time.Millisecond
	// If the backend has pauses longer than targetLatency, the limit itself causes
	// refusals. While they are under maxJitterRefusalRatio of the completions, the
	// queue grows by up to maxJitter. It shrinks by jitterDecay in each interval
	// without a refusal.
	maxJitterRefusalRatio = 0.25
	maxJitter             = 70 * time.Millisecond
	jitterDecay           = 100 * time.Microsecond
)

// Requests admits everything until a queue persists that no short stall
// explains, and then as many requests as the backend completes in targetLatency.
// By Little's law that keeps the backend saturated at that latency, whatever its
// capacity is.
type Requests struct {
	Limiter
	byBucket bucketCounts
	minLimit int64
	// unloadedCount and unloadedNanoseconds sum, for the next sample, the requests
	// that were admitted while at most minLimit were in flight.
	unloadedCount, unloadedNanoseconds atomic.Int64

	// The remaining fields belong to adaptLimit.
	requestsPerSecond, refusalsPerSecond, capacityPerSecond float64
	// unloadedLatencies holds the latest samples. The lowest one counts, because a
	// sudden load slows even its first requests.
	unloadedLatencies [10]time.Duration
	sampleCount       int
	extraLatency      time.Duration
	// queueLength is the smoothed number in flight, and sampledInFlight its last sample.
	queueLength     float64
	sampledInFlight int64
	// usualPerSecond is the rate of arrivals before the current busyPeriod.
	usualPerSecond float64
	busyPeriod     busyPeriod
	isOverloaded   bool
	// recoveryTime is how long there has been neither a long queue nor a refusal.
	recoveryTime time.Duration
	// standingTime is how long ago a sample last found the queue drained.
	standingTime time.Duration
}

// busyPeriod is a time during which the queue is mostly above the limit.
type busyPeriod struct {
	duration time.Duration
	// excessTime is the time above the limit less the time below it, at most
	// overloadDelay. The period ends when it returns to zero.
	excessTime                    time.Duration
	arrivalCount, completionCount int64
	// peakBacklog is the most requests by which completions have trailed the usual rate.
	peakBacklog float64
}

func (p *busyPeriod) addInterval(hasExcess bool, arrivalCount, completionCount int64, usualPerSecond float64) {
	if hasExcess {
		p.excessTime = min(p.excessTime+admissionInterval, overloadDelay)
	} else if p.excessTime -= admissionInterval; p.excessTime <= 0 {
		*p = busyPeriod{}
		return
	}
	p.duration += admissionInterval
	p.arrivalCount += arrivalCount
	p.completionCount += completionCount
	p.peakBacklog = max(p.peakBacklog, usualPerSecond*p.duration.Seconds()-float64(p.completionCount))
}

// isOverload reports whether the demand has risen or the capacity has fallen for
// longer than a burst or a failover lasts. After a stall, arrivals only catch up
// with the usual rate; peakBacklog is a margin for that rate's error.
func (p *busyPeriod) isOverload(usualPerSecond float64) bool {
	return p.excessTime == overloadDelay &&
		(p.duration >= maxBusyPeriod ||
			float64(p.arrivalCount) > usualPerSecond*p.duration.Seconds()+p.peakBacklog ||
			float64(p.completionCount) <= usualPerSecond*(p.duration-maxBacklog).Seconds())
}

// Start adapts the limit, which is at least minLimit, until ctx ends.
func (l *Requests) Start(ctx context.Context, minLimit int64) {
	l.minLimit = minLimit
	l.limit.Store(math.MaxInt64)
	go func() {
		for ticks := time.Tick(admissionInterval); ctx.Err() == nil; <-ticks {
			l.adaptLimit(isCPUSaturated())
		}
	}()
}

// isCPUSaturated reports whether more goroutines wait for a processor than run.
func isCPUSaturated() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > samples[1].Value.Uint64()
}

// adaptLimit accounts for one admissionInterval.
func (l *Requests) adaptLimit(isCPUSaturated bool) {
	completionCount, refusalCount, inFlight := l.releaseCount.Swap(0), l.refusalCount.Swap(0), l.CountInFlight()
	l.adaptExtraLatency(completionCount, refusalCount, isCPUSaturated)
	arrivalCount := completionCount + inFlight - l.sampledInFlight
	l.sampledInFlight = inFlight
	limit, drainedLength := l.estimateLimit(completionCount)
	if l.standingTime += admissionInterval; inFlight < drainedLength {
		l.standingTime = 0
	}

	hasExcess := refusalCount > 0 || max(l.queueLength, float64(inFlight)) > float64(limit)
	if l.busyPeriod.addInterval(hasExcess, arrivalCount, completionCount, l.usualPerSecond); l.busyPeriod.duration == 0 {
		l.usualPerSecond += (float64(arrivalCount) - l.usualPerSecond*admissionInterval.Seconds()) / usualRateWindow.Seconds()
	}
	if l.recoveryTime += admissionInterval; hasExcess {
		l.recoveryTime = 0
	}
	l.isOverloaded = l.isOverloaded && l.recoveryTime < recoveryDelay ||
		l.standingTime >= minStandingTime && l.busyPeriod.isOverload(l.usualPerSecond)
	if !l.isOverloaded {
		limit = math.MaxInt64
	}
	l.limit.Store(limit)
}

func (l *Requests) adaptExtraLatency(completionCount, refusalCount int64, isCPUSaturated bool) {
	l.refusalsPerSecond += smoothingFactor * (float64(refusalCount)/admissionInterval.Seconds() - l.refusalsPerSecond)
	switch {
	case isCPUSaturated && refusalCount*completionsPerRefusal > completionCount:
		l.extraLatency = min(l.extraLatency+extraLatencyStep, maxExtraLatency)
	case l.isOverloaded && l.standingTime < minStandingTime:
		// The limit is too low to keep the backend busy from one pause to the next.
		if refusalCount > 0 {
			l.extraLatency = min(l.extraLatency+extraLatencyStep, maxExtraLatency)
		}
	case l.refusalsPerSecond > maxJitterRefusalRatio*l.requestsPerSecond || l.extraLatency > maxJitter:
		l.extraLatency = max(l.extraLatency-extraLatencyStep, 0)
	case refusalCount > 0:
		l.extraLatency = min(l.extraLatency+extraLatencyStep, maxJitter)
	default:
		l.extraLatency = max(l.extraLatency-jitterDecay, 0)
	}
}

// estimateLimit updates the averages and returns the limit for an overload, and the
// length below which the queue counts as drained.
func (l *Requests) estimateLimit(completionCount int64) (limit, drainedLength int64) {
	throughput := float64(completionCount) / admissionInterval.Seconds()
	l.requestsPerSecond += smoothingFactor * (throughput - l.requestsPerSecond)
	l.capacityPerSecond = max(l.requestsPerSecond, capacityDecay*l.capacityPerSecond)
	l.queueLength += smoothingFactor * (float64(l.sampledInFlight) - l.queueLength)
	latency := max(targetLatency, 2*l.estimateUnloadedLatency())
	limit = max(l.minLimit, int64(l.capacityPerSecond*(latency+l.extraLatency).Seconds()))
	return limit, min(limit/2, max(l.minLimit, int64(l.capacityPerSecond*latency.Seconds())))
}

func (l *Requests) estimateUnloadedLatency() time.Duration {
	if l.unloadedCount.Load() >= minSampleRequests {
		l.unloadedLatencies[l.sampleCount%len(l.unloadedLatencies)] = time.Duration(l.unloadedNanoseconds.Swap(0) / l.unloadedCount.Swap(0))
		l.sampleCount++
	}
	if l.sampleCount == 0 {
		return 0
	}
	return slices.Min(l.unloadedLatencies[:min(l.sampleCount, len(l.unloadedLatencies))])
}

// HasShortQueue reports whether a request that has just been admitted should be
// timed for ObserveUnloadedRequest.
func (l *Requests) HasShortQueue() bool { return l.CountInFlight() <= l.minLimit }

// ObserveUnloadedRequest records the latency of a request that found a short queue.
func (l *Requests) ObserveUnloadedRequest(latency time.Duration) {
	if latency < maxUnloadedLatency {
		l.unloadedNanoseconds.Add(int64(latency))
		l.unloadedCount.Add(1)
	}
}
