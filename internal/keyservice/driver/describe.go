package driver

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// describeRecord describes a user who has no tombstone, except for Existed.
// dropped are the requests that the current call has cancelled.
func (t *Term) describeRecord(subject wire.Subject, record *schedule.Record, dropped ...schedule.Request) (keyapi.Schedule, error) {
	described := keyapi.Schedule{IsClosed: record.IsClosed(), CancelledClosure: record.CancelledClosure, Schedule: adminapi.Schedule{
		Erasure:     adminapi.Erasure{Subject: hex.EncodeToString(subject[:]), State: adminapi.ErasureNotRequested, DueAt: convertTime(record.GetDueMillis())},
		CancelledAt: convertTime(record.CancelledAtMillis), CancelledAccessKeys: record.CancelledKeyIDs,
		IsHeld: record.IsHeld(), HeldAt: convertTime(record.Hold.SetAtMillis), ReleasedAt: convertTime(record.Hold.ReleasedAtMillis),
	}}
	described.IsSuspended, described.IsHoldPending = record.IsSuspended(), record.IsHoldPending()
	var references []sealedReference
	describeRequests := func(requests []schedule.Request) []adminapi.ScheduledRequest {
		listed := make([]adminapi.ScheduledRequest, len(requests))
		for index, request := range requests {
			listed[index] = describeRequest(request)
			references = append(references, sealedReference{request.Reference, &listed[index].Reference})
		}
		return listed
	}
	described.Requests, described.CancelledRequests = describeRequests(record.Requests), describeRequests(dropped)
	described.PastRequests = make([]adminapi.ScheduledRequest, len(record.CancelledRequests))
	for index, cancelled := range record.CancelledRequests {
		past := &described.PastRequests[index]
		*past = describeRequest(cancelled.Request)
		past.CancelledAt = convertTime(cancelled.CancelledAtMillis)
		references = append(references, sealedReference{cancelled.Reference, &past.Reference})
	}
	cases := record.ListCases()
	described.Holds = make([]adminapi.Hold, len(cases))
	for index, held := range cases {
		described.Holds[index] = adminapi.Hold{
			ReferenceHash: hex.EncodeToString(held.Reference.Hash), HeldAt: convertTime(held.SetAtMillis), ReleasedAt: convertTime(held.ReleasedAtMillis),
		}
		references = append(references, sealedReference{held.Reference, &described.Holds[index].Reference})
	}
	switch {
	case record.IsScheduled() && record.IsHeld():
		described.State = adminapi.ErasureHeld
	case record.IsScheduled():
		described.State = adminapi.ErasureScheduled
	case record.CancelledAtMillis != 0:
		described.State = adminapi.ErasureCancelled
	}
	return described, t.openReferences(subject, references...)
}

func describeRequest(request schedule.Request) adminapi.ScheduledRequest {
	return adminapi.ScheduledRequest{
		AccessKey: request.AccessKeyID, RequestedAt: convertTime(request.RequestedAtMillis), DueAt: convertTime(request.DueAtMillis),
		ClosesBucket: request.Closure != 0, Suspends: request.SuspensionPosition != 0, ReferenceHash: hex.EncodeToString(request.Reference.Hash),
	}
}

// applyTombstone sets the State and Existed of erasure if subject has a tombstone.
func (t *Term) applyTombstone(subject wire.Subject, erasure *adminapi.Erasure) (found bool, err error) {
	view := t.State.View()
	tombstone, found, err := t.State.GetTombstone(subject)
	if found {
		if erasure.State, erasure.Existed = adminapi.ErasurePending, tombstone.Existed(); tombstone.HasReceipt(view) {
			erasure.State = adminapi.ErasureComplete
		}
	}
	return found, err
}

// describeSchedule reads the tombstone last, so a concurrent start cannot hide a request.
func (t *Term) describeSchedule(subject wire.Subject) (described keyapi.Schedule, maxBytes int, err error) {
	record, err := t.State.GetSchedule(subject)
	if err != nil {
		return described, 0, err
	}
	if described, err = t.describeRecord(subject, &record); err != nil {
		return described, 0, err
	}
	if described.Existed, err = t.State.Tree().Contains(subject); err == nil {
		_, err = t.applyTombstone(subject, &described.Erasure)
	}
	return described, estimateRecordBytes(&record), err
}

// DescribeErasure returns the state of the erasure of subject, without a User. It has a
// DueAt only while it waits.
func (t *Term) DescribeErasure(subject wire.Subject) (adminapi.Erasure, error) {
	erasure := adminapi.Erasure{Subject: hex.EncodeToString(subject[:])}
	if isErased, err := t.applyTombstone(subject, &erasure); isErased || err != nil {
		return erasure, err
	}
	described, _, err := t.describeSchedule(subject)
	return described.Erasure, err
}

// GetSchedules answers keyclient.Client.GetSchedules.
func (t *Term) GetSchedules(ctx context.Context, userIDs []string) (page keyapi.SchedulePage, err error) {
	if err := keyapi.ValidateUserIDs(userIDs...); err != nil {
		return page, err
	}
	view := t.State.View()
	if view.Version >= wire.ClusterVersion5 { // The records are at least as new.
		page.Position = view.GetPosition()
	}
	maxBytes := maxPageBytes
	if view.Version < wire.ClusterVersion6 { // An older gateway needs every schedule in one reply.
		maxBytes = math.MaxInt
	}
	for subjects := t.Unlocked.DeriveSubjects(userIDs); ; {
		var fittingCount int
		if page.Schedules, fittingCount, err = t.describeSchedules(subjects, maxBytes); err != nil || fittingCount == len(subjects) {
			return page, cmp.Or(err, t.enforceListedHolds(ctx, page))
		}
		subjects = subjects[:fittingCount]
	}
}

// describeSchedules reads in the order of the store, and stops after maxBytes. The schedules are complete only if
// describedCount, which is at least 1 for any subjects, is their number.
func (t *Term) describeSchedules(subjects []wire.Subject, maxBytes int) (schedules []keyapi.Schedule, describedCount int, err error) {
	schedules = make([]keyapi.Schedule, len(subjects))
	for _, index := range state.OrderBySubject(subjects) {
		var sizeBytes int
		schedules[index], sizeBytes, err = t.describeSchedule(subjects[index])
		describedCount++
		if maxBytes -= sizeBytes; err != nil || maxBytes < 0 {
			break
		}
	}
	return schedules, describedCount, err
}

// recordLister is a method of state.State that lists records.
type recordLister = func(after wire.Subject, limit int) ([]state.SubjectSchedule, error)

// visitPage visits the next records after cursor, and returns the cursor that follows them, or an empty one at the
// end. visit reports whether the reply describes the record. The page ends once those records exceed maxPageBytes.
func visitPage(listRecords recordLister, cursor string, visit func(*state.SubjectSchedule) (isDescribed bool)) (string, error) {
	after, err := parseCursor(cursor)
	if err != nil {
		return "", err
	}
	listed, err := listRecords(after, keyapi.MaxBatchUserCount)
	pageBytes := 0
	for index := range listed {
		if visit(&listed[index]) {
			pageBytes += estimateRecordBytes(&listed[index].Record)
		}
		if pageBytes > maxPageBytes {
			return hex.EncodeToString(listed[index].Subject[:]), err
		}
	}
	if len(listed) < keyapi.MaxBatchUserCount {
		return "", err
	}
	return hex.EncodeToString(listed[len(listed)-1].Subject[:]), err
}

// ListSchedules answers keyclient.Client.ListSchedules.
func (t *Term) ListSchedules(ctx context.Context, query keyapi.ScheduleQuery) (page keyapi.SchedulePage, err error) {
	var selected []state.SubjectSchedule
	page.Cursor, err = visitPage(t.State.ListActiveSchedules, query.Cursor, func(listed *state.SubjectSchedule) bool {
		isSelected := (query.ListsHolds && listed.IsHeld()) || (!query.ListsHolds && listed.IsScheduled())
		if isSelected {
			selected = append(selected, *listed)
		}
		return isSelected
	})
	page.Schedules = make([]keyapi.Schedule, len(selected))
	for index := 0; index < len(selected) && err == nil; index++ {
		subject := selected[index].Subject
		if page.Schedules[index], err = t.describeRecord(subject, &selected[index].Record); err == nil {
			page.Schedules[index].Existed, err = t.State.Tree().Contains(subject)
		}
	}
	return page, cmp.Or(err, t.enforceListedHolds(ctx, page))
}

// ListHeld answers keyclient.Client.ListHeld. The position is read first, so any later
// change overrides the page in a partition.
func (t *Term) ListHeld(cursor string) (page keyapi.HeldPage, err error) {
	page.Sequence = t.State.View().GetPosition()
	page.Cursor, err = visitPage(t.State.ListEverHeld, cursor, func(listed *state.SubjectSchedule) bool {
		switch {
		case listed.IsStarted:
		case listed.IsHeld():
			page.Held = append(page.Held, listed.Hold.StorageID)
		case !listed.HasUnconfirmedHold(): // confirmHolds passes on the other releases once they are archived.
			page.Released = append(page.Released, listed.Hold.StorageID)
		}
		return false
	})
	return page, err
}

func parseCursor(cursor string) (after wire.Subject, err error) {
	decoded, err := hex.DecodeString(cursor)
	if err != nil || (len(decoded) != 0 && len(decoded) != len(after)) {
		return after, fmt.Errorf("%.80q is not a cursor of schedules: %w", cursor, wire.ErrInvalid)
	}
	copy(after[:], decoded)
	return after, nil
}
