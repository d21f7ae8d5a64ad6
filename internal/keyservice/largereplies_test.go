package keyservice

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// getEscapedReference returns a reference whose JSON has about 1,500 bytes.
func getEscapedReference(index int) string {
	return fmt.Sprint(index, strings.Repeat("&", adminapi.MaxReferenceBytes-2))
}

func TestSchedulesBeyondTheSizeOfAReplyAreComplete(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const userCount, requestCount = 2000, 12 // The schedules have 41 MB of JSON.
		c := startCluster(t, 3)
		userIDs := make([]string, userCount)
		for index := range userIDs {
			userIDs[index] = fmt.Sprint("user-", index)
		}
		testutil.RequireValue(c.client.CreateUsers(c.ctx, userIDs))
		for index := range requestCount {
			submission := keyapi.ErasureSubmission{UsersChange: c.newChange(userIDs...), NotBefore: time.Now().Add(time.Hour)}
			submission.Reference = getEscapedReference(index)
			testutil.RequireValue(c.client.Client.SubmitErasures(c.ctx, submission))
		}
		page := testutil.RequireValue(c.client.GetSchedules(c.ctx, userIDs))
		if last := page.Schedules[userCount-1]; len(page.Schedules) != userCount || len(last.Requests) != requestCount || last.Subject != c.getSchedule(userIDs[userCount-1]).Subject {
			t.Fatalf("got %d schedules, of which the last is not that of the last user", len(page.Schedules))
		}
		countPages := func(fetchPage func(cursor string) (keyapi.SchedulePage, error)) (count int) {
			for cursor := ""; ; {
				page := testutil.RequireValue(fetchPage(cursor))
				if count, cursor = count+len(page.Schedules), page.Cursor; cursor == "" {
					return count
				}
			}
		}
		listedCount := countPages(func(cursor string) (keyapi.SchedulePage, error) {
			return c.client.ListSchedules(c.ctx, keyapi.ScheduleQuery{Cursor: cursor})
		})
		page = testutil.RequireValue(c.client.CancelErasures(c.ctx, keyapi.Cancellation{UsersChange: c.newChange(userIDs...), RequestReference: new(getEscapedReference(0))}))
		for index, changed := range page.Schedules {
			if len(changed.Requests) != requestCount-1 || len(changed.CancelledRequests) != 1 || changed.CancelledRequests[0].Reference != getEscapedReference(0) {
				t.Fatalf("schedule %d has %d requests, and does not report the cancelled one with its reference", index, len(changed.Requests))
			}
		}
		cancelledCount := countPages(func(cursor string) (keyapi.SchedulePage, error) {
			return c.client.CancelErasures(c.ctx, keyapi.Cancellation{UsersChange: c.newChange(), RequesterID: c.accessKey.ID, Cursor: cursor})
		})
		if listedCount != userCount || cancelledCount != userCount {
			t.Errorf("the pages list %d users and cancel %d, expected %d", listedCount, cancelledCount, userCount)
		}
	})
}

func TestLargeEventsAreRecordedAndListed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const subjectCount = 4000 // Each is an event with the same details, which makes over 32 MiB.
		c := startCluster(t, 3)
		event := keyapi.Event{
			Type: adminapi.EventPolicyChanged, Subjects: make([]byte, subjectCount*len(wire.Subject{})),
			Details: map[string]string{"first": strings.Repeat("x", 20<<10), "second": strings.Repeat("x", 5<<10)},
		}
		testutil.RequireNoError(t, c.client.RecordEvent(c.ctx, event))
		listedCount := 0
		for page := (adminapi.EventsResponse{Events: make([]adminapi.Event, 1)}); len(page.Events) > 0; {
			page = testutil.RequireValue(c.client.ListEvents(c.ctx, page.Cursor, 0))
			for _, listed := range page.Events {
				if listed.Details["first"] != "" {
					listedCount++
				}
			}
		}
		if listedCount != subjectCount {
			t.Errorf("the pages have %d events, expected %d", listedCount, subjectCount)
		}
	})
}

// A gateway of release 0.5.0 sends these, and a user then has one hold for all references.
func TestHoldWithAReferenceNeedsClusterVersion5(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, func(c *testCluster) { c.settings.InitialVersion = wire.ClusterVersion4 })
		c.createUser("halina")
		for _, isHeld := range []bool{true, false} {
			change := keyapi.HoldChange{UsersChange: c.newChange("halina"), IsHeld: isHeld}
			change.Reference = "case-B"
			c.requireRefusal("needs cluster version 5", func(ctx context.Context) error {
				_, err := c.client.ChangeHolds(ctx, change)
				return err
			})
		}
	})
}
