// Package leases holds the leader's side of the gateways' leases and their revocation
// feed, and the lease under which the leader itself releases keys.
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
	// Expiry is when the leader considers a lease over. The margin allows
	// for clock rates that differ by 5%.
	Expiry = keyapi.LeaseDuration + keyapi.LeaseDuration/20
	// maxFeedPageCount bounds the revocations of one reply.
	maxFeedPageCount = 1 << 15
	// maxFeedLagCount is the lag at which a gateway wipes its cache and skips ahead.
	maxFeedLagCount = 1 << 20
)

type leaseProgress struct {
	// renewedAt starts at the time when this leader first saw the lease, which is
	// after every renewal that an earlier leader granted was sent.
	renewedAt        time.Duration
	confirmed        uint64
	accessKeyVersion uint64
	isExpired        bool
}

// Table is what one leader knows about the registered gateways. It is safe
// for concurrent use.
type Table struct {
	clock  timing.Clock
	mutex  sync.Mutex
	leases map[state.LeaseID]*leaseProgress
	// awaitedSince holds the time of the first IsFeedApplied call for each recent position.
	awaitedSince map[uint64]time.Duration
}

// NewTable returns the table of a leader that has just been elected.
func NewTable(clock timing.Clock) *Table {
	return &Table{clock: clock, leases: map[state.LeaseID]*leaseProgress{}, awaitedSince: map[uint64]time.Duration{}}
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
	id, found := view.FindLease(holder)
	if !found {
		return fmt.Errorf("lease of gateway %s: %w", holder.Node, wire.ErrNotFound)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.getProgress(id)
	if progress.isExpired {
		return fmt.Errorf("lease of gateway %s is being dropped: %w", holder.Node, wire.ErrUnavailable)
	}
	progress.renewedAt = t.clock.GetMonotonicTime()
	progress.confirmed = max(progress.confirmed, uint64(request.Confirmed))
	progress.accessKeyVersion = request.AccessKeyVersion
	return nil
}

// CollectLeases returns the feed position that every unexpired lease has
// confirmed, and the leases that must be dropped.
func (t *Table) CollectLeases(view *state.View) (confirmed uint64, expired []state.LeaseID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	confirmed = math.MaxUint64
	now := t.clock.GetMonotonicTime()
	for id, progress := range t.leases {
		if now-progress.renewedAt > 2*Expiry {
			delete(t.leases, id)
		}
	}
	maps.DeleteFunc(t.awaitedSince, func(_ uint64, since time.Duration) bool { return now-since > 2*Expiry })
	for _, lease := range view.Leases {
		progress := t.getProgress(lease.ID)
		if progress.isExpired = now-progress.renewedAt > Expiry; progress.isExpired {
			expired = append(expired, lease.ID)
		} else {
			confirmed = min(confirmed, progress.confirmed)
		}
	}
	return confirmed, expired
}

// IsFeedApplied reports whether every gateway that can still serve requests has applied the
// feed up to position, which must be committed. A gateway that never confirms position has
// applied it or lost its lease after Expiry, because each later grant carries it.
func (t *Table) IsFeedApplied(view *state.View, position uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.ContainsFunc(view.Leases, func(lease state.Lease) bool { return t.getProgress(lease.ID).confirmed < position }) {
		return true
	}
	now := t.clock.GetMonotonicTime()
	if _, isAwaited := t.awaitedSince[position]; !isAwaited {
		t.awaitedSince[position] = now
	}
	return now-t.awaitedSince[position] > Expiry
}

// HasAccessKeyVersion reports whether every registered gateway has confirmed version.
func (t *Table) HasAccessKeyVersion(view *state.View, version uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lease := range view.Leases {
		if t.getProgress(lease.ID).accessKeyVersion < version {
			return false
		}
	}
	return true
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
	reply = keyapi.LeaseReply{Reset: true, Position: end, AccessKeyVersion: view.AccessKeyVersion}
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
