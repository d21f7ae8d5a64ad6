package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// EntryOverheadBytes bounds what etcd/raft adds to the size of an entry's data.
	EntryOverheadBytes = 32
	// maxReadGapBytes is how many bytes of other groups a read may span, to
	// save a disk access.
	maxReadGapBytes = 32 << 10
	maxReadBytes    = 1 << 20
)

// entryHeaderBytes covers an entry's term, type and length.
const entryHeaderBytes = 8 + 1 + 4

// AppendEntries encodes consecutive entries without their indexes.
func AppendEntries(buffer []byte, entries []raftpb.Entry) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(entries)))
	for index := range entries {
		entry := &entries[index]
		buffer = append(wire.AppendUint64(buffer, entry.Term), byte(entry.Type))
		buffer = append(wire.AppendUint32(buffer, uint32(len(entry.Data))), entry.Data...)
	}
	return buffer
}

// DecodeEntries returns the entries before the first malformed one.
func DecodeEntries(decoder *wire.Decoder, firstIndex uint64) ([]raftpb.Entry, error) {
	count := decoder.Count(entryHeaderBytes)
	if count == 0 {
		return nil, decoder.Err()
	}
	entries := make([]raftpb.Entry, count)
	for index := range entries {
		entry := &entries[index]
		entry.Index, entry.Term, entry.Type = firstIndex+uint64(index), decoder.Uint64(), raftpb.EntryType(decoder.Byte())
		entry.Data = decoder.Next(int(decoder.Uint32()))
		err := decoder.Err()
		if err == nil && entry.Type != raftpb.EntryNormal {
			entry.Type = raftpb.EntryConfChange
			_, _, err = DecodeConfChange(entry)
		}
		if err != nil {
			return entries[:index], err
		}
	}
	return entries, nil
}

// LoadEntries loads and verifies the entries of slots.
func LoadEntries(store Store, firstIndex uint64, slots []EntrySlot) ([]raftpb.Entry, error) {
	entries := make([]raftpb.Entry, 0, len(slots))
	totalBytes := 0
	for _, slot := range slots {
		totalBytes += int(slot.Location.Length)
	}
	data := make([]byte, 0, totalBytes)
	var buffer []byte
	for len(slots) > 0 {
		count, length := measureRead(slots)
		start := slots[0].Location
		buffer = slices.Grow(buffer[:0], length)[:length]
		if length > 0 {
			if err := store.ReadAt(start.Segment, int64(start.Offset), buffer); err != nil {
				return nil, err
			}
		}
		for _, slot := range slots[:count] {
			data = append(data[len(data):], buffer[slot.Location.Offset-start.Offset:][:slot.Location.Length]...)
			if err := slot.Location.Verify(data); err != nil {
				return nil, err
			}
			index := firstIndex + uint64(len(entries))
			entries = append(entries, raftpb.Entry{Index: index, Term: slot.term, Type: slot.entryType, Data: slices.Clip(data)})
		}
		slots = slots[count:]
	}
	return entries, nil
}

// measureRead returns how many of the first slots one read of length bytes covers.
func measureRead(slots []EntrySlot) (count, length int) {
	start := slots[0].Location
	end := start.Offset + start.Length
	for count = 1; count < len(slots) && end-start.Offset < maxReadBytes; count++ {
		next := slots[count].Location
		if next.Segment != start.Segment || next.Offset < end || next.Offset-end > maxReadGapBytes {
			break
		}
		end = next.Offset + next.Length
	}
	return count, int(end - start.Offset)
}
