package wal

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestDamageToLastBatchIsReported(t *testing.T) {
	const logID = 7
	queue := batchQueue{segmentBytes: testSegmentBytes, alignmentBytes: blockBytes, segment: 1}
	last := queue.reserve(0)
	last.appendRecord([]byte("acknowledged"))
	intact := last.encode(logID)
	countReports := func(segment SegmentID, sequence uint64, data []byte) (count int) {
		replayer := segmentReplayer{
			logID: logID, nextSequence: sequence, replay: func(Address, []byte) error { return nil }, observeDamagedBatch: func() { count++ },
		}
		testutil.RequireNoError(t, replayer.replaySegment(segment, slices.Concat(data, make([]byte, blockBytes))))
		return count
	}
	if count := countReports(1, 1, intact) + countReports(2, 2, intact); count != 0 {
		t.Fatalf("%d reports for an intact batch and for its remnant in a recycled file, expected 0", count)
	}
	for offset := range last.buffer {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1
		if count := countReports(1, 1, damaged); count != 1 {
			t.Errorf("%d reports for a bit flip at offset %d, expected 1", count, offset)
		}
	}
}
