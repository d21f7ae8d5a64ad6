package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const holdRetryInterval = time.Second

// ChangeHolds answers keyclient.Client.ChangeHolds.
func (t *Term) ChangeHolds(ctx context.Context, request keyapi.HoldChange) (page keyapi.SchedulePage, err error) {
	if err := validateChange(request.UsersChange); err != nil {
		return page, err
	}
	// Below that version a user has one hold for all cases. The gateway may be older, or know a higher version first.
	if err := t.State.View().Version.Require(wire.ClusterVersion5, "a hold or release with a reference"); err != nil && request.Reference != "" {
		return page, err
	}
	change, storageIDs, err := t.buildChange(request.UsersChange, t.Unlocked.DeriveSubjects(request.Users))
	if err != nil {
		return page, err
	}
	value, err := t.ProposeOnce(ctx, &state.ChangeHolds{ScheduleChange: change, IsHeld: request.IsHeld, ReleasesAll: request.ReleasesAll})
	if err != nil {
		return page, err
	}
	// Partitions also hear of what changed nothing, because a recovery may have lost an
	// unacknowledged hold that they have. They do not hear of a repetition that a later change has overtaken.
	outcome, update := value.(state.ScheduleOutcome), holdUpdate{isHeld: request.IsHeld, hasNewHolds: request.IsHeld}
	for index, record := range outcome.Records {
		if !record.IsStarted && record.IsHeld() == request.IsHeld && storageIDs[index] != (wire.StorageID{}) {
			update.addUser(record.Subject, storageIDs[index])
		}
	}
	// A release frees retained versions, so it must first be safe from a recovery.
	if !request.IsHeld {
		err = t.WaitUntilArchived(ctx)
	}
	if err == nil {
		err = t.updatePartitions(ctx, update, outcome.Position)
	}
	if err == nil && request.IsHeld {
		err = t.WaitUntilArchived(ctx)
	}
	if err != nil {
		return page, qualifyFailure(err, outcome)
	}
	if page, err = t.describeOutcome(change, outcome, true); err != nil || !request.IsHeld {
		return page, cmp.Or(err, t.enforceListedHolds(ctx, page))
	}
	for index := range page.Schedules {
		page.Schedules[index].IsHoldPending = false // The partitions have confirmed the holds since the command.
	}
	return page, nil
}

// holdUpdate lists users whose partitions must learn whether they are held.
type holdUpdate struct {
	isHeld bool
	// hasNewHolds means that gateways may not have been told to restrict the users.
	hasNewHolds bool
	subjects    []wire.Subject
	storageIDs  []wire.StorageID
}

func (u *holdUpdate) addUser(subject wire.Subject, storageID wire.StorageID) {
	u.subjects, u.storageIDs = append(u.subjects, subject), append(u.storageIDs, storageID)
}

// updatePartitions commits update, which holds at position, and records where that succeeded.
func (t *Term) updatePartitions(ctx context.Context, update holdUpdate, position uint64) (err error) {
	if len(update.subjects) == 0 {
		return nil
	}
	confirmation := &state.ConfirmHolds{Position: position}
	recordsReleases := !update.isHeld && t.State.View().Version >= wire.ClusterVersion6
	var unconfirmed []wire.StorageID
	for index, failure := range t.setHolds(ctx, update.storageIDs, update.isHeld, position) {
		if failure == nil {
			if confirmation.Subjects = append(confirmation.Subjects, update.subjects[index]); recordsReleases {
				confirmation.Releases = append(confirmation.Releases, t.replica.Network.GetSeenPosition(update.storageIDs[index]))
			}
		} else if unconfirmed = append(unconfirmed, update.storageIDs[index]); err == nil {
			err = fmt.Errorf("the change of a hold is pending, because a partition is %w: %v", wire.ErrUnavailable, failure) //nolint:errorlint // Only the class above may match.
		}
	}
	if len(unconfirmed) > 0 && update.hasNewHolds {
		// Otherwise a deletion that waits for the partition would commit before the hold.
		_, restrictionErr := t.Propose(ctx, &state.RestrictUsers{Users: unconfirmed})
		err = errors.Join(err, restrictionErr)
	}
	if len(confirmation.Subjects) == 0 {
		return err
	}
	_, proposalErr := t.Propose(ctx, confirmation)
	return cmp.Or(err, proposalErr)
}

// confirmHolds tells partitions of the holds and releases that they may have missed. It
// leaves changes after maxPosition to the calls that made them. Its calls must not overlap.
func (t *Term) confirmHolds(ctx context.Context, maxPosition uint64) (err error) {
	defer func() { t.retriedHoldPosition = maxPosition }()
	for after := (wire.Subject{}); t.State.View().Schedules.UnconfirmedHoldCount > 0; {
		// Each record that is used below was last changed before view, so it holds at its position.
		view := t.State.View()
		listed, listErr := t.State.ListUnconfirmedHolds(after, keyapi.MaxBatchUserCount)
		if listErr != nil || len(listed) == 0 {
			return cmp.Or(err, listErr)
		}
		archivedPosition := view.GetPosition() - view.Mark.Sequence + min(t.GetArchivedSequence(), view.Mark.Sequence)
		holds, releases := holdUpdate{isHeld: true}, holdUpdate{}
		for _, record := range listed {
			switch after = record.Subject; {
			case !record.HasUnconfirmedHold() || record.Hold.UnconfirmedPosition > min(maxPosition, view.GetPosition()):
			case record.IsHeld():
				holds.addUser(record.Subject, record.Hold.StorageID)
				holds.hasNewHolds = holds.hasNewHolds || record.Hold.UnconfirmedPosition > t.retriedHoldPosition
			case record.Hold.UnconfirmedPosition <= archivedPosition:
				releases.addUser(record.Subject, record.Hold.StorageID)
			}
		}
		err = cmp.Or(err, t.updatePartitions(ctx, holds, view.GetPosition()), t.updatePartitions(ctx, releases, view.GetPosition()))
	}
	return err
}

func (t *Term) setHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error {
	failures := t.replica.Network.SetHolds(ctx, users, isHeld, sequence)
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		t.UnreachableUser.Store(new(users[index]))
	}
	return failures
}

// runHoldRetries completes the changes of holds that did not reach their partitions.
func (t *Term) runHoldRetries() {
	for position := t.State.View().GetPosition(); t.replica.Wait(t.Context, holdRetryInterval); position = t.State.View().GetPosition() {
		t.reportProblem("pass holds to partitions", t.confirmHolds(t.Context, position))
	}
}
