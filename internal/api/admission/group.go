package admission

import (
	"sync/atomic"
	"time"
)

// groupMemory is how long an observation of one Queue matters to the others.
const groupMemory = 2 * time.Second

// Group lets the queues of similar resources, which compete for the same connections, see each other. The zero value is ready for use.
type Group struct {
	// fastAt is when a queue last had a low latency, and overloadedAt when one last refused an overload.
	fastAt, overloadedAt recentEvent
	// floodedAt is when a queue last had a flood of its dominant owners.
	floodedAt recentEvent
	// excessRefusedCost sums how far the refusals of overloaded queues have exceeded retryLoopFactor times their completions.
	excessRefusedCost atomic.Int64
}

type recentEvent struct{ occurredAt atomic.Pointer[time.Time] }

func (e *recentEvent) recordIf(hasOccurred bool, now time.Time) {
	if last := e.occurredAt.Load(); hasOccurred && (last == nil || now.Sub(*last) >= sampleInterval) {
		e.occurredAt.Store(new(now))
	}
}

func (e *recentEvent) isRecent(now time.Time) bool {
	last := e.occurredAt.Load()
	return last != nil && now.Sub(*last) < groupMemory
}
