package keycache

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An empty cache counts as unable to serve for failureHoldDuration once the lookups of minFailedUserCount users
	// have failed without a success between them. Requests then have to show whether that has changed.
	minFailedUserCount  = 32
	failureHoldDuration = 10 * time.Second
)

// lookupFailures describes the lookups since the latest one that returned a key.
type lookupFailures struct {
	// hasFailures spares the mutex while lookups succeed.
	hasFailures atomic.Bool
	mutex       sync.Mutex
	userHashes  map[uint64]bool
	// heldUntil is a reading of Config.ReadClock.
	heldUntil time.Duration
}

// CanServeUsers is false while the cache is empty and the key service withholds or fails all lookups.
// The gateways that took its users while it had no lease still have their keys.
func (c *Cache) CanServeUsers() bool {
	if !c.failures.hasFailures.Load() {
		return true
	}
	c.failures.mutex.Lock()
	defer c.failures.mutex.Unlock()
	return c.config.ReadClock() >= c.failures.heldUntil
}

func (c *Cache) recordLookupFailure(user hashedUserID) {
	f := &c.failures
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasFailures.Store(true); f.userHashes == nil {
		f.userHashes = map[uint64]bool{}
	}
	if f.userHashes[user.hash] = true; len(f.userHashes) < minFailedUserCount {
		return
	}
	if clear(f.userHashes); c.GetStatistics().KeyCount == 0 {
		f.heldUntil = c.config.ReadClock() + failureHoldDuration
	}
}

func (c *Cache) recordLookupSuccess() {
	if f := &c.failures; f.hasFailures.Load() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.hasFailures.Store(false)
		f.userHashes, f.heldUntil = nil, 0
	}
}
