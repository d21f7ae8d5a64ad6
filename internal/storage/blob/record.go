package blob

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
)

// A record is a header, the chunk, and zeros up to the disk's alignment. The header names its
// own volume and offset, so a search for the magic cannot take a chunk's bytes for a record.
// It has one checksum per piece, so a range is verified without reading the whole chunk.
const (
	recordMagic       = "SHREDVC\x01"
	recordHeaderBytes = 160
	pieceBytes        = 64 << 10
	maxPieceCount     = 18
	checksumBytes     = 4
	// The header ends with the blobapi.ChunkHeader, so that it and the chunk form one reply.
	chunkHeaderOffset = len(recordMagic) + checksumBytes + 8 + 8 + 4 + 4 + maxPieceCount*checksumBytes
	maxAlignmentBytes = 64 << 10
	maxRecordBytes    = recordHeaderBytes + blobapi.MaxChunkBytes + maxAlignmentBytes
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func appendChecksum(data []byte) []byte { return wire.AppendUint32(data, computeChecksum(data)) }

// trimChecksum reverses appendChecksum, and returns nil if the checksum is wrong.
func trimChecksum(encoded []byte) []byte {
	end := len(encoded) - checksumBytes
	if end <= 0 || computeChecksum(encoded[:end]) != binary.BigEndian.Uint32(encoded[end:]) {
		return nil
	}
	return encoded[:end]
}

func alignUp(value, alignmentBytes int64) int64 {
	return (value + alignmentBytes - 1) / alignmentBytes * alignmentBytes
}

type recordHeader struct {
	blobapi.ChunkHeader
	location  protocol.Range
	dataBytes int
	// pieceChecksums aliases the decoded buffer.
	pieceChecksums []byte
}

// encodeRecord fills record, which will lie at offset.
func encodeRecord(record []byte, volume blobapi.VolumeID, offset int64, header blobapi.ChunkHeader, data []byte) {
	const checkedOffset = len(recordMagic) + checksumBytes
	clear(record[:recordHeaderBytes])
	clear(record[recordHeaderBytes+len(data):])
	encoded := wire.AppendUint64(wire.AppendUint64(append(record[:0], recordMagic...)[:checkedOffset], uint64(volume)), uint64(offset))
	encoded = wire.AppendUint32(wire.AppendUint32(encoded, uint32(len(record))), uint32(len(data)))
	position := recordHeaderBytes
	for piece := range slices.Chunk(data, pieceBytes) {
		encoded = wire.AppendUint32(encoded, computeChecksum(piece))
		position += copy(record[position:], piece)
	}
	header.Append(record[:chunkHeaderOffset])
	binary.BigEndian.PutUint32(record[len(recordMagic):], computeChecksum(record[checkedOffset:recordHeaderBytes]))
}

// decodeRecordHeader decodes the start of encoded, which was read at offset.
func decodeRecordHeader(encoded []byte, volume blobapi.VolumeID, offset int64) (recordHeader, error) {
	decoder := wire.NewDecoder(encoded[:min(len(encoded), recordHeaderBytes)])
	magic, checksum := decoder.Next(len(recordMagic)), decoder.Uint32()
	isIntact := len(encoded) >= recordHeaderBytes && string(magic) == recordMagic && computeChecksum(encoded[decoder.Offset():recordHeaderBytes]) == checksum
	storedVolume, storedOffset := blobapi.VolumeID(decoder.Uint64()), int64(decoder.Uint64())
	header := recordHeader{location: protocol.Range{Start: offset, End: offset + int64(decoder.Uint32())}, dataBytes: int(decoder.Uint32())}
	header.pieceChecksums, header.ChunkHeader = decoder.Next(maxPieceCount*checksumBytes), blobapi.DecodeChunkHeader(decoder)
	sizeBytes := int(header.location.GetSize())
	if !isIntact || storedVolume != volume || storedOffset != offset || header.dataBytes > min(blobapi.MaxChunkBytes, sizeBytes-recordHeaderBytes) || sizeBytes > maxRecordBytes {
		return recordHeader{}, fmt.Errorf("volume %s has no valid record header at offset %d: %w", volume, offset, wire.ErrCorrupt)
	}
	return header, nil
}

// verifyPieces checks the chunk's bytes from start, a multiple of pieceBytes, to the end of the
// piece that contains end-1. data holds the record's bytes from that start, as far as they were read.
func (h *recordHeader) verifyPieces(data []byte, start, end int) error {
	for position := start; position < min(end, h.dataBytes); position += pieceBytes {
		pieceEnd, expected := min(position+pieceBytes, h.dataBytes), binary.BigEndian.Uint32(h.pieceChecksums[position/pieceBytes*checksumBytes:])
		if pieceEnd-start > len(data) || computeChecksum(data[position-start:pieceEnd-start]) != expected {
			return fmt.Errorf("chunk %s fails its checksum at byte %d: %w", h.ChunkID, position, wire.ErrCorrupt)
		}
	}
	return nil
}
