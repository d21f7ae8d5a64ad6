package requests

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// buildChange also returns the storage ID of each subject, which is zero without a key.
func (l *Leader) buildChange(request keyapi.UsersChange, subjects []wire.Subject) (state.ScheduleChange, []wire.StorageID, error) {
	change := state.ScheduleChange{Actor: request.Actor, AtMillis: l.getTimestampMillis(), Targets: make([]state.ScheduleTarget, len(subjects))}
	storageIDs := make([]wire.StorageID, len(subjects))
	for _, index := range state.OrderBySubject(subjects) {
		user, err := l.inspectUser(subjects[index], request.Reference)
		if err != nil {
			return change, nil, err
		}
		storageIDs[index] = user.storageID
		change.Targets[index] = state.ScheduleTarget{Subject: subjects[index][:], Reference: user.reference}
		if user.state == keyapi.UserExists {
			change.Targets[index].StorageID = storageIDs[index][:]
		}
	}
	return change, storageIDs, nil
}

// describeOutcome reports the records as the command left them, so that the reply says
// whether the command or the start of an erasure came first.
func (l *Leader) describeOutcome(change state.ScheduleChange, outcome state.ScheduleOutcome) (page keyapi.SchedulePage, err error) {
	if outcome.IsProvisional {
		return page, fmt.Errorf("the change is recorded, but may have come too late; its outcome is %w until every partition has reported "+
			"the erasures that started before the recovery", wire.ErrUnavailable)
	}
	page.Schedules = make([]keyapi.Schedule, len(outcome.Records))
	for index := 0; index < len(outcome.Records) && err == nil; index++ {
		record, target := &outcome.Records[index], &change.Targets[index]
		described := &page.Schedules[index]
		isKept := func(request schedule.Request) bool { return record.FindRequest(request) >= 0 }
		dropped := slices.DeleteFunc(slices.Clone(outcome.PreviousRequests[record.Subject]), isKept)
		if *described, err = l.describeRecord(record.Subject, &record.Record, dropped...); err != nil {
			break
		}
		described.CancelledOtherKeys = slices.ContainsFunc(dropped, func(request schedule.Request) bool { return request.AccessKeyID != change.Actor.AccessKeyID })
		described.IsHoldPending = false // ChangeHolds answers only once the partitions have the change.
		described.Existed, described.ReferenceHash = len(target.StorageID) > 0, hex.EncodeToString(target.Reference.Hash)
		if record.IsStarted {
			_, err = l.applyTombstone(record.Subject, &described.Erasure)
		}
	}
	return page, err
}

// qualifyFailure takes the error of a step after the command, whose text says that the change is in force.
// That does not hold for a user whose erasure started first, or for one whom a cancellation leaves scheduled.
func qualifyFailure(err error, outcome state.ScheduleOutcome) error {
	startedCount, waitingCount := 0, 0
	for _, record := range outcome.Records {
		if record.IsStarted {
			startedCount++
		} else if record.GetStartMillis() != 0 {
			waitingCount++
		}
	}
	switch startedCount {
	case 0:
	case len(outcome.Records):
		return fmt.Errorf("the request came too late and changed nothing, because every erasure had started; "+
			"that cannot be confirmed while the key archive is %w", wire.ErrUnavailable)
	default:
		err = fmt.Errorf("the request came too late for %d users whose erasure had started; for the others %w", startedCount, err)
	}
	if waitingCount > 0 {
		err = fmt.Errorf("%w; the erasure of %d users is still requested, and starts when it is due", err, waitingCount)
	}
	return err
}

// buildSelector returns what cancellation selects among the requests for subject.
func (l *Leader) buildSelector(cancellation keyapi.Cancellation, subject wire.Subject) schedule.RequestSelector {
	selector := schedule.RequestSelector{AccessKeyID: cancellation.RequesterID}
	if reference := cancellation.RequestReference; reference != nil {
		selector.HasReference, selector.ReferenceHash = true, l.hashReference(subject, *reference)
	}
	return selector
}

// CancelErasures answers keyclient.Client.CancelErasures.
func (l *Leader) CancelErasures(ctx context.Context, cancellation keyapi.Cancellation) (page keyapi.SchedulePage, err error) {
	if err := cmp.Or(l.requireVersion("a cancellation"), validateChange(cancellation.UsersChange)); err != nil {
		return page, err
	}
	selectsReference := cancellation.RequestReference != nil
	if err := l.State.View().Version.Require(wire.ClusterVersion5, "a cancellation by reference"); err != nil && selectsReference {
		return page, err
	}
	subjects, cursor := l.Unlocked.DeriveSubjects(cancellation.Users), ""
	if len(subjects) == 0 {
		cursor, err = visitPage(l.State.ListActiveSchedules, cancellation.Cursor, func(listed *state.SubjectSchedule) {
			if slices.ContainsFunc(listed.Requests, l.buildSelector(cancellation, listed.Subject).Matches) {
				subjects = append(subjects, listed.Subject)
			}
		})
		if err != nil {
			return page, err
		}
	}
	change, _, err := l.buildChange(cancellation.UsersChange, subjects)
	if err != nil {
		return page, err
	}
	coversAllUsers := len(cancellation.Users) == 0 && l.State.View().Version >= wire.ClusterVersion4
	for index, subject := range subjects {
		change.Targets[index].SelectedHash = l.buildSelector(cancellation, subject).ReferenceHash
	}
	value, err := l.ProposeOnce(ctx, &state.CancelErasures{
		ScheduleChange: change, RequesterID: cancellation.RequesterID, CoversAllUsers: coversAllUsers, SelectsReference: selectsReference,
	})
	if err != nil {
		return page, err
	}
	outcome := value.(state.ScheduleOutcome)
	if err := l.Host.WaitUntilArchived(ctx); err != nil {
		return page, qualifyFailure(err, outcome)
	}
	if outcome.IsRepeated && len(cancellation.Users) == 0 {
		if len(subjects) > 0 {
			// The first copy has shortened the list, so this page has subjects that it did not reach.
			cursor = cmp.Or(cancellation.Cursor, hex.EncodeToString(make([]byte, len(wire.Subject{}))))
		}
		return keyapi.SchedulePage{Cursor: cursor, IsRepeated: true}, nil
	}
	page, err = l.describeOutcome(change, outcome)
	page.Cursor = cursor
	return page, err
}

// ChangeHolds answers keyclient.Client.ChangeHolds.
func (l *Leader) ChangeHolds(ctx context.Context, request keyapi.HoldChange) (page keyapi.SchedulePage, err error) {
	if err := cmp.Or(l.requireVersion("a hold"), validateChange(request.UsersChange)); err != nil {
		return page, err
	}
	change, storageIDs, err := l.buildChange(request.UsersChange, l.Unlocked.DeriveSubjects(request.Users))
	if err != nil {
		return page, err
	}
	value, err := l.ProposeOnce(ctx, &state.ChangeHolds{ScheduleChange: change, IsHeld: request.IsHeld, ReleasesAll: request.ReleasesAll})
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
		err = l.Host.WaitUntilArchived(ctx)
	}
	if err == nil {
		err = l.updatePartitions(ctx, update, outcome.Position)
	}
	if err == nil && request.IsHeld {
		err = l.Host.WaitUntilArchived(ctx)
	}
	if err != nil {
		return page, qualifyFailure(err, outcome)
	}
	return l.describeOutcome(change, outcome)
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
func (l *Leader) updatePartitions(ctx context.Context, update holdUpdate, position uint64) (err error) {
	if len(update.subjects) == 0 {
		return nil
	}
	confirmation := &state.ConfirmHolds{Position: position}
	var unconfirmed []wire.StorageID
	for index, failure := range l.Host.SetHolds(ctx, update.storageIDs, update.isHeld, position) {
		if failure == nil {
			confirmation.Subjects = append(confirmation.Subjects, update.subjects[index])
		} else if unconfirmed = append(unconfirmed, update.storageIDs[index]); err == nil {
			err = fmt.Errorf("the change of a hold is pending, because a partition is %w: %v", wire.ErrUnavailable, failure) //nolint:errorlint // Only the class above may match.
		}
	}
	if len(unconfirmed) > 0 && update.hasNewHolds && l.State.View().Version >= wire.ClusterVersion4 {
		// Otherwise a deletion that waits for the partition would commit before the hold.
		_, restrictionErr := l.Host.Propose(ctx, &state.RestrictUsers{Users: unconfirmed})
		err = errors.Join(err, restrictionErr)
	}
	if len(confirmation.Subjects) == 0 {
		return err
	}
	_, proposalErr := l.Host.Propose(ctx, confirmation)
	return cmp.Or(err, proposalErr)
}

// ConfirmHolds tells partitions of the holds and releases that they may have missed. It
// leaves changes after maxPosition to the calls that made them. Its calls must not overlap.
func (l *Leader) ConfirmHolds(ctx context.Context, maxPosition uint64) (err error) {
	defer func() { l.retriedHoldPosition = maxPosition }()
	for after := (wire.Subject{}); l.State.View().Schedules.UnconfirmedHoldCount > 0; {
		// Each record that is used below was last changed before view, so it holds at its position.
		view := l.State.View()
		listed, listErr := l.State.ListUnconfirmedHolds(after, keyapi.MaxBatchUserCount)
		if listErr != nil || len(listed) == 0 {
			return cmp.Or(err, listErr)
		}
		archivedPosition := view.GetPosition() - view.Mark.Sequence + min(l.Host.GetArchivedSequence(), view.Mark.Sequence)
		holds, releases := holdUpdate{isHeld: true}, holdUpdate{}
		for _, record := range listed {
			switch after = record.Subject; {
			case !record.HasUnconfirmedHold() || record.Hold.UnconfirmedPosition > min(maxPosition, view.GetPosition()):
			case record.IsHeld():
				holds.addUser(record.Subject, record.Hold.StorageID)
				holds.hasNewHolds = holds.hasNewHolds || record.Hold.UnconfirmedPosition > l.retriedHoldPosition
			case record.Hold.UnconfirmedPosition <= archivedPosition:
				releases.addUser(record.Subject, record.Hold.StorageID)
			}
		}
		err = cmp.Or(err, l.updatePartitions(ctx, holds, view.GetPosition()), l.updatePartitions(ctx, releases, view.GetPosition()))
	}
	return err
}
