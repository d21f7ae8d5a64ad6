package keyservice

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/requests"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	scheduleInterval = 100 * time.Millisecond
	// A search for due erasures that starts none is followed by a pause of this many times
	// its duration. It is slow only while the database keeps the deletions of a large wave.
	schedulePauseRatio = 20
	maxSchedulePause   = 10 * time.Second
	holdRetryInterval  = time.Second
	// holdTimeout covers the partitions of one batch, and an election in each.
	holdTimeout = 5 * time.Second
)

// requestHost implements requests.Host.
type requestHost struct {
	systemClock
	term *term
}

// getRequests may be called once the root is open.
func (t *term) getRequests() *requests.Leader {
	return &requests.Leader{Host: requestHost{term: t}, State: t.state, Unlocked: t.unlocked}
}

func (h requestHost) Propose(ctx context.Context, command state.Command) (any, error) {
	return h.term.propose(ctx, command)
}

func (h requestHost) WaitForPredecessor(ctx context.Context) error {
	return h.term.waitForPredecessorLeases(ctx)
}

func (h requestHost) ProposeErasures(ctx context.Context, command *state.RequestErasures) ([]wire.Subject, error) {
	return h.term.proposeErasures(ctx, command)
}

func (h requestHost) GetArchivedSequence() uint64 { return h.term.logic.GetArchivedSequence() }

func (h requestHost) WaitUntilArchived(ctx context.Context) error {
	view := h.term.state.View()
	if h.term.archiver.waitForSequence(ctx, view.Mark.Sequence, archiveBarrierTimeout) {
		return nil
	}
	return fmt.Errorf("the change is in force, but a recovery would lose it, because the key archive is %w: %s",
		wire.ErrUnavailable, h.term.archiver.getStatus(view).LastError)
}

func (h requestHost) ListWallTimes() []int64 {
	return h.term.logic.Members.ListWallTimes(h.term.state.View())
}

func (h requestHost) SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	return h.term.Storage.SetHolds(ctx, users, isHeld, sequence)
}

// runSchedules starts erasures as they become due.
func (t *term) runSchedules() {
	for delay := scheduleInterval; waitForEvent(t.ctx, delay, nil); {
		startedAt, startedTotal := time.Now(), t.state.View().Schedules.StartedTotal
		if t.isServing.Load() {
			t.reportProblem(t.ctx, "start due erasures", t.getRequests().StartDueErasures(t.ctx))
		}
		if delay = scheduleInterval; t.state.View().Schedules.StartedTotal == startedTotal {
			delay = min(max(delay, schedulePauseRatio*time.Since(startedAt)), maxSchedulePause)
		}
	}
}

// runHoldRetries completes the changes of holds that did not reach their partitions.
func (t *term) runHoldRetries() {
	for position := t.state.View().GetPosition(); waitForEvent(t.ctx, holdRetryInterval, nil); position = t.state.View().GetPosition() {
		t.reportProblem(t.ctx, "pass holds to partitions", t.getRequests().ConfirmHolds(t.ctx, position))
	}
}
