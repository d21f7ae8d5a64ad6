package admission

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// No overload starts while fewer than minWaitingRequests wait for the CPU, however busy the host is, unless in a flood.
	minWaitingRequests = 256
	// Nothing is refused while clients have at most maxUnrefusedRequests outstanding, because so few would only send again.
	// It leaves a closed loop of 512 connections a margin for the error of the estimate.
	maxUnrefusedRequests = 768
	// During an overload, an owner with maxOwnerRequests is refused after a wait of dominantOwnerWait, so that the others need not be.
	maxOwnerRequests  = 128
	dominantOwnerWait = 2 * time.Millisecond
	// A flood starts an overload from a wait of minFloodWait. Such owners then send most requests,
	// and owners without another request send at least one in minOtherShareDivisor.
	minFloodWait         = 2 * dominantOwnerWait
	minOtherShareDivisor = 100
	// An interval counts as one with refusals from one in this many requests. A busy gateway always has a few late ones.
	notableRefusalDivisor = 100
	// Delayed refusals drain the sockets too, so while they last, only a lasting drain raises the allowed wait,
	// and only up to maxBridgedPause.
	maxBridgedPause = 120 * time.Millisecond
)

// maxSchedulingDelay keeps the target latency of a window below 250 ms.
const maxSchedulingDelay = 100 * time.Millisecond

// schedulingDelay is the smoothed time, in nanoseconds, for which this process leaves a socket unread. Replies wait
// as long as requests do, so it is part of every latency that a Queue measures, and no window can lower it.
var schedulingDelay atomic.Int64

// CPUGate refuses the requests that have waited too long for the CPU of an overloaded gateway. The kernel's time of
// arrival measures that wait, so a slow partition or key service never counts. It is safe for concurrent use.
type CPUGate struct {
	// allowedWait is the result of computeAllowedWait, in nanoseconds.
	allowedWait atomic.Int64
	// These counters become the next sample.
	arrivals     completionCounter
	refusedCount atomic.Int64
	// dominantCount is the part of arrivals whose owners had maxOwnerRequests, and soleCount the part whose owners had none.
	dominantCount, soleCount atomic.Int64
	totalDelayNanoseconds    atomic.Int64
	pacer                    refusalPacer
	// These fields belong to the goroutine of Run. The refusals so far will have been sent after remainingDelay.
	shedder        shedder
	remainingDelay time.Duration
	// outstandingCount is the smoothed number of requests that wait, are being served, or await a delayed refusal.
	outstandingCount float64
	// meanWait is the smoothed wait in a socket.
	meanWait time.Duration
}

// RefuseRequest counts a request that has waited in its socket for wait, and whose owner has ownerCount admitted ones.
func (g *CPUGate) RefuseRequest(wait time.Duration, ownerCount *atomic.Int32) (isRefused bool) {
	// A client that sends requests ahead makes them wait for each other.
	g.arrivals.addRequest(1, min(wait, failoverTimeout))
	allowedWait, admittedCount := time.Duration(g.allowedWait.Load()), ownerCount.Load()
	isDominant := admittedCount >= maxOwnerRequests
	if isDominant {
		g.dominantCount.Add(1)
	} else if admittedCount == 0 {
		g.soleCount.Add(1)
	}
	if allowedWait == 0 || wait <= dominantOwnerWait || wait <= allowedWait && !isDominant {
		return false
	}
	g.refusedCount.Add(1)
	return true
}

// RecordResponse counts a response, and returns how long the caller must delay it. refusal is nil unless the response is one.
func (g *CPUGate) RecordResponse(refusal error) time.Duration {
	delay := g.pacer.recordResponse(refusal)
	if delay > 0 {
		g.totalDelayNanoseconds.Add(int64(delay))
	}
	return delay
}

// Run takes samples until ctx ends. getAdmittedCount returns the number of requests that are being served.
func (g *CPUGate) Run(ctx context.Context, getAdmittedCount func() int64) {
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
		g.takeSample(getAdmittedCount())
		schedulingDelay.Store(int64(min(g.meanWait, maxSchedulingDelay)))
	}
}

func (g *CPUGate) takeSample(admittedCount int64) {
	arrivals, refusedCount := g.arrivals.takeCompletions(), g.refusedCount.Swap(0)
	// This is Little's law.
	waitingCount := int64(arrivals.weightedLatency / sampleInterval)
	dominantCount, soleCount := g.dominantCount.Swap(0), g.soleCount.Swap(0)
	isFlooded := arrivals.getMeanLatency() > minFloodWait && dominantCount > arrivals.cost/2 && soleCount*minOtherShareDivisor >= arrivals.cost
	isStanding, isDrained := isFlooded || arrivals.getMeanLatency() > minAllowedWait, arrivals.getMeanLatency() < minAllowedWait/3
	delay := g.pacer.updateDelay(!isDrained || refusedCount > 0, arrivals.getMeanLatency())
	if g.remainingDelay -= sampleInterval; refusedCount*notableRefusalDivisor > arrivals.cost {
		g.remainingDelay = max(g.remainingDelay, delay, 1)
	}
	isMostlyDrained := g.meanWait < minAllowedWait/2 && g.shedder.allowedWait < maxBridgedPause
	hasSpareCPU := isDrained && (g.remainingDelay <= 0 || isMostlyDrained)
	g.shedder.addSample(loadSample{
		completedCost: arrivals.cost - refusedCount, pendingCost: waitingCount + admittedCount,
		isStanding: isStanding, isDrained: hasSpareCPU, isLong: isFlooded || isStanding && waitingCount >= minWaitingRequests,
		hasRefused: g.remainingDelay > 0,
	})
	g.meanWait += (arrivals.getMeanLatency() - g.meanWait) / smoothingSampleCount
	delayedCount := g.totalDelayNanoseconds.Swap(0) / int64(sampleInterval)
	g.outstandingCount += (float64(waitingCount+admittedCount+delayedCount) - g.outstandingCount) / float64(samplesPerSecond)
	g.allowedWait.Store(int64(g.computeAllowedWait()))
}

// computeAllowedWait leaves a slow gateway the time to serve minWaitingRequests. One that is descheduled for longer
// than the shedder's allowedWait would otherwise refuse most requests, and then be idle.
func (g *CPUGate) computeAllowedWait() time.Duration {
	if g.shedder.allowedWait == 0 || g.outstandingCount <= maxUnrefusedRequests {
		return 0
	}
	// The queues of storage refuse the excess. The wait here comes from the clients' backlog, which only quick refusals end.
	if g.pacer.storageLimitedFor > 0 {
		return MaxAllowedWait
	}
	servingTime := minWaitingRequests * time.Second / time.Duration(max(g.shedder.getThroughput(time.Second), 1))
	return max(g.shedder.allowedWait, min(servingTime, MaxAllowedWait))
}
