// Package wal is a node's shared write-ahead log.
package wal

import (
	"errors"
)

// ErrSegmentFreed means that a location's segment no longer exists. The value
// was relocated or deleted, so the caller looks its location up again.
var ErrSegmentFreed = errors.New("log segment was freed")

// Log is safe for concurrent use.
type Log struct{}

// Segment describes one file of the log.
type Segment struct {
	ID SegmentID
	// Bytes is the size of the file.
	Bytes int64
	// IsRetired means that no Raft log needs the segment: each entry in it is
	// covered by its state machine's durable index or will never be applied
	// from it. It never reverts, and a retired segment is not replayed.
	IsRetired bool
}

// ListSegments returns the segments that have not been freed, oldest first.
func (l *Log) ListSegments() []Segment { return nil }

// Read returns the bytes at location after verifying its checksum. It fails
// with wire.ErrCorrupt or ErrSegmentFreed.
func (l *Log) Read(location Location) ([]byte, error) { return nil, location.verifyChecksum(nil) }

// ReadAt fills buffer from offset in a segment and verifies nothing. It may
// race with Free: it returns the segment's own bytes or ErrSegmentFreed. A file
// that is too short yields wire.ErrCorrupt.
func (l *Log) ReadAt(id SegmentID, offset int64, buffer []byte) error { return ErrSegmentFreed }

// Free recycles or deletes a retired segment. The caller has synced all
// relocations out of it. After a crash the segment may be listed again.
func (l *Log) Free(id SegmentID) error { return nil }

// IsSegmentFile reports whether path is named like a live or recycled segment.
func IsSegmentFile(path string) bool { return false }
