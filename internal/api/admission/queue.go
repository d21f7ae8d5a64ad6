package admission

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// minActiveCost is too little to need a window, however slow the resource is. As much may always wait.
	minActiveCost = 4
	// An owner who holds over 1/ownerShareDivisor of the window and its queue waits behind all other owners.
	ownerShareDivisor = 4
	// A queue has a flood if such owners send minFloodCost in an interval, and no other owner is refused. The other queues of
	// its Group then get at least windowBesideFlood, because on a shared disk the flood keeps their latency at the target too.
	minFloodCost, windowBesideFlood = 32, 16
	// maxWait bounds the wait without an overload, and the stall of a resource whose peers have all stalled too.
	maxWait = 5 * time.Second
)

// ErrRefused is the refusal of a Queue.
var ErrRefused = fmt.Errorf("the admission queue is at its limit: %w", wire.ErrOverloaded)

// errSaturated is the ErrRefused of a resource that all its owners together keep busy.
var errSaturated = fmt.Errorf("%w", ErrRefused)

// Config configures a Queue. Its functions may be nil, and must not block.
type Config struct {
	// Group, unless nil, is shared with the queues of similar resources.
	Group *Group
	// MinWindow is the cost that always passes, except during an outage.
	MinWindow int64
	// IsContended must return true for the window to close, and for an outage to start.
	IsContended func() bool
	// IsStallShared reports that all resources of this kind have stalled, so that refusals would help no other.
	IsStallShared func() bool
	// GetRoundTripTime returns the network's part of the latency, or zero if that is unknown.
	// It is called only while the latency is high.
	GetRoundTripTime func() time.Duration
}

// Queue stands in front of one remote resource. It lets every request pass until a queue forms inside the resource.
// It then closes its window, so that the excess waits here, and refuses that excess if it is an overload.
// A small request has a cost of 1.
type Queue struct {
	config    Config
	createdAt time.Time
	// schedulingDelay is the variable of that name, except in tests.
	schedulingDelay *atomic.Int64
	// activeCost has passed the window and has not been released.
	activeCost atomic.Int64
	// isOpen means that the window is unlimited, and that there is no outage.
	isOpen, isStalled atomic.Bool
	// intervalEnd and trialStart are in nanoseconds since createdAt.
	intervalEnd, trialStart atomic.Int64
	// These counters become the next sample.
	completed, fresh completionCounter
	unqueuedCost     atomic.Int64
	// unqueuedLatency is the result of window.getUnqueuedLatency, in nanoseconds.
	unqueuedLatency atomic.Int64

	mutex     sync.Mutex
	window    window
	shedder   shedder
	retryLoop retryLoopDetector
	// ordinary has priority over dominant, which holds the requests of owners who exceed their share.
	ordinary, dominant waitList
	// ordinaryLimitedAt delays the limits of ordinary, which may only have to work off the delay that a flood has caused.
	ordinaryLimitedAt time.Duration
	// floodedAt is when this queue last had a flood. isBesideFlood means that windowBesideFlood applies.
	floodedAt     recentEvent
	isBesideFlood bool
	// During an outage, only one request at a time is admitted.
	hasOutage bool
	// ownStallStart is zero unless the resource has been stalled since then, and some other has not.
	ownStallStart time.Duration
	// refusedAt is the time of the latest refusal during an outage.
	refusedAt time.Duration
	// These describe the current interval.
	longestWait            time.Duration
	hasRefused, hasDrained bool
	dominantArrivedCost    int64
	isTimerArmed           bool
}

// NewQueue returns an empty Queue.
func NewQueue(config Config) *Queue {
	config.Group = cmp.Or(config.Group, new(Group))
	q := &Queue{config: config, createdAt: time.Now(), schedulingDelay: &schedulingDelay, window: newWindow()}
	q.isOpen.Store(true)
	q.intervalEnd.Store(int64(sampleInterval))
	return q
}

// Ticket is the admission of one request by a Queue.
type Ticket struct {
	queue      *Queue
	ownerCost  *atomic.Int32
	cost       int32
	admittedAt time.Duration
}

// Admit returns a ticket, which the caller must release. It waits while the window is full. It fails with ErrRefused,
// or with wire.ErrUnavailable once ctx ends. ownerCost is a counter of an OwnerTable, or nil for a request without an owner.
func (q *Queue) Admit(ctx context.Context, ownerCost *atomic.Int32, cost int32) (Ticket, error) {
	ticket, queued, err := q.enterAt(time.Since(q.createdAt), ownerCost, cost)
	if queued == nil {
		return ticket, err
	}
	q.armTimer()
	select {
	case <-queued.done:
		return queued.ticket, queued.err
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued.finish(fmt.Errorf("%w: %w", wire.ErrUnavailable, context.Cause(ctx)))
	return queued.ticket, queued.err
}

// enterAt returns a ticket, a waiter or an error.
func (q *Queue) enterAt(now time.Duration, ownerCost *atomic.Int32, cost int32) (Ticket, *waiter, error) {
	q.closeIntervals(now)
	ticket := Ticket{queue: q, ownerCost: ownerCost, cost: cost, admittedAt: now}
	if !q.isOpen.Load() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if q.activeCost.Load() >= q.getLimitLocked() || q.ordinary.cost+q.dominant.cost > 0 {
			queued, err := q.enqueueLocked(ticket)
			return Ticket{}, queued, err
		}
	}
	ticket.addOwnerCost(cost)
	q.activeCost.Add(int64(cost))
	return ticket, nil, nil
}

func (q *Queue) getLimitLocked() int64 {
	if q.hasOutage {
		return 1
	}
	if q.isBesideFlood {
		return max(q.window.limit, q.config.MinWindow, windowBesideFlood)
	}
	return max(q.window.limit, q.config.MinWindow)
}

func (q *Queue) enqueueLocked(ticket Ticket) (*waiter, error) {
	// An owner's cost includes its active requests, which exceed the window after that has closed.
	servedCost := max(q.window.limit, q.activeCost.Load())
	list, shareCost := &q.ordinary, max((servedCost+q.ordinary.cost)/ownerShareDivisor, 2*minActiveCost)
	if ticket.ownerCost != nil && int64(ticket.ownerCost.Load()) >= shareCost {
		list = &q.dominant
		q.dominantArrivedCost += int64(ticket.cost)
	}
	if q.hasOutage {
		q.refusedAt = ticket.admittedAt
		return nil, ErrRefused
	}
	if q.isFullLocked(list) {
		q.hasRefused = true
		if list == &q.ordinary {
			q.retryLoop.refusedCost += int64(ticket.cost)
			return nil, errSaturated
		}
		return nil, ErrRefused
	}
	return list.addWaiter(ticket, list == &q.ordinary), nil
}

func (q *Queue) isFullLocked(list *waitList) bool {
	if list.maxCost == 0 || list.cost < list.maxCost {
		return false
	}
	return !q.holdsRetryLoopLocked(list) || q.isContended() || list.cost >= q.shedder.getThroughput(MaxAllowedWait)
}

// holdsRetryLoopLocked reports that the requests of list may wait for MaxAllowedWait, unless the queue is contended.
func (q *Queue) holdsRetryLoopLocked(list *waitList) bool {
	return q.retryLoop.isSuspected && list == &q.ordinary
}

// dispatchLocked admits waiters while the window has room.
func (q *Queue) dispatchLocked(now time.Duration) {
	for _, list := range [...]*waitList{&q.ordinary, &q.dominant} {
		for list.cost > 0 && q.activeCost.Load() < q.getLimitLocked() {
			oldest := list.getOldest()
			q.longestWait = max(q.longestWait, now-oldest.ticket.admittedAt)
			q.activeCost.Add(int64(oldest.ticket.cost))
			oldest.ticket.admittedAt = now
			oldest.finish(nil)
		}
	}
}

// armTimer ends the intervals while requests wait, in case no other request does.
func (q *Queue) armTimer() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isTimerArmed || q.ordinary.cost+q.dominant.cost == 0 {
		return
	}
	q.isTimerArmed = true
	time.AfterFunc(sampleInterval, func() {
		q.mutex.Lock()
		q.isTimerArmed = false
		q.mutex.Unlock()
		q.closeIntervals(time.Since(q.createdAt))
		q.armTimer()
	})
}

// IsStalled reports that requests are active, and that none has succeeded for a second.
func (q *Queue) IsStalled() bool {
	hasNoEvents := time.Since(q.createdAt)-time.Duration(q.intervalEnd.Load()) >= time.Second
	return q.activeCost.Load() > 0 && (hasNoEvents || q.isStalled.Load())
}

// closeIntervals takes a sample for each interval that ended before now. Requests call it, so an idle Queue costs nothing.
func (q *Queue) closeIntervals(now time.Duration) {
	if int64(now) < q.intervalEnd.Load() {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	end := max(time.Duration(q.intervalEnd.Load()), now-maxWait-time.Second)
	for ; end <= now; end += sampleInterval {
		q.takeSampleLocked(end)
	}
	q.intervalEnd.Store(int64(end))
	q.updateOutageLocked(now)
	q.refuseOverdueLocked(now)
	q.dispatchLocked(now)
	q.isOpen.Store(q.getLimitLocked() == unlimitedWindow)
}

func (q *Queue) takeSampleLocked(now time.Duration) {
	completed, activeCost := q.completed.takeCompletions(), q.activeCost.Load()
	waitingCost := q.ordinary.cost + q.dominant.cost
	wait := max(q.longestWait, q.ordinary.getLongestWait(now), q.dominant.getLongestWait(now))
	group, endedAt := q.config.Group, q.createdAt.Add(now)
	group.fastAt.recordIf(completed.cost > 0 && completed.getMeanLatency() < 2*minTargetLatency, endedAt)
	group.overloadedAt.recordIf(q.hasRefused && q.shedder.allowedWait > 0 && q.ordinary.maxCost > 0, endedAt)
	isFlooded := q.dominantArrivedCost >= minFloodCost && q.retryLoop.refusedCost == 0
	group.floodedAt.recordIf(isFlooded, endedAt)
	q.floodedAt.recordIf(isFlooded, endedAt)
	q.isBesideFlood = group.floodedAt.isRecent(endedAt) && !q.floodedAt.isRecent(endedAt)
	runningTrial := q.window.trial
	isSaturated, hasTrial := q.window.isSaturated(), runningTrial != nil
	// Whatever its cause, such a queue holds connections that requests to fast resources need.
	isExcessive := group.fastAt.isRecent(endedAt) && wait >= failoverTimeout+q.shedder.backlog.initialStall
	q.shedder.addSample(loadSample{
		completedCost: completed.cost, pendingCost: activeCost + waitingCost,
		isStanding:    wait > minAllowedWait || isSaturated || hasTrial || q.window.highDuration > 0,
		isDrained:     q.hasDrained || q.isOpen.Load() && q.window.highDuration == 0,
		isIdle:        q.hasDrained && waitingCost == 0 && q.window.isMostlyUnqueued(),
		isLong:        isExcessive || wait > minAllowedWait && !hasTrial && (q.window.isDegraded || isSaturated && q.window.highDuration == 0),
		needsNoCounts: isExcessive || q.window.isDegraded || group.overloadedAt.isRecent(endedAt),
		hasRefused:    q.hasRefused && !q.hasOutage,
	})
	sample := windowSample{
		completed: completed, fresh: q.fresh.takeCompletions(), unqueuedCost: q.unqueuedCost.Swap(0),
		activeCost: activeCost, stallDuration: q.shedder.stallDuration,
		isContended: q.isContended() && activeCost > minActiveCost, load: q.shedder.getLoadState(), usualCost: q.shedder.usualCost,
		endedAt: endedAt, hasFastPeer: group.fastAt.isRecent(endedAt),
	}
	if q.config.GetRoundTripTime != nil && max(completed.getMeanLatency(), q.window.baseLatency) > minTargetLatency {
		sample.roundTripTime = q.config.GetRoundTripTime()
	}
	sample.roundTripTime = max(sample.roundTripTime, time.Duration(q.schedulingDelay.Load()))
	if q.window.addSample(sample) {
		q.trialStart.Store(int64(now))
		q.window.trial.initialWaitingCost = waitingCost
		if q.dominantArrivedCost > 0 && q.ordinary.cost < q.ordinary.maxCost/2 {
			// The trial admits nothing until the flood's active requests have completed, which is no reason to refuse others.
			q.ordinary.maxCost, q.ordinaryLimitedAt = 0, now+trialTimeout
		}
	} else if hasTrial && q.window.limit == unlimitedWindow {
		demandCost := float64(waitingCost-runningTrial.initialWaitingCost) / float64(runningTrial.sampleCount)
		q.shedder.restartBacklog(demandCost, float64(waitingCost))
	}
	q.unqueuedLatency.Store(int64(q.window.getUnqueuedLatency()))
	q.retryLoop.addSample(group, completed.cost, q.shedder.allowedWait > 0 && !q.window.isDegraded)
	q.updateWaitLimitsLocked(now)
	q.longestWait, q.hasRefused, q.hasDrained, q.dominantArrivedCost = 0, false, false, 0
}

func (q *Queue) updateWaitLimitsLocked(now time.Duration) {
	if q.shedder.allowedWait == 0 {
		q.ordinary.maxCost, q.dominant.maxCost = 0, 0
		return
	}
	if hasJustStarted := q.dominant.maxCost == 0; hasJustStarted && q.dominant.cost > q.ordinary.cost {
		q.ordinaryLimitedAt = now + failoverTimeout
	}
	q.dominant.maxCost = max(q.shedder.getThroughput(q.shedder.allowedWait), minActiveCost)
	if now >= q.ordinaryLimitedAt {
		q.ordinary.maxCost = q.dominant.maxCost
	}
}

func (q *Queue) updateOutageLocked(now time.Duration) {
	stallDuration := q.shedder.stallDuration
	q.isStalled.Store(stallDuration >= time.Second)
	if q.hasOutage {
		q.hasOutage = stallDuration > 0 || now-q.refusedAt < 2*sampleInterval
		return
	}
	if stallDuration < time.Second || q.config.IsStallShared != nil && q.config.IsStallShared() {
		q.ownStallStart = 0
	} else if q.ownStallStart == 0 {
		q.ownStallStart = now
	}
	// The resources that have shared a stall do not resume at the same moment.
	isOwnStall := q.ownStallStart > 0 && now-q.ownStallStart >= MaxAllowedWait
	isLong := stallDuration >= failoverTimeout+q.window.getExpectedLatency()
	q.hasOutage = isLong && (isOwnStall || stallDuration >= maxWait) && q.shedder.pendingCost > minActiveCost && q.isContended()
}

func (q *Queue) isContended() bool { return q.config.IsContended == nil || q.config.IsContended() }

func (q *Queue) refuseOverdueLocked(now time.Duration) {
	for _, list := range [...]*waitList{&q.ordinary, &q.dominant} {
		timeout, refusal := maxWait+q.window.getExpectedLatency(), ErrRefused
		if list == &q.ordinary && list.maxCost > 0 && !q.hasOutage {
			refusal = errSaturated
		}
		switch {
		case q.hasOutage:
			timeout = 0
		case q.holdsRetryLoopLocked(list):
			timeout = MaxAllowedWait + sampleInterval/2
		case list == &q.ordinary && list.maxCost > 0 && q.floodedAt.isRecent(q.createdAt.Add(now)):
			// These requests precede the flood, so only a pause of the resource makes them wait.
			timeout = MaxAllowedWait + sampleInterval/2
		case list.maxCost > 0:
			timeout = q.shedder.allowedWait + sampleInterval/2 // maxCost normally suffices.
		}
		for list.cost > 0 && list.getLongestWait(now) >= timeout {
			list.getOldest().finish(refusal)
			q.hasRefused = true
		}
	}
}

func (t *Ticket) addOwnerCost(cost int32) {
	if t.ownerCost != nil {
		t.ownerCost.Add(cost)
	}
}

// Release ends the admission of a request whose outcome is err. A transient error does not
// count as throughput. Release does nothing on a zero or released Ticket.
func (t *Ticket) Release(err error) {
	if t.queue != nil {
		t.releaseAt(time.Since(t.queue.createdAt), err)
	}
}

func (t *Ticket) releaseAt(now time.Duration, err error) {
	q, cost := t.queue, int64(t.cost)
	q.closeIntervals(now)
	q.activeCost.Add(-cost)
	t.addOwnerCost(-t.cost)
	latency, hasSucceeded := now-t.admittedAt, err == nil || !wire.IsTransient(err)
	if hasSucceeded {
		q.completed.addRequest(cost, latency)
		if int64(latency) < q.unqueuedLatency.Load() {
			q.unqueuedCost.Add(cost)
		}
		if int64(t.admittedAt) >= q.trialStart.Load() {
			q.fresh.addRequest(cost, latency)
		}
	}
	*t = Ticket{}
	if !q.isOpen.Load() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.hasOutage = q.hasOutage && !hasSucceeded
		hasRoom := q.ordinary.cost+q.dominant.cost == 0 && q.window.trial == nil && q.activeCost.Load() < q.getLimitLocked()/2
		q.hasDrained = q.hasDrained || hasRoom && latency < q.window.getUnqueuedLatency()
		q.dispatchLocked(now)
	}
}

// completionCounter accumulates the completions of the current interval.
type completionCounter struct{ cost, weightedLatency atomic.Int64 }

func (c *completionCounter) addRequest(cost int64, latency time.Duration) {
	c.weightedLatency.Add(cost * int64(latency))
	c.cost.Add(cost)
}

func (c *completionCounter) takeCompletions() completions {
	return completions{cost: c.cost.Swap(0), weightedLatency: time.Duration(c.weightedLatency.Swap(0))}
}
