package listing

import (
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxConcurrentBuilds bounds the scans of several pages in progress. An index
// that is in use stays in memory even after it has been evicted.
const maxConcurrentBuilds = 4

// maxIndexCount bounds the arenas that each garbage collection must mark.
const maxIndexCount = 32 << 10

// View selects the records of a user that an index holds.
type View uint8

// The views of a user.
const (
	ViewObjects View = iota
	ViewVersions
	ViewUploads

	viewCount
)

type indexKey struct {
	user wire.StorageID
	view View
}

// slotIndex is an index of Cache.slots. The slot at zero is the head of their list, and holds no user.
type slotIndex uint32

// slot is one cached index. Most slots have one pointer, to an arena without pointers, because a garbage
// collection takes a cache miss for each (journal/gateway-layers.md).
type slot struct {
	key indexKey
	// newer and older link the slots in a ring, by their last use.
	newer, older slotIndex
	chargedBytes int
	// index is set while the index is in use, or if it cannot be packed. Otherwise packed is set.
	index  *Index
	packed packedContents
}

// Cache holds the most recently used indexes. It is safe for concurrent use.
type Cache struct {
	capacityBytes int
	builds        semaphore

	mutex       sync.Mutex
	usedBytes   int
	indexes     map[indexKey]slotIndex
	slots       []slot
	freeIndexes []slotIndex
}

// NewCache returns a cache of about capacityBytes, half of which one index may use.
func NewCache(capacityBytes int) *Cache {
	return &Cache{
		capacityBytes: capacityBytes,
		builds:        newSemaphore(maxConcurrentBuilds),
		indexes:       map[indexKey]slotIndex{},
		slots:         make([]slot, 1),
	}
}

func (c *Cache) getIndexCapacityBytes() int { return c.capacityBytes / 2 }

// GetIndex returns the index of one view of user, creating an empty one if necessary. The caller should
// release it. GetIndex does not block. Call it only while the user's key is in use, so that a revocation's
// DropUsers cannot precede it.
func (c *Cache) GetIndex(user wire.StorageID, view View) *Index {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := indexKey{user, view}
	at, exists := c.indexes[key]
	if exists {
		c.unlinkLocked(at)
	} else {
		at = c.takeFreeSlotLocked()
		c.indexes[key], c.slots[at].key = at, key
	}
	c.linkAsNewestLocked(at)
	cached := &c.slots[at]
	if cached.index == nil {
		cached.index = &Index{cache: c, slot: at, lock: newSemaphore(1), contents: cached.packed.unpack(c.getIndexCapacityBytes())}
		cached.packed = packedContents{}
	}
	index := cached.index
	index.userCount++
	if !exists {
		c.chargeLocked(at, 0)
	}
	return index
}

// Release ends the use of a result of GetIndex. Its pages stay valid.
func (x *Index) Release() {
	x.cache.mutex.Lock()
	defer x.cache.mutex.Unlock()
	if x.userCount--; x.userCount > 0 || x.slot == 0 {
		return
	}
	if packed, isPacked := x.pack(); isPacked {
		x.cache.slots[x.slot].index, x.cache.slots[x.slot].packed = nil, packed
	}
}

// DropUsers forgets the indexes of users.
func (c *Cache) DropUsers(users []wire.StorageID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, user := range users {
		for view := range viewCount {
			if at, exists := c.indexes[indexKey{user, view}]; exists {
				c.removeLocked(at)
			}
		}
	}
}

// DropAll forgets every index.
func (c *Cache) DropAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, at := range c.indexes {
		c.removeLocked(at)
	}
}

// GetUsedBytes returns the estimated size of the cached indexes.
func (c *Cache) GetUsedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

// chargeIndex records the size of the entries of index, if it is still cached.
func (c *Cache) chargeIndex(index *Index, entryBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index.slot != 0 {
		c.unlinkLocked(index.slot)
		c.linkAsNewestLocked(index.slot)
		c.chargeLocked(index.slot, entryBytes)
	}
}

func (c *Cache) chargeLocked(at slotIndex, entryBytes int) {
	const emptyIndexBytes = 1024
	c.usedBytes += emptyIndexBytes + entryBytes - c.slots[at].chargedBytes
	c.slots[at].chargedBytes = emptyIndexBytes + entryBytes
	for c.usedBytes > c.capacityBytes || len(c.indexes) > maxIndexCount {
		c.removeLocked(c.slots[0].newer)
	}
}

func (c *Cache) takeFreeSlotLocked() slotIndex {
	if count := len(c.freeIndexes); count > 0 {
		at := c.freeIndexes[count-1]
		c.freeIndexes = c.freeIndexes[:count-1]
		return at
	}
	c.slots = append(c.slots, slot{})
	return slotIndex(len(c.slots) - 1)
}

func (c *Cache) linkAsNewestLocked(at slotIndex) {
	newest := c.slots[0].older
	c.slots[at].newer, c.slots[at].older = 0, newest
	c.slots[newest].newer, c.slots[0].older = at, at
}

func (c *Cache) unlinkLocked(at slotIndex) {
	newer, older := c.slots[at].newer, c.slots[at].older
	c.slots[newer].older, c.slots[older].newer = older, newer
}

func (c *Cache) removeLocked(at slotIndex) {
	c.unlinkLocked(at)
	removed := &c.slots[at]
	c.usedBytes -= removed.chargedBytes
	if removed.index != nil {
		removed.index.slot = 0
	}
	delete(c.indexes, removed.key)
	*removed = slot{}
	c.freeIndexes = append(c.freeIndexes, at)
}
