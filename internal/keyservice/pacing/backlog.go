package pacing

import (
	"fmt"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A request of any size is admitted while fewer than lowBacklogCount erasures await
	// their epoch. That keeps epochs full, and the receipt of a later request near.
	lowBacklogCount = 4096
	// maxPassingCount requests for one user are admitted beyond that, until another request is admitted
	// in order. So they neither starve a batch nor, if they keep coming, lengthen the backlog without bound.
	maxPassingCount = 1024
	// MaxUnremovedCount bounds the accepted erasures that await their epoch, each of
	// which every key node holds in memory.
	MaxUnremovedCount = 1 << 16
)

// RemovalBacklog paces erasure requests to the rate of removals, in their order of
// arrival. It counts no erasure that waits for a fence, a gateway or a seal round, so
// none of those can keep a request from being accepted.
type RemovalBacklog struct {
	mutex   sync.Mutex
	waiting []*Reservation
	// reservedCount counts the erasures that are admitted and being proposed.
	reservedCount int
	// passedCount counts the requests that were admitted since the last one in order.
	passedCount int
}

// Reservation is a request's position in the queue, and then its share of the backlog.
type Reservation struct {
	backlog      *RemovalBacklog
	erasureCount int
	isAdmitted   bool
	// becameNext is closed when isNext is set.
	becameNext chan struct{}
	isNext     bool
}

// Enqueue returns a reservation that the caller must release.
func (b *RemovalBacklog) Enqueue(erasureCount int) *Reservation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reservation := &Reservation{backlog: b, erasureCount: erasureCount, becameNext: make(chan struct{})}
	b.waiting = append(b.waiting, reservation)
	b.notifyNext()
	return reservation
}

// BecameNext returns a channel that is closed once the request is the oldest that waits, or
// the oldest for a single user. A refused request need not call TryAdmit again before that.
func (r *Reservation) BecameNext() <-chan struct{} { return r.becameNext }

func (b *RemovalBacklog) notifyNext() {
	for index, reservation := range b.waiting {
		isSingle := reservation.erasureCount == 1
		if (index == 0 || isSingle) && !reservation.isNext {
			reservation.isNext = true
			close(reservation.becameNext)
		}
		if isSingle {
			return
		}
	}
}

// TryAdmit fails with wire.ErrOverloaded while the request must wait behind
// unremovedCount accepted erasures or an earlier request.
func (r *Reservation) TryAdmit(unremovedCount int) error {
	b := r.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	backlogCount := unremovedCount + b.reservedCount
	// The earlier requests that fit are about to be admitted too.
	queuedCount := backlogCount
	for index := 0; queuedCount < lowBacklogCount && b.waiting[index] != r; index++ {
		queuedCount += b.waiting[index].erasureCount
	}
	switch {
	case queuedCount < lowBacklogCount:
		b.passedCount = 0
	case r.erasureCount == 1 && b.passedCount < maxPassingCount && backlogCount < MaxUnremovedCount:
		b.passedCount++
	default:
		return fmt.Errorf("%d erasures await their removal, and %d requests their admission: %w", backlogCount, len(b.waiting), wire.ErrOverloaded)
	}
	r.leaveQueue()
	r.isAdmitted, b.reservedCount = true, b.reservedCount+r.erasureCount
	return nil
}

func (r *Reservation) leaveQueue() {
	if index := slices.Index(r.backlog.waiting, r); index >= 0 {
		r.backlog.waiting = slices.Delete(r.backlog.waiting, index, index+1)
		r.backlog.notifyNext()
	}
}

// Release ends the reservation once its proposal has an outcome, or its caller gives up.
func (r *Reservation) Release() {
	r.backlog.mutex.Lock()
	defer r.backlog.mutex.Unlock()
	if r.isAdmitted {
		r.backlog.reservedCount -= r.erasureCount
	} else {
		r.leaveQueue()
	}
}
