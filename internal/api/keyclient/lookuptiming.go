package keyclient

import (
	"slices"
	"time"
)

const (
	// Batches that are not full are spaced by the mean round trip divided by
	// batchesPerRoundTrip, so a busy leader or network gets fewer and larger ones
	// (journal/key-lookups.md).
	batchesPerRoundTrip    = 4
	minBatchInterval       = 2 * time.Millisecond
	maxBatchInterval       = 4 * time.Millisecond
	averagedRoundTripCount = 8

	// A lookup fails once no batch has been answered for timeoutRoundTripCount round trips, within these
	// bounds. The minimum gives an uncached user a 503 within 1 s while there is no key majority.
	timeoutRoundTripCount = 3
	minLookupTimeout      = 900 * time.Millisecond
	// maxLookupTimeout is also how long a batch outlives its callers, so that a slow leader is still measured.
	maxLookupTimeout = 5 * time.Second
	// The round trip of that timeout is the shortest of the last recentRoundTripCount, since one that spans an election is long.
	recentRoundTripCount = 3

	// A batch is sent a second time after hedgeRoundTripCount mean round trips, and at least minHedgeDelay.
	hedgeRoundTripCount = 4
	minHedgeDelay       = 20 * time.Millisecond
	// Each hedge costs batchesPerHedge answered batches, and at most maxHedgeBurstCount can be saved up.
	batchesPerHedge    = 20
	maxHedgeBurstCount = 8
)

// lookupTiming derives the delays of one lookupQueue from its answered batches. It is not safe for concurrent use.
type lookupTiming struct {
	meanRoundTrip    time.Duration
	recentRoundTrips [recentRoundTripCount]time.Duration
	answeredAt       time.Time
	// hedgeDebt is the number of batches that must be answered until the budget is full again.
	hedgeDebt int
}

func (t *lookupTiming) recordAnswer(sentAt time.Time) {
	t.answeredAt = time.Now()
	roundTrip := t.answeredAt.Sub(sentAt)
	t.meanRoundTrip += (roundTrip - t.meanRoundTrip) / averagedRoundTripCount
	copy(t.recentRoundTrips[1:], t.recentRoundTrips[:])
	t.recentRoundTrips[0], t.hedgeDebt = roundTrip, max(t.hedgeDebt-1, 0)
}

func (t *lookupTiming) getBatchInterval() time.Duration {
	return min(max(t.meanRoundTrip/batchesPerRoundTrip, minBatchInterval), maxBatchInterval)
}

// getDeadline returns when a lookup from startedAt fails, unless another batch is answered first.
func (t *lookupTiming) getDeadline(startedAt time.Time) time.Time {
	if t.answeredAt.After(startedAt) {
		startedAt = t.answeredAt
	}
	timeout := timeoutRoundTripCount * slices.Min(t.recentRoundTrips[:])
	return startedAt.Add(min(max(timeout, minLookupTimeout), maxLookupTimeout))
}

func (t *lookupTiming) getHedgeDelay() time.Duration {
	return max(hedgeRoundTripCount*t.meanRoundTrip, minHedgeDelay)
}

// takeHedge reports whether the budget allows a hedge, and charges it.
func (t *lookupTiming) takeHedge() bool {
	if t.hedgeDebt > (maxHedgeBurstCount-1)*batchesPerHedge {
		return false
	}
	t.hedgeDebt += batchesPerHedge
	return true
}
