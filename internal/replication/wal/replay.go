package wal

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/directio"
)

// replaySegments returns the sequence of the last intact batch.
func (l *Log) replaySegments(stored manifest) (uint64, error) {
	replayer := segmentReplayer{
		logID: stored.LogID, nextSequence: stored.FirstSequence,
		replay: l.config.Replay, observeDamagedBatch: l.config.ObserveDamagedBatch, observeGap: l.config.ObserveGap,
	}
	var data []byte
	var lastWrittenPath string
	for id := stored.FirstSegment; id <= stored.LastSegment; id++ {
		path := l.segments.getPath(id, segmentSuffix)
		if l.segments.files[id] == nil {
			return 0, fmt.Errorf("segment %s is missing: %w", path, wire.ErrCorrupt)
		}
		firstSequence := replayer.nextSequence
		l.segments.setFirstSequence(id, firstSequence)
		var err error
		if data, err = readFile(l.config.FS, path, data); err != nil {
			return 0, err
		}
		if err := replayer.replaySegment(id, data); err != nil {
			return 0, fmt.Errorf("segment %s: %w", path, err)
		}
		if replayer.nextSequence > firstSequence {
			lastWrittenPath = path
		}
	}
	// A killed process may have written its last batch without syncing it.
	if lastWrittenPath != "" {
		if err := syncFile(l.config.FS, lastWrittenPath); err != nil {
			return 0, err
		}
	}
	return replayer.nextSequence - 1, nil
}

// segmentReplayer tells a torn write from corruption. A batch is written only
// after its predecessor has been synced, and the first batch after a crash
// reuses the sequence of the torn one. So sequences have a gap if and only if a
// synced batch is unreadable.
type segmentReplayer struct {
	logID        uint64
	nextSequence uint64
	replay       func(Address, []byte) error
	// observeDamagedBatch and observeGap may be nil.
	observeDamagedBatch, observeGap func()
	// unreadableCount bounds the number of batches that the bytes since the last intact one can hold.
	unreadableCount uint64
}

func (r *segmentReplayer) reportDamagedBatch() {
	if r.observeDamagedBatch != nil {
		r.observeDamagedBatch()
	}
}

func (r *segmentReplayer) replaySegment(id SegmentID, data []byte) error {
	for offset := 0; offset < len(data); {
		header, isIntact := decodeBatchHeader(data[offset:])
		if !isIntact || header.logID != r.logID || header.segment != id {
			if expected := (batchHeader{logID: r.logID, segment: id, sequence: r.nextSequence}); !isIntact && expected.matchesDamagedHeader(data[offset:]) {
				r.reportDamagedBatch()
			}
			offset += blockBytes
			r.unreadableCount++
			continue
		}
		// A larger gap means that a file is truncated. It may be an unfinished copy.
		if r.observeGap != nil && header.sequence > r.nextSequence && header.sequence-r.nextSequence <= r.unreadableCount {
			r.observeGap()
			r.nextSequence, r.unreadableCount = header.sequence, 0
		}
		if header.sequence != r.nextSequence {
			return fmt.Errorf("batch at offset %d has sequence %d, expected %d: %w",
				offset, header.sequence, r.nextSequence, wire.ErrCorrupt)
		}
		payload, isIntact := header.getPayload(data[offset:])
		if isIntact {
			if err := visitRecords(payload, func(recordOffset int, record []byte) error {
				return r.replay(Address{Segment: id, Offset: uint32(offset + recordOffset)}, record)
			}); err != nil {
				return fmt.Errorf("batch at offset %d: %w", offset, err)
			}
			r.nextSequence++
			r.unreadableCount = 0
		} else {
			r.unreadableCount++
			r.reportDamagedBatch()
		}
		offset += directio.AlignSize(batchHeaderBytes + len(payload))
	}
	return nil
}

// SalvageRecords returns every record that can be found in the content of a
// segment file, for offline inspection. That includes the remnants of earlier
// segments in a recycled file and the records of torn batches, so a record may
// be damaged. The records alias data.
func SalvageRecords(data []byte) [][]byte {
	var records [][]byte
	for offset := 0; offset < len(data); offset += blockBytes {
		header, isIntact := decodeBatchHeader(data[offset:])
		if !isIntact {
			continue
		}
		payload, _ := header.getPayload(data[offset:])
		// The records that precede a damaged length are still of interest.
		_ = visitRecords(payload, func(_ int, record []byte) error {
			if len(record) > 0 {
				records = append(records, record)
			}
			return nil
		})
	}
	return records
}
