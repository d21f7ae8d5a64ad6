package keycache

import (
	"crypto/sha256"
	"sync"
	"time"
)

const (
	// erasedLifetime bounds how long an answer outlasts a recovery of the key service that lacks its erasure.
	erasedLifetime         = 10 * time.Second
	maxErasedPerGeneration = 1 << 14
)

// erasedDigest is a salted hash of a user ID.
type erasedDigest [sha256.Size]byte

// erasedSet remembers the users whom the key service has lately reported as erased, so that their devices'
// further requests need no lookup. An erased ID is never used again. The set holds no ID.
type erasedSet struct {
	salt string

	mutex sync.Mutex
	// previous and current hold the time of Config.ReadClock at which each entry expires.
	previous, current map[erasedDigest]time.Duration
}

func (s *erasedSet) computeDigest(userID string) erasedDigest {
	return sha256.Sum256([]byte(s.salt + userID))
}

func (s *erasedSet) hasUser(digest erasedDigest, now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now < max(s.previous[digest], s.current[digest])
}

// addUser takes the time at which the lookup began.
func (s *erasedSet) addUser(digest erasedDigest, startedAt time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) >= maxErasedPerGeneration {
		s.previous, s.current = s.current, map[erasedDigest]time.Duration{}
	}
	s.current[digest] = startedAt + erasedLifetime
}

func (s *erasedSet) removeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.previous, s.current = nil, nil
}
