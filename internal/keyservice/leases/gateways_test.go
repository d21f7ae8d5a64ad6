package leases

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing/timingtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func newLeasedView(revocationCount uint64) *state.View {
	return &state.View{
		Progress: state.Progress{RevocationCount: revocationCount},
		Control:  &state.Control{Incarnation: 1, Leases: []state.Lease{{ID: 1}}},
	}
}

func TestLeaseHoldsRevocationsBackUntilItIsConfirmedOrDropped(t *testing.T) {
	clock, view := &timingtest.Clock{Now: time.Hour}, newLeasedView(5)
	table := NewTable(clock)
	renewLease := func(revocationCount uint64) error {
		return table.RenewLease(view, state.LeaseHolder{}, keyapi.LeaseRequest{Confirmed: keyapi.FeedPosition(view.GetFeedPosition(revocationCount))})
	}
	requireLeases := func(situation string, expectedPosition uint64, expectedExpiredCount int) {
		t.Helper()
		if confirmed, expired := table.CollectLeases(view); confirmed != expectedPosition || len(expired) != expectedExpiredCount {
			t.Fatalf("%s: confirmed = %d with %d expired leases, expected %d with %d", situation, confirmed, len(expired), expectedPosition, expectedExpiredCount)
		}
	}
	requireLeases("after the election", 0, 0)
	testutil.RequireError(t, renewLease(6), wire.ErrStale)
	testutil.RequireError(t, table.RenewLease(view, state.LeaseHolder{Node: 7}, keyapi.LeaseRequest{}), wire.ErrNotFound)
	clock.Now += keyapi.DefaultLeaseDuration
	testutil.RequireNoError(t, renewLease(3))
	clock.Now += keyapi.DefaultLeaseDuration * 104 / 100
	requireLeases("while the lease of a slower clock lasts", view.GetFeedPosition(3), 0)
	clock.Now += keyapi.DefaultLeaseDuration / 2
	requireLeases("after the lease", math.MaxUint64, 1)
	testutil.RequireError(t, renewLease(3), wire.ErrUnavailable)
}

func TestLeaseIsGrantedOnlyWithTheEndOfTheFeed(t *testing.T) {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	command := &state.RequestErasures{Targets: make([]state.ErasureTarget, maxFeedPageCount+1)}
	for index := range command.Targets {
		binary.BigEndian.PutUint32(command.Targets[index].Subject[:], uint32(index))
		command.Targets[index].StorageID[0] = 1
	}
	testutil.RequireNoError(t, testutil.RequireValue(current.Apply(1, state.Encode(command))).Rejection)
	view := newLeasedView(current.View().RevocationCount)
	first := testutil.RequireValue(BuildReply(current, view, keyapi.LeaseRequest{Confirmed: keyapi.FeedPosition(view.GetFeedPosition(0))}))
	second := testutil.RequireValue(BuildReply(current, view, keyapi.LeaseRequest{Confirmed: first.Position}))
	if first.Granted || !second.Granted || len(first.Revoked)+len(second.Revoked) != len(command.Targets) {
		t.Fatalf("granted = %t and %t with %d and %d revocations, expected only the second grant", first.Granted, second.Granted, len(first.Revoked), len(second.Revoked))
	}
	view.Incarnation++
	if !testutil.RequireValue(BuildReply(current, view, keyapi.LeaseRequest{Confirmed: second.Position})).Reset {
		t.Fatal("Reset = false for a position of an earlier incarnation")
	}
}

func TestSuspendedUsersAreNotListedAsErased(t *testing.T) {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	targets := make([]state.ErasureTarget, maxFeedPageCount+1)
	for index := range targets {
		binary.BigEndian.PutUint32(targets[index].Subject[:], uint32(index))
		targets[index].StorageID[0], targets[index].IsDeferred = 1, true
	}
	erasedID := wire.StorageID{2}
	targets[0].StorageID, targets[0].IsDeferred = erasedID, false
	command := &state.RequestErasures{Targets: targets, RequestedAtMillis: 1, Terms: &state.RequestTerms{Suspends: true}}
	for index := range uint64(2) { // The retry must not extend the feed.
		testutil.RequireNoError(t, testutil.RequireValue(current.Apply(index+1, state.Encode(command))).Rejection)
	}
	page := testutil.RequireValue(ReadFeed(current, current.View(), 0))
	if len(page.StorageIDs) != 1 || page.StorageIDs[0] != erasedID || current.View().RevocationCount != uint64(len(targets)) {
		t.Fatalf("%d erased users in a feed of %d entries, expected 1 in %d", len(page.StorageIDs), current.View().RevocationCount, len(targets))
	}
}

func TestFeedCountsAsAppliedOnceAnUnconfirmedLeaseHasEnded(t *testing.T) {
	clock, view := &timingtest.Clock{}, newLeasedView(1)
	table := NewTable(clock)
	for _, clock.Now = range []time.Duration{0, keyapi.DefaultLeaseDuration, GetExpiry(view) + 1} {
		if actual := table.IsApplied(view, Target{Position: view.GetFeedPosition(1)}); actual != (clock.Now > GetExpiry(view)) {
			t.Errorf("IsApplied = %t after %s", actual, clock.Now)
		}
	}
}

func TestDroppedLeaseIsNotRevivedByALongerGrant(t *testing.T) {
	clock, view, raisedView := &timingtest.Clock{}, newLeasedView(0), newLeasedView(0)
	raisedView.LeasePolicy.Duration = time.Hour
	for _, isGrantFirst := range []bool{false, true} {
		table := NewTable(clock)
		testutil.RequireNoError(t, table.RenewLease(view, state.LeaseHolder{}, keyapi.LeaseRequest{}))
		if isGrantFirst {
			testutil.RequireNoError(t, table.RecordGrant(raisedView, state.LeaseHolder{}))
		}
		clock.Now += time.Minute
		_, commands := table.CollectLeases(view)
		if err := table.RecordGrant(raisedView, state.LeaseHolder{}); (len(commands) == 0) != isGrantFirst || (err == nil) != isGrantFirst {
			t.Errorf("isGrantFirst = %t: commands = %v and error = %v, expected either the drop or the grant", isGrantFirst, commands, err)
		}
	}
}

func TestRestoredPeakDiscardsTheExpiredPosition(t *testing.T) {
	var history FeedHistory
	view := newLeasedView(1)
	history.ObserveView(view, 0)
	before := history.ObserveView(view, time.Minute)
	view.LeasePolicy = state.LeasePolicy{Bound: time.Hour, PeakMinutes: 60}
	if after := history.ObserveView(view, 2*time.Minute); before != view.GetFeedPosition(1) || after != 0 {
		t.Errorf("expired position = %d and then %d, expected %d and then 0", before, after, view.GetFeedPosition(1))
	}
}
