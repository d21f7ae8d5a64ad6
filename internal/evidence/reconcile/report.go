package reconcile

import (
	"iter"
	"time"
)

// earlyMargin covers a closure date that has no time of day and is in another time zone.
const earlyMargin = 2 * day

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
	// ClosedAt is from the auditor's list.
	ClosedAt  time.Time `json:"closed_at,omitzero"`
	Statement Statement `json:"unsigned_statement,omitzero"`

	// closureSpan is how long before ClosedAt the account may have been closed.
	closureSpan time.Duration
}

// getDeadlineStart returns the earlier of the closure and the request, so that a
// closure date that is too late cannot hide a slow erasure.
func (r Row) getDeadlineStart() time.Time {
	if r.RequestedAt.IsZero() || !r.ClosedAt.IsZero() && r.ClosedAt.Before(r.RequestedAt) {
		return r.ClosedAt
	}
	return r.RequestedAt
}

// getEarliestClosure returns the start of the day if ClosedAt is a date, which the list gives as the day's last millisecond.
func (r Row) getEarliestClosure() time.Time { return r.ClosedAt.Add(-r.closureSpan) }

// GetTimeToReceipt returns what is compared with the deadline. It requires a CompletedAt.
func (r Row) GetTimeToReceipt() time.Duration { return r.CompletedAt.Sub(r.getDeadlineStart()) }

// Summary counts the listed users by status, and the entries of the whole log.
type Summary struct {
	StatusCounts map[Status]int `json:"statuses"`
	// MissingCounts divides the users with StatusMissing by the operator's statements.
	MissingCounts map[Explanation]int `json:"missing_by_statement"`
	// ExceptionCount is the number of users who make the audit fail.
	ExceptionCount int       `json:"exceptions"`
	CreatedAt      time.Time `json:"created_at"`
	// CheckpointAt is the signed time of the export's last checkpoint.
	CheckpointAt time.Time `json:"checkpoint_at,omitzero"`
	// NeverExistedCount is the number of requested IDs that had no key, which
	// suggests that the list and the application spell IDs differently.
	NeverExistedCount int    `json:"never_existed"`
	SignedLogSize     uint64 `json:"signed_log_size"`
	LogRequestCount   uint64 `json:"log_requests"`
	LogReceiptCount   uint64 `json:"log_receipts"`
	UsesClosureDates  bool   `json:"uses_closure_dates"`
	// EarlyCount is the number of erasures that started more than earlyMargin before the closure.
	EarlyCount int `json:"started_before_closure"`
	// HasSchedules is false if the export lacks the operator's statements.
	HasSchedules     bool   `json:"has_schedules"`
	StatementCount   int    `json:"unsigned_statements"`
	TrustFingerprint string `json:"trust_fingerprint"`
}

type erasureState struct {
	requestedAtMillis, completedAtMillis int64
	isRequested, isComplete, existed     bool
}

// Report is the result of Reconcile.
type Report struct {
	Summary  Summary
	config   Config
	erasures []erasureState
	// statements is nil if there are none.
	statements []packedStatement
	// earlierWaits has the Statement.EarlierWaits of the few users who have any.
	earlierWaits map[int32][]Wait
}

func newReport(config Config) *Report {
	return &Report{
		Summary: Summary{CreatedAt: time.Now().UTC(), UsesClosureDates: config.ClosedAtMillis != nil, TrustFingerprint: config.Trust.ComputeFingerprint()},
		config:  config, erasures: make([]erasureState, len(config.UserIDs)),
	}
}

// ListRows returns the result for each listed user, in the order of the list.
func (r *Report) ListRows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for index := range r.erasures {
			if !yield(r.getRow(index)) {
				return
			}
		}
	}
}

func (r *Report) getRow(index int) Row {
	state := r.erasures[index]
	row := Row{User: r.config.UserIDs[index], Status: StatusMissing, Existed: state.existed}
	if r.Summary.UsesClosureDates {
		row.ClosedAt = time.UnixMilli(r.config.ClosedAtMillis[index]).UTC()
	}
	if r.statements != nil {
		row.Statement = r.statements[index].unpack()
		row.Statement.EarlierWaits = r.earlierWaits[int32(index)]
	}
	if r.config.ClosureSpanMillis != nil {
		row.closureSpan = time.Duration(r.config.ClosureSpanMillis[index]) * time.Millisecond
	}
	if state.isRequested {
		row.Status, row.RequestedAt = StatusPending, time.UnixMilli(state.requestedAtMillis).UTC()
	}
	if state.isComplete {
		row.Status, row.CompletedAt = StatusComplete, time.UnixMilli(state.completedAtMillis).UTC()
		if row.GetTimeToReceipt() > r.config.Deadline {
			row.Status = StatusLate
		}
	}
	// AllowsUnknown must not accept an entry that nobody has signed.
	if state.isRequested && !state.existed && (state.isComplete || !r.config.AllowsUnknown) {
		row.Status = StatusUnknown
	}
	return row
}

func (r *Report) isException(status Status) bool {
	return status != StatusComplete && (status != StatusUnknown || !r.config.AllowsUnknown)
}

func (r *Report) explainRow(row Row) Explanation {
	switch row.Status {
	case StatusMissing:
		return explainMissing(row, r.Summary.CheckpointAt, r.config.Deadline)
	case StatusLate:
		return explainLate(row, r.config.Deadline)
	}
	return ExplanationNone
}

func (r *Report) countStatuses() {
	r.Summary.MissingCounts = map[Explanation]int{ExplanationNone: 0, ExplanationCancelled: 0, ExplanationHeld: 0, ExplanationScheduled: 0}
	r.Summary.StatusCounts = map[Status]int{StatusComplete: 0, StatusLate: 0, StatusPending: 0, StatusMissing: 0, StatusUnknown: 0}
	for row := range r.ListRows() {
		r.Summary.StatusCounts[row.Status]++
		if !row.Statement.IsZero() {
			r.Summary.StatementCount++
		}
		if r.isException(row.Status) {
			r.Summary.ExceptionCount++
		}
		if row.Status == StatusMissing {
			r.Summary.MissingCounts[r.explainRow(row)]++
			continue
		}
		if !row.Existed {
			r.Summary.NeverExistedCount++
		}
		if row.ClosedAt.After(row.RequestedAt.Add(earlyMargin)) {
			r.Summary.EarlyCount++
		}
	}
}
