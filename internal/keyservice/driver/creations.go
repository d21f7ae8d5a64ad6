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
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	maxQueuedCreationCount = 16384
	maxQueuedUserCount     = 64 * keyapi.MaxBatchUserCount
	// creationBatchUserCount is the size at which a batch takes no more requests.
	creationBatchUserCount = 8192
	// creationInterval separates commands of fewer than minUnspacedUserCount users, since each costs
	// a log sync on every member and a file in the key archive and in each mirror.
	creationInterval     = 10 * time.Millisecond
	minUnspacedUserCount = 256
)

type creationRequest struct {
	userIDs  []string
	subjects []wire.Subject
	done     chan struct{}
	states   []keyapi.UserState
	sequence uint64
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

// CreateUsers returns the state of each of userIDs once the new ones are committed. The
// commands up to the state.HistoryPosition.Sequence that it returns have created all of their keys.
func (t *Term) CreateUsers(ctx context.Context, userIDs []string) (_ []keyapi.UserState, sequence uint64, _ error) {
	if len(userIDs) == 0 {
		return nil, 0, nil
	}
	request := &creationRequest{userIDs: userIDs, subjects: t.Unlocked.DeriveSubjects(userIDs), done: make(chan struct{})}
	if err := t.creations.addRequest(request); err != nil {
		return nil, 0, err
	}
	if err := waitForClose(ctx, t.replica, request.done); err != nil {
		return nil, 0, err
	}
	return request.states, request.sequence, request.err
}

// answerRequests takes the result of the command, or why there is none, and the sequence of the state after it.
func (b *creationBatch) answerRequests(result state.Result, sequence uint64) {
	var states []keyapi.UserState
	err := result.Rejection
	if err == nil {
		states = b.creation.ListStates(result.Value)
	} else {
		err = fmt.Errorf("create %d users: %w: %w", len(b.userIDs), wire.ErrUnavailable, err)
	}
	for _, request := range b.requests {
		if request.sequence, request.err = sequence, err; err == nil {
			request.states, states = states[:len(request.userIDs)], states[len(request.userIDs):]
		}
		close(request.done)
	}
}
