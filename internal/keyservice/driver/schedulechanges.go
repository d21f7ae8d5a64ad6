package driver

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// buildChange also returns the storage ID of each subject, which is zero without a key.
func (t *Term) buildChange(request keyapi.UsersChange, subjects []wire.Subject) (state.ScheduleChange, []wire.StorageID, error) {
	change := state.ScheduleChange{Actor: request.Actor, AtMillis: t.getTimestampMillis(), Targets: make([]state.ScheduleTarget, len(subjects))}
	storageIDs := make([]wire.StorageID, len(subjects))
	for _, index := range state.OrderBySubject(subjects) {
		user, err := t.inspectUser(subjects[index], request.Reference)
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
// whether the command or the start of an erasure came first. With hasUserIDs the caller can fetch the lists that do not fit.
func (t *Term) describeOutcome(change state.ScheduleChange, outcome state.ScheduleOutcome, hasUserIDs bool) (page keyapi.SchedulePage, err error) {
	if outcome.IsProvisional {
		return page, fmt.Errorf("the change is recorded, but may have come too late; its outcome is %w until every partition has reported "+
			"the erasures that started before the recovery", wire.ErrUnavailable)
	}
	page.Schedules = make([]keyapi.Schedule, len(outcome.Records))
	mayOmitLists, pageBytes := hasUserIDs && t.State.View().Version >= wire.ClusterVersion6, 0
	for index := 0; index < len(outcome.Records) && err == nil; index++ {
		record, target := &outcome.Records[index], &change.Targets[index]
		described := &page.Schedules[index]
		isKept := func(request schedule.Request) bool { return record.FindRequest(request) >= 0 }
		dropped := slices.DeleteFunc(slices.Clone(outcome.PreviousRequests[record.Subject]), isKept)
		if *described, err = t.describeRecord(record.Subject, &record.Record, dropped...); err != nil {
			break
		}
		if pageBytes += estimateRecordBytes(&record.Record); mayOmitLists && pageBytes > maxPageBytes {
			described.OmitLists()
			page.AbridgedCount++
		}
		described.CancelledOtherKeys = slices.ContainsFunc(dropped, func(request schedule.Request) bool { return request.AccessKeyID != change.Actor.AccessKeyID })
		described.Existed, described.ReferenceHash = len(target.StorageID) > 0, hex.EncodeToString(target.Reference.Hash)
		if record.IsStarted {
			_, err = t.applyTombstone(record.Subject, &described.Erasure)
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
func (t *Term) buildSelector(cancellation keyapi.Cancellation, subject wire.Subject) schedule.RequestSelector {
	selector := schedule.RequestSelector{AccessKeyID: cancellation.RequesterID}
	if reference := cancellation.RequestReference; reference != nil {
		selector.HasReference, selector.ReferenceHash = true, t.hashReference(subject, *reference)
	}
	return selector
}

// CancelErasures answers keyclient.Client.CancelErasures.
func (t *Term) CancelErasures(ctx context.Context, cancellation keyapi.Cancellation) (page keyapi.SchedulePage, err error) {
	if err := validateChange(cancellation.UsersChange); err != nil {
		return page, err
	}
	selectsReference := cancellation.RequestReference != nil
	if err := t.State.View().Version.Require(wire.ClusterVersion5, "a cancellation by reference"); err != nil && selectsReference {
		return page, err
	}
	subjects, cursor := t.Unlocked.DeriveSubjects(cancellation.Users), ""
	if len(subjects) == 0 {
		cursor, err = visitPage(t.State.ListActiveSchedules, cancellation.Cursor, func(listed *state.SubjectSchedule) bool {
			isSelected := slices.ContainsFunc(listed.Requests, t.buildSelector(cancellation, listed.Subject).Matches)
			if isSelected {
				subjects = append(subjects, listed.Subject)
			}
			return isSelected
		})
		if err != nil {
			return page, err
		}
	}
	change, _, err := t.buildChange(cancellation.UsersChange, subjects)
	if err != nil {
		return page, err
	}
	coversAllUsers := len(cancellation.Users) == 0
	for index, subject := range subjects {
		change.Targets[index].SelectedHash = t.buildSelector(cancellation, subject).ReferenceHash
	}
	value, err := t.ProposeOnce(ctx, &state.CancelErasures{
		ScheduleChange: change, RequesterID: cancellation.RequesterID, CoversAllUsers: coversAllUsers, SelectsReference: selectsReference,
	})
	if err != nil {
		return page, err
	}
	outcome := value.(state.ScheduleOutcome)
	if err := t.WaitUntilArchived(ctx); err != nil {
		return page, qualifyFailure(err, outcome)
	}
	if outcome.IsRepeated && len(cancellation.Users) == 0 {
		if len(subjects) > 0 {
			// The first copy has shortened the list, so this page has subjects that it did not reach.
			cursor = cmp.Or(cancellation.Cursor, hex.EncodeToString(make([]byte, len(wire.Subject{}))))
		}
		return keyapi.SchedulePage{Cursor: cursor, IsRepeated: true}, nil
	}
	page, err = t.describeOutcome(change, outcome, !coversAllUsers)
	page.Cursor = cursor
	return page, cmp.Or(err, t.enforceListedHolds(ctx, page))
}
