package leases

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/timing/timingtest"
)

func TestLeaderLeaseNeedsAMajorityAndCountsFromTheQuery(t *testing.T) {
	clock, voters := &timingtest.Clock{}, []wire.ReplicaID{1, 2, 3}
	lease := NewLeaderLease(clock)
	requireValidity := func(situation string, expected bool) {
		t.Helper()
		if actual := lease.IsValid(voters); actual != expected {
			t.Fatalf("IsValid = %t %s, expected %t", actual, situation, expected)
		}
	}
	recordConfirmation := lease.StartRenewal()
	if lease.StartRenewal() != nil {
		t.Fatal("a second renewal started before LeaderRenewalInterval")
	}
	recordConfirmation(1)
	recordConfirmation(1)
	recordConfirmation(4)
	requireValidity("after confirmations of one voter and one learner", false)
	clock.Now = LeaderLeaseDuration - 1
	recordConfirmation(2)
	requireValidity("after confirmations of two voters", true)
	clock.Now++
	requireValidity("at LeaderLeaseDuration after the query", false)
}

func TestPredecessorDelayCoversASlowerClock(t *testing.T) {
	clock := &timingtest.Clock{Now: time.Hour}
	lease := NewLeaderLease(clock)
	if clock.Now += LeaderLeaseDuration * 104 / 100; lease.GetPredecessorDelay() == 0 {
		t.Fatal("predecessor delay = 0 while the lease of a clock that is 4% slower lasts")
	}
	if clock.Now += LeaderLeaseDuration; lease.GetPredecessorDelay() != 0 {
		t.Fatalf("predecessor delay = %s after two leases, expected 0", lease.GetPredecessorDelay())
	}
}
