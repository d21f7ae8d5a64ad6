package admission

import (
	"math"
	"time"
)

const (
	// Every decision is made at the end of a sampleInterval.
	sampleInterval   = 100 * time.Millisecond
	samplesPerSecond = int(time.Second / sampleInterval)

	// minAllowedWait is the wait that keeps an overloaded resource busy. A queue stands while its wait is longer.
	minAllowedWait = 30 * time.Millisecond
	// MaxAllowedWait bounds the wait that bridges the pauses of an overloaded resource.
	MaxAllowedWait = 500 * time.Millisecond
	// failoverTimeout is longer than a failover, and maxCatchUpTime than the catch-up after it.
	failoverTimeout = 2 * time.Second
	maxCatchUpTime  = 30 * time.Second
	// maxBurstCatchUpTime is longer than the catch-up after a burst.
	maxBurstCatchUpTime = 5 * time.Second
	// burstAllowance is the excess of arrivals, in time at their usual rate, that bursts explain.
	burstAllowance = 750 * time.Millisecond
	// deficitAllowance is how far completions may trail that rate, beyond the initial stall.
	deficitAllowance = 1500 * time.Millisecond
	// calmDuration without a queue or a stall shows that the clients have no backlog either.
	calmDuration = 300 * time.Millisecond
)

// loadState is a shedder's assessment of its resource.
type loadState int

const (
	loadCalm loadState = iota
	// loadBehind is a backlog that one stall or burst explains, and loadSuspect any other.
	loadBehind
	loadSuspect
	loadOverloaded
)

// loadSample describes one sampleInterval of a resource.
type loadSample struct {
	// pendingCost is what waits or is being served at the end of the interval.
	completedCost, pendingCost int64
	// isStanding means that requests waited for over minAllowedWait, or may have.
	isStanding bool
	// isDrained means that the resource had spare capacity.
	isDrained bool
	// isIdle means that nothing waits and that most requests meet no queue, so that no backlog remains, despite any pauses.
	isIdle bool
	// isLong means that the wait has been measured, and that enough requests wait to justify refusals.
	isLong     bool
	hasRefused bool
	// needsNoCounts makes a long queue an overload even if a stall would explain it.
	needsNoCounts bool
}

// shedder decides whether a queue is an overload, and how long requests may wait in that case.
//
// The length of the queue cannot tell, because clients with bounded connection pools hold most of a backlog.
// The counts can: after a stall, completions only make up for what they lacked of their usual rate.
type shedder struct {
	// completedCosts holds the latest samples' completions, newest first.
	completedCosts [samplesPerSecond]int64
	pendingCost    int64
	// usualCost is the mean cost that completed in an interval before the current backlog.
	usualCost float64
	backlog   backlog
	// stallDuration is the time without a completion, and sinceStall the time since that last reached a second.
	stallDuration, sinceStall time.Duration

	// allowedWait is zero without an overload.
	allowedWait, sinceRefusal, sinceDrain time.Duration
	hasRefusedSinceDrain                  bool
}

// backlog describes the time since the resource last kept up with its requests.
type backlog struct {
	duration, standingDuration, calmDuration time.Duration
	// longerStallCount counts the stalls that were longer than all before them.
	longerStallCount      int
	isLongestStallRunning bool
	longestStall          time.Duration
	// initialStall is the stall with which the backlog began.
	initialStall time.Duration
	// excessCost is how far arrivals lead usualCost, and deficitCost how far completions trail it.
	excessCost, deficitCost, peakDeficitCost float64
}

func (s *shedder) addSample(latest loadSample) {
	arrivedCost := latest.completedCost + latest.pendingCost - s.pendingCost
	copy(s.completedCosts[1:], s.completedCosts[:])
	s.completedCosts[0], s.pendingCost = latest.completedCost, latest.pendingCost
	s.stallDuration = extendWhile(s.stallDuration, latest.completedCost == 0 && latest.pendingCost > 0)
	s.sinceStall = extendWhile(s.sinceStall, s.stallDuration < time.Second)
	s.updateBacklog(latest, float64(arrivedCost))
	switch {
	case s.allowedWait > 0:
		s.updateAllowedWait(latest)
	case latest.isLong && s.detectOverload(latest.needsNoCounts):
		s.allowedWait, s.sinceRefusal, s.sinceDrain = minAllowedWait, 0, time.Second
	}
}

// extendWhile returns how long a condition has held, given the duration as of the previous sample.
func extendWhile(duration time.Duration, isMet bool) time.Duration {
	if !isMet {
		return 0
	}
	return duration + sampleInterval
}

// getThroughput returns the mean cost that completed in duration during the last second.
func (s *shedder) getThroughput(duration time.Duration) int64 {
	var completedCost int64
	for _, cost := range s.completedCosts {
		completedCost += cost
	}
	return int64(float64(completedCost) * duration.Seconds())
}

func (s *shedder) updateBacklog(latest loadSample, arrivedCost float64) {
	completedCost, b := float64(latest.completedCost), &s.backlog
	isStalled := completedCost < s.usualCost/2 && latest.pendingCost > latest.completedCost
	b.standingDuration = extendWhile(b.standingDuration, latest.isStanding)
	b.calmDuration = extendWhile(b.calmDuration, !latest.isStanding && !isStalled)
	if b.calmDuration >= calmDuration || latest.isIdle {
		*b = backlog{calmDuration: calmDuration}
		s.usualCost += (completedCost - s.usualCost) / float64(samplesPerSecond)
		return
	}
	b.duration += sampleInterval
	isLongestStall := s.stallDuration > max(b.longestStall, sampleInterval)
	if isLongestStall {
		b.longestStall = s.stallDuration
	}
	if isLongestStall && !b.isLongestStallRunning {
		b.longerStallCount++
	}
	b.isLongestStallRunning = isLongestStall
	if b.duration-s.stallDuration <= calmDuration {
		b.initialStall = max(b.initialStall, s.stallDuration)
	}
	b.excessCost += arrivedCost - s.usualCost
	b.deficitCost += s.usualCost - completedCost
	b.peakDeficitCost = max(b.peakDeficitCost, b.deficitCost)
}

// restartBacklog accounts for deficitCost as for a stall, because the queue's own trial has caused it.
func (s *shedder) restartBacklog(demandCost, deficitCost float64) {
	s.usualCost, s.sinceStall = max(s.usualCost, demandCost), 0
	s.backlog = backlog{deficitCost: deficitCost, peakDeficitCost: deficitCost}
	s.backlog.initialStall = time.Duration(deficitCost / max(s.usualCost, 1) * float64(sampleInterval))
}

func (s *shedder) getLoadState() loadState {
	switch {
	case s.allowedWait > 0:
		return loadOverloaded
	case s.backlog.calmDuration >= calmDuration:
		return loadCalm
	case s.suspectOverload():
		return loadSuspect
	default:
		return loadBehind
	}
}

// suspectOverload reports a backlog that one stall does not explain. It precedes detectOverload. A disk with
// group commit and too little bandwidth stalls for each sync, and each stall is longer than the previous one.
func (s *shedder) suspectOverload() bool {
	const margin, maxStallCount = 500 * time.Millisecond, 2
	return s.hasDemandRisen(margin) || s.hasCapacityFallen(margin) || s.backlog.longerStallCount > maxStallCount || s.isCatchUpOverdue()
}

// detectOverload reports a standing queue that neither a stall nor a burst explains.
func (s *shedder) detectOverload(needsNoCounts bool) bool {
	b := &s.backlog
	isSlow := s.sinceStall >= time.Second && float64(s.getThroughput(time.Second)) < s.getUsualCost(time.Second)*0.9
	isFallingBehind := isSlow && b.deficitCost >= b.peakDeficitCost
	isUnexplained := s.hasDemandRisen(burstAllowance) || isFallingBehind && s.hasCapacityFallen(deficitAllowance)
	return b.standingDuration >= failoverTimeout && (needsNoCounts || isUnexplained || s.isCatchUpOverdue())
}

// isCatchUpOverdue allows less time if completions have never trailed their usual rate. The counts miss a demand that
// has slowly risen above the capacity, because full connection pools hold the arrivals near that rate.
func (s *shedder) isCatchUpOverdue() bool {
	b := &s.backlog
	return b.duration >= maxCatchUpTime || b.standingDuration >= maxBurstCatchUpTime && b.peakDeficitCost < s.getUsualCost(minAllowedWait)
}

func (s *shedder) getUsualCost(duration time.Duration) float64 {
	return s.usualCost * float64(duration) / float64(sampleInterval)
}

// getCountingError returns two standard deviations of the backlog's costs, which random arrivals cause through usualCost.
func (s *shedder) getCountingError() float64 {
	return 2 * math.Sqrt(s.usualCost/float64(2*samplesPerSecond)) * float64(s.backlog.duration/sampleInterval)
}

// hasDemandRisen allows for the requests that clients could not send during a stall.
func (s *shedder) hasDemandRisen(margin time.Duration) bool {
	return s.backlog.excessCost > max(s.backlog.peakDeficitCost, s.getUsualCost(margin))+s.getCountingError()
}

func (s *shedder) hasCapacityFallen(margin time.Duration) bool {
	return s.backlog.deficitCost > s.getUsualCost(s.backlog.initialStall+margin)+s.getCountingError()
}

// updateAllowedWait follows CoDel: a queue that drains between refusals leaves its resource idle, so it must be longer.
func (s *shedder) updateAllowedWait(latest loadSample) {
	s.sinceRefusal = extendWhile(s.sinceRefusal, !latest.hasRefused)
	s.sinceDrain = extendWhile(s.sinceDrain, !latest.isDrained)
	s.hasRefusedSinceDrain = s.hasRefusedSinceDrain || latest.hasRefused
	switch {
	case s.sinceRefusal >= time.Second && s.backlog.calmDuration >= calmDuration:
		s.allowedWait = 0
	case latest.isDrained && s.hasRefusedSinceDrain:
		s.allowedWait, s.hasRefusedSinceDrain = min(2*s.allowedWait, MaxAllowedWait), false
	case s.sinceDrain >= time.Second:
		s.allowedWait = max(s.allowedWait*4/5, minAllowedWait)
	}
}
