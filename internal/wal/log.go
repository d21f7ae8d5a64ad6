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
	// from it. Only a retired segment can be freed.
	IsRetired bool
}

// ListSegments returns the segments that have not been freed, oldest first.
func (l *Log) ListSegments() []Segment { return nil }

// Read appends the bytes at location to buffer. It fails with wire.ErrCorrupt
// or ErrSegmentFreed. It needs no pin.
func (l *Log) Read(buffer []byte, location Location) ([]byte, error) { return nil, ErrSegmentFreed }

// AppendValues writes values outside any Raft log (relocation, import, repair)
// and returns once they are synced. Their segment can be retired at any time
// afterwards, so the caller must not free it before it has indexed them.
func (l *Log) AppendValues(values [][]byte) ([]Location, error) { return nil, errors.ErrUnsupported }

// Free removes a retired segment from ListSegments, and recycles its file once
// every earlier pin is released. The caller has flushed all relocations out of
// it. After a crash the segment may be listed again.
func (l *Log) Free(id SegmentID) error { return nil }

// Pin keeps every segment that has not been freed yet readable until release
// is called. Take it before the index snapshot whose locations will be read.
func (l *Log) Pin() (release func()) { return func() {} }

// SegmentData is a segment in memory.
type SegmentData struct {
	ID    SegmentID
	Bytes []byte
}

// ReadSegment reads a retired segment sequentially, for relocation and scrub.
// It reuses buffer, which may be nil or the Bytes of an earlier result.
func (l *Log) ReadSegment(buffer []byte, id SegmentID) (SegmentData, error) {
	return SegmentData{}, ErrSegmentFreed
}

// Get returns the bytes at location without copying them, or wire.ErrCorrupt.
func (d SegmentData) Get(location Location) ([]byte, error) { return nil, location.verifyChecksum(nil) }

// IsSegmentFile reports whether path is named like a live or recycled segment.
func IsSegmentFile(path string) bool { return false }
