package database

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/tidwall/btree"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

const (
	chunkOffsetBits = 18
	chunkBytes      = 1 << chunkOffsetBits
	// A record starts with the lengths of its key and value, 4 bytes each.
	recordHeaderBytes = 8
	deletedLength     = 1<<32 - 1
	// noLocation marks an entry that precedes all others with the same high and low.
	noLocation = 1<<32 - 1
	// inlineKeyBytes is the length of the longest key that an entry holds in full.
	inlineKeyBytes = 11
)

// bufferEntry has no pointer, so the garbage collector does not scan the index.
type bufferEntry struct {
	// high and low are the first inlineKeyBytes of the key, padded with zeros, and one
	// byte for its length, at most inlineKeyBytes+1. They decide nearly every comparison
	// without a read of the record.
	high uint64
	low  uint32
	// location is a chunk index and an offset in that chunk.
	location uint32
}

func newBufferEntry(key []byte, location uint32) bufferEntry {
	var padded [inlineKeyBytes + 1]byte
	copy(padded[:], key)
	padded[inlineKeyBytes] = byte(min(len(key), inlineKeyBytes+1))
	return bufferEntry{high: binary.BigEndian.Uint64(padded[:]), low: binary.BigEndian.Uint32(padded[8:]), location: location}
}

// writeBuffer is a sorted set of writes. It replaces Pebble's memtable,
// whose skiplist misses the CPU cache at most steps (journal/removal-cost.md).
// Reads are safe concurrently with each other, and a record never changes.
type writeBuffer struct {
	chunks    [][]byte
	sizeBytes int
	// index has every key that pages does not take.
	index *btree.BTreeG[bufferEntry]
	pages pageIndex
	// lastPaths speed up the insertion of consecutive keys. There is one for each first
	// key byte, because a command alternates between kinds of record.
	lastPaths [256]btree.PathHint
	// stored is closed once the writes are durable in Pebble.
	stored chan struct{}
}

func newWriteBuffer() *writeBuffer {
	b := &writeBuffer{stored: make(chan struct{})}
	b.index = btree.NewBTreeGOptions(b.isBefore, btree.Options{NoLocks: true})
	return b
}

func (b *writeBuffer) isBefore(left, right bufferEntry) bool {
	switch {
	case left.high != right.high:
		return left.high < right.high
	case left.low != right.low:
		return left.low < right.low
	case left.location == noLocation || right.location == noLocation:
		return right.location != noLocation
	case byte(left.low) <= inlineKeyBytes:
		return false // The keys are equal.
	}
	return bytes.Compare(b.readRecord(left.location).Key, b.readRecord(right.location).Key) < 0
}

func (b *writeBuffer) readRecord(location uint32) keytree.Write {
	record := b.chunks[location>>chunkOffsetBits][location%chunkBytes:]
	keyBytes, valueBytes := binary.LittleEndian.Uint32(record), binary.LittleEndian.Uint32(record[4:])
	write := keytree.Write{Key: record[recordHeaderBytes:][:keyBytes:keyBytes]}
	if valueBytes != deletedLength {
		write.Value = record[recordHeaderBytes+keyBytes:][:valueBytes:valueBytes]
	}
	return write
}

func (b *writeBuffer) addRecord(write keytree.Write) (location uint32) {
	last, recordBytes := len(b.chunks)-1, recordHeaderBytes+len(write.Key)+len(write.Value)
	if last < 0 || len(b.chunks[last])+recordBytes > chunkBytes {
		b.chunks = append(b.chunks, make([]byte, 0, max(recordBytes, chunkBytes)))
		last++
	}
	chunk, valueBytes := b.chunks[last], uint32(len(write.Value))
	if write.Value == nil {
		valueBytes = deletedLength
	}
	location = uint32(last<<chunkOffsetBits + len(chunk))
	chunk = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(chunk, uint32(len(write.Key))), valueBytes)
	b.chunks[last] = append(append(chunk, write.Key...), write.Value...)
	b.sizeBytes += recordBytes
	return location
}

// setWrite copies write, which replaces any earlier one of its key.
func (b *writeBuffer) setWrite(write keytree.Write) {
	location := b.addRecord(write)
	if position, isPage := parsePagePosition(write.Key); isPage {
		b.pages.setLocation(position, location)
		return
	}
	entry := newBufferEntry(write.Key, location)
	b.index.SetHint(entry, &b.lastPaths[entry.high>>56])
}

// findWrite returns the last write of key.
func (b *writeBuffer) findWrite(key []byte) (write keytree.Write, found bool) {
	if write, found = b.findFirstWrite(key, nil); !found || !bytes.Equal(write.Key, key) {
		return keytree.Write{}, false
	}
	return write, true
}

func (b *writeBuffer) findFirstWrite(lower, upper []byte) (write keytree.Write, found bool) {
	for first := range b.listWrites(lower, upper) {
		return first, true
	}
	return keytree.Write{}, false
}

// listWrites yields the writes in [lower, upper) in key order. A nil upper is unlimited.
func (b *writeBuffer) listWrites(lower, upper []byte) iter.Seq[keytree.Write] {
	return func(yield func(keytree.Write) bool) {
		nextPosition, isActive := countPagesBefore(lower), true
		yieldPages := func(end uint32) bool {
			first := nextPosition
			nextPosition = end
			return b.pages.visitLocations(first, end, func(location uint32) bool { return yield(b.readRecord(location)) })
		}
		b.index.Ascend(newBufferEntry(lower, noLocation), func(entry bufferEntry) bool {
			write := b.readRecord(entry.location)
			if upper != nil && bytes.Compare(write.Key, upper) >= 0 {
				return false
			}
			if bytes.Compare(write.Key, lower) >= 0 {
				isActive = yieldPages(countPagesBefore(write.Key)) && yield(write)
			}
			return isActive
		})
		if isActive && upper == nil {
			yieldPages(indexedPositionCount)
		} else if isActive {
			yieldPages(countPagesBefore(upper))
		}
	}
}
