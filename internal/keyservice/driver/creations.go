package driver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
)

const (
	maxQueuedCreationCount = 16384
	maxQueuedUserCount     = 64 * keyapi.MaxBatchUserCount
	// creationBatchUserCount is the size at which a batch takes no more requests.
	creationBatchUserCount = 8192
	// creationInterval separates commands of fewer than minUnspacedUserCount users, since each costs
	// a log sync on every member and a file in the key archive and in each mirror.
	creationInterval     = 20 * time.Millisecond
	minUnspacedUserCount = 256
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
	userCount int
	queued    Signal
}

func (q *creationQueue) addRequest(request *creationRequest) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) >= maxQueuedCreationCount || q.userCount >= maxQueuedUserCount {
		return fmt.Errorf("creation queue at limit of %d requests or %d users: %w", maxQueuedCreationCount, maxQueuedUserCount, wire.ErrOverloaded)
	}
	q.requests = append(q.requests, request)
	q.userCount += len(request.userIDs)
	// The sequencer knows of the earlier requests, so this one matters only if it ends their interval.
	if len(q.requests) == 1 || q.userCount >= minUnspacedUserCount {
		q.queued.Broadcast()
	}
	return nil
}

func (q *creationQueue) countUsers() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.userCount
}

// creationBatch holds the requests of one command.
type creationBatch struct {
	requests []*creationRequest
	userIDs  []string
	subjects []wire.Subject
	creation *lookup.Creation
}

// takeBatch takes the oldest requests, up to the first whose subjects canCreate refuses.
func (q *creationQueue) takeBatch(canCreate func([]wire.Subject) bool) *creationBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := &creationBatch{}
	for len(q.requests) > 0 && len(batch.userIDs) < creationBatchUserCount && canCreate(q.requests[0].subjects) {
		request := q.requests[0]
		q.requests[0], q.requests = nil, q.requests[1:]
		batch.requests = append(batch.requests, request)
		batch.userIDs, batch.subjects = append(batch.userIDs, request.userIDs...), append(batch.subjects, request.subjects...)
	}
	q.userCount -= len(batch.userIDs)
	return batch
}

// returnBatch makes the requests of batch the oldest.
func (q *creationQueue) returnBatch(batch *creationBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = slices.Concat(batch.requests, q.requests)
	q.userCount += len(batch.userIDs)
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

// answerRequests takes the value of the applied command, or why there is none.
func (b *creationBatch) answerRequests(value any, err error) {
	var states []keyapi.UserState
	if err == nil {
		states = b.creation.ListStates(value)
	} else {
		err = fmt.Errorf("create %d users: %w: %w", len(b.userIDs), wire.ErrUnavailable, err)
	}
	for _, request := range b.requests {
		if request.err = err; err == nil {
			request.states, states = states[:len(request.userIDs)], states[len(request.userIDs):]
		}
		close(request.done)
	}
}
