package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

var hashSeed = maphash.MakeSeed()

// writeBuffer holds a partition's index changes since the last flush. An
// empty value removes its key. It contains no pointers per change, so the
// collector ignores it, and slices of its arena never change. A nil buffer is
// empty.
type writeBuffer struct {
	arena   []byte
	changes []change
	// byKey maps the hash of a key, incremented on collision, to its change.
	byKey map[uint64]uint32
	// lastByUser maps the hash of a user to one plus the index of the user's last
	// new key. Colliding users share a chain.
	lastByUser map[uint64]uint32
	objects    objectChains
	// oldestSegment is the lowest segment that a change points into.
	oldestSegment wal.SegmentID
}

type change struct {
	offset, keyLength, valueLength uint32
	// previousOfUser continues the chain of lastByUser.
	previousOfUser uint32
}

type keyValue struct{ key, value []byte }

// newWriteBuffer returns an empty buffer with room for changeCount changes.
func newWriteBuffer(changeCount int) *writeBuffer {
	const typicalChangeBytes = 160
	return &writeBuffer{
		oldestSegment: values.ImportedSegmentBit,
		arena:         make([]byte, 0, changeCount*typicalChangeBytes),
		changes:       make([]change, 0, changeCount),
		byKey:         make(map[uint64]uint32, changeCount),
		lastByUser:    make(map[uint64]uint32, changeCount/2),
	}
}

func hashUser(user wire.StorageID) uint64 {
	return binary.BigEndian.Uint64(user[:]) ^ binary.LittleEndian.Uint64(user[8:])
}

func (b *writeBuffer) getKeyValue(index uint32) keyValue {
	change := b.changes[index]
	data := b.arena[change.offset:]
	return keyValue{key: data[:change.keyLength], value: data[change.keyLength:][:change.valueLength]}
}

func (b *writeBuffer) findChange(key []byte) (hash uint64, index uint32, exists bool) {
	for hash = maphash.Bytes(hashSeed, key); ; hash++ {
		if index, exists = b.byKey[hash]; !exists || bytes.Equal(b.getKeyValue(index).key, key) {
			return hash, index, exists
		}
	}
}

func (b *writeBuffer) get(key []byte) (value []byte, exists bool) {
	if b == nil {
		return nil, false
	}
	if _, index, exists := b.findChange(key); exists {
		return b.getKeyValue(index).value, true
	}
	return nil, false
}

func (b *writeBuffer) set(key, value []byte) {
	next := change{offset: uint32(len(b.arena)), keyLength: uint32(len(key)), valueLength: uint32(len(value))}
	b.arena = append(append(b.arena, key...), value...)
	hash, index, exists := b.findChange(key)
	if exists {
		next.previousOfUser = b.changes[index].previousOfUser
		b.changes[index] = next
		return
	}
	userHash := hashUser(decodeKeyUser(key))
	next.previousOfUser = b.lastByUser[userHash]
	b.byKey[hash] = uint32(len(b.changes))
	b.changes = append(b.changes, next)
	b.lastByUser[userHash] = uint32(len(b.changes))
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
	return int64(len(b.arena))
}
