package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/directio"
)

const (
	// A batch starts at a multiple of blockBytes, or of the device's sector size if
	// that is larger. That keeps a torn write from touching
	// a sector that holds synced records. Replay skips the padding of either size.
	blockBytes = directio.BlockBytes
	// batchMagic ends with the format version.
	batchMagic        = "SHW1"
	batchHeaderBytes  = 36
	recordHeaderBytes = 4
	// maxBatchBytes bounds the latency of one write. Only a batch with a single
	// record exceeds it.
	maxBatchBytes      = 4 << 20
	minBufferBytes     = 16 << 10
	maxSpareBatchCount = 3
)

// batchHeader precedes the records of a batch.
type batchHeader struct {
	logID           uint64
	segment         SegmentID
	sequence        uint64
	payloadBytes    uint32
	payloadChecksum uint32
}

// encode overwrites the start of buffer.
func (h batchHeader) encode(buffer []byte) {
	buffer = append(buffer[:0], batchMagic...)
	buffer = wire.AppendUint64(buffer, h.logID)
	buffer = wire.AppendUint32(buffer, uint32(h.segment))
	buffer = wire.AppendUint64(buffer, h.sequence)
	buffer = wire.AppendUint32(buffer, h.payloadBytes)
	buffer = wire.AppendUint32(buffer, h.payloadChecksum)
	wire.AppendUint32(buffer, computeChecksum(buffer))
}

// decodeBatchHeader reports whether data starts with an intact header.
func decodeBatchHeader(data []byte) (batchHeader, bool) {
	if len(data) < batchHeaderBytes || string(data[:len(batchMagic)]) != batchMagic {
		return batchHeader{}, false
	}
	decoder := wire.NewDecoder(data[len(batchMagic):batchHeaderBytes])
	header := batchHeader{
		logID:           decoder.Uint64(),
		segment:         SegmentID(decoder.Uint32()),
		sequence:        decoder.Uint64(),
		payloadBytes:    decoder.Uint32(),
		payloadChecksum: decoder.Uint32(),
	}
	return header, decoder.Uint32() == computeChecksum(data[:batchHeaderBytes-checksumBytes])
}

// matchesDamagedHeader reports whether data starts with the magic, log ID, segment and
// sequence of h, except for at most one of those fields.
func (h batchHeader) matchesDamagedHeader(data []byte) bool {
	decoder, mismatchCount := wire.NewDecoder(data), 0
	for _, isEqual := range [...]bool{
		string(decoder.Next(len(batchMagic))) == batchMagic, decoder.Uint64() == h.logID,
		SegmentID(decoder.Uint32()) == h.segment, decoder.Uint64() == h.sequence,
	} {
		if !isEqual {
			mismatchCount++
		}
	}
	return mismatchCount <= 1
}

// getPayload returns the records of the batch that data starts with, and
// whether they are intact.
func (h batchHeader) getPayload(data []byte) ([]byte, bool) {
	payload := data[batchHeaderBytes:]
	if uint64(h.payloadBytes) > uint64(len(payload)) {
		return payload, false
	}
	payload = payload[:h.payloadBytes]
	return payload, computeChecksum(payload) == h.payloadChecksum
}

// visitRecords passes visit each record of payload with its offset in the batch.
func visitRecords(payload []byte, visit func(offset int, record []byte) error) error {
	decoder := wire.NewDecoder(payload)
	for decoder.Remaining() > 0 {
		record := decoder.Next(int(decoder.Uint32()))
		if decoder.Err() != nil {
			return fmt.Errorf("a record exceeds its batch of %d bytes: %w", len(payload), wire.ErrCorrupt)
		}
		if err := visit(batchHeaderBytes+decoder.Offset()-len(record), record); err != nil {
			return err
		}
	}
	return nil
}

// batch is the unit of one write and one sync.
type batch struct {
	start         Address
	sequence      uint64
	buffer        []byte
	notifications []func()
	// isFull means that a record did not fit, so another batch waits.
	isFull         bool
	alignmentBytes int
}

// getPaddedBytes returns the space that the batch takes in its segment.
func (b *batch) getPaddedBytes() int { return directio.RoundUp(len(b.buffer), b.alignmentBytes) }

func (b *batch) appendRecord(record []byte) Address {
	b.buffer = binary.BigEndian.AppendUint32(b.buffer, uint32(len(record)))
	address := Address{Segment: b.start.Segment, Offset: b.start.Offset + uint32(len(b.buffer))}
	b.buffer = append(b.buffer, record...)
	return address
}

func (b *batch) hasRecords() bool { return len(b.buffer) > batchHeaderBytes }

// encode completes the header and returns the padded batch.
func (b *batch) encode(logID uint64) []byte {
	payload := b.buffer[batchHeaderBytes:]
	batchHeader{
		logID:           logID,
		segment:         b.start.Segment,
		sequence:        b.sequence,
		payloadBytes:    uint32(len(payload)),
		payloadChecksum: computeChecksum(payload),
	}.encode(b.buffer)
	return append(b.buffer, make([]byte, b.getPaddedBytes()-len(b.buffer))...)
}

// batchQueue assigns addresses to the batches that wait for the writer.
type batchQueue struct {
	segmentBytes   int64
	alignmentBytes int
	batches        []*batch
	spareBatches   []*batch
	// writing is the batch that the writer has taken, or nil.
	writing *batch
	// segment and sequence belong to the newest batch.
	segment  SegmentID
	sequence uint64
	// endOffset follows the newest batch that accepts no more records.
	endOffset int
	// isSegmentEnded makes the next batch start a segment.
	isSegmentEnded bool
}

// reserve returns a batch that has room for a record of recordBytes.
func (q *batchQueue) reserve(recordBytes int) *batch {
	required := recordHeaderBytes + recordBytes
	if len(q.batches) > 0 {
		last := q.batches[len(q.batches)-1]
		length := len(last.buffer) + required
		if !q.isSegmentEnded && length <= maxBatchBytes && int64(q.endOffset+length) <= q.segmentBytes {
			return last
		}
		last.isFull = true
		q.endOffset += last.getPaddedBytes()
	}
	if q.isSegmentEnded || (q.endOffset > 0 && int64(q.endOffset+batchHeaderBytes+required) > q.segmentBytes) {
		q.segment++
		q.endOffset, q.isSegmentEnded = 0, false
	}
	q.sequence++
	created := q.allocateBatch()
	created.start, created.sequence = Address{Segment: q.segment, Offset: uint32(q.endOffset)}, q.sequence
	created.buffer, created.isFull = created.buffer[:batchHeaderBytes], false
	q.batches = append(q.batches, created)
	return created
}

func (q *batchQueue) allocateBatch() *batch {
	last := len(q.spareBatches) - 1
	if last < 0 {
		return &batch{buffer: make([]byte, 0, minBufferBytes), alignmentBytes: q.alignmentBytes}
	}
	spare := q.spareBatches[last]
	q.spareBatches = q.spareBatches[:last]
	return spare
}

// pop removes the oldest batch, or returns nil.
func (q *batchQueue) pop() *batch {
	if len(q.batches) == 0 {
		return nil
	}
	oldest := q.batches[0]
	q.batches[0] = nil
	q.batches = q.batches[1:]
	if len(q.batches) == 0 {
		q.endOffset += oldest.getPaddedBytes()
	}
	return oldest
}

func (q *batchQueue) recycle(written *batch) {
	if len(q.spareBatches) < maxSpareBatchCount {
		clear(written.notifications)
		written.notifications = written.notifications[:0]
		q.spareBatches = append(q.spareBatches, written)
	}
}
