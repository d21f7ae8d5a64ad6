package reconcile

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"
)

// WriteText writes the users that are not complete, the unexplained first, then the summary.
func (r *Report) WriteText(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	for _, isExplained := range []bool{false, true} {
		for row := range r.ListRows() {
			if row.Status != StatusComplete && isExplained == (r.explainRow(row) != ExplanationNone) {
				writeTextRow(buffered, row)
			}
		}
	}
	summary, counts := r.Summary, r.Summary.StatusCounts
	fmt.Fprintf(buffered, "%d accounts: %d complete within %s, %d late, %d pending, %d missing, %d unknown\n",
		len(r.config.UserIDs), counts[StatusComplete], r.config.Deadline, counts[StatusLate], counts[StatusPending], counts[StatusMissing], counts[StatusUnknown])
	if missing := summary.MissingCounts; missing[ExplanationNone] < counts[StatusMissing] {
		fmt.Fprintf(buffered, "Missing accounts: %d unexplained; by the operator's statement %d cancelled, %d held, %d scheduled\n",
			missing[ExplanationNone], missing[ExplanationCancelled], missing[ExplanationHeld], missing[ExplanationScheduled])
	}
	for _, note := range r.listNotes() {
		fmt.Fprintln(buffered, note)
	}
	fmt.Fprintf(buffered, "Whole log: %d signed entries verified, %d requests, %d receipts\nTrust file fingerprint: %s\n",
		summary.SignedLogSize, summary.LogRequestCount, summary.LogReceiptCount, summary.TrustFingerprint)
	return buffered.Flush()
}

func writeTextRow(output io.Writer, row Row) {
	fmt.Fprintf(output, "%-7s  %s", row.Status, row.User)
	if !row.ClosedAt.IsZero() {
		fmt.Fprintf(output, "  closed %s", formatTime(row.ClosedAt))
	}
	switch row.Status {
	case StatusUnknown:
		fmt.Fprint(output, "  was never a user")
	case StatusPending:
		fmt.Fprintf(output, "  requested %s", formatTime(row.RequestedAt))
	case StatusLate:
		fmt.Fprintf(output, "  requested %s, completed %s later", formatTime(row.RequestedAt), row.CompletedAt.Sub(row.RequestedAt))
		if !row.ClosedAt.IsZero() {
			fmt.Fprintf(output, ", %s after the closure", row.CompletedAt.Sub(row.ClosedAt).Round(time.Second))
		}
	}
	if statement := row.Statement.describe(formatTime); statement != "" {
		fmt.Fprintf(output, "  (operator's statement, not signed: %s)", statement)
	}
	fmt.Fprintln(output)
}

// listNotes returns the sentences that qualify the counts.
func (r *Report) listNotes() (notes []string) {
	if r.Summary.UsesClosureDates {
		notes = append(notes, "The deadline counts from each account's closure, or from the start of its erasure if that is earlier")
	} else if count := r.Summary.StatementCount; count > 0 {
		notes = append(notes, fmt.Sprintf("The operator states a schedule, cancellation or hold for %d accounts. "+
			"The deadline excludes that wait; pass --date-column to count from the closure", count))
	}
	if count := r.Summary.EarlyCount; count > 0 {
		notes = append(notes, fmt.Sprintf("%d erasures started more than two days before the listed closure; check the dates", count))
	}
	if count := r.Summary.NeverExistedCount; count > 0 {
		notes = append(notes, fmt.Sprintf("%d of the listed IDs never existed, so nothing was erased for them; check that the list uses the application's IDs", count))
	}
	return notes
}

// WriteJSON streams {"summary": Summary, "users": [Row...]}.
func (r *Report) WriteJSON(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	fmt.Fprint(buffered, `{"summary":`)
	if err := encoder.Encode(r.Summary); err != nil {
		return err
	}
	fmt.Fprint(buffered, `,"users":[`)
	separator := "\n"
	for row := range r.ListRows() {
		fmt.Fprint(buffered, separator)
		if err := encoder.Encode(row); err != nil {
			return err
		}
		separator = ","
	}
	fmt.Fprintln(buffered, "]}")
	return buffered.Flush()
}

// WriteCSV writes a header and one record for each user. A valid user ID starts
// with a letter or digit, so no spreadsheet reads it as a formula.
func (r *Report) WriteCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	// The writer's error is sticky, and is returned after Flush.
	_ = writer.Write([]string{"user", "status", "existed", "requested_at", "completed_at", "closed_at", "unsigned_statement"})
	for row := range r.ListRows() {
		existed := strconv.FormatBool(row.Existed)
		if row.Status == StatusMissing {
			existed = ""
		}
		_ = writer.Write([]string{
			row.User, string(row.Status), existed, formatTime(row.RequestedAt), formatTime(row.CompletedAt),
			formatTime(row.ClosedAt), row.Statement.describe(formatTime),
		})
	}
	writer.Flush()
	return writer.Error()
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Format(time.RFC3339Nano)
}
