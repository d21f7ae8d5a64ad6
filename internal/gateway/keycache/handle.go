package keycache

import (
	"errors"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

var errHandleClosed = errors.New("key handle is closed")

// Interrupter is a transfer that may be blocked on a client.
type Interrupter interface {
	// Interrupt makes the transfer fail. It must not block.
	Interrupt()
}

// Handle is one request's access to a user key. It ends early when the key is
// revoked or the lease is lost. UseKey and Check may run concurrently.
type Handle struct {
	cache        *Cache
	shard        *shard
	slotIndex    uint32
	key          keymem.UserKey
	storageID    wire.StorageID
	hint         uint64
	isRestricted bool

	// previous and next link the shard's open handles, under the shard's lock.
	previous, next *Handle

	// mutex is held for reading while key is in use. It guards the fields below.
	mutex       sync.RWMutex
	interrupter Interrupter
	// err is set when the handle ends, under the shard's lock as well.
	err error
}

// StorageID returns the user's name on storage nodes.
func (s *Handle) StorageID() wire.StorageID { return s.storageID }

// UseKey calls use with the user key, unless the handle has ended. use must not
// block, and must wipe whatever it derives from the key before it returns.
func (s *Handle) UseKey(use func(keymem.UserKey) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.err != nil {
		return s.err
	}
	return use(s.key)
}

// Check returns nil if the user's plaintext may still be sent. Call it after the
// plaintext has been produced, before each response and each streamed chunk.
func (s *Handle) Check() error {
	// The lease comes first: a renewal ends handles before it extends the lease.
	if err := s.cache.CheckLease(); err != nil {
		return err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.err
}

// SetInterrupter registers the transfer to interrupt if the handle ends early,
// or none if interrupter is nil. It fails if the handle has already ended.
func (s *Handle) SetInterrupter(interrupter Interrupter) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.interrupter = interrupter
	return s.err
}

func (s *Handle) interruptTransfer() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.interrupter != nil {
		s.interrupter.Interrupt()
	}
}

// GetHint returns a value that was given to SetHint for this user, or zero if
// the key has been evicted since.
func (s *Handle) GetHint() uint64 { return s.hint }

// SetHint stores a value beside the cached key, for later handles.
func (s *Handle) SetHint(hint uint64) {
	s.hint = hint
	s.shard.mutex.Lock()
	defer s.shard.mutex.Unlock()
	if s.err == nil {
		s.shard.slots[s.slotIndex].hint = hint
	}
}

// IsRestricted reports whether the user was closed or suspended when the key was looked up.
// The feed does not report a cancellation, so only the key service knows if that still holds.
func (s *Handle) IsRestricted() bool { return s.isRestricted }

// ClearRestriction records an answer of the key service that was requested during the handle.
// A later restriction ends the handle and evicts the key, so it cannot be cleared by mistake.
func (s *Handle) ClearRestriction() {
	s.isRestricted = false
	s.shard.mutex.Lock()
	defer s.shard.mutex.Unlock()
	if s.err == nil {
		s.shard.slots[s.slotIndex].isRestricted = false
	}
}

// Close ends an open handle.
func (s *Handle) Close() {
	s.shard.mutex.Lock()
	defer s.shard.mutex.Unlock()
	if s.err == nil {
		s.shard.detachLocked(s, errHandleClosed)
	}
}
