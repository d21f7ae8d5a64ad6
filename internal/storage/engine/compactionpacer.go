package engine

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/replication/wal"
)

const (
	// Compaction takes dutyCycle of the time until the next pass. It frees space at
	// most maxPaceFactor times as fast as the log grows, because its reads would
	// starve the log, and at least minFreedBytesPerSecond.
	dutyCycle              = 0.8
	maxPaceFactor          = 1.5
	minFreedBytesPerSecond = 64 << 20
	// maxPassGrowthBytes bounds that time on a large node, where maxCopiedPayloads
	// leaves garbage for the next pass.
	maxPassGrowthBytes = 1 << 30
)

// compactionPacer paces the bytes that a pass frees by the growth of the log.
type compactionPacer struct {
	// Pacer is nil if the disk is nearly full.
	*Pacer
	log                 Log
	freedPerWrittenByte float64
	// freedPerCopiedByte is the ratio in the file of each segment. A common ratio would
	// let the sparsest files be read in a burst.
	freedPerCopiedByte map[wal.SegmentID]float64
	// The fields below describe the log at the start of the pass.
	startedAt            time.Time
	lastSegment          wal.SegmentID
	growthBytesPerSecond int64
}

func (p compactionPolicy) newPacer(log Log, victims []*candidate) *compactionPacer {
	var garbageBytes int64
	freedPerCopiedByte := make(map[wal.SegmentID]float64)
	for _, file := range victims {
		garbageBytes += file.getGarbageBytes()
		for _, segment := range file.segments {
			freedPerCopiedByte[segment] = float64(file.getGarbageBytes()) / float64(file.liveBytes)
		}
	}
	pacer := &compactionPacer{
		log: log, freedPerCopiedByte: freedPerCopiedByte,
		freedPerWrittenByte: min(float64(garbageBytes)/(dutyCycle*float64(min(p.urgentGrowthBytes, maxPassGrowthBytes))), maxPaceFactor),
		startedAt:           time.Now(), growthBytesPerSecond: p.growthBytesPerSecond,
	}
	if garbageBytes < p.freeDiskBytes {
		pacer.Pacer = new(Pacer)
	}
	for _, segment := range log.ListSegments() {
		pacer.lastSegment = segment.ID
	}
	return pacer
}

// updateRate follows a load that changes during the pass. The growth before the
// pass has the weight of one second.
func (p *compactionPacer) updateRate(now time.Time) {
	if p.Pacer == nil {
		return
	}
	growthBytes := p.growthBytesPerSecond
	for _, segment := range p.log.ListSegments() {
		if segment.ID > p.lastSegment {
			growthBytes += segment.Bytes
		}
	}
	freedBytesPerSecond := max(p.freedPerWrittenByte*float64(growthBytes)/(1+now.Sub(p.startedAt).Seconds()), minFreedBytesPerSecond)
	p.BytesPerSecond = int64(freedBytesPerSecond)
}

// waitAfterCopy accounts for the space that copying from segment will free.
func (p *compactionPacer) waitAfterCopy(ctx context.Context, segment wal.SegmentID, copiedBytes int64) error {
	return p.Wait(ctx, int(float64(copiedBytes)*p.freedPerCopiedByte[segment]))
}
