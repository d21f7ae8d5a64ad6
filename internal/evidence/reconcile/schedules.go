package reconcile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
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
	// ScheduledAt and DueAt are those of the request that is due first.
	ScheduledAt time.Time `json:"scheduled_at,omitzero"`
	DueAt       time.Time `json:"due_at,omitzero"`
	CancelledAt time.Time `json:"cancelled_at,omitzero"`
	// HeldAt and ReleasedAt describe the latest period with a hold. ReleasedAt is zero while it lasts.
	HeldAt     time.Time `json:"held_at,omitzero"`
	ReleasedAt time.Time `json:"released_at,omitzero"`
	// EarlierWaits are the requests and holds that began before those above.
	EarlierWaits []Wait `json:"earlier_waits,omitempty"`
}

// IsZero reports whether the operator states nothing.
func (s Statement) IsZero() bool {
	isSet := func(field *time.Time) bool { return !field.IsZero() }
	fields := s.listFields()
	return !slices.ContainsFunc(fields[:], isSet) && len(s.EarlierWaits) == 0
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

// statementLine is a line of schedulesFileName.
type statementLine struct {
	User string `json:"user"`
	Statement
}

// packedStatement holds the times of a Statement in Unix milliseconds, with 0 for a zero time.
type packedStatement [5]int64

func (s *Statement) listFields() [5]*time.Time {
	return [...]*time.Time{&s.ScheduledAt, &s.DueAt, &s.CancelledAt, &s.HeldAt, &s.ReleasedAt}
}

func (s Statement) pack() (packed packedStatement, err error) {
	for index, field := range s.listFields() {
		if field.IsZero() {
			continue
		}
		if packed[index] = field.UnixMilli(); field.Unix() <= 0 || field.Unix() > math.MaxUint32 {
			return packed, fmt.Errorf("time %s is out of range", formatTime(*field))
		}
	}
	return packed, nil
}

func (p packedStatement) unpack() (statement Statement) {
	for index, field := range statement.listFields() {
		if p[index] != 0 {
			*field = time.UnixMilli(p[index]).UTC()
		}
	}
	return statement
}

func newStatement(schedule client.Schedule) Statement {
	statement := Statement{CancelledAt: schedule.CancelledAt, HeldAt: schedule.HeldAt}
	if !schedule.IsHeld {
		statement.ReleasedAt = schedule.ReleasedAt
	}
	for _, request := range schedule.PastRequests {
		statement.EarlierWaits = append(statement.EarlierWaits, Wait{WaitCancelled, request.RequestedAt, selectEarlier(request.DueAt, request.CancelledAt)})
	}
	if len(schedule.Requests) > 0 {
		dueFirst := slices.MinFunc(schedule.Requests, func(left, right client.ScheduledRequest) int { return left.DueAt.Compare(right.DueAt) })
		madeFirst := slices.MinFunc(schedule.Requests, func(left, right client.ScheduledRequest) int { return left.RequestedAt.Compare(right.RequestedAt) })
		statement.ScheduledAt, statement.DueAt = dueFirst.RequestedAt, dueFirst.DueAt
		if !madeFirst.RequestedAt.IsZero() && madeFirst.RequestedAt.Before(dueFirst.RequestedAt) { // The later request has brought it forward.
			statement.EarlierWaits = append(statement.EarlierWaits, Wait{WaitSchedule, madeFirst.RequestedAt, dueFirst.DueAt})
		}
	}
	for _, hold := range schedule.Holds {
		if hold.HeldAt.Before(schedule.HeldAt) && !hold.ReleasedAt.IsZero() {
			statement.EarlierWaits = append(statement.EarlierWaits, Wait{WaitHold, hold.HeldAt, hold.ReleasedAt})
		}
	}
	return statement
}

// waitDescriptions precede the times of an earlier wait.
var waitDescriptions = map[WaitKind]string{
	WaitSchedule: "scheduled by an earlier request", WaitCancelled: "scheduled by a cancelled request", WaitHold: "under an earlier legal hold",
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
	for _, wait := range s.EarlierWaits {
		clauses = append(clauses, waitDescriptions[wait.Kind]+" from "+format(wait.From)+" to "+format(wait.Until))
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
			if statement := newStatement(schedule); !statement.IsZero() {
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
		index, isListed := userIndexes[line.User]
		if !isListed {
			return nil
		}
		if r.report.statements == nil {
			r.report.statements, r.report.earlierWaits = make([]packedStatement, len(r.UserIDs)), map[int32][]Wait{}
		}
		for _, wait := range line.EarlierWaits {
			if waitDescriptions[wait.Kind] == "" || wait.From.IsZero() || wait.Until.IsZero() {
				return fmt.Errorf("an earlier wait of kind %.40q is unknown, or lacks from or until", wait.Kind)
			}
		}
		if len(line.EarlierWaits) > 0 {
			r.report.earlierWaits[index] = line.EarlierWaits
		}
		r.report.statements[index], err = line.pack()
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	r.report.Summary.HasSchedules = true
	return err
}
