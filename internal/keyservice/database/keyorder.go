package database

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

const (
	// noLocation marks an entry that precedes all others with the same high and low.
	noLocation = 1<<32 - 1
	// inlineKeyBytes is the length of the longest key that an entry holds in full.
	inlineKeyBytes = 11
	// minParallelEntryCount entries take about half a millisecond to sort.
	minParallelEntryCount = 2048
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

// keyOrder sorts the keys of a write buffer that share their first byte. Its methods are
// safe concurrently with each other, but not with an append to unsorted.
type keyOrder struct {
	buffer *writeBuffer
	// sortMutex is held while unsorted moves to sorted.
	sortMutex sync.Mutex
	// unsorted holds the latest writes, oldest first.
	unsorted []bufferEntry
	sorted   *btree.BTreeG[bufferEntry]
	// lastPath speeds up the insertion of consecutive keys.
	lastPath btree.PathHint
}

func newKeyOrder(buffer *writeBuffer) *keyOrder {
	o := &keyOrder{buffer: buffer}
	isBefore := func(left, right bufferEntry) bool { return o.compareKeys(left, right) < 0 }
	o.sorted = btree.NewBTreeGOptions(isBefore, btree.Options{NoLocks: true})
	return o
}

func (o *keyOrder) compareKeys(left, right bufferEntry) int {
	switch {
	case left.high != right.high:
		return cmp.Compare(left.high, right.high)
	case left.low != right.low:
		return cmp.Compare(left.low, right.low)
	case left.location == noLocation || right.location == noLocation:
		return cmp.Compare(right.location, left.location)
	case byte(left.low) <= inlineKeyBytes:
		return 0
	}
	return bytes.Compare(o.buffer.readRecord(left.location).Key, o.buffer.readRecord(right.location).Key)
}

// sortOrders sorts those of orders that have many new entries in parallel.
func sortOrders(orders []*keyOrder) {
	var workers sync.WaitGroup
	for _, order := range orders {
		if len(order.unsorted) >= minParallelEntryCount {
			workers.Go(order.sortEntries)
		} else {
			order.sortEntries()
		}
	}
	workers.Wait()
}

func (o *keyOrder) sortEntries() {
	o.sortMutex.Lock()
	defer o.sortMutex.Unlock()
	if len(o.unsorted) >= minParallelEntryCount {
		// The B-tree takes ascending keys faster. Of equal keys the last write must come last.
		slices.SortFunc(o.unsorted, func(left, right bufferEntry) int {
			return cmp.Or(o.compareKeys(left, right), cmp.Compare(left.location, right.location))
		})
	}
	for _, entry := range o.unsorted {
		o.sorted.SetHint(entry, &o.lastPath)
	}
	o.unsorted = o.unsorted[:0]
}

// visitEntries visits the last entry of each key from first on, in order, until visit returns false.
func (o *keyOrder) visitEntries(first bufferEntry, visit func(bufferEntry) bool) {
	o.sortEntries()
	o.sorted.Ascend(first, visit)
}

// findLocation returns the location of the last write of key.
func (o *keyOrder) findLocation(key []byte) (location uint32, found bool) {
	first := newBufferEntry(key, noLocation)
	o.visitEntries(first, func(entry bufferEntry) bool {
		if entry.high != first.high || entry.low != first.low {
			return false
		}
		location, found = entry.location, len(key) <= inlineKeyBytes || bytes.Equal(o.buffer.readRecord(entry.location).Key, key)
		return !found
	})
	return location, found
}
