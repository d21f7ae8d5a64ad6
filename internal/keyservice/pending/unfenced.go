package pending

import (
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// loadEvent records when the leader had loaded the erasures below endSequence.
type loadEvent struct {
	endSequence uint64
	loadedAt    time.Duration
}

// UnfencedCursor finds on disk the oldest erasure that waits only for its fence, so
// that an outage of storage nodes uses no memory for each erasure.
type UnfencedCursor struct {
	// The erasures below nextSequence are logged.
	nextSequence uint64
	// Oldest is the erasure at nextSequence if that waits only for its fence.
	Oldest *state.PendingErasure
	// The erasures below agedSequence were loaded by the last loadedBy, and
	// recentLoads covers the others.
	agedSequence uint64
	recentLoads  []loadEvent
}

// RecordLoad notes that the leader has loaded the erasures below endSequence.
func (c *UnfencedCursor) RecordLoad(endSequence uint64, now time.Duration) {
	c.recentLoads = append(c.recentLoads, loadEvent{endSequence: endSequence, loadedAt: now})
}

// TakeOverdue returns the next erasures that were loaded by loadedBy and requested by
// requestedBy. All erasures below endSequence must be removed and revoked.
func (c *UnfencedCursor) TakeOverdue(current *state.State, loadedBy time.Duration, requestedBy time.Time, endSequence uint64) (overdue []uint64, _ error) {
	for ; len(c.recentLoads) > 0 && c.recentLoads[0].loadedAt <= loadedBy; c.recentLoads = c.recentLoads[1:] {
		c.agedSequence = c.recentLoads[0].endSequence
	}
	c.Oldest = nil
	// The first erasure is rarely overdue, so the pages start small.
	for limit := 1; limit < MaxPageCount && c.nextSequence < endSequence; limit *= 2 {
		erasures, nextSequence, err := ListRange(current, c.nextSequence, endSequence, limit)
		if err != nil {
			return overdue, err
		}
		for index, erasure := range erasures {
			if erasure.RemovalIndex != 0 {
				continue
			}
			if erasure.Sequence >= c.agedSequence || erasure.RequestedAtMillis > requestedBy.UnixMilli() {
				c.nextSequence, c.Oldest = erasure.Sequence, &erasures[index]
				return overdue, nil
			}
			overdue = append(overdue, erasure.Sequence)
		}
		c.nextSequence = nextSequence
	}
	return overdue, nil
}
