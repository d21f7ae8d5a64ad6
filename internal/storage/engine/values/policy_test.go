package values

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/replication/wal"
)

// The model runs the real policy on the files of a node whose records are overwritten uniformly, which
// is the worst case. A pass may take as long as the log needs for a fifth of the growth that starts it.
func TestModelledDiskUseOfALargeNode(t *testing.T) {
	const recordCount, payloadBytes, logBytesPerWrite, indexBytesPerRecord = 190_000_000, 1800, 1880, 160 + 2*ReferenceBytes
	const liveBytes, payloadsPerFile = recordCount * payloadBytes, maxPackBytes / logBytesPerWrite
	var files []*Candidate
	var lastSegment wal.SegmentID
	addFiles := func(payloadCount, bytesPerPayload int64, filePack *pack) {
		for ; payloadCount > 0; payloadCount -= payloadsPerFile {
			lastSegment++
			count := min(payloadCount, payloadsPerFile)
			files = append(files, &Candidate{
				FileID: FileID{pack: filePack}, segments: []wal.SegmentID{lastSegment}, sizeBytes: count * bytesPerPayload, LiveBytes: count * payloadBytes, payloadCount: count,
			})
		}
	}
	sorted := &pack{packSummary: packSummary{isSorted: true}}
	addFiles(recordCount, payloadBytes+packRowBytes, sorted)
	policy := Policy{
		FreeDiskBytes: liveBytes, GrowthBytesPerSecond: 15 << 20, MaxCopiedPayloads: recordCount / CopiedPayloadsDivisor, MaxUnsortedBytes: MaxPrefetchedBytes,
	}
	growthBytes := GetUrgentGrowthBytes(liveBytes, policy.FreeDiskBytes, policy.MaxUnsortedBytes)
	var peakBytes, copiedCount int64
	for range 100 {
		var overwrittenCount int64
		for _, file := range files {
			count := file.payloadCount * (growthBytes / logBytesPerWrite) / recordCount
			file.payloadCount, file.LiveBytes, overwrittenCount = file.payloadCount-count, file.LiveBytes-count*payloadBytes, overwrittenCount+count
		}
		addFiles(overwrittenCount, logBytesPerWrite, nil)
		peakBytes = max(peakBytes, SumFileBytes(files)+growthBytes/5+recordCount*indexBytesPerRecord)
		copiedCount = 0
		for passCount, hasBacklog := 0, true; hasBacklog; passCount++ {
			if passCount == 2 {
				t.Fatal("two passes do not suffice for the growth that starts one")
			}
			var victims []*Candidate
			var payloadCount int64
			victims, hasBacklog = policy.selectVictims(slices.Clone(files))
			for _, victim := range victims {
				payloadCount, victim.sizeBytes = payloadCount+victim.payloadCount, 0
			}
			files = slices.DeleteFunc(files, func(file *Candidate) bool { return file.sizeBytes == 0 })
			addFiles(payloadCount, payloadBytes+packRowBytes, sorted)
			copiedCount += payloadCount
		}
	}
	ratio := float64(peakBytes) / liveBytes
	t.Logf("%.3f disk bytes per live byte at the peak; %.2f bytes copied per byte written", ratio, float64(copiedCount*payloadBytes)/float64(growthBytes))
	if ratio > 1.6 {
		t.Errorf("the node holds %.3f bytes per live byte, expected at most 1.6", ratio)
	}
}

func TestBusyLogRecyclesTheSegmentsOfOnePass(t *testing.T) {
	policy := Policy{FreeDiskBytes: 100 << 30, LiveBytes: 5 << 30, GrowthBytesPerSecond: 130 << 20, MaxUnsortedBytes: MaxPrefetchedBytes}
	passBytes := GetUrgentGrowthBytes(policy.LiveBytes, policy.FreeDiskBytes, policy.MaxUnsortedBytes)
	if limitBytes := policy.getRecycleLimit(); limitBytes < passBytes || limitBytes > 2*passBytes {
		t.Errorf("recycle limit = %d bytes, expected once to twice the %d bytes that a pass frees", limitBytes, passBytes)
	}
	policy.GrowthBytesPerSecond = 0
	if limitBytes := policy.getRecycleLimit(); limitBytes != 0 {
		t.Errorf("recycle limit of an idle log = %d bytes, expected 0", limitBytes)
	}
}
