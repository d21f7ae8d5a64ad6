package admission

import (
	"hash/maphash"
	"sync/atomic"
)

var ownerSeed = maphash.MakeSeed()

// OwnerTable holds the admitted cost of each owner. Owners whose hashes collide share
// a counter, which matters only if one of them has very many requests.
type OwnerTable [1 << 16]atomic.Int32

// GetCounter returns the counter of owner.
func (t *OwnerTable) GetCounter(owner string) *atomic.Int32 {
	return &t[maphash.String(ownerSeed, owner)%uint64(len(t))]
}

// Limiter bounds a number of concurrent requests. It admits an owner only while that owner holds fewer than remain free.
type Limiter struct {
	limit         int64
	admittedCount atomic.Int64
}

// NewLimiter returns a Limiter for limit requests.
func NewLimiter(limit int64) *Limiter { return &Limiter{limit: limit} }

// Permit is the admission of one request by a Limiter.
type Permit struct {
	limiter    *Limiter
	ownerCount *atomic.Int32
}

// TryAdmit returns a permit, which the caller must release, unless the request is refused.
// ownerCount is a counter of an OwnerTable, or nil for a request without an owner.
func (l *Limiter) TryAdmit(ownerCount *atomic.Int32) (permit Permit, isAdmitted bool) {
	permit = Permit{limiter: l, ownerCount: ownerCount}
	usedCount := l.admittedCount.Add(1)
	if ownerCount != nil {
		usedCount += int64(ownerCount.Add(1)) - 1
	}
	if usedCount > l.limit {
		permit.Release()
		return Permit{}, false
	}
	return permit, true
}

// GetAdmittedCount returns the number of permits that have not been released.
func (l *Limiter) GetAdmittedCount() int64 { return l.admittedCount.Load() }

// Release returns the Limiter that issued the permit. It returns nil for a zero or released Permit.
func (p *Permit) Release() *Limiter {
	limiter := p.limiter
	if limiter != nil {
		limiter.admittedCount.Add(-1)
	}
	if p.ownerCount != nil {
		p.ownerCount.Add(-1)
	}
	*p = Permit{}
	return limiter
}
