package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// leaseMarkTimeout ends one attempt of a client that waits for the seal stores to record a longer lease.
const leaseMarkTimeout = 3 * time.Second

// prepareLeaseDuration returns the duration of seconds once leases of that length may be granted.
func (t *Term) prepareLeaseDuration(ctx context.Context, seconds int64) (time.Duration, error) {
	minSeconds, maxSeconds := int64(keyapi.DefaultLeaseDuration.Seconds()), int64(keyapi.MaxLeaseDuration.Seconds())
	if seconds < minSeconds || seconds > maxSeconds {
		return 0, fmt.Errorf("gateway lease of %d s is not between %d and %d s: %w", seconds, minSeconds, maxSeconds, wire.ErrInvalid)
	}
	if err := t.State.View().Version.Require(wire.ClusterVersion5, "a change of the gateway lease"); err != nil {
		return 0, err
	}
	duration := time.Duration(seconds) * time.Second
	minutes := state.GetPeakMinutes(duration)
	// A peak that the state has lost must be restored first, because the one below would hide it.
	if _, isKnown := t.getLeaseView(); !isKnown {
		return 0, fmt.Errorf("the gateway lease is %w until a majority of the key nodes has reported", wire.ErrUnavailable)
	}
	if minutes > t.State.View().LeasePolicy.PeakMinutes {
		if _, err := t.Propose(ctx, &state.RaiseLeasePeak{Minutes: minutes}); err != nil {
			return 0, err
		}
	}
	isMarked := func() bool { return t.Members.GetLeaseMarks(t.State.View()).Majority >= minutes }
	if !t.pollUntil(ctx, leaseMarkTimeout, isMarked) {
		return 0, fmt.Errorf("a gateway lease of %s is %w until a majority of the seal stores has recorded it", duration, wire.ErrUnavailable)
	}
	return duration, nil
}

// getLeaseView returns the current view, and whether that is known to bound every lease. It is not
// until a majority of the seal stores has shown that the state has lost no increase of the duration.
func (t *Term) getLeaseView() (view *state.View, isKnown bool) {
	marks := t.Members.GetLeaseMarks(t.State.View())
	view = t.State.View()
	return view, marks.HasMajority && marks.Max <= view.LeasePolicy.PeakMinutes
}

// restoreLeasePeak copies to the state a peak that only the seal stores have.
func (t *Term) restoreLeasePeak() {
	view := t.State.View()
	if minutes := t.Members.GetLeaseMarks(view).Max; minutes > view.LeasePolicy.PeakMinutes {
		_, err := t.Propose(t.Context, &state.RaiseLeasePeak{Minutes: minutes, IsFromSealStore: true})
		t.reportProblem("restore the bound on gateway leases", err)
	}
}
