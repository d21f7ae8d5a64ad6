// Package raftlogtest provides an in-memory raftlog.Store for tests.
package raftlogtest

import (
	"slices"

	"github.com/harbornote/shredstore/internal/replication/wal"
)

const (
	// RecordsPerSegment is small, so that short tests retire segments.
	RecordsPerSegment = 8
	// recordStride exceeds maxReadGapBytes, so no read spans records.
	recordStride = 1 << 20
)

// Store is a raftlog.Store with one record in each batch. Package wal tests that a crash, torn writes included,
// preserves a prefix of the records.
type Store struct {
	Records      [][]byte
	SyncedCount  int
	FirstSegment wal.SegmentID
	RequestSync  func()
}

// GetAddress returns the address of Store.Records[recordIndex].
func GetAddress(recordIndex int) wal.Address {
	return wal.Address{
		Segment: wal.SegmentID(1 + recordIndex/RecordsPerSegment),
		Offset:  uint32(recordIndex % RecordsPerSegment * recordStride),
	}
}

// Append stores a copy of record and calls RequestSync. The test advances SyncedCount.
func (s *Store) Append(record []byte, _ func()) (wal.Address, uint64) {
	s.Records = append(s.Records, slices.Clone(record))
	s.RequestSync()
	return GetAddress(len(s.Records) - 1), uint64(len(s.Records))
}

// GetPosition returns SyncedCount as the sequence number.
func (s *Store) GetPosition() wal.Position {
	return wal.Position{Sequence: uint64(s.SyncedCount)}
}

// GetQueuedBytes returns the size of the unsynced records.
func (s *Store) GetQueuedBytes() (sizeBytes int) {
	for _, record := range s.Records[s.SyncedCount:] {
		sizeBytes += len(record)
	}
	return sizeBytes
}

// ReadAt fails for a freed segment.
func (s *Store) ReadAt(id wal.SegmentID, offset int64, buffer []byte) error {
	index := int(id-1)*RecordsPerSegment + int(offset/recordStride)
	if id < s.FirstSegment {
		return wal.ErrSegmentFreed
	}
	copy(buffer, s.Records[index][offset%recordStride:])
	return nil
}
