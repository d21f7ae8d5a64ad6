package driver

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// startBatchCount bounds the due erasures of one command.
	startBatchCount  = 4096
	scheduleInterval = 100 * time.Millisecond
	// A search for due erasures that starts none is followed by a pause of this many times
	// its duration. It is slow only while the database keeps the deletions of a large wave.
	schedulePauseRatio = 20
	maxSchedulePause   = 10 * time.Second
)

// runSchedules starts erasures as they become due.
func (t *Term) runSchedules() {
	for delay := scheduleInterval; t.replica.Wait(t.Context, delay); {
		startedAt, startedTotal := t.replica.GetMonotonicTime(), t.State.View().Schedules.StartedTotal
		if err := t.CheckHistory(); err != nil {
			t.reportProblem("create users and start erasures", err)
		} else if t.IsServing() {
			t.reportProblem("start due erasures", t.startDueErasures(t.Context))
		}
		if delay = scheduleInterval; t.State.View().Schedules.StartedTotal == startedTotal {
			delay = min(max(delay, schedulePauseRatio*(t.replica.GetMonotonicTime()-startedAt)), maxSchedulePause)
		}
	}
}

// startDueErasures starts the erasures that are due and not held, and puts a due
// reduction of the minimum delay into effect.
func (t *Term) startDueErasures(ctx context.Context) error {
	for after := (state.StartKey{}); ; {
		summary := t.State.View().Schedules
		now, err := t.agreeOnTime()
		if err != nil {
			return nil // Members report soon after an election, and status shows those that do not.
		}
		if summary.IsReductionDue(now) {
			if _, err := t.Propose(ctx, &state.UpdateErasurePolicy{Now: now}); err != nil {
				return err
			}
		}
		if summary.ScheduledCount == 0 {
			return nil
		}
		due, err := t.State.ListDue(after, now.PassedMillis, startBatchCount)
		if err != nil || len(due) == 0 {
			return err
		}
		subjects := make([]wire.Subject, len(due))
		for index := range due {
			subjects[index], after = due[index].Subject, due[index]
		}
		if err := t.RequestErasures(ctx, Request{RequestTerms: state.RequestTerms{Origin: state.OriginSchedule, Now: now}}, subjects); err != nil {
			return err
		}
	}
}
