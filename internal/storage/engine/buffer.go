package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

var hashSeed = maphash.MakeSeed()

// A buffer's arena grows by chunks of these sizes, so that no update waits for a large allocation or copy.
const (
	minArenaChunkBytes = 2 << 10
	maxArenaChunkBytes = 128 << 10
)

// writeBuffer holds a partition's index changes since the last flush. An
// empty value removes its key. It contains no pointers per change, so the
// collector ignores it, and slices of its arena never change. A nil buffer is
// empty.
type writeBuffer struct {
	arena     [][]byte
	sizeBytes int64
	// changes holds the latest value of each key, and updates has an element for each call of set.
	changes []change
	updates []update
	// byKey holds indexes of changes.
	byKey hashTable[uint32]
	// Users with equal hashes share their chains.
	byUser  hashTable[userChains]
	objects objectChains
	// oldestSegment is the lowest segment that a change points into.
	oldestSegment wal.SegmentID
}

// In each chain a link is one plus an index, or zero at the end.
type userChains struct{ lastChange, changeCount, lastUpdate uint32 }

type change struct {
	chunk, offset, keyLength, valueLength uint32
	// previousOfUser continues the chain of userChains.lastChange.
	previousOfUser uint32
	// lastUpdate is the index of the update that has set the value.
	lastUpdate uint32
}

type update struct {
	// logIndex never falls from one update to the next. No revision up to this update belongs to a later entry.
	logIndex uint64
	change   uint32
	// previousOfUser continues the chain of userChains.lastUpdate.
	previousOfUser uint32
}

type keyValue struct{ key, value []byte }

// bufferCounts sizes a new buffer.
type bufferCounts struct{ changeCount, updateCount, userCount int }

func newWriteBuffer(expected bufferCounts) *writeBuffer {
	return &writeBuffer{
		oldestSegment: values.ImportedSegmentBit,
		changes:       make([]change, 0, expected.changeCount),
		updates:       make([]update, 0, expected.updateCount),
		byKey:         newHashTable[uint32](expected.changeCount),
		byUser:        newHashTable[userChains](expected.userCount),
	}
}

func (b *writeBuffer) getCounts() bufferCounts {
	if b == nil {
		return bufferCounts{}
	}
	return bufferCounts{len(b.changes), len(b.updates), b.byUser.usedCount}
}

func hashUser(user wire.StorageID) uint32 { return shortenHash(maphash.Comparable(hashSeed, user)) }

func (b *writeBuffer) getKeyValue(index uint32) keyValue {
	change := &b.changes[index]
	data := b.arena[change.chunk][change.offset:]
	return keyValue{key: data[:change.keyLength], value: data[change.keyLength:][:change.valueLength]}
}

func (b *writeBuffer) findKey(key []byte) (hash uint32, slot *hashSlot[uint32]) {
	hash = shortenHash(maphash.Bytes(hashSeed, key))
	return hash, b.byKey.findSlot(hash, func(index uint32) bool { return bytes.Equal(b.getKeyValue(index).key, key) })
}

func (b *writeBuffer) get(key []byte) (value []byte, exists bool) {
	if b == nil {
		return nil, false
	}
	if _, slot := b.findKey(key); slot.hash != 0 {
		return b.getKeyValue(slot.value).value, true
	}
	return nil, false
}

func (b *writeBuffer) appendToArena(key, value []byte) change {
	sizeBytes, last := len(key)+len(value), len(b.arena)-1
	if last < 0 || cap(b.arena[last])-len(b.arena[last]) < sizeBytes {
		chunkBytes := int(min(max(b.sizeBytes, minArenaChunkBytes), maxArenaChunkBytes))
		b.arena, last = append(b.arena, make([]byte, 0, max(chunkBytes, sizeBytes))), last+1
	}
	added := change{chunk: uint32(last), offset: uint32(len(b.arena[last])), keyLength: uint32(len(key)), valueLength: uint32(len(value))}
	b.arena[last] = append(append(b.arena[last], key...), value...)
	b.sizeBytes += int64(sizeBytes)
	return added
}

// set changes key. logIndex is that of the last entry that the partition has applied or is applying.
func (b *writeBuffer) set(key, value []byte, logIndex uint64) {
	userHash := hashUser(decodeKeyUser(key))
	userSlot := b.byUser.findSlot(userHash, nil)
	keyHash, keySlot := b.findKey(key)
	next, chains, index := b.appendToArena(key, value), userSlot.value, keySlot.value
	next.lastUpdate = uint32(len(b.updates))
	if keySlot.hash != 0 {
		next.previousOfUser = b.changes[index].previousOfUser
		b.changes[index] = next
	} else {
		index, next.previousOfUser = uint32(len(b.changes)), chains.lastChange
		b.changes = append(b.changes, next)
		b.byKey.fillSlot(keySlot, keyHash, index)
		chains.lastChange, chains.changeCount = index+1, chains.changeCount+1
	}
	logIndex = max(logIndex, storageapi.GetEntryIndex(decodeRevision(value)))
	if len(b.updates) > 0 {
		logIndex = max(logIndex, b.updates[len(b.updates)-1].logIndex)
	}
	b.updates = append(b.updates, update{logIndex: logIndex, change: index, previousOfUser: chains.lastUpdate})
	chains.lastUpdate = uint32(len(b.updates))
	if userSlot.hash != 0 {
		userSlot.value = chains
	} else {
		b.byUser.fillSlot(userSlot, userHash, chains)
	}
}

// appendRange appends, unsorted, the changes from lower up to upper that concern
// reader's user and are recent enough for it.
func (b *writeBuffer) appendRange(result []keyValue, reader *cursor, lower, upper []byte) []keyValue {
	if b == nil {
		return result
	}
	b.visitCandidates(reader, func(pair keyValue) {
		reader.candidateCount++
		if bytes.Compare(pair.key, lower) < 0 || bytes.Compare(pair.key, upper) >= 0 {
			return
		}
		if len(pair.value) == 0 || decodeRevision(pair.value) >= reader.minRevision {
			result = append(result, pair)
		}
	})
	return result
}

// sortKey refers to a change. The prefix of its key decides most comparisons
// without touching the arena.
type sortKey struct {
	prefix uint64
	index  uint32
}

// sortChanges returns the changes in key order.
func (b *writeBuffer) sortChanges() []sortKey {
	if b == nil {
		return nil
	}
	order := make([]sortKey, len(b.changes))
	for index := range uint32(len(order)) {
		order[index] = sortKey{binary.BigEndian.Uint64(b.getKeyValue(index).key), index}
	}
	slices.SortFunc(order, func(x, y sortKey) int {
		if x.prefix != y.prefix {
			return cmp.Compare(x.prefix, y.prefix)
		}
		return bytes.Compare(b.getKeyValue(x.index).key, b.getKeyValue(y.index).key)
	})
	return order
}

// writeSection adds the leading changes of order that are in section to table, and
// returns the others.
func (b *writeBuffer) writeSection(table *tableWriter, section section, order []sortKey) (remaining []sortKey, err error) {
	for ; len(order) > 0 && err == nil; order = order[1:] {
		switch pair := b.getKeyValue(order[0].index); {
		case pair.key[0] != byte(section):
			return order, nil
		case len(pair.value) == 0:
			err = table.Delete(pair.key)
		default:
			err = table.Set(pair.key, pair.value)
		}
	}
	return order, err
}

func (b *writeBuffer) pointsAtOrBefore(segment wal.SegmentID) bool {
	return b != nil && b.oldestSegment <= segment
}

func (b *writeBuffer) getSizeBytes() int64 {
	if b == nil {
		return 0
	}
	return b.sizeBytes
}
