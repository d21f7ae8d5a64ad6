package protocol

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// manualClock implements Clock.
type manualClock struct{ now time.Duration }

func (c *manualClock) GetMonotonicTime() time.Duration { return c.now }

func (c *manualClock) GetWallTime() time.Time { return time.Unix(1, 0).Add(c.now) }

func TestLeaderLeaseNeedsAMajorityAndCountsFromTheQuery(t *testing.T) {
	clock, voters := &manualClock{}, []wire.ReplicaID{1, 2, 3}
	lease := newLeaderLease(clock)
	requireValidity := func(situation string, expected bool) {
		t.Helper()
		if actual := lease.IsValid(voters); actual != expected {
			t.Fatalf("IsValid = %t %s, expected %t", actual, situation, expected)
		}
	}
	recordConfirmation := lease.StartRenewal()
	if lease.StartRenewal() != nil {
		t.Fatal("a second renewal started before leaderLeaseRenewalInterval")
	}
	recordConfirmation(1)
	recordConfirmation(1)
	recordConfirmation(4)
	requireValidity("after confirmations of one voter and one learner", false)
	clock.now = LeaderLeaseDuration - 1
	recordConfirmation(2)
	requireValidity("after confirmations of two voters", true)
	clock.now++
	requireValidity("at LeaderLeaseDuration after the query", false)
}

func TestPredecessorDelayCoversASlowerClock(t *testing.T) {
	clock := &manualClock{now: time.Hour}
	lease := newLeaderLease(clock)
	if clock.now += LeaderLeaseDuration * 104 / 100; lease.GetPredecessorDelay() == 0 {
		t.Fatal("predecessor delay = 0 while the lease of a clock that is 4% slower lasts")
	}
	if clock.now += LeaderLeaseDuration; lease.GetPredecessorDelay() != 0 {
		t.Fatalf("predecessor delay = %s after two leases, expected 0", lease.GetPredecessorDelay())
	}
}
