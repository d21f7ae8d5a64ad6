package leases

import (
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
)

const (
	// LeaderLeaseDuration is how long a leader may release keys after it asked a
	// majority of the voters, each of which then confirmed the leader's term.
	LeaderLeaseDuration = 400 * time.Millisecond
	// leaderLeaseExpiry is when a new leader considers its predecessors' leases
	// over. The margin allows for clock rates that differ by 5%.
	leaderLeaseExpiry = LeaderLeaseDuration + LeaderLeaseDuration/20
	// LeaderRenewalInterval spaces the renewals while lookups arrive.
	LeaderRenewalInterval = 50 * time.Millisecond
)

// LeaderLease lets one leader release keys without a round trip to its followers.
// A voter that confirmed the term had not yet voted for a successor, so the lease
// ends within LeaderLeaseDuration of any later election.
//
// The lease only makes lookups fail as soon as an erasure is acknowledged. Receipts
// do not depend on it: a key from a stale leader carries a stale feed position, from
// which the gateway checks the revocations. It is safe for concurrent use.
type LeaderLease struct {
	clock     timing.Clock
	electedAt time.Duration

	mutex         sync.Mutex
	nextRenewalAt time.Duration
	// expiries holds when each voter's latest confirmation stops counting.
	expiries map[wire.ReplicaID]time.Duration
}

// NewLeaderLease returns the lease of a leader that has just been elected.
func NewLeaderLease(clock timing.Clock) *LeaderLease {
	return &LeaderLease{clock: clock, electedAt: clock.GetMonotonicTime(), expiries: map[wire.ReplicaID]time.Duration{}}
}

// StartRenewal returns nil unless a renewal is due. Otherwise the caller asks each
// voter for its term, and passes those in the leader's term to recordConfirmation.
func (l *LeaderLease) StartRenewal() (recordConfirmation func(voter wire.ReplicaID)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	startedAt := l.clock.GetMonotonicTime()
	if startedAt < l.nextRenewalAt {
		return nil
	}
	l.nextRenewalAt = startedAt + LeaderRenewalInterval
	return func(voter wire.ReplicaID) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.expiries[voter] = max(l.expiries[voter], startedAt+LeaderLeaseDuration)
	}
}

// IsValid reports whether a majority of voters has an unexpired confirmation.
func (l *LeaderLease) IsValid(voters []wire.ReplicaID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.clock.GetMonotonicTime()
	confirmed := slices.DeleteFunc(slices.Clone(voters), func(voter wire.ReplicaID) bool { return l.expiries[voter] <= now })
	return len(confirmed) > len(voters)/2
}

// GetPredecessorDelay returns how much longer the lease of an earlier leader may
// last. Until then this leader must neither acknowledge nor advance an erasure.
func (l *LeaderLease) GetPredecessorDelay() time.Duration {
	return max(l.electedAt+leaderLeaseExpiry-l.clock.GetMonotonicTime(), 0)
}
