package chunkfiles

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
)

// A chunk file is a header, the chunk and padding. The header has one checksum
// per block, so that a range is verified without reading the whole chunk.
const (
	chunkMagic       = "SHREDCK\x01"
	chunkBlockBytes  = 64 << 10
	maxChunkBlocks   = storageapi.MaxChunkBytes / chunkBlockBytes
	checksumBytes    = 4
	chunkHeaderBytes = len(chunkMagic) + 16 + 16 + 4 + 4 + (maxChunkBlocks+1)*checksumBytes
)

type chunkHeader struct {
	user           wire.StorageID
	blob           storageapi.BlobID
	index          uint32
	length         int
	blockChecksums []byte
}

func encodeChunkHeader(id storageapi.ChunkID, chunk []byte) []byte {
	header := append(append(append(make([]byte, 0, chunkHeaderBytes), chunkMagic...), id.User[:]...), id.Blob.ID[:]...)
	header = wire.AppendUint32(wire.AppendUint32(header, id.Index), uint32(len(chunk)))
	for block := range slices.Chunk(chunk, chunkBlockBytes) {
		header = wire.AppendUint32(header, fileio.ComputeChecksum(block))
	}
	header = header[:chunkHeaderBytes-checksumBytes]
	return wire.AppendUint32(header, fileio.ComputeChecksum(header))
}

func readChunkHeader(file io.ReaderAt) (header chunkHeader, err error) {
	encoded := make([]byte, chunkHeaderBytes)
	if err := fileio.ReadFullAt(file, 0, encoded); err != nil {
		return chunkHeader{}, err
	}
	decoder := wire.NewDecoder(encoded)
	magic := decoder.Next(len(chunkMagic))
	decoder.Fill(header.user[:])
	decoder.Fill(header.blob[:])
	header.index, header.length = decoder.Uint32(), int(decoder.Uint32())
	header.blockChecksums = decoder.Next(maxChunkBlocks * checksumBytes)
	isIntact := fileio.ComputeChecksum(encoded[:decoder.Offset()]) == decoder.Uint32()
	if !isIntact || string(magic) != chunkMagic || header.length > storageapi.MaxChunkBytes {
		return chunkHeader{}, fmt.Errorf("invalid chunk header: %w", wire.ErrCorrupt)
	}
	return header, nil
}

// appendRange appends at most length verified bytes of the chunk from offset.
func (h *chunkHeader) appendRange(buffer []byte, file io.ReaderAt, offset, length int) ([]byte, error) {
	end := min(offset+length, h.length)
	if offset >= end {
		return buffer, nil
	}
	blockIndex := offset / chunkBlockBytes
	blocksStart := blockIndex * chunkBlockBytes
	blocksEnd := min((end+chunkBlockBytes-1)/chunkBlockBytes*chunkBlockBytes, h.length)
	buffer = slices.Grow(buffer, blocksEnd-blocksStart)
	blocks := buffer[len(buffer):][:blocksEnd-blocksStart]
	if err := fileio.ReadFullAt(file, int64(chunkHeaderBytes+blocksStart), blocks); err != nil {
		return nil, err
	}
	for block := range slices.Chunk(blocks, chunkBlockBytes) {
		if fileio.ComputeChecksum(block) != binary.BigEndian.Uint32(h.blockChecksums[blockIndex*checksumBytes:]) {
			return nil, fmt.Errorf("checksum mismatch in block %d: %w", blockIndex, wire.ErrCorrupt)
		}
		blockIndex++
	}
	if offset > blocksStart {
		copy(blocks, blocks[offset-blocksStart:end-blocksStart])
	}
	return buffer[:len(buffer)+end-offset], nil
}
