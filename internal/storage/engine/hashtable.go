package engine

import "math/bits"

// hashTable maps 32-bit hashes to values by linear probing, so that a lookup usually reads one cache line. A map reads
// two or three. Several slots may have the same hash, and none is ever removed.
type hashTable[Value any] struct {
	slots     []hashSlot[Value]
	usedCount int
}

// hashSlot is free while its hash is zero.
type hashSlot[Value any] struct {
	hash  uint32
	value Value
}

// shortenHash returns a hash that is not zero.
func shortenHash(hash uint64) uint32 { return uint32(hash>>32) | 1 }

// newHashTable returns a table that takes valueCount values without growing.
func newHashTable[Value any](valueCount int) hashTable[Value] {
	return hashTable[Value]{slots: make([]hashSlot[Value], 1<<bits.Len(uint(2*valueCount+1)))}
}

// findSlot returns the first slot with hash whose value matches, or else the free slot for hash. A nil
// matches accepts any value.
func (t *hashTable[Value]) findSlot(hash uint32, matches func(Value) bool) *hashSlot[Value] {
	mask := uint32(len(t.slots) - 1)
	for index := hash >> 1; ; index++ {
		slot := &t.slots[index&mask]
		if slot.hash == 0 || slot.hash == hash && (matches == nil || matches(slot.value)) {
			return slot
		}
	}
}

// fillSlot stores value in free, which findSlot has just returned for hash. It invalidates all pointers to slots.
func (t *hashTable[Value]) fillSlot(free *hashSlot[Value], hash uint32, value Value) {
	*free = hashSlot[Value]{hash, value}
	if t.usedCount++; 4*t.usedCount < 3*len(t.slots) {
		return
	}
	previous := t.slots
	t.slots = make([]hashSlot[Value], 2*len(previous))
	for _, slot := range previous {
		if slot.hash != 0 {
			*t.findSlot(slot.hash, func(Value) bool { return false }) = slot
		}
	}
}
