package userdata

import (
	"context"
	"sync"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// objectLocks reduce conflicts between this gateway's requests. Correctness rests on commit
// conditions alone. A lock is held across storage calls, so no two objects share one.
type objectLocks struct {
	mutex sync.Mutex
	locks map[envelope.ObjectID]*objectLock
}

type objectLock struct {
	holder chan struct{}
	// requestCount counts the holder and the waiters.
	requestCount int
}

func newObjectLocks() objectLocks { return objectLocks{locks: map[envelope.ObjectID]*objectLock{}} }

func (l *objectLocks) lockObject(ctx context.Context, object envelope.ObjectID) (unlock func(), err error) {
	lock := l.addRequests(object, 1)
	select {
	case lock.holder <- struct{}{}:
		return func() {
			<-lock.holder
			l.addRequests(object, -1)
		}, nil
	case <-ctx.Done():
		l.addRequests(object, -1)
		return nil, ctx.Err()
	}
}

// addRequests adds delta to the requestCount of the lock of object, which exists while that is positive.
func (l *objectLocks) addRequests(object envelope.ObjectID, delta int) *objectLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lock := l.locks[object]
	if lock == nil {
		lock = &objectLock{holder: make(chan struct{}, 1)}
		l.locks[object] = lock
	}
	if lock.requestCount += delta; lock.requestCount == 0 {
		delete(l.locks, object)
	}
	return lock
}
