package blobclient

import (
	"sync"
	"time"
)

const (
	// A read is also sent to the next replica after hedgeFactor times the node's usual latency.
	hedgeFactor   = 4
	minHedgeDelay = 30 * time.Millisecond
	// maxHedgeDelay is extended by two round trips, so that a distant replica is not always hedged.
	maxHedgeDelay = 500 * time.Millisecond

	// Beyond a burst of maxHedgeBurst, a client hedges one in readsPerHedge reads, and one more in each hedgeRefillInterval.
	// If all replicas are slow, as in an overload, hedging therefore adds a tenth to their load and does not triple it.
	readsPerHedge       = 10
	maxHedgeBurst       = 64
	hedgeRefillInterval = 100 * time.Millisecond
)

func computeHedgeDelay(readLatency, roundTripTime time.Duration) time.Duration {
	return min(max(hedgeFactor*max(readLatency, roundTripTime), minHedgeDelay), maxHedgeDelay+2*roundTripTime)
}

// hedgeBudget is safe for concurrent use. The zero value allows a full burst.
type hedgeBudget struct {
	mutex sync.Mutex
	// debt is the number of hedges that reads and time have not yet paid for.
	debt       float64
	refilledAt time.Time
}

func (b *hedgeBudget) recordRead() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-1.0/readsPerHedge, 0)
}

// tryHedge reports whether the budget allows one more hedge, and then counts it.
func (b *hedgeBudget) tryHedge() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.debt, b.refilledAt = max(b.debt-float64(now.Sub(b.refilledAt))/float64(hedgeRefillInterval), 0), now
	if b.debt+1 > maxHedgeBurst {
		return false
	}
	b.debt++
	return true
}
