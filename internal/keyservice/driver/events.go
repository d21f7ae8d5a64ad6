package driver

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	maxEventPageCount = 10_000
	maxEventBytes     = 16 << 10
)

// RecordEvent answers keyclient.Client.RecordEvent.
func (t *Term) RecordEvent(ctx context.Context, event keyapi.Event) error {
	if err := event.Subjects.Validate(); err != nil {
		return err
	}
	command := &state.RecordEvent{Event: event, AtMillis: t.getTimestampMillis()}
	command.Subjects = nil // They have a limit of their own, and a replica of release 0.5.0 would omit them.
	if sizeBytes := len(state.Encode(command)); event.Type == "" || sizeBytes > maxEventBytes {
		return fmt.Errorf("event of %d bytes has no type or exceeds %d bytes: %w", sizeBytes, maxEventBytes, wire.ErrInvalid)
	}
	if t.State.View().Version >= wire.ClusterVersion5 {
		command.Subjects = event.Subjects
	}
	_, err := t.ProposeOnce(ctx, command)
	return err
}

// ListEvents returns the next page of events, which is empty only at the end of the log.
func (t *Term) ListEvents(ctx context.Context, cursor string) (page adminapi.EventsResponse, err error) {
	after, err := events.ParseCursor(cursor)
	if err != nil {
		return page, err
	}
	var listed []state.Event
	for previous := (events.Cursor{Position: ^uint64(0)}); len(listed) == 0 && after != previous && err == nil; {
		previous = after
		listed, after, err = t.State.ListEvents(after, maxEventPageCount)
	}
	page = adminapi.EventsResponse{Events: make([]adminapi.Event, len(listed)), Cursor: after.String()}
	var heldSubjects []wire.Subject
	for index, pageBytes := 0, 0; index < len(listed) && err == nil; index++ {
		event, described := listed[index], &page.Events[index]
		*described = adminapi.Event{
			Cursor: event.Next.String(), Time: convertTime(event.AtMillis), Type: event.Type,
			AccessKey: event.Actor.AccessKeyID, Source: event.Actor.Source, Details: event.Details,
		}
		if entry := event.Entry; entry != nil {
			described.Subject, described.DueAt = hex.EncodeToString(entry.Subject[:]), convertTime(entry.DueAtMillis)
			described.ReferenceHash = hex.EncodeToString(entry.Reference.Hash)
			err = t.openReferences(entry.Subject, sealedReference{entry.Reference, &described.Reference})
			if event.Type == adminapi.EventHoldSet && t.State.View().Schedules.UnconfirmedHoldCount > 0 {
				heldSubjects = append(heldSubjects, entry.Subject)
			}
		}
		if pageBytes += estimateEventBytes(described); pageBytes > maxPageBytes {
			page.Events, page.Cursor = page.Events[:index+1], described.Cursor
			break
		}
	}
	return page, cmp.Or(err, t.enforceHolds(ctx, heldSubjects))
}
