package blob

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
)

const (
	indexMagic      = "SHREDVI\x01"
	indexEntryBytes = 16 + 4 + 1 + 8 + 4
	rangeBytes      = 16
)

func encodeIndex(volume blobapi.VolumeID, snapshot protocol.IndexSnapshot) []byte {
	const maxFixedBytes = 64
	buffer := append(make([]byte, 0, maxFixedBytes+len(snapshot.Entries)*indexEntryBytes+len(snapshot.Garbage)*rangeBytes), indexMagic...)
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(volume)), uint64(snapshot.EndOffset))
	buffer = wire.AppendUvarint(buffer, uint64(len(snapshot.Entries)))
	for _, entry := range snapshot.Entries {
		buffer = wire.AppendUint64(append(entry.Append(buffer), byte(entry.State)), uint64(entry.Offset))
		buffer = wire.AppendUint32(buffer, uint32(entry.GetRange().GetSize()))
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(snapshot.Garbage)))
	for _, garbage := range snapshot.Garbage {
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(garbage.Start)), uint64(garbage.End))
	}
	return appendChecksum(buffer)
}

func decodeIndex(volume blobapi.VolumeID, encoded []byte) (protocol.IndexSnapshot, error) {
	decoder := wire.NewDecoder(trimChecksum(encoded))
	isValid := string(decoder.Next(len(indexMagic))) == indexMagic && decoder.Uint64() == uint64(volume)
	snapshot := protocol.IndexSnapshot{EndOffset: int64(decoder.Uint64()), Entries: make([]protocol.Entry, decoder.Count(indexEntryBytes))}
	for index := range snapshot.Entries {
		id, state, start := blobapi.DecodeChunkID(decoder), blobapi.ChunkState(decoder.Byte()), int64(decoder.Uint64())
		snapshot.Entries[index] = protocol.NewEntry(id, state, protocol.Range{Start: start, End: start + int64(decoder.Uint32())})
	}
	for range decoder.Count(rangeBytes) {
		snapshot.Garbage = append(snapshot.Garbage, protocol.Range{Start: int64(decoder.Uint64()), End: int64(decoder.Uint64())})
	}
	if !isValid || decoder.Finish() != nil {
		return protocol.IndexSnapshot{}, fmt.Errorf("the index of volume %s is invalid: %w", volume, wire.ErrCorrupt)
	}
	return snapshot, nil
}
