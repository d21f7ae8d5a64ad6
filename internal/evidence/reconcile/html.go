package reconcile

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"iter"
	"slices"
	"sort"
	"strings"
	"time"
)

// maxHTMLRowCount bounds the rows of each table but the unexplained ones, so that the report of a large list opens quickly.
const maxHTMLRowCount = 500

const day = 24 * time.Hour

//go:embed report.html
var htmlTemplateText string

var htmlTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"formatTime": formatSecond, "formatDuration": formatDuration,
	"describe": func(statement Statement) string { return statement.describe(formatSecond) },
}).Parse(htmlTemplateText))

// rowGroup selects the accounts of one table.
type rowGroup struct {
	Status      Status
	Explanation Explanation
}

// htmlTable holds the most overdue accounts of one group.
type htmlTable struct {
	rowGroup
	Title, Meaning string
	// Rows yields ListedCount of the group's RowCount accounts.
	RowCount, ListedCount int
	Rows                  iter.Seq[Row]
}

// histogramBin counts the receipts with a time to receipt in one interval.
type histogramBin struct {
	Label        string
	Count        int
	WidthPercent float64
	// IsFirstLate marks the bin that begins at the deadline.
	IsLate, IsFirstLate bool
}

type htmlPage struct {
	Config
	Summary
	Notes                         []string
	CompleteCount                 int
	Tables                        []htmlTable
	Bins                          []histogramBin
	Median, Percentile99, Maximum time.Duration
}

// rankedRow orders the rows of a table: the lowest rank is the most overdue.
type rankedRow struct {
	rank      int64
	userIndex int
}

// WriteHTML writes a page without scripts or external resources: a histogram of the
// time to receipt, the exceptions, and the source of each fact.
func (r *Report) WriteHTML(output io.Writer) error {
	page := htmlPage{Config: r.config, Summary: r.Summary, Notes: r.listNotes(), CompleteCount: r.Summary.StatusCounts[StatusComplete]}
	var durations []time.Duration
	exceptions := map[rowGroup][]rankedRow{}
	for index := range r.erasures {
		row := r.getRow(index)
		rank := row.getDeadlineStart().UnixMilli()
		if row.Status == StatusComplete || row.Status == StatusLate {
			durations, rank = append(durations, row.GetTimeToReceipt()), -row.GetTimeToReceipt().Milliseconds()
		}
		if row.Status != StatusComplete {
			group := rowGroup{row.Status, r.explainRow(row)}
			exceptions[group] = append(exceptions[group], rankedRow{rank, index})
		}
	}
	page.Tables = r.buildTables(exceptions)
	if slices.Sort(durations); len(durations) > 0 {
		getPercentile := func(percent int) time.Duration { return durations[(len(durations)*percent-1)/100] }
		page.Median, page.Percentile99, page.Maximum = getPercentile(50), getPercentile(99), getPercentile(100)
		page.Bins = buildHistogram(durations, r.config.Deadline)
	}
	return htmlTemplate.Execute(output, page)
}

// WriteFailureHTML writes the page that replaces a report which could not be produced.
func WriteFailureHTML(output io.Writer, failure error) error {
	return htmlTemplate.ExecuteTemplate(output, "failure", map[string]any{"CreatedAt": time.Now().UTC(), "Reason": failure.Error()})
}

// listTables returns the empty tables, those without an explanation first.
func (r *Report) listTables() []htmlTable {
	newTable := func(status Status, explanation Explanation, title, meaning string) htmlTable {
		return htmlTable{rowGroup: rowGroup{status, explanation}, Title: title, Meaning: meaning}
	}
	unknownTitle := "unknown"
	if r.config.AllowsUnknown {
		unknownTitle = "unknown (accepted)"
	}
	return []htmlTable{
		newTable(StatusMissing, ExplanationNone, "missing (unexplained)", "The export has no evidence that the erasure of these accounts has started, and no waiting or cancelled request covers the time since their closure."),
		newTable(StatusUnknown, ExplanationNone, unknownTitle, "These IDs were never a user, so nothing was erased. The data may be stored under another ID."),
		newTable(StatusPending, ExplanationNone, "pending", "The erasure has started, and has no receipt yet."),
		newTable(StatusLate, ExplanationNone, "late (unexplained)", "These accounts are erased, but the receipt was issued after the deadline."),
		newTable(StatusMissing, ExplanationCancelled, "missing (cancelled)", "These accounts are not erased, and will not be. The operator states that every request was cancelled."),
		newTable(StatusMissing, ExplanationHeld, "missing (held)", "These accounts are not erased. The operator states that the erasure waits for the release of a legal hold."),
		newTable(StatusMissing, ExplanationScheduled, "missing (scheduled)", "These accounts are not erased. The operator states that the erasure is scheduled."),
		newTable(StatusLate, ExplanationDelayed, "late (after a schedule or hold)", "These accounts are erased, but the receipt was issued after the deadline. The operator states that they had to wait."),
	}
}

func (r *Report) buildTables(exceptions map[rowGroup][]rankedRow) (tables []htmlTable) {
	for _, table := range r.listTables() {
		ranked := exceptions[table.rowGroup]
		slices.SortFunc(ranked, func(left, right rankedRow) int {
			return cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(left.userIndex, right.userIndex))
		})
		listed := ranked
		if isUnexplained := table.Explanation == ExplanationNone && (table.Status == StatusMissing || table.Status == StatusLate); !isUnexplained {
			listed = ranked[:min(len(ranked), maxHTMLRowCount)]
		}
		table.ListedCount, table.Rows = len(listed), func(yield func(Row) bool) {
			for _, row := range listed {
				if !yield(r.getRow(row.userIndex)) {
					return
				}
			}
		}
		if table.RowCount = len(ranked); table.RowCount > 0 {
			tables = append(tables, table)
		}
	}
	return tables
}

// buildHistogram bins sorted durations on a roughly logarithmic scale with a boundary
// at deadline. It omits the empty bins at both ends, except one on each side of deadline.
func buildHistogram(durations []time.Duration, deadline time.Duration) (bins []histogramBin) {
	limits := []time.Duration{
		deadline, time.Second, 10 * time.Second, time.Minute, 10 * time.Minute, time.Hour, 6 * time.Hour,
		day, 3 * day, 7 * day, 14 * day, 30 * day, 90 * day, 365 * day,
	}
	slices.Sort(limits)
	limits = slices.Compact(limits)
	binnedCount, maxCount := 0, 0
	for index := range len(limits) + 1 {
		bin := histogramBin{Count: len(durations) - binnedCount, IsLate: index > 0 && limits[index-1] >= deadline, IsFirstLate: index > 0 && limits[index-1] == deadline}
		if index == len(limits) {
			bin.Label = "over " + formatDuration(limits[index-1])
		} else {
			bin.Count = sort.Search(len(durations), func(position int) bool { return durations[position] > limits[index] }) - binnedCount
			if bin.Label = "up to " + formatDuration(limits[index]); index > 0 {
				bin.Label = formatDuration(limits[index-1]) + " to " + formatDuration(limits[index])
			}
		}
		if binnedCount += bin.Count; binnedCount > 0 || limits[index] >= deadline {
			bins, maxCount = append(bins, bin), max(maxCount, bin.Count)
		}
		if bin.IsLate && binnedCount == len(durations) {
			break
		}
	}
	for index := range bins {
		if bins[index].Count > 0 { // A single receipt stays visible among millions.
			bins[index].WidthPercent = max(100*float64(bins[index].Count)/float64(maxCount), 0.5)
		}
	}
	return bins
}

func formatSecond(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Format(time.DateTime)
}

// formatDuration rounds up to a second, so that a late receipt never reads as the deadline.
func formatDuration(duration time.Duration) string {
	var parts []string
	duration = max(duration, 0) + time.Second - 1
	for _, unit := range []struct {
		name   string
		length time.Duration
	}{{"d", day}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}} {
		if count := int64(duration / unit.length); count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, unit.name))
		}
		duration %= unit.length
	}
	return cmp.Or(strings.Join(parts, " "), "0 s")
}
