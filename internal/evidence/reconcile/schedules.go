package reconcile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/client"
)

// errSchedulesUnavailable means that the cluster did not supply its schedules.
var errSchedulesUnavailable = errors.New("the export has no schedules or holds")

// Statement is the operator's account of what delayed an erasure. Nobody signs
// it, so it never changes a Status.
type Statement struct {
	// ScheduledAt and DueAt are those of the earliest request that had to wait.
	ScheduledAt time.Time `json:"scheduled_at,omitzero"`
	DueAt       time.Time `json:"due_at,omitzero"`
	CancelledAt time.Time `json:"cancelled_at,omitzero"`
	// HeldAt and ReleasedAt describe the latest hold. ReleasedAt is zero while it lasts.
	HeldAt     time.Time `json:"held_at,omitzero"`
	ReleasedAt time.Time `json:"released_at,omitzero"`
}

// Explanation is the reason that a Statement gives for a missing or late erasure.
type Explanation string

// The explanations. ExplanationDelayed is that of a late erasure, and the next three are
// those of a missing one.
const (
	ExplanationNone      Explanation = "unexplained"
	ExplanationDelayed   Explanation = "delayed"
	ExplanationCancelled Explanation = "cancelled"
	ExplanationHeld      Explanation = "held"
	ExplanationScheduled Explanation = "scheduled"
)

// explainMissing returns why the erasure has not started. A hold explains nothing without a
// request, and neither does a request that was due before overdueAt, or cancelled before closedAt.
func (s Statement) explainMissing(closedAt, overdueAt time.Time) Explanation {
	isRequested, isHeld := !s.DueAt.IsZero(), !s.HeldAt.IsZero() && s.ReleasedAt.IsZero()
	switch {
	case isRequested && isHeld:
		return ExplanationHeld
	case isRequested && (s.DueAt.After(overdueAt) || s.ReleasedAt.After(overdueAt)):
		return ExplanationScheduled
	case !isRequested && !s.CancelledAt.IsZero() && !s.CancelledAt.Before(closedAt):
		return ExplanationCancelled
	}
	return ExplanationNone
}

// measureWait returns how much of the time from start to end the schedule or the hold covers.
func (s Statement) measureWait(start, end time.Time) time.Duration {
	measureOverlap := func(starts, ends []time.Time) time.Duration {
		return max(0, slices.MinFunc(append(ends, end), time.Time.Compare).Sub(slices.MaxFunc(append(starts, start), time.Time.Compare)))
	}
	return measureOverlap([]time.Time{s.ScheduledAt}, []time.Time{s.DueAt}) + measureOverlap([]time.Time{s.HeldAt}, []time.Time{s.ReleasedAt}) -
		measureOverlap([]time.Time{s.ScheduledAt, s.HeldAt}, []time.Time{s.DueAt, s.ReleasedAt})
}

// statementLine is a line of schedulesFileName.
type statementLine struct {
	User string `json:"user"`
	Statement
}

// packedStatement is a Statement in Unix seconds, with 0 for a zero time.
type packedStatement [5]uint32

func (s *Statement) listFields() [5]*time.Time {
	return [...]*time.Time{&s.ScheduledAt, &s.DueAt, &s.CancelledAt, &s.HeldAt, &s.ReleasedAt}
}

func (s Statement) pack() (packed packedStatement, err error) {
	for index, field := range s.listFields() {
		if field.IsZero() {
			continue
		}
		if packed[index] = uint32(field.Unix()); int64(packed[index]) != field.Unix() {
			return packed, fmt.Errorf("time %s is out of range", formatTime(*field))
		}
	}
	return packed, nil
}

func (p packedStatement) unpack() (statement Statement) {
	for index, field := range statement.listFields() {
		if p[index] != 0 {
			*field = time.Unix(int64(p[index]), 0).UTC()
		}
	}
	return statement
}

func newStatement(schedule client.Schedule) Statement {
	statement := Statement{CancelledAt: schedule.CancelledAt, HeldAt: schedule.HeldAt}
	if !schedule.IsHeld {
		statement.ReleasedAt = schedule.ReleasedAt
	}
	if len(schedule.Requests) > 0 {
		earliest := slices.MinFunc(schedule.Requests, func(left, right client.ScheduledRequest) int { return left.DueAt.Compare(right.DueAt) })
		statement.ScheduledAt, statement.DueAt = earliest.RequestedAt, earliest.DueAt
	}
	return statement
}

// describe returns the statement in words, or nothing if it is zero.
func (s Statement) describe(format func(time.Time) string) string {
	var clauses []string
	if !s.CancelledAt.IsZero() {
		clauses = append(clauses, "a request was cancelled "+format(s.CancelledAt))
	}
	if !s.DueAt.IsZero() {
		clauses = append(clauses, "scheduled "+format(s.ScheduledAt)+" to start "+format(s.DueAt))
	}
	if !s.ReleasedAt.IsZero() {
		clauses = append(clauses, "under a legal hold from "+format(s.HeldAt)+" to "+format(s.ReleasedAt))
	} else if !s.HeldAt.IsZero() {
		clauses = append(clauses, "under a legal hold since "+format(s.HeldAt))
	}
	return strings.Join(clauses, "; ")
}

func (e *exporter) writeSchedules(ctx context.Context, output io.Writer) error {
	userCount := 0
	for batch := range slices.Chunk(e.UserIDs, client.MaxBatchUsers) {
		schedules, err := e.Source.GetSchedules(ctx, batch...)
		if err != nil {
			return fmt.Errorf("%w: %w", errSchedulesUnavailable, err)
		}
		var lines []statementLine
		for _, schedule := range schedules {
			if statement := newStatement(schedule); statement != (Statement{}) {
				lines = append(lines, statementLine{schedule.User, statement})
			}
		}
		if err := writeLines(output, lines...); err != nil {
			return err
		}
		userCount += len(batch)
		e.ReportProgress("Exported the schedules of %d of %d users", userCount, len(e.UserIDs))
	}
	return nil
}

// loadStatements accepts an export without schedules, such as one of 0.2.0.
func (r *reconciler) loadStatements(ctx context.Context, userIndexes map[string]int32) error {
	err := readLines(ctx, r.Config, schedulesFileName, func(line statementLine) (err error) {
		if index, isListed := userIndexes[line.User]; isListed {
			if r.report.statements == nil {
				r.report.statements = make([]packedStatement, len(r.UserIDs))
			}
			r.report.statements[index], err = line.pack()
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	r.report.Summary.HasSchedules = true
	return err
}
