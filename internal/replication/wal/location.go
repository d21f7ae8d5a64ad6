package wal

import (
	"fmt"
	"hash/crc32"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const checksumBytes = crc32.Size

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// SegmentID numbers the segments of one log from 1. An ID is never reused.
type SegmentID uint32

// Location addresses bytes in this node's log. It differs between replicas. It
// carries the checksum of those bytes.
type Location struct {
	Segment  SegmentID
	Offset   uint32
	Length   uint32
	Checksum uint32
}

// NewLocation returns the location of data, which starts offset bytes into the
// record at address.
func NewLocation(address Address, offset int, data []byte) Location {
	return Location{
		Segment:  address.Segment,
		Offset:   address.Offset + uint32(offset),
		Length:   uint32(len(data)),
		Checksum: computeChecksum(data),
	}
}

// Verify fails with wire.ErrCorrupt unless data has the location's checksum.
func (l Location) Verify(data []byte) error {
	if computeChecksum(data) != l.Checksum {
		return fmt.Errorf("log segment %d: checksum mismatch in %d bytes at offset %d: %w",
			l.Segment, l.Length, l.Offset, wire.ErrCorrupt)
	}
	return nil
}

// Position is how far a log has advanced. Other nodes record it to detect a disk
// that went back in time.
type Position struct {
	// BootCount is the number of times that the log was opened.
	BootCount uint64 `json:"boot_count"`
	// Sequence is the number of batches synced over all boots.
	Sequence uint64 `json:"sequence"`
}

// IsBehind reports whether p lacks something that watermark had.
func (p Position) IsBehind(watermark Position) bool {
	return p.BootCount < watermark.BootCount || p.Sequence < watermark.Sequence
}
