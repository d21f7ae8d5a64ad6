package driver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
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
	mutex     sync.Mutex
	requests  []*creationRequest
	userCount atomic.Int64
	queued    Signal
}

func (q *creationQueue) addRequest(request *creationRequest) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) >= maxQueuedCreationCount || q.userCount.Load() >= maxQueuedUserCount {
		return fmt.Errorf("creation queue at limit of %d requests or %d users: %w", maxQueuedCreationCount, maxQueuedUserCount, wire.ErrOverloaded)
	}
	q.requests = append(q.requests, request)
	q.userCount.Add(int64(len(request.userIDs)))
	q.queued.Broadcast()
	return nil
}

func (q *creationQueue) takeBatch() (requests []*creationRequest, userIDs []string, subjects []wire.Subject) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.requests) > 0 && len(userIDs) < creationBatchUserCount {
		request := q.requests[0]
		q.requests[0], q.requests = nil, q.requests[1:]
		requests, userIDs, subjects = append(requests, request), append(userIDs, request.userIDs...), append(subjects, request.subjects...)
	}
	q.userCount.Add(-int64(len(userIDs)))
	return requests, userIDs, subjects
}

// CreateUsers returns the state of each of userIDs once the new ones are committed.
func (t *Term) CreateUsers(ctx context.Context, userIDs []string) ([]keyapi.UserState, error) {
	if len(userIDs) == 0 {
		return nil, nil
	}
	request := &creationRequest{userIDs: userIDs, subjects: t.Unlocked.DeriveSubjects(userIDs), done: make(chan struct{})}
	if err := t.creations.addRequest(request); err != nil {
		return nil, err
	}
	if err := waitForClose(ctx, t.replica, request.done); err != nil {
		return nil, err
	}
	return request.states, request.err
}

// commitCreations commits the oldest queued requests as one command.
func (t *Term) commitCreations() {
	requests, userIDs, subjects := t.creations.takeBatch()
	states, err := t.commitCreation(userIDs, subjects)
	for _, request := range requests {
		if request.err = err; err == nil {
			request.states, states = states[:len(request.userIDs)], states[len(request.userIDs):]
		}
		close(request.done)
	}
}

func (t *Term) commitCreation(userIDs []string, subjects []wire.Subject) ([]keyapi.UserState, error) {
	creation, err := t.Unlocked.BuildCreation(userIDs, subjects, t.replica.GetWallTime())
	var value any
	if err == nil && creation.Command != nil {
		value, err = t.Propose(t.Context, creation.Command)
	}
	if err != nil {
		return nil, fmt.Errorf("create %d users: %w: %w", len(userIDs), wire.ErrUnavailable, err)
	}
	return creation.ListStates(value), nil
}
