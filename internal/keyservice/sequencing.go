package keyservice

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	maxQueuedCreationCount = 16384
	maxQueuedUserCount     = 64 * keyapi.MaxBatchUserCount
	// creationBatchUserCount is the size at which a batch takes no more requests.
	creationBatchUserCount = 8192
)

type creationRequest struct {
	userIDs  []string
	subjects []wire.Subject
	done     chan struct{}
	states   []keyapi.UserState
	err      error
}

type creationQueue struct {
	requests  chan *creationRequest
	userCount atomic.Int64
}

// createUsers passes userIDs to the sequencer and waits for their commit.
func (t *term) createUsers(ctx context.Context, userIDs []string) ([]keyapi.UserState, error) {
	request := &creationRequest{userIDs: userIDs, done: make(chan struct{})}
	if t.creations.userCount.Load() >= maxQueuedUserCount {
		return nil, fmt.Errorf("creation queue at limit of %d users: %w", maxQueuedUserCount, wire.ErrOverloaded)
	}
	request.subjects = t.unlocked.DeriveSubjects(userIDs)
	select {
	case t.creations.requests <- request:
		t.creations.userCount.Add(int64(len(userIDs)))
	default:
		return nil, fmt.Errorf("creation queue at limit of %d requests: %w", maxQueuedCreationCount, wire.ErrOverloaded)
	}
	select {
	case <-request.done:
		return request.states, request.err
	case <-ctx.Done():
		return nil, newCanceledError(ctx)
	}
}

// sequencerLoop proposes the sequencer's commands. Creations and bursts of epochs
// alternate, so neither starves.
type sequencerLoop struct {
	*term
	sequencer *erasure.Sequencer
	schedule  pacing.EpochSchedule
	// outcomes has one channel for each epoch in flight, oldest first.
	outcomes []chan error
}

func (t *term) runSequencer() {
	loop := sequencerLoop{term: t, sequencer: erasure.NewSequencer(t.state, t.unlocked.Keyring())}
	loop.schedule = pacing.EpochSchedule{Pacer: t.pacer, Shape: t.state.Tree().Shape()}
	for t.ctx.Err() == nil {
		loop.runStep()
	}
}

func (l *sequencerLoop) runStep() {
	controlChanged, requestsChanged := l.machine.controlChanged.subscribe(), l.machine.requestsChanged.subscribe()
	epochDue := l.proposeDueEpochs()
	var oldestOutcome chan error
	if len(l.outcomes) > 0 {
		oldestOutcome = l.outcomes[0]
	}
	select {
	case request := <-l.creations.requests:
		for len(l.outcomes) > 0 {
			l.finishEpoch(l.waitForOldestEpoch())
		}
		l.commitCreations(request)
	case err := <-oldestOutcome:
		l.finishEpoch(err)
	case <-epochDue:
	case <-controlChanged:
	case <-requestsChanged:
	case <-l.ctx.Done():
	}
}

// proposeDueEpochs returns the timer of the next epoch, or nil.
func (l *sequencerLoop) proposeDueEpochs() <-chan time.Time {
	for {
		view := l.state.View()
		work, isNeeded := l.sequencer.GetWork(view, l.logic.GetReleasedSequence())
		if !isNeeded || len(l.outcomes) == pacing.MaxInFlightEpochCount {
			return nil
		}
		if work.IsBlocked {
			return time.After(pacing.MinEpochInterval)
		}
		if delay := l.schedule.GetDelay(work, view.UserCount); delay > 0 {
			return time.After(delay)
		}
		epoch, err := l.sequencer.BuildEpoch(view, l.schedule.GetRemovalLimit(view.UserCount))
		if err != nil {
			l.reportProblem(l.ctx, "build epoch", err)
			return time.After(retryDelay)
		}
		l.schedule.RecordEpoch(len(epoch.Update.Removed))
		l.proposeEpoch(epoch)
	}
}

// proposeEpoch makes one attempt, because a second one could follow a successor.
func (l *sequencerLoop) proposeEpoch(epoch *state.CommitEpoch) {
	outcome := make(chan error, 1)
	l.outcomes = append(l.outcomes, outcome)
	l.group.Propose(multiraft.Proposal{Data: state.Encode(epoch), Term: l.number, Done: func(result any, err error) {
		if err == nil {
			err = result.(state.Result).Rejection
		}
		outcome <- err
	}})
}

func (l *sequencerLoop) waitForOldestEpoch() error {
	select {
	case err := <-l.outcomes[0]:
		return err
	case <-l.ctx.Done():
		return newCanceledError(l.ctx)
	}
}

func (l *sequencerLoop) finishEpoch(err error) {
	l.outcomes = l.outcomes[1:]
	l.sequencer.FinishEpoch(err == nil)
	l.reportProblem(l.ctx, "commit epoch", err)
	if err != nil && len(l.outcomes) == 0 {
		waitForEvent(l.ctx, retryDelay, nil)
	}
}

// commitCreations commits first and the requests queued behind it as one command.
func (t *term) commitCreations(first *creationRequest) {
	requests, userIDs, subjects := []*creationRequest{first}, first.userIDs, first.subjects
	for len(userIDs) < creationBatchUserCount && len(t.creations.requests) > 0 {
		request := <-t.creations.requests
		requests = append(requests, request)
		userIDs, subjects = append(userIDs, request.userIDs...), append(subjects, request.subjects...)
	}
	t.creations.userCount.Add(-int64(len(userIDs)))
	states, err := t.commitCreation(userIDs, subjects)
	for _, request := range requests {
		if request.err = err; err == nil {
			request.states, states = states[:len(request.userIDs)], states[len(request.userIDs):]
		}
		close(request.done)
	}
}

func (t *term) commitCreation(userIDs []string, subjects []wire.Subject) ([]keyapi.UserState, error) {
	creation, err := t.unlocked.BuildCreation(userIDs, subjects, time.Now())
	var value any
	if err == nil && creation.Command != nil {
		value, err = t.propose(t.ctx, creation.Command)
	}
	if err != nil {
		return nil, fmt.Errorf("create %d users: %w: %w", len(userIDs), wire.ErrUnavailable, err)
	}
	return creation.ListStates(value), nil
}
