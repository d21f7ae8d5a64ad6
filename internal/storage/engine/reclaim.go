package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/heap"
)

const (
	// Passes that are not urgent wait intervalPerEntry for each entry that they expect to read, which keeps
	// that near 2% of a core, and lets the changes of a busy node share index blocks. A measured
	// duration would turn one stall into a long pause.
	intervalPerEntry = 10 * time.Microsecond
)

// reclaimer is the state that schedules reclamation.
type reclaimer struct {
	// hasChanges and changedUserCount describe the index since the last pass began.
	hasChanges       atomic.Bool
	changedUserCount atomic.Int64
	addedChunkBytes  atomic.Int64
	// exceedsPageCache means that the unsorted files are too large to be read through the page cache.
	exceedsPageCache atomic.Bool
	// fitsInMemory means that the page cache can hold all records.
	fitsInMemory atomic.Bool

	// mutex is held during a pass.
	mutex sync.Mutex
	live  liveness
	// fileBytes is the size of the segments and packs that the last pass has left, and
	// unsortedLiveBytes the live part of the unsorted ones.
	fileBytes, unsortedLiveBytes int64
	liveBytes, memoryBytes       int64
	startedAt, finishedAt        time.Time
	// entriesPerUser is the number of entries that the last pass read for each changed user.
	recordCount, entriesPerUser int64
	hasBacklog, wasDiskFull     bool
}

func (r *reclaimer) requestPass() { r.hasChanges.Store(true) }

// getPassInterval returns the time between passes that are not urgent.
func (r *reclaimer) getPassInterval(isPressing bool) time.Duration {
	if isPressing {
		return 0
	}
	return time.Duration(min(r.changedUserCount.Load()*max(r.entriesPerUser, seekEntryCount), r.recordCount)) * intervalPerEntry
}

func (r *reclaimer) getMaxUnsortedBytes() int64 {
	return min(r.memoryBytes/values.UnsortedMemoryDivisor, values.MaxPrefetchedBytes)
}

// PartitionSize is the size of a partition's records.
type PartitionSize struct {
	// Generation is that of the range in which they were measured.
	Generation             uint32
	SizeBytes, RecordCount int64
}

// ReclaimReport is the result of one pass.
type ReclaimReport struct {
	RecordCount int64
	// ScannedEntryCount is the number of index entries that the pass read.
	ScannedEntryCount int64
	// LiveBytes counts payloads and chunks.
	LiveBytes int64
	// FreedBytes counts the segments and packs deleted, and CopiedBytes the live
	// payloads that were copied out of them.
	FreedBytes, CopiedBytes int64
	// HasLostValues means that compaction found unreadable payloads.
	HasLostValues bool
	Partitions    map[wire.PartitionID]PartitionSize
}

// IsReclaimDue reports whether Reclaim should run now. Unless the data is growing
// fast, passes are at least minInterval apart, and an idle engine needs none.
func (e *Engine) IsReclaimDue(now time.Time, minInterval time.Duration, freeDiskBytes int64) bool {
	r := &e.reclaimer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	growthBytes := values.SumFileBytes(e.values.ListCandidates()) - r.fileBytes + r.addedChunkBytes.Load()
	urgentBytes := max(e.config.MinReclaimBytes, values.GetUrgentGrowthBytes(r.liveBytes, freeDiskBytes, r.getMaxUnsortedBytes()))
	if growthBytes >= urgentBytes || r.hasBacklog {
		return true
	}
	isDiskFull := freeDiskBytes < e.config.MinReclaimBytes
	hasWork := growthBytes > 0 || isDiskFull && !r.wasDiskFull || r.hasChanges.Load() || e.hasDueNames(now)
	needsSorting := r.unsortedLiveBytes+growthBytes > r.getMaxUnsortedBytes()+urgentBytes/2
	isIdle := float64(growthBytes) < values.IdleBytesPerSecond*now.Sub(r.startedAt).Seconds()
	return hasWork && now.Sub(r.finishedAt) >= max(minInterval, r.getPassInterval(isDiskFull || needsSorting && isIdle))
}

// Reclaim reads the entries of the users that have changed since the last pass, or of all
// users in the first one. It frees or compacts sparse and unsorted files, purges the
// entries of fenced users and old tombstones, and marks unreferenced chunk files for
// DeleteGarbageChunks. It tolerates less garbage on a fuller disk.
func (e *Engine) Reclaim(ctx context.Context, now time.Time, freeDiskBytes int64) (ReclaimReport, error) {
	r := &e.reclaimer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started := time.Now()
	// No new pointer into a candidate is ever created. The candidates are listed before the flush and before the
	// views are opened, so the views include every pointer into them.
	candidates := e.values.ListCandidates()
	policy := e.beginPass(now, candidates, freeDiskBytes)
	pacer := e.newReclaimPacer(policy)
	marks := &marking{
		engine: e, now: now, liveness: &r.live, scannedCount: entryCounter{pacer: pacer},
		compaction: values.NewCompaction(r.live.references, now, pacer),
	}
	defer marks.closeViews()
	var err error
	if e.hasRecentFlush() && !e.hasBufferedPointers(candidates) {
		r.hasChanges.CompareAndSwap(false, e.hasUnsavedUpdates())
	} else {
		err = e.flushInBackground()
	}
	changedUserCount, isIncremental := r.changedUserCount.Swap(0), r.live.snapshot != nil
	if err == nil {
		err = marks.markLiveData(ctx)
	}
	marks.report.ScannedEntryCount = marks.scannedCount.count
	if isIncremental && changedUserCount > 0 {
		r.entriesPerUser = marks.report.ScannedEntryCount / changedUserCount
	}
	if err == nil {
		r.liveBytes, r.recordCount = marks.report.LiveBytes, marks.report.RecordCount
		r.fitsInMemory.Store(r.liveBytes <= r.memoryBytes/cachedMemoryDivisor)
		err = errors.Join(e.compactFiles(ctx, marks, candidates, policy), ctx.Err())
	}
	// Another pass may free more once exports and growth have ended.
	if err != nil || len(marks.exportViews) > 0 || policy.GrowthBytesPerSecond > 0 {
		r.requestPass()
	}
	r.fileBytes += marks.compaction.AddedFileBytes - marks.report.FreedBytes
	r.finishedAt, r.hasBacklog = now.Add(time.Since(started)), r.hasBacklog && err == nil
	return marks.report, err
}

// beginPass requires the reclaimer's mutex.
func (e *Engine) beginPass(now time.Time, candidates []*values.Candidate, freeDiskBytes int64) values.Policy {
	r := &e.reclaimer
	r.hasChanges.Store(false)
	r.addedChunkBytes.Store(0)
	r.memoryBytes = cmp.Or(e.config.MemoryBytes, heap.ReadMemoryLimit())
	r.live.references.BeginPass(r.memoryBytes)
	policy := values.Policy{
		FreeDiskBytes: freeDiskBytes, LiveBytes: r.liveBytes, IsDiskFull: freeDiskBytes < e.config.MinReclaimBytes,
		MaxCopiedPayloads: max(values.MinCopiedPayloads, r.recordCount/values.CopiedPayloadsDivisor), MaxUnsortedBytes: r.getMaxUnsortedBytes(),
	}
	growthBytes := values.SumFileBytes(candidates) - r.fileBytes
	if !r.startedAt.IsZero() {
		policy.GrowthBytesPerSecond = int64(float64(growthBytes) / max(now.Sub(r.startedAt), time.Second).Seconds())
	}
	r.startedAt, r.wasDiskFull, r.fileBytes = now, policy.IsDiskFull, values.SumFileBytes(candidates)
	return policy
}

// compactFiles requires the reclaimer's mutex.
func (e *Engine) compactFiles(ctx context.Context, marks *marking, candidates []*values.Candidate, policy values.Policy) (err error) {
	r := &e.reclaimer
	measureUnsorted := func() {
		unsorted := slices.DeleteFunc(e.values.ListCandidates(), (*values.Candidate).IsSorted)
		r.exceedsPageCache.Store(values.SumFileBytes(unsorted) > min(r.memoryBytes/2, values.MaxPrefetchedBytes))
		marks.compaction.MeasureFiles(unsorted)
		r.unsortedLiveBytes = 0
		for _, file := range unsorted {
			r.unsortedLiveBytes += file.LiveBytes
		}
	}
	measureUnsorted()
	defer measureUnsorted()
	pass := marks.compaction
	r.hasBacklog, err = pass.Run(ctx, candidates, policy)
	if errors.Is(err, values.ErrInvalidReferences) {
		marks.reset()
	}
	if pass.HasSkippedFile {
		r.requestPass()
	}
	marks.report.FreedBytes, marks.report.CopiedBytes, marks.report.HasLostValues = pass.FreedBytes, pass.CopiedBytes, pass.HasLostValues
	return err
}

func (e *Engine) hasUnsavedUpdates() bool {
	return slices.ContainsFunc(e.ListPartitions(), func(p *Partition) bool { return p.GetDurableIndex() < p.GetAppliedIndex() })
}

// hasBufferedPointers reports whether a write buffer may point into a candidate.
func (e *Engine) hasBufferedPointers(candidates []*values.Candidate) bool {
	var lastRetired wal.SegmentID
	for _, file := range candidates {
		lastRetired = max(lastRetired, file.Segment)
	}
	return slices.ContainsFunc(e.ListPartitions(), func(p *Partition) bool {
		p.mutex.RLock()
		defer p.mutex.RUnlock()
		return p.active.pointsAtOrBefore(lastRetired) || p.frozen.pointsAtOrBefore(lastRetired)
	})
}
