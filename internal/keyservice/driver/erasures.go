package driver

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Request describes the erasures of one command, apart from their subjects.
type Request struct {
	AccessKeyID string
	Reference   string
	state.RequestTerms
}

// BuildCommand returns the command that requests the erasure of those of subjects that
// have no tombstone. It needs no proposal if it has no targets.
func (t *Term) BuildCommand(request Request, subjects []wire.Subject) (_ *state.RequestErasures, err error) {
	view := t.State.View()
	requestedAtMillis := t.getTimestampMillis()
	if now, err := t.agreeOnTime(); err == nil && now.UpcomingMillis-requestedAtMillis > wire.MaxClockOffset.Milliseconds() {
		request.MaxRequestMillis = now.UpcomingMillis
	}
	command := &state.RequestErasures{AccessKeyID: request.AccessKeyID, RequestedAtMillis: requestedAtMillis, Terms: &request.RequestTerms}
	var dueAtMillis int64
	if request.Origin == state.OriginCaller && view.Schedules.NeedsAgreedTime(request.Timing) {
		if request.Now, err = t.agreeOnDueTime(request.Timing); err == nil {
			dueAtMillis, err = view.Schedules.GetDueMillis(request.Timing, request.Now)
		}
	}
	if dueAtMillis != 0 {
		// Only immediate erasures have an order that callers rely on: that of their receipts.
		subjects = slices.SortedFunc(slices.Values(subjects), state.CompareSubjects)
	}
	for index := 0; index < len(subjects) && err == nil; index++ {
		var user inspectedUser
		if user, err = t.inspectUser(subjects[index], request.Reference); err != nil || user.state == keyapi.UserErased {
			continue
		}
		target := state.ErasureTarget{Subject: subjects[index], StorageID: user.storageID, IsDeferred: dueAtMillis != 0, Reference: user.reference}
		if request.Origin == state.OriginCaller && !target.IsDeferred && view.Schedules.HeldCount > 0 {
			var record schedule.Record
			record, err = t.State.GetActiveSchedule(target.Subject)
			target.IsDeferred = record.IsHeld()
		}
		command.Targets = append(command.Targets, target)
	}
	return command, err
}

// agreeOnDueTime returns the time for schedule.Policy.GetDueMillis. Its PassedMillis is no estimate,
// because it can start an erasure at once.
func (t *Term) agreeOnDueTime(timing schedule.Timing) (schedule.AgreedTime, error) {
	now, err := t.agreeOnTime()
	if err == nil && t.State.View().Schedules.GetDelayMillis(timing) != 0 {
		_, err = t.narrowDelayStart(now)
	}
	return now, err
}

// RequestErasures returns nil once request has been applied to every one of subjects.
func (t *Term) RequestErasures(ctx context.Context, request Request, subjects []wire.Subject) error {
	if err := t.waitForPredecessorLeases(ctx); err != nil {
		return err
	}
	if err := t.waitForTimestamp(ctx); err != nil {
		return err
	}
	_, request.IsAtomic = wire.GetRequestIdentity(ctx) // ProposeOnce would take a second command for a copy.
	for len(subjects) > 0 {
		command, err := t.BuildCommand(request, subjects)
		if err != nil || len(command.Targets) == 0 {
			return err
		}
		if isRepeated, err := t.FindOutcome(ctx); err != nil {
			return err
		} else if isRepeated {
			command.Targets = nil // An audit of the log would take them for erased.
		}
		skipped, err := t.proposeErasures(ctx, command)
		switch {
		case (errors.Is(err, schedule.ErrNoAgreedTime) || errors.Is(err, state.ErrTargetCreated)) && ctx.Err() == nil:
			continue
		case err != nil:
			return err
		}
		subjects = skipped
	}
	return nil
}

// proposeErasures passes the backlog of removals if command writes no tombstone.
func (t *Term) proposeErasures(ctx context.Context, command *state.RequestErasures) (skipped []wire.Subject, _ error) {
	if slices.ContainsFunc(command.Targets, func(target state.ErasureTarget) bool { return !target.IsDeferred }) {
		return t.proposeTombstones(ctx, command)
	}
	value, err := t.ProposeOnce(ctx, command)
	skipped, _ = value.([]wire.Subject)
	return skipped, err
}

// SubmitErasures answers keyclient.Client.SubmitErasures.
func (t *Term) SubmitErasures(ctx context.Context, submission keyapi.ErasureSubmission) ([]adminapi.Erasure, error) {
	request := Request{AccessKeyID: submission.Actor.AccessKeyID, Reference: submission.Reference}
	request.Source, request.Timing.Closure, request.Suspends = submission.Actor.Source, submission.Closure, submission.Suspends
	if !submission.NotBefore.IsZero() {
		request.Timing.NotBeforeMillis = max(submission.NotBefore.UnixMilli(), 1)
	}
	err := validateChange(submission.UsersChange)
	if err == nil && submission.Delay > 0 {
		var now schedule.AgreedTime
		now, err = t.agreeOnDelayStart()
		request.Timing.NotBeforeMillis = now.UpcomingMillis + submission.Delay.Milliseconds()
	}
	if err != nil {
		return nil, err
	}
	subjects := t.Unlocked.DeriveSubjects(submission.Users)
	if err := t.RequestErasures(ctx, request, subjects); err != nil {
		return nil, err
	}
	erasures, isWaiting := make([]adminapi.Erasure, len(subjects)), false
	for _, index := range state.OrderBySubject(subjects) {
		subject := subjects[index]
		if erasures[index], err = t.DescribeErasure(subject); err != nil {
			return nil, err
		}
		erasures[index].ReferenceHash = hex.EncodeToString(t.hashReference(subject, submission.Reference))
		isWaiting = isWaiting || !erasures[index].State.HasStarted()
	}
	if slices.ContainsFunc(erasures, func(erasure adminapi.Erasure) bool { return erasure.State != adminapi.ErasureComplete }) {
		err = t.WaitUntilArchived(ctx)
	}
	if err != nil && !isWaiting {
		// Unlike wire.ErrUnavailable, this class is not retried, so the caller gets the reason before its timeout.
		return nil, fmt.Errorf("%s: %w", err.Error(), wire.ErrStale)
	}
	if err == nil && isWaiting && request.Suspends {
		err = t.waitForSuspensions(ctx, subjects)
	}
	return erasures, err
}

// waitForSuspensions returns nil once no gateway serves those of subjects that are suspended.
func (t *Term) waitForSuspensions(ctx context.Context, subjects []wire.Subject) error {
	var position uint64
	for _, index := range state.OrderBySubject(subjects) {
		record, err := t.State.GetSchedule(subjects[index])
		if err != nil {
			return err
		}
		position = max(position, record.GetSuspensionPosition())
	}
	return t.waitForGateways(ctx, leases.Target{Position: position})
}

func validateChange(change keyapi.UsersChange) error {
	switch {
	case change.Actor.AccessKeyID == "":
		return fmt.Errorf("the request names no access key: %w", wire.ErrDenied)
	case len(change.Reference) > adminapi.MaxReferenceBytes:
		return fmt.Errorf("reference has %d bytes, limit is %d: %w", len(change.Reference), adminapi.MaxReferenceBytes, wire.ErrInvalid)
	}
	return keyapi.ValidateUserIDs(change.Users...)
}
