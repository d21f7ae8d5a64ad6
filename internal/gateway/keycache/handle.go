package keycache

import (
	"errors"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/prefetch"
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
	hint         Hint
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
func (h *Handle) StorageID() wire.StorageID { return h.storageID }

// Prefetch requests the memory that UseKey and Close need.
func (h *Handle) Prefetch() {
	prefetch.LoadObject(&h.shard.mutex)
	h.key.Prefetch()
}

// UseKey calls use with the user key, unless the handle has ended. use must not
// block, and must wipe whatever it derives from the key before it returns.
func (h *Handle) UseKey(use func(keymem.UserKey) error) error {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.err != nil {
		return h.err
	}
	return use(h.key)
}

// Check returns nil if the user's plaintext may still be sent. Call it after the
// plaintext has been produced, before each response and each streamed chunk.
func (h *Handle) Check() error {
	// The lease comes first: a renewal ends handles before it extends the lease.
	if err := h.cache.CheckLease(); err != nil {
		return err
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.err
}

// SetInterrupter registers the transfer to interrupt if the handle ends early,
// or none if interrupter is nil. It fails if the handle has already ended.
func (h *Handle) SetInterrupter(interrupter Interrupter) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.interrupter = interrupter
	return h.err
}

func (h *Handle) interruptTransfer() {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.interrupter != nil {
		h.interrupter.Interrupt()
	}
}

// Hint is what the cache's user stores beside a key.
type Hint struct {
	Revision uint64
	Flags    uint8
}

// GetHint returns a value that was given to SetHint for this user, or zero if
// the key has been evicted since.
func (h *Handle) GetHint() Hint { return h.hint }

// SetHint stores a value beside the cached key, for later handles.
func (h *Handle) SetHint(hint Hint) {
	h.hint = hint
	h.shard.mutex.Lock()
	defer h.shard.mutex.Unlock()
	if h.err == nil {
		cached := &h.shard.slots[h.slotIndex]
		cached.hintRevision, cached.hintFlags = hint.Revision, hint.Flags
	}
}

// IsRestricted reports whether the user was closed or suspended when the key was looked up.
// The feed does not report a cancellation, so only the key service knows if that still holds.
func (h *Handle) IsRestricted() bool { return h.isRestricted }

// ClearRestriction records an answer of the key service that was requested while the handle was open.
// A later restriction ends the handle and evicts the key, so it cannot be cleared by mistake.
func (h *Handle) ClearRestriction() {
	h.isRestricted = false
	h.shard.mutex.Lock()
	defer h.shard.mutex.Unlock()
	if h.err == nil {
		h.shard.slots[h.slotIndex].isRestricted = false
	}
}

// Close ends an open handle.
func (h *Handle) Close() {
	h.shard.mutex.Lock()
	defer h.shard.mutex.Unlock()
	if h.err == nil {
		h.shard.detachLocked(h, errHandleClosed)
	}
}
