package driver

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// backlogTimeout is how long a request waits for epochs to shorten the backlog.
const backlogTimeout = 5 * time.Second

// proposeTombstones is ProposeOnce for a command that writes tombstones, and returns the subjects that it skipped.
// It fails with wire.ErrOverloaded, and changes nothing, if the backlog stays too long for command.
func (t *Term) proposeTombstones(ctx context.Context, command *state.RequestErasures) (skipped []wire.Subject, err error) {
	if err := t.CheckHistory(); err != nil {
		return nil, err
	}
	reservation := t.backlog.Enqueue(len(command.Targets))
	// Waiting requests look again after each epoch, and a refused command causes none.
	defer func() {
		if reservation.Release(); err != nil || len(skipped) > 0 {
			t.replica.ControlChanged.Broadcast()
		}
	}()
	countUnremoved := func() int {
		view := t.State.View()
		return int(view.RequestCount - view.RemovedCount)
	}
	if err := t.replica.waitForAdmission(ctx, reservation, countUnremoved); err != nil {
		return nil, err
	}
	value, err := t.proposeMerged(ctx, command)
	skipped, _ = value.([]wire.Subject)
	return skipped, err
}

// waitForAdmission subscribes to epochs only once reservation is next, since thousands of
// requests may wait and there are hundreds of epochs a second.
func (r *Replica) waitForAdmission(ctx context.Context, reservation *pacing.Reservation, countUnremoved func() int) (err error) {
	tryAdmit := func() bool {
		err = reservation.TryAdmit(countUnremoved())
		return err == nil
	}
	if tryAdmit() {
		return nil
	}
	deadline := r.GetMonotonicTime() + backlogTimeout
	if r.Wait(ctx, backlogTimeout, reservation.BecameNext()) {
		r.ControlChanged.WaitUntil(ctx, r, deadline-r.GetMonotonicTime(), tryAdmit)
	}
	if err != nil && ctx.Err() != nil {
		return NewCanceledError(ctx)
	}
	return err
}
