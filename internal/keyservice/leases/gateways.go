package leases

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
)

const (
	// maxFeedPageCount bounds the revocations of one reply.
	maxFeedPageCount = 1 << 15
	// maxFeedLagCount is the lag at which a gateway wipes its cache and skips ahead.
	maxFeedLagCount = 1 << 20
)

// GetExpiry returns how long after a renewal the leader considers every lease over.
func GetExpiry(view *state.View) time.Duration {
	return keyapi.AddClockMargin(view.LeasePolicy.GetBound())
}

// Target is a committed point in the revocation feed and in the changes of access keys.
type Target struct{ Position, AccessKeyVersion uint64 }

type leaseProgress struct {
	// renewedAt starts at the time when this leader first saw the lease, which is
	// after every renewal that an earlier leader granted was sent.
	renewedAt time.Duration
	// grantExpiry is GetExpiry at the last grant, whose view may be newer than that of CollectLeases.
	grantExpiry time.Duration
	confirmed   Target
	isExpired   bool
}

// Table is what one leader knows about the registered gateways. It is safe
// for concurrent use.
type Table struct {
	clock  timing.Clock
	mutex  sync.Mutex
	leases map[state.LeaseID]*leaseProgress
	// awaitedSince holds the time of the first IsApplied call for each recent target.
	awaitedSince map[Target]time.Duration
	// policySince is when this leader first saw policySequence in the state.LeasePolicy.
	policySequence uint64
	policySince    time.Duration
}

// NewTable returns the table of a leader that has just been elected.
func NewTable(clock timing.Clock) *Table {
	return &Table{clock: clock, leases: map[state.LeaseID]*leaseProgress{}, awaitedSince: map[Target]time.Duration{}}
}

func (t *Table) getProgress(id state.LeaseID) *leaseProgress {
	if t.leases[id] == nil {
		t.leases[id] = &leaseProgress{renewedAt: t.clock.GetMonotonicTime()}
	}
	return t.leases[id]
}

// RenewLease records a request that arrived before the leader confirmed its
// leadership and read view. It fails with wire.ErrNotFound if the holder must be
// registered first.
func (t *Table) RenewLease(view *state.View, holder state.LeaseHolder, request keyapi.LeaseRequest) error {
	if end := view.GetFeedPosition(view.RevocationCount); uint64(request.Confirmed) > end {
		return fmt.Errorf("gateway confirmed position %d, but the revocation feed ends at %d: %w", request.Confirmed, end, wire.ErrStale)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress, err := t.findProgress(view, holder)
	if err != nil {
		return err
	}
	progress.renewedAt = t.clock.GetMonotonicTime()
	progress.confirmed.Position = max(progress.confirmed.Position, uint64(request.Confirmed))
	progress.confirmed.AccessKeyVersion = request.AccessKeyVersion
	return nil
}

func (t *Table) findProgress(view *state.View, holder state.LeaseHolder) (*leaseProgress, error) {
	id, found := view.FindLease(holder)
	if !found {
		return nil, fmt.Errorf("lease of gateway %s: %w", holder.Node, wire.ErrNotFound)
	}
	progress := t.getProgress(id)
	if progress.isExpired {
		return nil, fmt.Errorf("lease of gateway %s is being dropped: %w", holder.Node, wire.ErrUnavailable)
	}
	return progress, nil
}

// RecordGrant must precede a reply that was built from view. It fails if the lease has been dropped since
// RenewLease, because a duration that was raised meanwhile would revive it at the gateway.
func (t *Table) RecordGrant(view *state.View, holder state.LeaseHolder) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress, err := t.findProgress(view, holder)
	if err == nil {
		progress.grantExpiry = GetExpiry(view)
	}
	return err
}

// CollectLeases returns the feed position that every unexpired lease has confirmed, and the
// commands that drop the expired leases and lower the bound after a decrease.
func (t *Table) CollectLeases(view *state.View) (confirmed uint64, commands []state.Command) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	confirmed = math.MaxUint64
	now, expiry := t.clock.GetMonotonicTime(), GetExpiry(view)
	var expired []state.LeaseID
	for _, lease := range view.Leases {
		progress := t.getProgress(lease.ID)
		if now-progress.renewedAt > max(expiry, progress.grantExpiry) {
			progress.isExpired, expired = true, append(expired, lease.ID)
		} else {
			confirmed = min(confirmed, progress.confirmed.Position)
		}
	}
	if len(expired) > 0 {
		commands = append(commands, &state.DropLeases{IDs: expired})
	}
	if t.hasOutlastedBound(view, now) {
		commands = append(commands, &state.LowerLeaseBound{Sequence: view.LeasePolicy.Sequence})
	}
	maps.DeleteFunc(t.leases, func(_ state.LeaseID, progress *leaseProgress) bool {
		return now-progress.renewedAt > 2*max(expiry, progress.grantExpiry)
	})
	maps.DeleteFunc(t.awaitedSince, func(_ Target, since time.Duration) bool { return now-since > 2*expiry })
	return confirmed, commands
}

// hasOutlastedBound reports whether view has a bound above its duration, and every lease that needed it has ended.
func (t *Table) hasOutlastedBound(view *state.View, now time.Duration) bool {
	policy := view.LeasePolicy
	if policy.Sequence != t.policySequence {
		t.policySequence, t.policySince = policy.Sequence, now
	}
	return policy.GetBound() > policy.GetDuration() && now-t.policySince > GetExpiry(view)
}

// IsConfirmed reports whether every registered gateway has confirmed target.
func (t *Table) IsConfirmed(view *state.View, target Target) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(view.Leases, func(lease state.Lease) bool {
		confirmed := t.getProgress(lease.ID).confirmed
		return confirmed.Position < target.Position || confirmed.AccessKeyVersion < target.AccessKeyVersion
	})
}

// IsApplied reports whether every gateway that can still serve requests has applied target. A gateway
// that never confirms it has applied it or lost its lease after GetExpiry, because each later grant carries it.
func (t *Table) IsApplied(view *state.View, target Target) bool {
	if t.IsConfirmed(view, target) {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.GetMonotonicTime()
	if _, isAwaited := t.awaitedSince[target]; !isAwaited {
		t.awaitedSince[target] = now
	}
	return now-t.awaitedSince[target] > GetExpiry(view)
}

// getFeedOffset returns the number of revocations up to position, or false if
// position is not one of this incarnation.
func getFeedOffset(view *state.View, position keyapi.FeedPosition) (uint64, bool) {
	if uint64(position) < view.GetFeedPosition(0) || uint64(position) > view.GetFeedPosition(view.RevocationCount) {
		return 0, false
	}
	return uint64(position) - view.GetFeedPosition(0), true
}

// readFeedPage returns one page of the feed of view after its first offset entries.
func readFeedPage(current *state.State, view *state.View, offset uint64) (page keyapi.LeaseReply, err error) {
	entryCount := min(view.RevocationCount-offset, maxFeedPageCount)
	page.Revoked, page.Restricted, err = current.ListRevocations(offset, int(entryCount))
	page.Position = keyapi.FeedPosition(view.GetFeedPosition(offset + uint64(len(page.Revoked)+len(page.Restricted))))
	return page, err
}

// ReadFeed returns the next erased users of view after a position, and none only at the
// end of the feed. A position of another incarnation restarts the feed.
func ReadFeed(current *state.State, view *state.View, after keyapi.FeedPosition) (keyapi.ErasedPage, error) {
	for {
		offset, _ := getFeedOffset(view, after)
		page, err := readFeedPage(current, view, offset)
		if err != nil || len(page.Revoked) > 0 || len(page.Restricted) == 0 {
			return keyapi.ErasedPage{StorageIDs: page.Revoked, Next: page.Position}, err
		}
		after = page.Position
	}
}

// HasUpdate reports whether view holds anything that the sender of request lacks.
func HasUpdate(view *state.View, request keyapi.LeaseRequest) bool {
	return uint64(request.Confirmed) != view.GetFeedPosition(view.RevocationCount) || request.AccessKeyVersion != view.AccessKeyVersion
}

// BuildReply answers a request that RenewLease has accepted, except for the access keys.
func BuildReply(current *state.State, view *state.View, request keyapi.LeaseRequest) (reply keyapi.LeaseReply, err error) {
	end := keyapi.FeedPosition(view.GetFeedPosition(view.RevocationCount))
	reply = keyapi.LeaseReply{Reset: true, Position: end, AccessKeyVersion: view.AccessKeyVersion, Duration: view.LeasePolicy.GetDuration()}
	if offset, isValid := getFeedOffset(view, request.Confirmed); isValid && view.RevocationCount-offset <= maxFeedLagCount {
		page, err := readFeedPage(current, view, offset)
		if err != nil {
			return reply, err
		}
		reply.Reset, reply.Revoked, reply.Restricted, reply.Position = false, page.Revoked, page.Restricted, page.Position
	}
	reply.Granted = reply.Position == end
	return reply, nil
}
