package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/crypto/receiptlog/receipttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// scheduleSource states one schedule for every user.
type scheduleSource struct {
	issuerSource
	schedule client.Schedule
}

func (s scheduleSource) GetSchedules(_ context.Context, userIDs ...string) ([]client.Schedule, error) {
	s.schedule.User = userIDs[0]
	return []client.Schedule{s.schedule}, nil
}

func TestExportedScheduleExplainsOnlyTheTimeThatItCovers(t *testing.T) {
	issuer := receipttest.NewIssuer(t, "cluster")
	now := issuer.Now.Truncate(time.Second)
	issuer.EraseUser("erased")
	at := func(dayCount int) time.Time { return now.Add(time.Duration(dayCount) * day) }
	type requests = []client.ScheduledRequest
	cancelledAt := func(instant time.Time) client.Schedule { return client.Schedule{CancelledAt: instant} }
	for name, test := range map[string]struct {
		userID   string
		closedAt time.Time
		schedule client.Schedule
		expected Explanation
	}{
		"scheduled in time":     {"missing", at(-20), client.Schedule{Requests: requests{{RequestedAt: at(-20), DueAt: at(10)}}}, ExplanationScheduled},
		"scheduled late":        {"missing", at(-300), client.Schedule{Requests: requests{{RequestedAt: at(0), DueAt: at(30)}}}, ExplanationNone},
		"old checkpoint":        {"missing", at(0), client.Schedule{Requests: requests{{RequestedAt: at(300), DueAt: at(330)}}}, ExplanationNone},
		"held late":             {"missing", at(-300), client.Schedule{Requests: requests{{RequestedAt: at(0), DueAt: at(0)}}, IsHeld: true, HeldAt: at(-2)}, ExplanationNone},
		"cancelled late":        {"missing", at(-300), client.Schedule{CancelledAt: at(0), PastRequests: requests{{RequestedAt: at(-2), DueAt: at(28), CancelledAt: at(0)}}}, ExplanationNone},
		"cancelled in its wait": {"missing", at(-20), client.Schedule{CancelledAt: at(0), PastRequests: requests{{RequestedAt: at(-20), DueAt: at(10), CancelledAt: at(0)}}}, ExplanationCancelled},
		"same second":           {"missing", now.Add(500 * time.Millisecond), cancelledAt(now.Add(700 * time.Millisecond)), ExplanationCancelled},
		"time like a date":      {"missing", now.Add(-time.Millisecond), cancelledAt(now.Add(-time.Hour)), ExplanationNone},
		"brought forward": {"erased", at(-20), client.Schedule{
			Requests: requests{{RequestedAt: at(-20), DueAt: at(10)}, {RequestedAt: at(0), DueAt: at(0)}},
		}, ExplanationDelayed},
		"two holds": {"erased", at(-20), client.Schedule{
			HeldAt: at(-10), ReleasedAt: at(0), Holds: []client.Hold{{HeldAt: at(-20), ReleasedAt: at(-10)}, {HeldAt: at(-10), ReleasedAt: at(0)}},
		}, ExplanationDelayed},
		"gap between holds": {"erased", at(-20), client.Schedule{
			HeldAt: at(-10), ReleasedAt: at(0), Holds: []client.Hold{{HeldAt: at(-20), ReleasedAt: at(-12)}, {HeldAt: at(-10), ReleasedAt: at(0)}},
		}, ExplanationNone},
	} {
		config := Config{
			Directory: t.TempDir(), Trust: issuer.Trust, UserIDs: []string{test.userID}, ClosedAtMillis: []int64{test.closedAt.UnixMilli()},
			Deadline: day, ReportProgress: ignoreProgress,
		}
		source := scheduleSource{issuerSource{issuer, 2}, test.schedule}
		testutil.RequireValue(Export(t.Context(), ExportConfig{Source: source, UserIDs: config.UserIDs, Directory: config.Directory, ReportProgress: ignoreProgress}))
		report, text, _ := writeReports(t, config)
		if actual := report.explainRow(report.getRow(0)); actual != test.expected {
			t.Errorf("%s: explanation = %s, expected %s, in:\n%s", name, actual, test.expected, text)
		}
	}
}
