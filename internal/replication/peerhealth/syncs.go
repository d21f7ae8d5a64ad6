package peerhealth

import (
	"math"
	"sync"
	"time"
)

const (
	// A sync is slow if it takes slowSyncRatio times as long as those of a typical peer, plus slowSyncMargin.
	slowSyncRatio  = 3
	slowSyncMargin = 20 * time.Millisecond
	// The disk is slow after minSlowSyncCount slow syncs in a row, if they span minSlowSyncSpan.
	minSlowSyncCount = 5
	minSlowSyncSpan  = time.Second
	// syncLifetime is how long the mean duration of syncs counts without a new one.
	syncLifetime      = 3 * time.Second
	averagedSyncCount = 8

	// A disk may also stall now and then, with fast syncs between. Each sync of minSyncStall or more adds up to maxCountedSyncStall
	// to a sum that halves in syncStallHalfLife. The disk is slow at maxSyncStallSum, if that is stallRatio times the sum of a typical peer.
	minSyncStall        = 100 * time.Millisecond
	maxCountedSyncStall = 300 * time.Millisecond
	maxSyncStallSum     = 600 * time.Millisecond
	syncStallHalfLife   = 4 * time.Second
)

// syncSummary describes the recent syncs of one node's log. It is zero if there is none.
type syncSummary struct{ mean, stallSum time.Duration }

// syncMeter compares the syncs of this node's log with those of its peers. It is safe for concurrent use.
type syncMeter struct {
	mutex sync.Mutex
	// own is the summary as of syncedAt.
	own      syncSummary
	syncedAt time.Time
	// typical holds the medians among the peers, which were probed at typicalAt.
	typical   syncSummary
	typicalAt time.Time
	// stalledAt and previouslyStalledAt are the ends of the last two syncs that added to stallSum.
	stalledAt, previouslyStalledAt time.Time
	// slowCount syncs in a row have been slow. The first ended at slowSince.
	slowCount int
	slowSince time.Time
}

func (m *syncMeter) recordSync(duration time.Duration, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.syncedAt) > syncLifetime {
		m.own.mean, m.slowCount = duration, 0
	}
	m.own.mean, m.own.stallSum = max(m.own.mean+(duration-m.own.mean)/averagedSyncCount, 1), m.getStallSumLocked(now)
	if m.syncedAt = now; duration >= minSyncStall {
		m.own.stallSum += min(duration, maxCountedSyncStall)
		m.stalledAt, m.previouslyStalledAt = now, m.stalledAt
	}
	if m.typical.mean == 0 || duration < slowSyncRatio*m.typical.mean+slowSyncMargin {
		m.slowCount = 0
	} else if m.slowCount++; m.slowCount == 1 {
		m.slowSince = now
	}
}

func (m *syncMeter) getStallSumLocked(now time.Time) time.Duration {
	return time.Duration(float64(m.own.stallSum) * math.Exp2(-float64(now.Sub(m.syncedAt))/float64(syncStallHalfLife)))
}

// setPeers takes the summaries of the peers that have recent syncs, and were probed at probedAt.
func (m *syncMeter) setPeers(summaries []syncSummary, probedAt time.Time) {
	var means, stallSums []time.Duration
	for _, summary := range summaries {
		means, stallSums = append(means, summary.mean), append(stallSums, summary.stallSum)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.typical = syncSummary{mean: findUpperMedian(means), stallSum: findUpperMedian(stallSums)}
	m.typicalAt = probedAt
}

func (m *syncMeter) assessSyncs(now time.Time) (own syncSummary, isSlow bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.syncedAt) > syncLifetime {
		return own, false
	}
	own = syncSummary{mean: m.own.mean, stallSum: m.getStallSumLocked(now)}
	hasSlowRun := m.slowCount >= minSlowSyncCount && m.syncedAt.Sub(m.slowSince) >= minSlowSyncSpan
	// If the peers share the stalls, their figure may still lack the latest one.
	comparableSum := own.stallSum
	if m.typicalAt.Sub(m.stalledAt) < minSyncStall {
		comparableSum -= maxCountedSyncStall
	}
	isComparable := m.typical.mean > 0 && m.typicalAt.Sub(m.previouslyStalledAt) >= minSyncStall
	hasStalls := isComparable && own.stallSum >= maxSyncStallSum && comparableSum >= stallRatio*m.typical.stallSum
	return own, hasSlowRun || hasStalls
}
