package engine

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

const (
	// A pass is urgent once the data has grown by 1/growthDivisor of the live
	// bytes, which bounds both the garbage and the index entries scanned per write.
	growthDivisor = 4
	// Other passes are intervalPerEntry apart for each entry scanned, which keeps
	// scanning near 2% of a core. A measured duration would turn one stall into a
	// long pause.
	intervalPerEntry = 10 * time.Microsecond
)

// reclaimer is the state that schedules reclamation.
type reclaimer struct {
	hasChanges      atomic.Bool
	addedChunkBytes atomic.Int64
	// fileBytes is the size of the segments and packs that a pass has examined.
	fileBytes atomic.Int64

	// mutex is held during a pass.
	mutex      sync.Mutex
	liveBytes  int64
	startedAt  time.Time
	finishedAt time.Time
	entryCount int
	// hasCopied means that the last pass compacted, so the next one probably will.
	hasCopied   bool
	wasDiskFull bool
	nextExpiry  int64
}

// ReclaimReport is the result of one pass.
type ReclaimReport struct {
	RecordCount int64
	// LiveBytes counts payloads and chunks.
	LiveBytes int64
	// FreedBytes counts the segments and packs deleted, and CopiedBytes the live
	// payloads that were copied out of them.
	FreedBytes, CopiedBytes int64
	// HasLostValues means that compaction found unreadable payloads.
	HasLostValues bool
	Partitions    map[wire.PartitionID]*PartitionReport
}

// IsReclaimDue reports whether Reclaim should run now. Unless the data is growing
// fast, passes are at least minInterval apart, and an idle engine needs none.
func (e *Engine) IsReclaimDue(now time.Time, minInterval time.Duration, freeDiskBytes int64) bool {
	r := &e.reclaimer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	growthBytes := sumFileBytes(e.values.listCandidates()) - r.fileBytes.Load() + r.addedChunkBytes.Load()
	if growthBytes >= e.getUrgentGrowthBytes(freeDiskBytes) {
		return true
	}
	hasBecomeFull := freeDiskBytes < e.config.MinReclaimBytes && !r.wasDiskFull
	hasWork := growthBytes > 0 || hasBecomeFull || r.hasChanges.Load() || now.Unix() > r.nextExpiry
	return hasWork && now.Sub(r.finishedAt) >= max(minInterval, time.Duration(r.entryCount)*intervalPerEntry)
}

// getUrgentGrowthBytes requires the reclaimer's mutex.
func (e *Engine) getUrgentGrowthBytes(freeDiskBytes int64) int64 {
	return max(e.config.MinReclaimBytes, min(e.reclaimer.liveBytes, freeDiskBytes)/growthDivisor)
}

// Reclaim scans the index once. It frees or compacts sparse segments and packs,
// purges the entries of fenced users and old tombstones, finds dead uploads, and marks
// unreferenced chunk files for DeleteGarbageChunks. It tolerates less garbage on a fuller disk.
func (e *Engine) Reclaim(ctx context.Context, now time.Time, freeDiskBytes int64) (ReclaimReport, error) {
	r := &e.reclaimer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasChanges.Store(false)
	r.addedChunkBytes.Store(0)
	started := time.Now()
	// No new pointer into a candidate is ever created, so the order below makes the
	// views hold all of them.
	candidates := e.values.listCandidates()
	growthBytes := sumFileBytes(candidates) - r.fileBytes.Swap(sumFileBytes(candidates))
	policy := compactionPolicy{freeDiskBytes: freeDiskBytes, isDiskFull: freeDiskBytes < e.config.MinReclaimBytes}
	if !r.startedAt.IsZero() {
		policy.growthBytesPerSecond = int64(float64(growthBytes) / max(now.Sub(r.startedAt), time.Second).Seconds())
	}
	r.startedAt, r.wasDiskFull = now, policy.isDiskFull
	marks := &marking{engine: e, now: now, nextExpiry: math.MaxInt64, hasExtents: r.hasCopied && r.entryCount < maxCopiedPayloads}
	defer marks.closeViews()
	var err error
	if e.hasRecentCheckpoint() && !e.hasBufferedPointers(candidates) {
		r.hasChanges.CompareAndSwap(false, e.hasUnsavedUpdates())
	} else {
		err = e.Checkpoint()
	}
	if err == nil {
		err = marks.markLiveData(ctx)
	}
	r.entryCount = marks.entryCount
	if err == nil {
		r.liveBytes, r.nextExpiry = marks.report.LiveBytes, marks.nextExpiry
		policy.urgentGrowthBytes = e.getUrgentGrowthBytes(freeDiskBytes)
		err = errors.Join(marks.compact(ctx, policy.selectVictims(e.values.unreadable.omitPostponed(candidates, now), marks.segments), policy), ctx.Err())
	}
	if err != nil || marks.hasOlderViews || marks.hasPendingUploads || policy.growthBytesPerSecond > 0 {
		// Another pass may free more once exports and growth have ended.
		r.hasChanges.Store(true)
	}
	r.fileBytes.Add(marks.addedFileBytes - marks.report.FreedBytes)
	r.finishedAt, r.hasCopied = now.Add(time.Since(started)), marks.report.CopiedBytes > 0
	return marks.report, err
}

func (e *Engine) hasUnsavedUpdates() bool {
	return slices.ContainsFunc(e.ListPartitions(), func(p *Partition) bool { return p.GetDurableIndex() < p.GetAppliedIndex() })
}

// hasBufferedPointers reports whether a write buffer may point into a candidate.
func (e *Engine) hasBufferedPointers(candidates []*candidate) bool {
	var lastRetired wal.SegmentID
	for _, file := range candidates {
		lastRetired = max(lastRetired, file.segment)
	}
	return slices.ContainsFunc(e.ListPartitions(), func(p *Partition) bool {
		p.mutex.RLock()
		defer p.mutex.RUnlock()
		return p.active.pointsAtOrBefore(lastRetired) || p.frozen.pointsAtOrBefore(lastRetired)
	})
}
