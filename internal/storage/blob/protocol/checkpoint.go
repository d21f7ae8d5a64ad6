package protocol

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

// IndexSnapshot describes a replica's file up to EndOffset. Deletions are not part of it.
type IndexSnapshot struct {
	EndOffset int64
	// Entries are sorted by chunk ID.
	Entries []Entry
	Garbage []Range
}

// Restore fills an empty replica, and keeps the slices of snapshot.
func (r *Replica) Restore(snapshot IndexSnapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endOffset, r.garbage = snapshot.EndOffset, snapshot.Garbage
	r.index.load(snapshot.Entries)
}

// TakeIndexSnapshot returns a copy of the replica's chunks.
func (r *Replica) TakeIndexSnapshot() IndexSnapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	snapshot := IndexSnapshot{EndOffset: r.endOffset, Garbage: slices.Clone(r.garbage), Entries: make([]Entry, 0, r.index.intactCount+r.index.damagedCount)}
	for _, bucket := range &r.index.buckets {
		for _, entry := range bucket {
			if entry.State != blobapi.ChunkDeleted {
				snapshot.Entries = append(snapshot.Entries, entry)
			}
		}
	}
	return snapshot
}

// ListChunksFrom returns the chunks whose records start at or after offset, in the file's order.
func (r *Replica) ListChunksFrom(offset int64) []Entry {
	entries := slices.DeleteFunc(r.TakeIndexSnapshot().Entries, func(entry Entry) bool { return entry.Offset < offset })
	sortByOffset(entries)
	return entries
}

func sortByOffset(entries []Entry) {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Offset, b.Offset) })
}

// ListUploadChunks returns the chunks of upload.
func (r *Replica) ListUploadChunks(upload blobapi.UploadID) []Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entries, _ := r.index.listUpload(upload)
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.State == blobapi.ChunkDeleted })
}

// GetProgress returns the offset after the last record, and the number of changes to chunks since Restore.
func (r *Replica) GetProgress() (endOffset, changeCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.endOffset, r.changeCount
}

// SkipTo makes later records start at or after offset.
func (r *Replica) SkipTo(offset int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endOffset = max(r.endOffset, offset)
}

// AddGarbage enters ranges that may be freed. They must lie before the end offset.
func (r *Replica) AddGarbage(ranges ...Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.garbage = append(r.garbage, ranges...)
}

// TakeGarbage returns the ranges that may be freed, sorted and merged, and forgets them.
func (r *Replica) TakeGarbage() (merged []Range) {
	r.mutex.Lock()
	garbage := r.garbage
	r.garbage = nil
	r.mutex.Unlock()
	slices.SortFunc(garbage, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range garbage {
		if last := len(merged) - 1; last >= 0 && merged[last].End == next.Start {
			merged[last].End = next.End
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
