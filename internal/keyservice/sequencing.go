package keyservice

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/keyclient"
	"github.com/harbornote/shredstore/internal/keyservice/protocol"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	maxQueuedCreationCount = 16384
	maxQueuedUserCount     = 64 * keyclient.MaxBatchUserCount
	// creationBatchUserCount is the size at which a batch takes no more requests.
	creationBatchUserCount = 8192
)

type creationRequest struct {
	userIDs  []string
	subjects []wire.Subject
	done     chan struct{}
	states   []keyclient.UserState
	err      error
}

type creationQueue struct {
	requests  chan *creationRequest
	userCount atomic.Int64
}

// createUsers passes userIDs to the sequencer and waits for their commit.
func (t *term) createUsers(ctx context.Context, userIDs []string) ([]keyclient.UserState, error) {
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

// runSequencer alternates between epochs and creations, so neither starves.
func (t *term) runSequencer() {
	sequencer := protocol.NewSequencer(t.unlocked, systemClock{})
	for t.ctx.Err() == nil {
		controlChanged, requestsChanged := t.machine.controlChanged.subscribe(), t.machine.requestsChanged.subscribe()
		var epochDue <-chan time.Time
		if delay, isNeeded := sequencer.GetEpochDelay(t.logic.GetReleasedSequence()); isNeeded && delay == 0 {
			t.reportProblem(t.ctx, "commit epoch", t.commitEpoch(sequencer))
			continue
		} else if isNeeded {
			epochDue = time.After(delay)
		}
		select {
		case request := <-t.creations.requests:
			t.commitCreations(sequencer, request)
		case <-epochDue:
		case <-controlChanged:
		case <-requestsChanged:
		case <-t.ctx.Done():
		}
	}
}

func (t *term) commitEpoch(sequencer *protocol.Sequencer) error {
	epoch, err := sequencer.BuildEpoch()
	if err == nil {
		_, err = t.propose(t.ctx, epoch)
	}
	return err
}

// commitCreations commits first and the requests queued behind it as one command.
func (t *term) commitCreations(sequencer *protocol.Sequencer, first *creationRequest) {
	requests, userIDs, subjects := []*creationRequest{first}, first.userIDs, first.subjects
	for len(userIDs) < creationBatchUserCount && len(t.creations.requests) > 0 {
		request := <-t.creations.requests
		requests = append(requests, request)
		userIDs, subjects = append(userIDs, request.userIDs...), append(subjects, request.subjects...)
	}
	t.creations.userCount.Add(-int64(len(userIDs)))
	states, err := t.commitCreation(sequencer, userIDs, subjects)
	for _, request := range requests {
		if request.err = err; err == nil {
			request.states, states = states[:len(request.userIDs)], states[len(request.userIDs):]
		}
		close(request.done)
	}
}

func (t *term) commitCreation(sequencer *protocol.Sequencer, userIDs []string, subjects []wire.Subject) ([]keyclient.UserState, error) {
	creation, err := sequencer.BuildCreation(userIDs, subjects)
	var value any
	if err == nil && creation.Command != nil {
		value, err = t.propose(t.ctx, creation.Command)
	}
	if err != nil {
		return nil, fmt.Errorf("create %d users: %w: %w", len(userIDs), wire.ErrUnavailable, err)
	}
	return creation.ListStates(value), nil
}
