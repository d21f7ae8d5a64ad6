package keycache

import (
	"context"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

var errHashCollision = fmt.Errorf("cached key displaced by a user ID with the same hash: %w", wire.ErrUnavailable)

type hashedUserID struct {
	id   string
	hash uint64
}

// slot is one cached key. It holds no pointer.
type slot struct {
	key          keymem.UserKey
	storageID    wire.StorageID
	hintRevision uint64
	userHash     uint64
	handleCount  uint32
	// referenced is the second-chance bit of the CLOCK eviction policy.
	referenced   bool
	isRestricted bool
	// isBackground means that only contexts of MarkBackground have looked up the key.
	isBackground bool
	hintFlags    uint8
	userIDLength uint8
	userID       [keyapi.MaxUserIDBytes]byte
}

// shard holds the keys of the users whose ID hashes to it. Its slots and
// their indexes hold no pointers, so the garbage collector does not scan them.
type shard struct {
	mutex       sync.Mutex
	capacity    int
	slots       []slot
	freeIndexes []uint32
	clockHand   int
	byUserHash  map[uint64]uint32
	byStorageID map[wire.StorageID]uint32
	handles     *Handle
	// loadingUserIDs holds the user ID of each handle that waits for a lookup.
	loadingUserIDs map[*Handle]string

	hitCount uint64
}

func (s *shard) initialize(capacity int) {
	s.capacity = capacity
	s.loadingUserIDs = map[*Handle]string{}
	s.byUserHash = map[uint64]uint32{}
	s.byStorageID = map[wire.StorageID]uint32{}
}

func (s *shard) findLocked(user hashedUserID) (uint32, bool) {
	index, exists := s.byUserHash[user.hash]
	if !exists {
		return 0, false
	}
	cached := &s.slots[index]
	return index, string(cached.userID[:cached.userIDLength]) == user.id
}

// attachCached attaches handle to the key of user, if that key is cached. Otherwise
// the caller must call finishLoad.
func (s *shard) attachCached(ctx context.Context, user hashedUserID, handle *Handle) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, exists := s.findLocked(user)
	if !exists || s.slots[index].isBackground && !isBackground(ctx) {
		s.loadingUserIDs[handle] = user.id
		return false
	}
	s.hitCount++
	s.slots[index].referenced = true
	s.attachLocked(index, handle)
	return true
}

func (s *shard) finishLoad(handle *Handle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.loadingUserIDs, handle)
}

// insertLocked takes ownership of info.Key and attaches handle to the slot of user.
func (s *shard) insertLocked(user hashedUserID, info keyclient.KeyInfo, handle *Handle, isBackground bool) error {
	key, storageID := info.Key, info.StorageID
	if index, exists := s.byUserHash[user.hash]; exists {
		if cached := &s.slots[index]; cached.storageID == storageID {
			key.Destroy()
			cached.isBackground, cached.isRestricted = cached.isBackground && isBackground, cached.isRestricted || info.State.IsRestricted()
			s.attachLocked(index, handle)
			return nil
		}
		s.removeLocked(index, errHashCollision)
	}
	index, err := s.takeFreeIndexLocked()
	if err != nil {
		key.Destroy()
		return err
	}
	inserted := &s.slots[index]
	inserted.key, inserted.storageID, inserted.userHash = key, storageID, user.hash
	inserted.isRestricted, inserted.isBackground = info.State.IsRestricted(), isBackground
	inserted.userIDLength = uint8(copy(inserted.userID[:], user.id))
	s.byUserHash[user.hash], s.byStorageID[storageID] = index, index
	s.attachLocked(index, handle)
	return nil
}

func (s *shard) takeFreeIndexLocked() (uint32, error) {
	if len(s.freeIndexes) == 0 {
		if len(s.slots) < s.capacity {
			s.slots = append(s.slots, slot{})
			return uint32(len(s.slots) - 1), nil
		}
		if !s.evictOneLocked() {
			return 0, fmt.Errorf("all %d keys of a cache shard are in use: %w", len(s.slots), wire.ErrOverloaded)
		}
	}
	index := s.freeIndexes[len(s.freeIndexes)-1]
	s.freeIndexes = s.freeIndexes[:len(s.freeIndexes)-1]
	return index, nil
}

func (s *shard) evictOneLocked() bool {
	for range 2 * len(s.slots) {
		s.clockHand = (s.clockHand + 1) % len(s.slots)
		candidate := &s.slots[s.clockHand]
		if !candidate.referenced && candidate.handleCount == 0 {
			s.removeLocked(uint32(s.clockHand), nil)
			return true
		}
		candidate.referenced = false
	}
	return false
}

// removeLocked ends the handles of a slot with cause, and wipes the slot.
func (s *shard) removeLocked(index uint32, cause error) {
	removed := &s.slots[index]
	for handle := s.handles; removed.handleCount > 0; {
		next := handle.next
		if handle.slotIndex == index {
			s.abortLocked(handle, cause)
		}
		handle = next
	}
	delete(s.byUserHash, removed.userHash)
	delete(s.byStorageID, removed.storageID)
	removed.key.Destroy()
	*removed = slot{}
	s.freeIndexes = append(s.freeIndexes, index)
}

func (s *shard) revokeUser(user hashedUserID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, exists := s.findLocked(user); exists {
		s.removeLocked(index, wire.ErrErased)
	}
	for handle, userID := range s.loadingUserIDs {
		if userID == user.id {
			handle.err = wire.ErrErased
		}
	}
}

func (s *shard) revokeStorageIDs(users []wire.StorageID, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, user := range users {
		if index, exists := s.byStorageID[user]; exists {
			s.removeLocked(index, cause)
		}
	}
}

func (s *shard) wipeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.handles != nil {
		s.abortLocked(s.handles, ErrNoLease)
	}
	for index := range s.slots {
		s.slots[index].key.Destroy()
	}
	clear(s.slots)
	clear(s.byUserHash)
	clear(s.byStorageID)
	s.slots, s.freeIndexes = s.slots[:0], nil
}

func (s *shard) attachLocked(index uint32, handle *Handle) {
	cached := &s.slots[index]
	cached.handleCount++
	cached.key.Prefetch()
	handle.key, handle.storageID, handle.hint = cached.key, cached.storageID, Hint{cached.hintRevision, cached.hintFlags}
	handle.isRestricted = cached.isRestricted
	handle.slotIndex, handle.next = index, s.handles
	if s.handles != nil {
		s.handles.previous = handle
	}
	s.handles = handle
}

// detachLocked ends handle with cause, once its key is not in use.
func (s *shard) detachLocked(handle *Handle, cause error) {
	s.slots[handle.slotIndex].handleCount--
	handle.mutex.Lock()
	handle.err = cause
	handle.mutex.Unlock()

	if handle.previous == nil {
		s.handles = handle.next
	} else {
		handle.previous.next = handle.next
	}
	if handle.next != nil {
		handle.next.previous = handle.previous
	}
	handle.previous, handle.next = nil, nil
}

func (s *shard) abortLocked(handle *Handle, cause error) {
	s.detachLocked(handle, cause)
	handle.interruptTransfer()
}

func (s *shard) addStatistics(total *Statistics) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total.KeyCount += uint64(len(s.byUserHash))
	total.HitCount += s.hitCount
}
