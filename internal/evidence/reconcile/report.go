package reconcile

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"strconv"
	"time"
)

// Status is the state of a closed account's erasure.
type Status string

// The statuses of a listed user.
const (
	// StatusComplete means that the receipt was issued within the deadline.
	StatusComplete Status = "complete"
	// StatusLate means that the receipt was issued after the deadline.
	StatusLate Status = "late"
	// StatusPending means that the log has the request and no signed removal.
	StatusPending Status = "pending"
	// StatusMissing means that the export has no request for the user.
	StatusMissing Status = "missing"
	// StatusUnknown means that the requested ID was never a user, so no data was erased.
	StatusUnknown Status = "unknown"
)

// Row is the result for one user.
type Row struct {
	User   string `json:"user"`
	Status Status `json:"status"`
	// Existed is false if the erased ID had never been created.
	Existed     bool      `json:"existed"`
	RequestedAt time.Time `json:"requested_at,omitzero"`
	CompletedAt time.Time `json:"completed_at,omitzero"`
}

// Summary counts the listed users by status, and the entries of the whole log.
type Summary struct {
	StatusCounts map[Status]int `json:"statuses"`
	// NeverExistedCount is the number of requested IDs that had no key, which
	// suggests that the list and the application spell IDs differently.
	NeverExistedCount int    `json:"never_existed"`
	SignedLogSize     uint64 `json:"signed_log_size"`
	LogRequestCount   uint64 `json:"log_requests"`
	LogReceiptCount   uint64 `json:"log_receipts"`
}

type erasureState struct {
	requestedAtMillis, completedAtMillis int64
	isRequested, isComplete, existed     bool
}

// Report is the result of Reconcile.
type Report struct {
	Summary       Summary
	deadline      time.Duration
	allowsUnknown bool
	userIDs       []string
	erasures      []erasureState
}

func newReport(config Config) *Report {
	return &Report{
		deadline: config.Deadline, allowsUnknown: config.AllowsUnknown, userIDs: config.UserIDs, erasures: make([]erasureState, len(config.UserIDs)),
	}
}

// ListRows returns the result for each listed user, in the order of the list.
func (r *Report) ListRows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for index, state := range r.erasures {
			row := Row{User: r.userIDs[index], Status: StatusMissing, Existed: state.existed}
			if state.isRequested {
				row.Status, row.RequestedAt = StatusPending, time.UnixMilli(state.requestedAtMillis).UTC()
			}
			if state.isComplete {
				row.Status, row.CompletedAt = StatusComplete, time.UnixMilli(state.completedAtMillis).UTC()
				if row.CompletedAt.Sub(row.RequestedAt) > r.deadline {
					row.Status = StatusLate
				}
			}
			if state.isRequested && !state.existed && !r.allowsUnknown {
				row.Status = StatusUnknown
			}
			if !yield(row) {
				return
			}
		}
	}
}

func (r *Report) countStatuses() {
	r.Summary.StatusCounts = map[Status]int{StatusComplete: 0, StatusLate: 0, StatusPending: 0, StatusMissing: 0, StatusUnknown: 0}
	for row := range r.ListRows() {
		r.Summary.StatusCounts[row.Status]++
		if row.Status != StatusMissing && !row.Existed {
			r.Summary.NeverExistedCount++
		}
	}
}

// WriteText writes the users that are not complete, then the summary.
func (r *Report) WriteText(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	for row := range r.ListRows() {
		switch row.Status {
		case StatusComplete:
		case StatusMissing:
			fmt.Fprintf(buffered, "missing  %s\n", row.User)
		case StatusUnknown:
			fmt.Fprintf(buffered, "unknown  %s  was never a user\n", row.User)
		case StatusPending:
			fmt.Fprintf(buffered, "pending  %s  requested %s\n", row.User, formatTime(row.RequestedAt))
		case StatusLate:
			fmt.Fprintf(buffered, "late     %s  requested %s, completed %s later\n",
				row.User, formatTime(row.RequestedAt), row.CompletedAt.Sub(row.RequestedAt))
		}
	}
	summary, counts := r.Summary, r.Summary.StatusCounts
	fmt.Fprintf(buffered, "%d accounts: %d complete within %s, %d late, %d pending, %d missing, %d unknown\n",
		len(r.userIDs), counts[StatusComplete], r.deadline, counts[StatusLate], counts[StatusPending], counts[StatusMissing], counts[StatusUnknown])
	if summary.NeverExistedCount > 0 {
		fmt.Fprintf(buffered, "%d of the erased IDs had never existed; check that the list uses the application's IDs\n",
			summary.NeverExistedCount)
	}
	fmt.Fprintf(buffered, "Whole log: %d signed entries verified, %d requests, %d receipts\n",
		summary.SignedLogSize, summary.LogRequestCount, summary.LogReceiptCount)
	return buffered.Flush()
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
	_ = writer.Write([]string{"user", "status", "existed", "requested_at", "completed_at"})
	for row := range r.ListRows() {
		existed := strconv.FormatBool(row.Existed)
		if row.Status == StatusMissing {
			existed = ""
		}
		_ = writer.Write([]string{row.User, string(row.Status), existed, formatTime(row.RequestedAt), formatTime(row.CompletedAt)})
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
