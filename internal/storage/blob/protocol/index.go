package protocol

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

const (
	// BucketCount is the number of parts in which replicas compare their indexes. The
	// first byte of an upload ID selects its bucket.
	BucketCount = 256
	// SizeUnitBytes divides the size of every record.
	SizeUnitBytes = 64
	// deletionIndex is the chunk index of the entry that marks an upload as deleted.
	deletionIndex = math.MaxUint32
)

// Entry locates a chunk, or marks an upload as deleted. It takes 32 bytes.
type Entry struct {
	blobapi.ChunkID
	sizeUnits uint16
	State     blobapi.ChunkState
	Offset    int64
}

// NewEntry returns the entry of a chunk whose record lies in location.
func NewEntry(id blobapi.ChunkID, state blobapi.ChunkState, location Range) Entry {
	return Entry{ChunkID: id, State: state, Offset: location.Start, sizeUnits: uint16(location.GetSize() / SizeUnitBytes)}
}

// GetRange returns the location of the chunk's record.
func (e Entry) GetRange() Range {
	return Range{Start: e.Offset, End: e.Offset + int64(e.sizeUnits)*SizeUnitBytes}
}

// Range is a part of a replica's file.
type Range struct{ Start, End int64 }

// GetSize returns the length in bytes.
func (r Range) GetSize() int64 { return r.End - r.Start }

// Digests holds, for each bucket, the sum of the hashes of its intact chunks and decisions.
type Digests [BucketCount]uint64

// index is a sorted set of entries. A deleted upload has no entry but its deletion.
type index struct {
	buckets [BucketCount][]Entry
	// stamped holds, sorted and by bucket, each upload's latest decision unless its stamp is zero.
	stamped map[byte][]blobapi.Decision
	digests Digests
	// The totals are signed because account adds and subtracts.
	digest                                uint64
	intactCount, damagedCount, totalBytes int64
}

func (x *index) search(id blobapi.ChunkID) (position int, exists bool) {
	return slices.BinarySearchFunc(x.buckets[id.Upload[0]], id, func(entry Entry, id blobapi.ChunkID) int { return entry.Compare(id) })
}

// find returns the chunk's entry, its upload's deletion, or an entry in state ChunkAbsent.
func (x *index) find(id blobapi.ChunkID) Entry {
	bucket := x.buckets[id.Upload[0]]
	position, exists := x.search(id)
	if exists || (position < len(bucket) && bucket[position].Upload == id.Upload && bucket[position].State == blobapi.ChunkDeleted) {
		return bucket[position]
	}
	return Entry{}
}

// listUpload returns the entries of upload, and the position of the first in its bucket.
func (x *index) listUpload(upload blobapi.UploadID) (entries []Entry, start int) {
	bucket := x.buckets[upload[0]]
	start, _ = x.search(blobapi.ChunkID{Upload: upload})
	end := start
	for end < len(bucket) && bucket[end].Upload == upload {
		end++
	}
	return bucket[start:end], start
}

// set inserts entry, or replaces the one with its ID.
func (x *index) set(entry Entry) {
	bucket := &x.buckets[entry.Upload[0]]
	if position, exists := x.search(entry.ChunkID); exists {
		x.account((*bucket)[position], -1)
		(*bucket)[position] = entry
	} else {
		*bucket = slices.Insert(*bucket, position, entry)
	}
	x.account(entry, 1)
}

// deleteUpload replaces the entries of upload with its deletion, and returns the ranges of its chunks.
func (x *index) deleteUpload(upload blobapi.UploadID) (freed []Range) {
	freed = x.removeEntries(upload, func(Entry) bool { return true })
	x.set(Entry{ChunkID: blobapi.ChunkID{Upload: upload, Index: deletionIndex}, State: blobapi.ChunkDeleted})
	return freed
}

// removeEntries removes the entries of upload that isRemoved selects, and returns the ranges of their chunks.
func (x *index) removeEntries(upload blobapi.UploadID, isRemoved func(Entry) bool) (freed []Range) {
	entries, start := x.listUpload(upload)
	kept := entries[:0]
	for _, entry := range entries {
		if !isRemoved(entry) {
			kept = append(kept, entry)
			continue
		}
		x.account(entry, -1)
		if entry.State != blobapi.ChunkDeleted {
			freed = append(freed, entry.GetRange())
		}
	}
	x.buckets[upload[0]] = slices.Delete(x.buckets[upload[0]], start+len(kept), start+len(entries))
	return freed
}

// load fills an empty index with entries, which are sorted. It keeps the slice.
func (x *index) load(entries []Entry) {
	start := 0
	for position, entry := range entries {
		if entry.Upload[0] != entries[start].Upload[0] {
			start = position
		}
		x.buckets[entry.Upload[0]] = entries[start : position+1 : position+1]
		x.account(entry, 1)
	}
}

// account adds entry to the totals if sign is 1, and removes it if sign is -1.
func (x *index) account(entry Entry, sign int64) {
	x.totalBytes += sign * entry.GetRange().GetSize()
	switch entry.State {
	case blobapi.ChunkDamaged:
		x.damagedCount += sign
		return
	case blobapi.ChunkIntact:
		x.intactCount += sign
	}
	hash := uint64(sign) * hashChunkID(entry.ChunkID)
	x.digests[entry.Upload[0]] += hash
	x.digest += hash
}

// hashChunkID is part of the protocol: every node must compute the same value.
func hashChunkID(id blobapi.ChunkID) uint64 {
	return hashWords(binary.BigEndian.Uint64(id.Upload[:]), binary.BigEndian.Uint64(id.Upload[8:]), uint64(id.Index))
}

func hashWords(words ...uint64) (hash uint64) {
	for _, word := range words {
		// The steps of SplitMix64.
		hash = (hash ^ word) + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}
