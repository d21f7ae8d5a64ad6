package values

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
)

// Address is where a payload was first written on this node: a segment and an
// offset. It stays valid when the payload moves to a pack.
type Address uint64

// NewAddress returns the address of offset in segment.
func NewAddress(segment wal.SegmentID, offset uint32) Address {
	return Address(segment)<<32 | Address(offset)
}

// GetSegment returns the segment in which the payload was first written.
func (a Address) GetSegment() wal.SegmentID { return wal.SegmentID(a >> 32) }

func (a Address) getOffset() int64 { return int64(uint32(a)) }

// Pointer locates and verifies a payload: a record's meta followed by its value.
type Pointer struct {
	Address                     Address
	MetaLength, ValueLength     uint32
	MetaChecksum, ValueChecksum uint32
}

// NewPointer returns the pointer to meta and value, which are stored at address.
func NewPointer(address Address, meta, value []byte) Pointer {
	return Pointer{
		Address:    address,
		MetaLength: uint32(len(meta)), MetaChecksum: fileio.ComputeChecksum(meta),
		ValueLength: uint32(len(value)), ValueChecksum: fileio.ComputeChecksum(value),
	}
}

// GetLength returns the length of the meta, plus that of the value if included.
func (p Pointer) GetLength(includeValue bool) int {
	if includeValue {
		return int(p.MetaLength) + int(p.ValueLength)
	}
	return int(p.MetaLength)
}

// verifyPayload checks a meta, and the value if that follows it.
func (p Pointer) verifyPayload(payload []byte) error {
	meta, value := payload[:p.MetaLength], payload[p.MetaLength:]
	if fileio.ComputeChecksum(meta) != p.MetaChecksum || (len(value) > 0 && fileio.ComputeChecksum(value) != p.ValueChecksum) {
		return fmt.Errorf("checksum mismatch at address %#x: %w", p.Address, wire.ErrCorrupt)
	}
	return nil
}

// EncodeLost describes a payload that no replica can read. The snapshot's receiver
// keeps the lengths and checksums, by which it recognizes a copy that turns up later.
func (p Pointer) EncodeLost() []byte {
	buffer := wire.AppendUint32(wire.AppendUint32(nil, p.MetaLength), p.ValueLength)
	return wire.AppendUint32(wire.AppendUint32(buffer, p.MetaChecksum), p.ValueChecksum)
}
