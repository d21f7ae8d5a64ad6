// Package ringcache is a bounded cache of small byte strings. Items are appended
// to a ring that overwrites the oldest ones, so no operation allocates once the
// ring is full, and the garbage collector has nothing to scan.
package ringcache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"
)

const (
	// MaxItemBytes bounds the sum of the lengths of a cached name and value.
	MaxItemBytes = 8 << 10

	shardCount = 16
	// blockBytes is the unit in which a ring grows. No item spans two blocks.
	blockBytes = 32 << 10
	// headerBytes covers an item's scope, name length and value length.
	headerBytes = 8 + 2 + 2
	// A slot holds a position above tagBits bits of its key's hash. With the tag,
	// most misses do not read the ring.
	tagBits = 8
	tagMask = 1<<tagBits - 1
)

var hashSeed = maphash.MakeSeed()

// Key identifies an item.
type Key struct {
	Scope uint64
	Name  []byte
}

// Cache is safe for concurrent use. It may forget any item at any time, and never
// returns a value that has been replaced.
type Cache struct {
	shards [shardCount]shard
}

type shard struct {
	ringBytes, slotCount uint64

	mutex  sync.Mutex
	blocks []*[blockBytes]byte
	// slots is a direct-mapped index. It is nil until the first item is added.
	slots []uint64
	// end is the position after the last item. Positions do not wrap.
	end uint64
	_   [48]byte // Separates the cache lines of adjacent shards.
}

// New returns a cache of at most capacityBytes, plus 8 bytes of index for each
// bytesPerSlot of them. It takes memory as it fills.
func New(capacityBytes, bytesPerSlot int64) *Cache {
	ringBytes := uint64(capacityBytes) / shardCount / blockBytes * blockBytes
	cache := new(Cache)
	for index := range cache.shards {
		cache.shards[index] = shard{ringBytes: ringBytes, slotCount: max(ringBytes/uint64(bytesPerSlot), 1)}
	}
	return cache
}

// slot is the only index element that can refer to a key.
type slot struct {
	*shard
	index, tag uint64
}

func (c *Cache) lockSlot(key Key) slot {
	hash := maphash.Bytes(hashSeed, key.Name) ^ maphash.Comparable(hashSeed, key.Scope)
	selector := hash >> tagBits
	selected := &c.shards[selector%shardCount]
	selected.mutex.Lock()
	return slot{shard: selected, index: selector / shardCount % selected.slotCount, tag: hash&tagMask | 1}
}

// AppendValue appends the value of key to buffer, and reports whether there is one.
func (c *Cache) AppendValue(buffer []byte, key Key) ([]byte, bool) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
	value, exists := slot.findValue(key)
	return append(buffer, value...), exists
}

// Set makes the concatenation of parts the value of key.
func (c *Cache) Set(key Key, parts ...[]byte) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
	slot.storeItem(key, parts)
}

// Replace is Set for a key that has a value, and otherwise does nothing.
func (c *Cache) Replace(key Key, parts ...[]byte) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
	if _, exists := slot.findValue(key); exists {
		slot.storeItem(key, parts)
	}
}

func (s slot) findValue(key Key) (value []byte, exists bool) {
	if s.slots == nil || s.slots[s.index]&tagMask != s.tag {
		return nil, false
	}
	position := s.slots[s.index] >> tagBits
	if s.end-position > s.ringBytes {
		return nil, false
	}
	item := s.getBytesAt(position)
	nameEnd := headerBytes + binary.LittleEndian.Uint16(item[8:])
	if binary.LittleEndian.Uint64(item) != key.Scope || !bytes.Equal(item[headerBytes:nameEnd], key.Name) {
		return nil, false
	}
	return item[nameEnd:][:binary.LittleEndian.Uint16(item[10:])], true
}

func (s slot) storeItem(key Key, parts [][]byte) {
	valueLength := 0
	for _, part := range parts {
		valueLength += len(part)
	}
	if s.slots == nil {
		s.slots = make([]uint64, s.slotCount)
	}
	if len(key.Name)+valueLength > MaxItemBytes || s.ringBytes == 0 {
		s.slots[s.index] = 0
		return
	}
	position := s.reserveBytes(uint64(headerBytes + len(key.Name) + valueLength))
	item := binary.LittleEndian.AppendUint64(s.getBytesAt(position)[:0], key.Scope)
	item = binary.LittleEndian.AppendUint16(item, uint16(len(key.Name)))
	item = append(binary.LittleEndian.AppendUint16(item, uint16(valueLength)), key.Name...)
	for _, part := range parts {
		item = append(item, part...)
	}
	s.slots[s.index] = position<<tagBits | s.tag
}

// reserveBytes returns the position of sizeBytes contiguous bytes.
func (s *shard) reserveBytes(sizeBytes uint64) uint64 {
	if freeBytes := blockBytes - s.end%blockBytes; freeBytes < sizeBytes {
		s.end += freeBytes
	}
	if s.end < s.ringBytes && s.end%blockBytes == 0 {
		s.blocks = append(s.blocks, new([blockBytes]byte))
	}
	s.end += sizeBytes
	return s.end - sizeBytes
}

func (s *shard) getBytesAt(position uint64) []byte {
	return s.blocks[position%s.ringBytes/blockBytes][position%blockBytes:]
}
