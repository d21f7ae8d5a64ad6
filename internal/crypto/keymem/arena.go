package keymem

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const (
	slotsPerChunk = 1 << 12
	maxChunkCount = 1 << 16
	shardCount    = 32
)

// A slot holds one key. Its generation is odd while it is allocated and changes
// at each allocation and release, which invalidates earlier handles.
type slot struct {
	material   [KeySize]byte
	generation atomic.Uint32
	shardIndex uint32
}

type chunk [slotsPerChunk]slot

type shard struct {
	mutex       sync.Mutex
	freeIndexes []uint32
	_           [32]byte // Pads the shard to one cache line.
}

// arena is the process's key memory. Chunks are never unmapped, so a stale
// handle always refers to readable memory.
var arena struct {
	shards     [shardCount]shard
	chunks     [maxChunkCount]atomic.Pointer[chunk]
	chunkCount atomic.Uint32
}

// recentShards tends to give a processor the shard that it used last, which is in its cache.
var recentShards = sync.Pool{New: func() any { return new(rand.Uint32N(shardCount)) }}

func getSlot(index uint32) *slot {
	return &arena.chunks[index/slotsPerChunk].Load()[index%slotsPerChunk]
}

// allocateKey returns a key of zero bytes and its material.
func allocateKey() (Key, *[KeySize]byte) {
	recent := recentShards.Get().(*uint32)
	shardIndex := *recent
	recentShards.Put(recent)
	owner := &arena.shards[shardIndex]
	owner.mutex.Lock()
	if len(owner.freeIndexes) == 0 {
		owner.addChunk()
	}
	last := len(owner.freeIndexes) - 1
	index := owner.freeIndexes[last]
	owner.freeIndexes = owner.freeIndexes[:last]
	owner.mutex.Unlock()

	allocated := getSlot(index)
	allocated.shardIndex = shardIndex
	return Key{index: index, generation: allocated.generation.Add(1)}, &allocated.material
}

func (s *shard) addChunk() {
	chunkIndex := arena.chunkCount.Add(1) - 1
	if chunkIndex >= maxChunkCount {
		panic(fmt.Sprintf("key memory exceeds %d keys", maxChunkCount*slotsPerChunk))
	}
	arena.chunks[chunkIndex].Store(mapChunk())
	for offset := range uint32(slotsPerChunk) {
		s.freeIndexes = append(s.freeIndexes, chunkIndex*slotsPerChunk+offset)
	}
}

func releaseKey(key Key) {
	released := getSlot(key.index)
	if !released.generation.CompareAndSwap(key.generation, key.generation+1) {
		return
	}
	clear(released.material[:])
	owner := &arena.shards[released.shardIndex]
	owner.mutex.Lock()
	owner.freeIndexes = append(owner.freeIndexes, key.index)
	owner.mutex.Unlock()
}
