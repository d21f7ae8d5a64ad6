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
	start keyapi.Position
	users map[wire.StorageID]bool
}

func newGeneration(start keyapi.Position) generation {
	return generation{start: start, users: map[wire.StorageID]bool{}}
}

// reset records that the revocations up to position are unknown.
func (l *revocationLog) reset(position keyapi.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.previous, l.current = generation{start: position}, newGeneration(position)
}

// addUsers records the part of the feed that ends at position.
func (l *revocationLog) addUsers(users []wire.StorageID, position keyapi.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, user := range users {
		l.current.users[user] = true
	}
	if len(l.current.users) >= generationRevocationCount {
		l.previous, l.current = l.current, newGeneration(position)
	}
}

// findSince reports whether user is in the log, and whether the log holds every
// applied revocation after position.
func (l *revocationLog) findSince(position keyapi.Position, user wire.StorageID) (revoked, known bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.current.users[user] || l.previous.users[user], position >= l.previous.start
}
