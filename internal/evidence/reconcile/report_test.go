package reconcile

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/crypto/receiptlog/receipttest"
)

func requireSubstringsInOrder(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	remainder := text
	for _, expected := range expectedParts {
		var found bool
		if _, remainder, found = strings.Cut(remainder, expected); !found {
			t.Fatalf("%q is missing or out of order in:\n%.8000s", expected, text)
		}
	}
}

func TestDeadlineCountsFromClosure(t *testing.T) {
	issuer := receipttest.NewIssuer(t, "cluster")
	start := issuer.Now.Truncate(time.Second)
	issuer.EraseUser("on-deadline")
	issuer.EraseUser("scheduled")
	slowRequest := issuer.AppendRequest("future-date")
	issuer.Now = issuer.Now.Add(2 * day)
	issuer.AppendRemoval(slowRequest)
	issuer.CompleteRound()
	config := exportUsers(t, issuerSource{issuer, 2}, []string{"on-deadline", "future-date", "scheduled", "held", "<b>"})
	for _, offset := range []time.Duration{3*time.Second - day, 5 * day, -30 * day, -day, -2 * day} {
		config.ClosedAtMillis = append(config.ClosedAtMillis, start.Add(offset).UnixMilli())
	}
	report, err := Reconcile(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	var text, page strings.Builder
	if err := errors.Join(report.WriteText(&text), report.WriteHTML(&page)); err != nil {
		t.Fatal(err)
	}
	requireSubstringsInOrder(t, text.String(), "late     future-date", "missing  held", "not signed: under a legal hold since 2026-12-05T09:30:00Z)",
		"late     scheduled  closed 2026-12-05T09:30:00Z",
		"720h0m3s after the closure  (operator's statement, not signed: scheduled 2026-12-05T09:30:00Z to start 2027-01-04T09:30:00Z)",
		"1 complete within 24h0m0s, 2 late, 0 pending, 2 missing", "1 erasures started more than two days before")
	requireSubstringsInOrder(t, page.String(), "Exceptions: 4 of 5", "Median 2 d 3 s", "After the deadline of 1 d", "not signed", "<td>&lt;b&gt;</td>", "<td>held</td>", "legal hold since",
		"<td>future-date</td>", "<td>scheduled</td>", "<td>30 d 3 s</td>", config.Trust.ComputeFingerprint())
}

func TestHTMLTablesAreBoundedUnlessUnexplained(t *testing.T) {
	issuer := receipttest.NewIssuer(t, "cluster")
	issuer.EraseUser("unlisted")
	var userIDs []string
	for index := range 2 * maxHTMLRowCount {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	report, err := Reconcile(t.Context(), exportUsers(t, issuerSource{issuer, 2}, userIDs))
	var page strings.Builder
	if err != nil || report.WriteHTML(&page) != nil || strings.Count(page.String(), "<td>user-") != len(userIDs) {
		t.Fatalf("error = %v, or the page does not have %d rows", err, len(userIDs))
	}
	requireSubstringsInOrder(t, page.String(), "No listed account has a receipt", "1000 missing", `<thead><tr class="group"><th colspan="6">1000 missing`)
	held := report.buildTables(map[rowGroup][]rankedRow{{StatusMissing, ExplanationHeld}: make([]rankedRow, len(userIDs))})[0]
	if count := len(slices.Collect(held.Rows)); count != maxHTMLRowCount || held.ListedCount != count || held.RowCount != len(userIDs) {
		t.Errorf("the table of held accounts has %d of %d rows, expected %d of %d", count, held.RowCount, maxHTMLRowCount, len(userIDs))
	}
}

func TestUnexplainedAccountsComeFirst(t *testing.T) {
	issuer := receipttest.NewIssuer(t, "cluster")
	issuer.EraseUser("unlisted")
	var userIDs []string
	for _, group := range []struct {
		name  string
		count int
	}{{"scheduled", 560}, {"scheduled-held", 20}, {"cancelled", 10}, {"held", 1}, {"forgotten", 29}} {
		for index := range group.count {
			userIDs = append(userIDs, fmt.Sprint(group.name, index))
		}
	}
	config := exportUsers(t, issuerSource{issuer, 2}, userIDs)
	config.ListName = "closed<1>.csv"
	report, text, page := writeReports(t, config)
	requireSubstringsInOrder(t, text, "forgotten28", "scheduled0", "30 unexplained; by the operator's statement 10 cancelled, 20 held, 560 scheduled")
	requireSubstringsInOrder(t, page, formatSecond(report.Summary.CreatedAt), "2027-01-04 09:30:03 UTC", "closed&lt;1&gt;.csv", "Exceptions: 620 of 620",
		"30 missing (unexplained)", "<td>forgotten28<", "10 missing (cancelled)", "20 missing (held)", "560 missing (scheduled)")

	issuer.Now = issuer.Now.Add(2 * day)
	issuer.EraseUser("later")
	_, text, _ = writeReports(t, exportUsers(t, issuerSource{issuer, 2}, userIDs))
	requireSubstringsInOrder(t, text, "590 unexplained", "20 held, 0 scheduled")
}

func writeReports(t *testing.T, config Config) (_ *Report, text, page string) {
	t.Helper()
	report, err := Reconcile(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	var textOutput, pageOutput strings.Builder
	if err := errors.Join(report.WriteText(&textOutput), report.WriteHTML(&pageOutput)); err != nil {
		t.Fatal(err)
	}
	return report, textOutput.String(), pageOutput.String()
}

func TestAllowedUnknownIDIsNotComplete(t *testing.T) {
	report := newReport(Config{Trust: receipttest.NewIssuer(t, "cluster").Trust, UserIDs: []string{"signed", "unsigned"}, Deadline: day, AllowsUnknown: true})
	report.erasures = []erasureState{{isRequested: true, isComplete: true}, {isRequested: true}}
	report.countStatuses()
	if counts := report.Summary.StatusCounts; counts[StatusUnknown] != 1 || counts[StatusPending] != 1 || report.Summary.ExceptionCount != 1 {
		t.Fatalf("summary = %+v, expected an accepted unknown ID and a pending one", report.Summary)
	}
}

func TestReportFitsScreenAndPaper(t *testing.T) {
	issuer := receipttest.NewIssuer(t, "cluster")
	var userIDs []string
	var closedAtMillis []int64
	for _, name := range []string{"erased", "erasedscheduledheld", "scheduled", "scheduledheld", "cancelled", "forgotten"} {
		for index, length := range []int{24, 32, 36, 48, client.MaxUserIDBytes} {
			userID := name + strings.Repeat("0", length-len(name))
			if strings.HasPrefix(name, "erased") {
				issuer.EraseUser(userID)
			}
			userIDs, closedAtMillis = append(userIDs, userID), append(closedAtMillis, issuer.Now.Add(-time.Duration(index)*10_000*time.Minute).UnixMilli())
		}
	}
	config := exportUsers(t, issuerSource{issuer, 2}, userIDs)
	config.ClosedAtMillis, config.ListName = closedAtMillis, "closed.csv"
	_, _, page := writeReports(t, config)
	check := exec.CommandContext(t.Context(), "with-node-tools", "node", "testdata/check_report.cjs")
	check.Stdin = strings.NewReader(page)
	if output, err := check.CombinedOutput(); err != nil {
		t.Fatalf("check_report.cjs: %v\n%s", err, output)
	}
}

func TestHistogramSplitsAtDeadline(t *testing.T) {
	for _, test := range []struct {
		durations []time.Duration
		deadline  time.Duration
		expected  []string
	}{
		{[]time.Duration{2 * day, 2*day + 1}, 2 * day, []string{"1 d to 2 d: 1 false", "2 d to 3 d: 1 true"}},
		{[]time.Duration{0, time.Second}, time.Second, []string{"up to 1 s: 2 false", "1 s to 10 s: 0 true"}},
		{[]time.Duration{500 * day}, 400 * day, []string{"365 d to 400 d: 0 false", "over 400 d: 1 true"}},
	} {
		var actual []string
		for _, bin := range buildHistogram(test.durations, test.deadline) {
			actual = append(actual, fmt.Sprintf("%s: %d %t", bin.Label, bin.Count, bin.IsLate))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("durations %v: bins = %q, expected %q", test.durations, actual, test.expected)
		}
	}
}

type sourceWithoutSchedules struct{ issuerSource }

func (sourceWithoutSchedules) GetSchedules(context.Context, ...string) ([]client.Schedule, error) {
	return nil, client.ErrUnavailable
}

func TestExportWithoutSchedulesReconciles(t *testing.T) {
	issuer := receipttest.NewIssuer(t, "cluster")
	issuer.EraseUser("halina")
	config := Config{Directory: t.TempDir(), Trust: issuer.Trust, UserIDs: []string{"halina"}, Deadline: day, ReportProgress: ignoreProgress}
	summary, err := Export(t.Context(), ExportConfig{
		Source: sourceWithoutSchedules{issuerSource{issuer, 2}}, UserIDs: config.UserIDs, Directory: config.Directory, ReportProgress: ignoreProgress,
	})
	if err != nil || summary.Warning == "" {
		t.Fatalf("summary = %+v, error = %v, expected a warning", summary, err)
	}
	if report, err := Reconcile(t.Context(), config); err != nil || report.Summary.HasSchedules || report.Summary.StatusCounts[StatusComplete] != 1 {
		t.Fatalf("report = %+v, error = %v", report, err)
	}
}

func TestStatementExplainsOnlyTheDelayThatItCovers(t *testing.T) {
	getDay := func(number int) time.Time { return time.Date(2027, 1, number, 0, 0, 0, 0, time.UTC) }
	report := &Report{config: Config{Deadline: day}}
	for _, test := range []struct {
		status    Status
		statement Statement
		expected  Explanation
	}{
		{StatusLate, Statement{HeldAt: getDay(1), ReleasedAt: getDay(2)}, ExplanationNone},
		{StatusLate, Statement{HeldAt: getDay(1), ReleasedAt: getDay(20)}, ExplanationDelayed},
		{StatusLate, Statement{ScheduledAt: getDay(19), DueAt: getDay(20)}, ExplanationNone},
		{StatusLate, Statement{ScheduledAt: getDay(10), DueAt: getDay(16), HeldAt: getDay(10), ReleasedAt: getDay(16)}, ExplanationNone},
		{StatusLate, Statement{ScheduledAt: getDay(10), DueAt: getDay(16), HeldAt: getDay(12), ReleasedAt: getDay(19)}, ExplanationDelayed},
		{StatusMissing, Statement{CancelledAt: getDay(9)}, ExplanationNone},
		{StatusMissing, Statement{CancelledAt: getDay(11)}, ExplanationCancelled},
	} {
		row := Row{Status: test.status, ClosedAt: getDay(10), CompletedAt: getDay(20), Statement: test.statement}
		if actual := report.explainRow(row); actual != test.expected {
			t.Errorf("%s with %+v is %s, expected %s", test.status, test.statement, actual, test.expected)
		}
	}
}
