package reconcile

import (
	"cmp"
	"slices"
	"time"
)

// WaitKind is the reason for a Wait.
type WaitKind string

// The kinds of waits.
const (
	WaitSchedule  WaitKind = "schedule"
	WaitCancelled WaitKind = "cancelled_schedule"
	WaitHold      WaitKind = "hold"
)

// Wait is a period in which an erasure could not start.
type Wait struct {
	Kind WaitKind  `json:"kind"`
	From time.Time `json:"from"`
	// Until is zero while a hold lasts.
	Until time.Time `json:"until,omitzero"`
}

// listWaits returns every wait of the statement.
func (s Statement) listWaits() []Wait {
	waits := slices.Clone(s.EarlierWaits)
	if !s.DueAt.IsZero() {
		waits = append(waits, Wait{WaitSchedule, s.ScheduledAt, s.DueAt})
	}
	if !s.HeldAt.IsZero() {
		waits = append(waits, Wait{WaitHold, s.HeldAt, s.ReleasedAt})
	}
	return waits
}

// measureUncovered returns how much of the time from start to end is in none of the statement's waits.
func (s Statement) measureUncovered(start, end time.Time) (uncovered time.Duration) {
	waits := s.listWaits()
	slices.SortFunc(waits, func(left, right Wait) int { return left.From.Compare(right.From) })
	for _, wait := range waits {
		uncovered += max(selectEarlier(wait.From, end).Sub(start), 0)
		if wait.Until.IsZero() {
			return uncovered
		}
		start = selectLatest(start, wait.From, wait.Until)
	}
	return uncovered + max(end.Sub(start), 0)
}

func selectEarlier(left, right time.Time) time.Time {
	if right.Before(left) {
		return right
	}
	return left
}

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// explainMissing returns why the erasure of row has not started. The statement must cover all but deadline of the time
// since the closure or, if the list has no dates, since the request. A hold explains nothing without a request.
func explainMissing(row Row, checkpointAt time.Time, deadline time.Duration) Explanation {
	statement, start := row.Statement, row.ClosedAt
	if statement.DueAt.IsZero() {
		isCancelled := !statement.CancelledAt.IsZero() && !statement.CancelledAt.Before(row.getEarliestClosure())
		if isCancelled && (start.IsZero() || statement.measureUncovered(start, statement.CancelledAt) <= deadline) {
			return ExplanationCancelled
		}
		return ExplanationNone
	}
	if start.IsZero() || statement.ScheduledAt.Before(start) {
		start = statement.ScheduledAt
	}
	// The export is no older than its last checkpoint, or than any event that it states.
	exportedAt := selectLatest(checkpointAt, statement.ScheduledAt, statement.CancelledAt, statement.HeldAt, statement.ReleasedAt)
	switch {
	case statement.measureUncovered(start, exportedAt) > deadline:
		return ExplanationNone
	case !statement.HeldAt.IsZero() && statement.ReleasedAt.IsZero():
		return ExplanationHeld
	}
	return ExplanationScheduled
}

// explainLate returns whether the erasure of row met deadline apart from its waits. No wait outlasts the signed start.
func explainLate(row Row, deadline time.Duration) Explanation {
	startedAt := cmp.Or(row.RequestedAt, row.CompletedAt)
	if row.Statement.measureUncovered(row.getDeadlineStart(), startedAt)+row.CompletedAt.Sub(startedAt) <= deadline {
		return ExplanationDelayed
	}
	return ExplanationNone
}
