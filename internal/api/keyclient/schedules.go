package keyclient

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// The calls of this file need wire.ClusterVersion2. A change returns only once the key
// archive has it. After wire.ErrUnavailable it
// may be in force. It takes effect at most once for each wire.RequestIdentity in ctx.
// Results follow the order of the users.

// SubmitErasures returns once the requests are durable, with one state per user ID.
func (c *Client) SubmitErasures(ctx context.Context, submission keyapi.ErasureSubmission) ([]adminapi.Erasure, error) {
	if submission.Reference != "" {
		return callWithReferences[[]adminapi.Erasure](ctx, c, c.changes, transport.LaneDefault, keyapi.MethodSubmitErasures, submission)
	}
	return transport.CallJSON[[]adminapi.Erasure](ctx, c.changes, transport.LaneDefault, keyapi.MethodSubmitErasures, submission)
}

// CancelErasures drops requests that have not started.
func (c *Client) CancelErasures(ctx context.Context, cancellation keyapi.Cancellation) (keyapi.SchedulePage, error) {
	return changeSchedules(ctx, c, keyapi.MethodCancelErasures, cancellation, cancellation.Users)
}

// ChangeHolds returns once the users' partitions have committed the change too.
func (c *Client) ChangeHolds(ctx context.Context, change keyapi.HoldChange) (keyapi.SchedulePage, error) {
	return changeSchedules(ctx, c, keyapi.MethodChangeHolds, change, change.Users)
}

// changeSchedules completes a reply that the leader has abridged.
func changeSchedules[Change any](ctx context.Context, c *Client, method wire.Method, change Change, userIDs []string) (keyapi.SchedulePage, error) {
	page, err := callWithReferences[keyapi.SchedulePage](ctx, c, c.changes, transport.LaneDefault, method, change)
	if err != nil || page.AbridgedCount == 0 {
		return page, err
	}
	firstIndex := len(userIDs) - page.AbridgedCount
	later, err := c.GetSchedules(ctx, userIDs[firstIndex:])
	if err != nil {
		return keyapi.SchedulePage{}, fmt.Errorf("the change is in force, but its result is %w: %s", wire.ErrUnavailable, err.Error())
	}
	for index := range later.Schedules {
		page.Schedules[firstIndex+index].CopyLists(&later.Schedules[index])
	}
	return page, nil
}

// GetSchedules returns the schedule of each user. From wire.ClusterVersion6 on, one reply may cover only the first users.
func (c *Client) GetSchedules(ctx context.Context, userIDs []string) (keyapi.SchedulePage, error) {
	page, err := callWithReferences[keyapi.SchedulePage](ctx, c, c.leader, transport.LaneDefault, keyapi.MethodGetSchedules, userIDs)
	for err == nil && len(page.Schedules) < len(userIDs) {
		var next keyapi.SchedulePage
		next, err = callWithReferences[keyapi.SchedulePage](ctx, c, c.leader, transport.LaneDefault, keyapi.MethodGetSchedules, userIDs[len(page.Schedules):])
		page.Schedules = append(page.Schedules, next.Schedules...)
	}
	return page, err
}

// ListSchedules returns one page of the scheduled erasures or of the holds.
func (c *Client) ListSchedules(ctx context.Context, query keyapi.ScheduleQuery) (keyapi.SchedulePage, error) {
	return callWithReferences[keyapi.SchedulePage](ctx, c, c.leader, transport.LaneBulk, keyapi.MethodListSchedules, query)
}

// ListHeld returns the page of held users after cursor, which is empty for the first.
// Only key nodes may call it.
func (c *Client) ListHeld(ctx context.Context, cursor string) (keyapi.HeldPage, error) {
	return transport.CallJSON[keyapi.HeldPage](ctx, c.leader, transport.LaneBulk, keyapi.MethodListHeld, cursor)
}

// UpdateErasurePolicy applies change, which may be empty, and returns the policy.
func (c *Client) UpdateErasurePolicy(ctx context.Context, change keyapi.PolicyChange) (adminapi.ErasurePolicy, error) {
	caller := c.changes
	if change.ErasurePolicyRequest == (adminapi.ErasurePolicyRequest{}) {
		caller = c.leader
	}
	return transport.CallJSON[adminapi.ErasurePolicy](ctx, caller, transport.LaneDefault, keyapi.MethodUpdateErasurePolicy, change)
}

// RecordEvent appends event to the event log. A retry may append it twice, unless ctx carries
// a wire.RequestIdentity. Gateways and key nodes may call it.
func (c *Client) RecordEvent(ctx context.Context, event keyapi.Event) error {
	ctx = wire.WithRequestStep(ctx, "event")
	event.Details = truncateDetails(event.Details)
	_, err := transport.CallJSON[struct{}](ctx, c.changes, transport.LaneDefault, keyapi.MethodRecordEvent, event)
	return err
}

// truncateDetails keeps an event below the leader's limit of 16 KiB, because its change is already in force.
func truncateDetails(details map[string]string) map[string]string {
	const maxEncodedBytes = 12 << 10
	details = maps.Clone(details)
	for maxValueBytes := maxEncodedBytes; maxValueBytes > 0; maxValueBytes /= 2 {
		if encoded, _ := json.Marshal(details); len(encoded) <= maxEncodedBytes { // Encoding strings cannot fail.
			break
		}
		for name, value := range details {
			if len(value) > maxValueBytes {
				details[name] = strings.ToValidUTF8(value[:maxValueBytes], "") + "..."
			}
		}
	}
	return details
}

// ListEvents returns the events after cursor, and waits for up to wait if there is none.
func (c *Client) ListEvents(ctx context.Context, cursor string, wait time.Duration) (adminapi.EventsResponse, error) {
	for deadline := time.Now().Add(wait); ; {
		query := keyapi.EventQuery{Cursor: cursor, Wait: min(time.Until(deadline), keyapi.MaxReceiptWait)}
		page, err := callWithReferences[adminapi.EventsResponse](ctx, c, c.leader, transport.LaneBulk, keyapi.MethodListEvents, query)
		if err != nil || len(page.Events) > 0 || query.Wait < keyapi.MaxReceiptWait {
			return page, err
		}
	}
}
