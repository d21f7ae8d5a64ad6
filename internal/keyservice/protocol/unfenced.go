package protocol

import (
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// loadEvent records when the leader had loaded the erasures below endSequence.
type loadEvent struct {
	endSequence uint64
	loadedAt    time.Duration
}

// unfencedCursor finds on disk the oldest erasure that waits only for its fence, so
// that an outage of storage nodes uses no memory for each erasure.
type unfencedCursor struct {
	// The erasures below nextSequence are logged.
	nextSequence uint64
	// oldest is the erasure at nextSequence if that waits only for its fence.
	oldest *state.PendingErasure
	// The erasures below agedSequence were loaded at least minOverdueWait ago, and
	// recentLoads covers the others.
	agedSequence uint64
	recentLoads  []loadEvent
}

func (c *unfencedCursor) recordLoad(endSequence uint64, now time.Duration) {
	c.recentLoads = append(c.recentLoads, loadEvent{endSequence: endSequence, loadedAt: now})
}

// takeOverdue returns the erasures that the caller must log without their fences.
// All erasures below endSequence must be removed and revoked.
func (c *unfencedCursor) takeOverdue(current *state.State, clock Clock, endSequence uint64) (overdue []uint64, _ error) {
	for ; len(c.recentLoads) > 0 && clock.GetMonotonicTime()-c.recentLoads[0].loadedAt >= minOverdueWait; c.recentLoads = c.recentLoads[1:] {
		c.agedSequence = c.recentLoads[0].endSequence
	}
	c.oldest = nil
	// The first erasure is rarely overdue, so the pages start small.
	for limit := 1; limit < maxStepErasureCount && c.nextSequence < endSequence; limit *= 2 {
		erasures, nextSequence, err := listPendingRange(current, c.nextSequence, endSequence, limit)
		if err != nil {
			return overdue, err
		}
		for index, erasure := range erasures {
			if erasure.RemovalIndex != 0 {
				continue
			}
			if erasure.Sequence >= c.agedSequence || getAge(clock, erasure.RequestedAtMillis) < OverdueTimeout {
				c.nextSequence, c.oldest = erasure.Sequence, &erasures[index]
				return overdue, nil
			}
			overdue = append(overdue, erasure.Sequence)
		}
		c.nextSequence = nextSequence
	}
	return overdue, nil
}
