package database

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/keytree"
)

const (
	chunkOffsetBits = 18
	chunkBytes      = 1 << chunkOffsetBits
	// A record starts with the lengths of its key and value, 4 bytes each.
	recordHeaderBytes = 8
	deletedLength     = 1<<32 - 1
	blockEntryCount   = 64
)

// keyPrefix is the first 12 bytes of a key, padded with zeros. It decides nearly
// every comparison without a read of the record.
type keyPrefix struct {
	high uint64
	low  uint32
}

func getKeyPrefix(key []byte) keyPrefix {
	var padded [12]byte
	copy(padded[:], key)
	return keyPrefix{high: binary.BigEndian.Uint64(padded[:]), low: binary.BigEndian.Uint32(padded[8:])}
}

type bufferEntry struct {
	// high and low are those of keyPrefix, which would add padding.
	high uint64
	low  uint32
	// location is a chunk index and an offset in that chunk.
	location uint32
}

type bufferBlock struct {
	count   int
	entries [blockEntryCount]bufferEntry
}

// writeBuffer is a sorted set of writes: a B-tree of two levels whose records are
// replaced in place. An insertion misses the CPU cache a few times, where Pebble's
// skiplist misses it some 15 times. Reads are safe concurrently with each other.
type writeBuffer struct {
	chunks    [][]byte
	sizeBytes int
	blocks    []*bufferBlock
	// blockOrder lists the indexes of blocks in key order, and separators the first
	// entry of each of those but the first.
	blockOrder []uint32
	separators []bufferEntry
	// stored is closed once the writes are durable in Pebble.
	stored chan struct{}
}

func newWriteBuffer() *writeBuffer {
	return &writeBuffer{blocks: []*bufferBlock{{}}, blockOrder: []uint32{0}, stored: make(chan struct{})}
}

func (b *writeBuffer) getRecord(location uint32) []byte {
	return b.chunks[location>>chunkOffsetBits][location%chunkBytes:]
}

// decodeRecord returns a write that aliases record.
func decodeRecord(record []byte) keytree.Write {
	keyBytes, valueBytes := binary.LittleEndian.Uint32(record), binary.LittleEndian.Uint32(record[4:])
	write := keytree.Write{Key: record[recordHeaderBytes:][:keyBytes]}
	if valueBytes != deletedLength {
		write.Value = record[recordHeaderBytes+keyBytes:][:valueBytes]
	}
	return write
}

func appendRecord(buffer []byte, write keytree.Write) []byte {
	valueBytes := uint32(len(write.Value))
	if write.Value == nil {
		valueBytes = deletedLength
	}
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(len(write.Key))), valueBytes)
	return append(append(buffer, write.Key...), write.Value...)
}

func getRecordBytes(write keytree.Write) int {
	return recordHeaderBytes + len(write.Key) + len(write.Value)
}

func (b *writeBuffer) addRecord(write keytree.Write) (location uint32) {
	last, recordBytes := len(b.chunks)-1, getRecordBytes(write)
	if last < 0 || len(b.chunks[last])+recordBytes > chunkBytes {
		b.chunks = append(b.chunks, make([]byte, 0, max(recordBytes, chunkBytes)))
		last++
	}
	location = uint32(last<<chunkOffsetBits + len(b.chunks[last]))
	b.chunks[last] = appendRecord(b.chunks[last], write)
	b.sizeBytes += recordBytes
	return location
}

// searchEntries returns the index of the first entry that is not before key.
func (b *writeBuffer) searchEntries(entries []bufferEntry, key []byte, prefix keyPrefix) (index int, found bool) {
	for end := len(entries); index < end; {
		middle := (index + end) / 2
		entry := &entries[middle]
		isBefore := entry.high < prefix.high || (entry.high == prefix.high && entry.low < prefix.low)
		if entry.high == prefix.high && entry.low == prefix.low {
			order := bytes.Compare(decodeRecord(b.getRecord(entry.location)).Key, key)
			if order == 0 {
				return middle, true
			}
			isBefore = order < 0
		}
		if isBefore {
			index = middle + 1
		} else {
			end = middle
		}
	}
	return index, false
}

// locateKey returns where key is or belongs: an index of blockOrder and one in that block.
func (b *writeBuffer) locateKey(key []byte) (rank, index int, found bool) {
	prefix := getKeyPrefix(key)
	if rank, found = b.searchEntries(b.separators, key, prefix); found {
		return rank + 1, 0, true
	}
	block := b.getBlock(rank)
	index, found = b.searchEntries(block.entries[:block.count], key, prefix)
	return rank, index, found
}

func (b *writeBuffer) getBlock(rank int) *bufferBlock { return b.blocks[b.blockOrder[rank]] }

// findWrite returns the last write of key, which is valid until the next setWrite.
func (b *writeBuffer) findWrite(key []byte) (write keytree.Write, found bool) {
	rank, index, found := b.locateKey(key)
	if found {
		write = decodeRecord(b.getRecord(b.getBlock(rank).entries[index].location))
	}
	return write, found
}

// setWrite copies write, which replaces any earlier one of its key.
func (b *writeBuffer) setWrite(write keytree.Write) {
	rank, index, found := b.locateKey(write.Key)
	block := b.getBlock(rank)
	if found {
		if record := b.getRecord(block.entries[index].location); len(write.Value) <= len(decodeRecord(record).Value) {
			appendRecord(record[:0], write)
		} else {
			block.entries[index].location = b.addRecord(write)
		}
		return
	}
	prefix := getKeyPrefix(write.Key)
	copy(block.entries[index+1:], block.entries[index:block.count])
	block.entries[index] = bufferEntry{high: prefix.high, low: prefix.low, location: b.addRecord(write)}
	if block.count++; block.count == blockEntryCount {
		b.splitBlock(rank)
	}
}

func (b *writeBuffer) splitBlock(rank int) {
	left, right := b.getBlock(rank), new(bufferBlock)
	left.count = blockEntryCount / 2
	right.count = copy(right.entries[:], left.entries[left.count:])
	b.blockOrder = slices.Insert(b.blockOrder, rank+1, uint32(len(b.blocks)))
	b.separators = slices.Insert(b.separators, rank, right.entries[0])
	b.blocks = append(b.blocks, right)
}

// listWrites yields the writes from the key lower on, in key order.
func (b *writeBuffer) listWrites(lower []byte) iter.Seq[keytree.Write] {
	return func(yield func(keytree.Write) bool) {
		for rank, index, _ := b.locateKey(lower); rank < len(b.blockOrder); rank, index = rank+1, 0 {
			block := b.getBlock(rank)
			for _, entry := range block.entries[index:block.count] {
				if !yield(decodeRecord(b.getRecord(entry.location))) {
					return
				}
			}
		}
	}
}
