// Package listing answers sorted, linearizable listings from decrypted names.
//
// Storage orders a user's records by a keyed hash, so the first listing scans
// and sorts them all. Later pages apply only what changed since, which also
// takes every page through the user's fence. For a user too large for the cache, a
// directory locates the records of each page. A user too large even for that is
// indexed one window of names at a time.
package listing

import (
	"container/list"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxConcurrentBuilds bounds the scans of several pages in progress. An index
// that is in use stays in memory even after it has been evicted.
const maxConcurrentBuilds = 4

// maxIndexCount bounds the objects that each garbage collection must mark.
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

// Cache holds the most recently used indexes. It is safe for concurrent use.
type Cache struct {
	capacityBytes int
	builds        semaphore

	mutex     sync.Mutex
	usedBytes int
	indexes   map[indexKey]*Index
	// recency orders the values of indexes, most recently used first.
	recency list.List
}

// NewCache returns a cache of about capacityBytes, half of which one index may use.
func NewCache(capacityBytes int) *Cache {
	return &Cache{
		capacityBytes: capacityBytes,
		builds:        newSemaphore(maxConcurrentBuilds),
		indexes:       map[indexKey]*Index{},
	}
}

func (c *Cache) getIndexCapacityBytes() int { return c.capacityBytes / 2 }

// GetIndex returns the index of one view of user, creating an empty one if
// necessary. It does not block. Call it only while the user's key is in use, so
// that a revocation's DropUsers cannot precede it.
func (c *Cache) GetIndex(user wire.StorageID, view View) *Index {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := indexKey{user, view}
	if index, exists := c.indexes[key]; exists {
		c.recency.MoveToFront(index.element)
		return index
	}
	index := &Index{cache: c, key: key, lock: newSemaphore(1)}
	index.element = c.recency.PushFront(index)
	c.indexes[key] = index
	c.chargeLocked(index, 0)
	return index
}

// DropUsers forgets the indexes of users.
func (c *Cache) DropUsers(users []wire.StorageID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, user := range users {
		for view := range viewCount {
			if index, exists := c.indexes[indexKey{user, view}]; exists {
				c.removeLocked(index)
			}
		}
	}
}

// DropAll forgets every index.
func (c *Cache) DropAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range c.indexes {
		c.removeLocked(index)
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
	if index.element != nil {
		c.recency.MoveToFront(index.element)
		c.chargeLocked(index, entryBytes)
	}
}

func (c *Cache) chargeLocked(index *Index, entryBytes int) {
	const emptyIndexBytes = 1024
	c.usedBytes += emptyIndexBytes + entryBytes - index.chargedBytes
	index.chargedBytes = emptyIndexBytes + entryBytes
	for c.usedBytes > c.capacityBytes || len(c.indexes) > maxIndexCount {
		oldest, _ := c.recency.Back().Value.(*Index)
		c.removeLocked(oldest)
	}
}

func (c *Cache) removeLocked(index *Index) {
	c.usedBytes -= index.chargedBytes
	c.recency.Remove(index.element)
	index.element = nil
	delete(c.indexes, index.key)
}
