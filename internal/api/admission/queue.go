// Package admission decides which requests a gateway serves. A Queue bounds the work that
// waits for one resource, such as a partition, and Memory the bytes that clients make the
// gateway hold. Both refuse without waiting, and both give an owner, usually a user, more
// only while that owner holds less than remains free. See journal/admission-control.md.
package admission

import (
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

var ownerSeed = maphash.MakeSeed()

// OwnerTable holds the admitted cost of each owner. Owners whose hashes collide share
// a counter, which matters only if one of them has very many requests.
type OwnerTable [1 << 16]atomic.Int32

// GetCounter returns the counter of owner.
func (t *OwnerTable) GetCounter(owner string) *atomic.Int32 {
	return &t[maphash.String(ownerSeed, owner)%uint64(len(t))]
}

// Queue counts the requests that wait for one resource. It admits all of them until they
// overload the resource, and then as many as keep it busy. A small request has a cost of 1.
type Queue struct {
	createdAt           time.Time
	limit, admittedCost atomic.Int64
	// intervalEnd is the end of the current interval, in nanoseconds since createdAt.
	intervalEnd atomic.Int64
	// dominantCost is the counter of the owner who holds most, once that owner has exceeded a share.
	dominantCost atomic.Pointer[atomic.Int32]
	// These counters become the next sample.
	completed, unloaded completionCounter
	hasRefused, wasFull atomic.Bool

	mutex      sync.Mutex
	controller controller
}

// Config configures a Queue.
type Config struct {
	// MinLimit is the cost that is admitted however slow the resource is.
	MinLimit int64
	// OutageLimit, unless zero, replaces MinLimit during an overload while the resource completes nothing.
	OutageLimit int64
	// An owner is admitted while holding less than the free cost divided by ShareDivisor. Zero means 1.
	ShareDivisor int64
	// IsContended, unless nil, must return true for an overload to start.
	IsContended func() bool
	// GetRoundTripTime, unless nil, returns the network's part of the latency, or zero if that is unknown.
	// It must not block. It is called only during an overload, or while a whole window is above the target delay.
	GetRoundTripTime func() time.Duration
}

// NewQueue returns an empty Queue.
func NewQueue(config Config) *Queue {
	q := &Queue{createdAt: time.Now(), controller: controller{Config: config, baseLatency: MaxQueueDelay}}
	q.limit.Store(math.MaxInt64)
	q.intervalEnd.Store(int64(sampleInterval))
	return q
}

// NewFixedQueue returns a Queue whose limit never changes, for requests whose latency says nothing about the load.
func NewFixedQueue(limit int64) *Queue {
	q := NewQueue(Config{MinLimit: limit})
	q.limit.Store(limit)
	q.intervalEnd.Store(math.MaxInt64)
	return q
}

// Ticket is the admission of one request.
type Ticket struct {
	queue           *Queue
	ownerCost       *atomic.Int32
	cost            int32
	admittedAt      time.Duration
	foundShortQueue bool
}

// TryAdmit returns a ticket, which the caller must release, unless the request is refused.
// ownerCost is a counter of an OwnerTable, or nil for a request without an owner.
func (q *Queue) TryAdmit(ownerCost *atomic.Int32, cost int32) (ticket Ticket, isAdmitted bool) {
	return q.tryAdmitAt(time.Since(q.createdAt), ownerCost, cost)
}

func (q *Queue) tryAdmitAt(now time.Duration, ownerCost *atomic.Int32, cost int32) (Ticket, bool) {
	q.closeIntervals(now)
	costBefore := q.admittedCost.Add(int64(cost)) - int64(cost)
	if q.refuseAtCost(costBefore, ownerCost) {
		q.admittedCost.Add(-int64(cost))
		return Ticket{}, false
	}
	// An owner who stops sending before there is a limit is never refused.
	if ownerCost != nil && int64(ownerCost.Add(cost))*(q.getShareDivisor()+1) > q.controller.MinLimit {
		q.updateDominantOwner(ownerCost)
	}
	return Ticket{queue: q, ownerCost: ownerCost, cost: cost, admittedAt: now, foundShortQueue: costBefore < q.controller.MinLimit}, true
}

// RefuseIfFull reports whether TryAdmit would refuse, so that the caller can skip the work that precedes it.
func (q *Queue) RefuseIfFull(ownerCost *atomic.Int32) (isRefused bool) {
	if isRefused = q.refuseAtCost(q.admittedCost.Load(), ownerCost); isRefused {
		q.closeIntervals(time.Since(q.createdAt))
	}
	return isRefused
}

func (q *Queue) refuseAtCost(admittedCost int64, ownerCost *atomic.Int32) (isRefused bool) {
	var heldCost int64
	if ownerCost != nil {
		heldCost = int64(ownerCost.Load())
	}
	limit, divisor := q.limit.Load(), q.getShareDivisor()
	if heldCost*divisor < limit-admittedCost {
		return false
	}
	maxShare := limit / (divisor + 1)
	if heldCost > maxShare/2 {
		q.updateDominantOwner(ownerCost)
		q.hasRefused.Store(true)
		return true
	}
	// What one owner gained beyond its share, before there was a limit, does not count against the others.
	if dominant := q.dominantCost.Load(); dominant != nil {
		surplusCost := int64(dominant.Load()) - maxShare
		if heldCost*divisor < limit-admittedCost+surplusCost {
			return false
		}
	}
	q.hasRefused.Store(true)
	q.wasFull.Store(true)
	return true
}

func (q *Queue) getShareDivisor() int64 { return max(q.controller.ShareDivisor, 1) }

func (q *Queue) updateDominantOwner(ownerCost *atomic.Int32) {
	if previous := q.dominantCost.Load(); previous == nil || previous.Load() < ownerCost.Load() {
		q.dominantCost.Store(ownerCost)
	}
}

// GetAdmittedCost returns the cost of the tickets that have not been released.
func (q *Queue) GetAdmittedCost() int64 { return q.admittedCost.Load() }

// closeIntervals gives the controller a sample for each interval that ended before now.
// Requests call it, so an idle Queue costs nothing.
func (q *Queue) closeIntervals(now time.Duration) {
	if int64(now) < q.intervalEnd.Load() || !q.mutex.TryLock() {
		return
	}
	defer q.mutex.Unlock()
	end := max(time.Duration(q.intervalEnd.Load()), now-maxStandingTime)
	for ; end <= now; end += sampleInterval {
		q.limit.Store(q.controller.updateLimit(sample{
			admittedCost: q.admittedCost.Load(), completed: q.completed.takeCompletions(), unloaded: q.unloaded.takeCompletions(),
			hasRefused: q.hasRefused.Swap(false), wasFull: q.wasFull.Swap(false),
		}))
	}
	q.intervalEnd.Store(int64(end))
}

// GetQueue returns the Queue that issued the ticket, or nil after Release.
func (t *Ticket) GetQueue() *Queue { return t.queue }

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
	q.admittedCost.Add(-cost)
	if t.ownerCost != nil {
		t.ownerCost.Add(-t.cost)
	}
	if err == nil || !wire.IsTransient(err) {
		q.completed.addRequest(cost, now-t.admittedAt)
		if limit := q.limit.Load(); limit < q.controller.MinLimit {
			q.limit.CompareAndSwap(limit, q.controller.MinLimit) // An outage has ended.
		}
		if t.foundShortQueue {
			q.unloaded.addRequest(cost, now-t.admittedAt)
		}
	}
	*t = Ticket{}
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
