package keycache

import (
	"sync"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// generationRevocationCount is how many revocations fill a generation.
const generationRevocationCount = 1 << 15

// revocationLog remembers the end of the revocation feed, so that a key reply
// is discarded only if its own user was revoked or the reply is very old.
type revocationLog struct {
	mutex             sync.RWMutex
	previous, current generation
}

// generation holds the users revoked after start and before the next generation.
type generation struct {
	start keyapi.FeedPosition
	users map[wire.StorageID]bool
	// restrictedAt holds a position at or after each user's last closure or suspension.
	restrictedAt map[wire.StorageID]keyapi.FeedPosition
}

func newGeneration(start keyapi.FeedPosition) generation {
	return generation{start: start, users: map[wire.StorageID]bool{}, restrictedAt: map[wire.StorageID]keyapi.FeedPosition{}}
}

// reset records that the revocations up to position are unknown.
func (l *revocationLog) reset(position keyapi.FeedPosition) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.previous, l.current = generation{start: position}, newGeneration(position)
}

// addUsers records the part of the feed that ends at position.
func (l *revocationLog) addUsers(erased, restricted []wire.StorageID, position keyapi.FeedPosition) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, user := range erased {
		l.current.users[user] = true
	}
	for _, user := range restricted {
		l.current.restrictedAt[user] = position
	}
	if len(l.current.users)+len(l.current.restrictedAt) >= generationRevocationCount {
		l.previous, l.current = l.current, newGeneration(position)
	}
}

// findSince reports whether the log has the erasure of user, and whether a lookup at position
// is current: the log holds every applied entry after position, and none restricts user.
func (l *revocationLog) findSince(position keyapi.FeedPosition, user wire.StorageID) (revoked, isCurrent bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	minPosition := max(l.previous.start, l.previous.restrictedAt[user], l.current.restrictedAt[user])
	return l.current.users[user] || l.previous.users[user], position >= minPosition
}
