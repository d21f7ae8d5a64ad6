package keyservice

import (
	"slices"
	"sync"
)

// pendingCreations counts, by user ID, the creations that are queued or wait for the key archive.
// The zero value is empty. It is safe for concurrent use.
type pendingCreations struct {
	mutex  sync.RWMutex
	counts map[string]int
}

// adjustCounts adds delta to the count of each of userIDs.
func (p *pendingCreations) adjustCounts(userIDs []string, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts == nil {
		p.counts = map[string]int{}
	}
	for _, userID := range userIDs {
		if p.counts[userID] += delta; p.counts[userID] == 0 {
			delete(p.counts, userID)
		}
	}
}

func (p *pendingCreations) containsAny(userIDs []string) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.ContainsFunc(userIDs, func(userID string) bool { return p.counts[userID] > 0 })
}
