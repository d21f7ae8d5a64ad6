package partition

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	// userStateLease ends before a receipt can pass over a fence that the last comparison did not list.
	userStateLease = keyapi.ListedFenceAge - time.Hour
	// userStateInterval is the time between the comparisons of a replica without faults.
	userStateInterval = time.Hour
	// minOutageDuration without a leader may have made a fence or hold fail.
	minOutageDuration = 5 * time.Second
	// maxComparisonWait bounds how long a new leader with a lease refuses gateways, which
	// must be served during an outage of the key service.
	maxComparisonWait = 3 * time.Second
)

// userStateProgress is what the child of a split inherits.
type userStateProgress struct {
	// comparedAt is the start of the last successful comparison, and requiredAt the last event that needs a later one.
	comparedAt, requiredAt time.Time
	// An election without a voter that may have had a longer log sets both fields.
	mayLackConfirmedHolds, mayLackConfirmedFences bool
}

// userStateGate decides when a replica compares its fences and holds with the key service, and whether gateways wait for that.
type userStateGate struct {
	// isClosed is never set on a follower, which only redirects.
	isClosed atomic.Bool

	mutex sync.Mutex
	userStateProgress
	self       wire.NodeID
	leadership multiraft.Leadership
	// leaderChangedAt is the time of the last change of leadership.Leader.
	leaderChangedAt time.Time
	isComparing     bool
	// failedAt is zero unless the last comparison has failed, under the current leadership.
	failedAt time.Time
}

// initialize precedes the start of the group.
func (g *userStateGate) initialize(self wire.NodeID, progress userStateProgress) {
	g.self, g.userStateProgress, g.leaderChangedAt = self, progress, time.Now()
	g.updateLocked(g.leaderChangedAt)
}

func (g *userStateGate) getProgress() userStateProgress {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.userStateProgress
}

// observeLeadership reports whether gateways wait for a comparison.
func (g *userStateGate) observeLeadership(current multiraft.Leadership, now time.Time) (isClosed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.updateLocked(now)
	if current.HasSkippedTermsSince(g.leadership) {
		g.requiredAt, g.mayLackConfirmedHolds, g.mayLackConfirmedFences = now, true, true
	}
	if current.Leader != g.leadership.Leader {
		g.leaderChangedAt = now
	}
	g.leadership, g.failedAt = current, time.Time{}
	g.updateLocked(now)
	return g.isClosed.Load()
}

func (g *userStateGate) updateLocked(now time.Time) {
	leader, sinceChange := g.leadership.Leader, now.Sub(g.leaderChangedAt)
	if leader == 0 && sinceChange >= minOutageDuration {
		g.requiredAt = now
	}
	isWaiting := g.isRequiredLocked() && (leader == 0 || sinceChange < maxComparisonWait)
	g.isClosed.Store((leader == 0 || leader == g.self) && (isWaiting || g.hasExpiredLocked(now)))
}

func (g *userStateGate) isRequiredLocked() bool {
	return g.mayLackConfirmedHolds || g.comparedAt.Before(g.requiredAt)
}

func (g *userStateGate) hasExpiredLocked(now time.Time) bool {
	return now.Sub(g.comparedAt) >= userStateLease
}

// isDueLocked lets a replica without a leader compare only to renew its lease.
func (g *userStateGate) isDueLocked(now time.Time) bool {
	retryDelay := followerComparisonDelay
	if g.leadership.IsLeader {
		retryDelay = maxMaintenancePeriod
	}
	return !g.isComparing && now.Sub(g.failedAt) >= retryDelay &&
		(now.Sub(g.comparedAt) >= userStateInterval || g.leadership.Leader != 0 && g.isRequiredLocked())
}

// startComparison reports whether the caller must compare, and then call finishComparison.
func (g *userStateGate) startComparison(now time.Time, hasState bool) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.updateLocked(now)
	if !hasState || !g.isDueLocked(now) {
		return false
	}
	g.isComparing = true
	return true
}

// finishComparison reports whether the next comparison is due already.
func (g *userStateGate) finishComparison(now time.Time, hasFailed bool) (isDue bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isComparing = false; hasFailed {
		g.failedAt = now
	}
	return g.isDueLocked(now)
}

// recordComparison takes the start of a successful comparison.
func (g *userStateGate) recordComparison(startedAt time.Time, includesConfirmedHolds bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if startedAt.After(g.comparedAt) {
		g.comparedAt = startedAt
	}
	if includesConfirmedHolds && !startedAt.Before(g.requiredAt) {
		g.mayLackConfirmedHolds = false
	}
	g.updateLocked(time.Now())
}

func (g *userStateGate) recordFenceScan(startedAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !startedAt.Before(g.requiredAt) {
		g.mayLackConfirmedFences = false
	}
}

// shouldResign reports whether the replica leads without a lease, so that another one may serve.
func (g *userStateGate) shouldResign(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.leadership.IsLeader && g.hasExpiredLocked(now) && now.Sub(g.leaderChangedAt) >= maxComparisonWait
}
