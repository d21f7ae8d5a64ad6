package chunkcache

import (
	"bytes"
	"container/list"
	"hash/maphash"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// bytesPerCandidate of capacity remember one chunk that was offered once.
	bytesPerCandidate = 512 << 10
	// entryOverheadBytes estimates an entry's share of the list and the map.
	entryOverheadBytes = 256
)

// Key identifies a chunk.
type Key struct {
	User  wire.StorageID
	Blob  [16]byte
	Index uint32
}

type entry struct {
	key   Key
	chunk []byte
}

func (e *entry) getSizeBytes() int { return cap(e.chunk) + entryOverheadBytes }

// Statistics describes the use of a cache.
type Statistics struct {
	UsedBytes           int
	HitCount, MissCount uint64
}

// Cache evicts the least recently used chunk. It is safe for concurrent use.
type Cache struct {
	capacityBytes int
	seed          maphash.Seed

	mutex    sync.Mutex
	elements map[Key]*list.Element
	// recency holds each *entry, most recently used first.
	recency list.List
	// candidates is a direct-mapped table of the hashes of recently offered keys.
	candidates []uint64
	statistics Statistics
}

// New returns an empty cache of at most capacityBytes.
func New(capacityBytes int) *Cache {
	return &Cache{
		capacityBytes: capacityBytes, seed: maphash.MakeSeed(),
		elements: make(map[Key]*list.Element), candidates: make([]uint64, capacityBytes/bytesPerCandidate+1),
	}
}

// Get returns the chunk, which must not be modified, or nil.
func (c *Cache) Get(key Key) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		c.statistics.MissCount++
		return nil
	}
	c.statistics.HitCount++
	c.recency.MoveToFront(element)
	return element.Value.(*entry).chunk
}

// Offer stores a copy of an authenticated chunk if it was offered recently too, so
// that chunks that are read only once cost no copy and evict nothing.
func (c *Cache) Offer(key Key, chunk []byte) {
	if !c.recordOffer(key) {
		return
	}
	added := &entry{key: key, chunk: bytes.Clone(chunk)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[key] != nil {
		return
	}
	c.elements[key] = c.recency.PushFront(added)
	c.statistics.UsedBytes += added.getSizeBytes()
	for c.statistics.UsedBytes > c.capacityBytes {
		evicted := c.recency.Remove(c.recency.Back()).(*entry)
		delete(c.elements, evicted.key)
		c.statistics.UsedBytes -= evicted.getSizeBytes()
	}
}

func (c *Cache) recordOffer(key Key) (isRepeated bool) {
	hash := maphash.Comparable(c.seed, key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidate := &c.candidates[hash%uint64(len(c.candidates))]
	isRepeated, *candidate = *candidate == hash, hash
	return isRepeated
}

// GetStatistics returns the current size and the counts of lookups.
func (c *Cache) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics
}
