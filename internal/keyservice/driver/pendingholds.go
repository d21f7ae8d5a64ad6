package driver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// pendingHoldGracePeriod lets an available partition confirm a hold, because a restriction ends the user's transfers.
const pendingHoldGracePeriod = time.Second

// holdRestriction says that a gateway at feedPosition restricts each user whose hold has been pending since holdPosition or earlier.
type holdRestriction struct{ holdPosition, feedPosition uint64 }

// enforceListedHolds is enforceHolds for the pending holds in page.
func (t *Term) enforceListedHolds(ctx context.Context, page keyapi.SchedulePage) error {
	var subjects []wire.Subject
	for index := range page.Schedules {
		if listed := &page.Schedules[index]; listed.IsHoldPending {
			subject, err := parseCursor(listed.Subject)
			if err != nil {
				return err
			}
			subjects = append(subjects, subject)
		}
	}
	return t.enforceHolds(ctx, subjects)
}

// enforceHolds must precede a reply that shows the holds of subjects. It returns nil once each is in its
// partition, or every gateway refuses its user, so that no later request destroys a version.
func (t *Term) enforceHolds(ctx context.Context, subjects []wire.Subject) (err error) {
	var position uint64
	restriction := t.holdRestriction.Load()
	isCovered := t.pollUntil(ctx, pendingHoldGracePeriod, func() bool {
		position = 0
		subjects = slices.DeleteFunc(subjects, func(subject wire.Subject) bool {
			record, readErr := t.State.GetActiveSchedule(subject)
			if err = cmp.Or(err, readErr); record.IsHoldPending() {
				position = max(position, record.Hold.UnconfirmedPosition)
			}
			return !record.IsHoldPending()
		})
		return len(subjects) == 0 || (restriction != nil && position <= restriction.holdPosition)
	})
	if err == nil && !isCovered {
		restriction, err = t.restrictPendingHolds(ctx, position)
	}
	if err != nil || len(subjects) == 0 {
		return err
	}
	return t.waitForGateways(ctx, leases.Target{Position: restriction.feedPosition})
}

// restrictPendingHolds covers all users, so that later replies need no command.
func (t *Term) restrictPendingHolds(ctx context.Context, maxPosition uint64) (*holdRestriction, error) {
	for after := (wire.Subject{}); ; {
		listed, err := t.State.ListUnconfirmedHolds(after, keyapi.MaxBatchUserCount)
		if err != nil {
			return nil, err
		}
		if len(listed) == 0 {
			view := t.State.View()
			restriction := &holdRestriction{holdPosition: maxPosition, feedPosition: view.GetFeedPosition(view.RevocationCount)}
			t.holdRestriction.Store(restriction)
			return restriction, nil
		}
		command := &state.RestrictUsers{}
		for _, record := range listed {
			if after = record.Subject; record.IsHoldPending() && record.Hold.UnconfirmedPosition <= maxPosition {
				command.Users = append(command.Users, record.Hold.StorageID)
			}
		}
		if len(command.Users) > 0 {
			if _, err := t.Propose(ctx, command); err != nil {
				return nil, err
			}
		}
	}
}
