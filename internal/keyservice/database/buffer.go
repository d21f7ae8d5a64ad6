package database

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

const (
	chunkOffsetBits = 18
	chunkBytes      = 1 << chunkOffsetBits
	// A record starts with the lengths of its key and value, 4 bytes each.
	recordHeaderBytes = 8
	deletedLength     = 1<<32 - 1
)

// writeBuffer is a sorted set of writes. It replaces Pebble's memtable,
// whose skiplist misses the CPU cache at most steps (journal/removal-cost.md).
// Reads are safe concurrently with each other, and a record never changes.
type writeBuffer struct {
	chunks    [][]byte
	sizeBytes int
	pages     pageIndex
	// orders has every key that pages does not take, by its first byte. An element is nil until its first write.
	orders [256]*keyOrder
	// stored is closed once the writes are durable in Pebble.
	stored chan struct{}
}

func newWriteBuffer() *writeBuffer { return &writeBuffer{stored: make(chan struct{})} }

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

// setWrites copies writes, each of which replaces any earlier one of its key.
//
// It leaves the keys of users unsorted. They are most of a removal's random writes, and the user
// table answers their reads, so usually only the flush sorts them, outside the serial apply.
func (b *writeBuffer) setWrites(writes ...keytree.Write) {
	var changed []*keyOrder
	for _, write := range writes {
		location := b.addRecord(write)
		if position, isPage := parsePagePosition(write.Key); isPage {
			b.pages.setLocation(position, location)
			continue
		}
		order := b.orders[write.Key[0]]
		if order == nil {
			order = newKeyOrder(b)
			b.orders[write.Key[0]] = order
		}
		if len(order.unsorted) == 0 && !isUserKey(write.Key) {
			changed = append(changed, order)
		}
		order.unsorted = append(order.unsorted, newBufferEntry(write.Key, location))
	}
	sortOrders(changed)
}

// findWrite returns the last write of key.
func (b *writeBuffer) findWrite(key []byte) (write keytree.Write, found bool) {
	var location uint32
	if position, isPage := parsePagePosition(key); isPage {
		location, found = b.pages.findLocation(position)
	} else if order := b.orders[key[0]]; order != nil {
		location, found = order.findLocation(key)
	}
	if !found {
		return keytree.Write{}, false
	}
	return b.readRecord(location), true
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
		visitEntry := func(entry bufferEntry) bool {
			write := b.readRecord(entry.location)
			if upper != nil && bytes.Compare(write.Key, upper) >= 0 {
				return false
			}
			if bytes.Compare(write.Key, lower) >= 0 {
				isActive = yieldPages(countPagesBefore(write.Key)) && yield(write)
			}
			return isActive
		}
		for _, order := range b.selectOrders(lower, upper) {
			if order != nil && isActive {
				order.visitEntries(newBufferEntry(lower, noLocation), visitEntry)
			}
		}
		if isActive && upper == nil {
			yieldPages(indexedPositionCount)
		} else if isActive {
			yieldPages(countPagesBefore(upper))
		}
	}
}

// selectOrders returns the orders that may have a key in [lower, upper), so that a scan sorts no others.
func (b *writeBuffer) selectOrders(lower, upper []byte) []*keyOrder {
	first, end := 0, len(b.orders)
	if len(lower) > 0 {
		first = int(lower[0])
	}
	if len(upper) == 1 {
		end = int(upper[0])
	} else if len(upper) > 1 {
		end = int(upper[0]) + 1
	}
	return b.orders[first:max(first, end)]
}
