package blob

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A pass over a disk takes maxScrubDuration, or less at minScrubBytesPerSecond, and
	// starts at most once per defaultScrubInterval.
	maxScrubDuration       = 14 * 24 * time.Hour
	minScrubBytesPerSecond = 512 << 10
	defaultScrubInterval   = 24 * time.Hour
	scrubPollInterval      = 2 * time.Second
	// maxScrubReadBytes bounds one read of a scrub, unless a single record is larger.
	maxScrubReadBytes = 1 << 20
	// minScrubReadBytes is the least size that a read counts as in the scrub's rate limit.
	minScrubReadBytes = 256 << 10
)

// scrubCursor is the position of a disk's scrub. The probe stores it, so a restart resumes there.
type scrubCursor struct {
	// volume is zero between passes.
	volume blobapi.VolumeID
	offset int64
	// passStartedAt is in Unix seconds.
	passStartedAt int64
}

func (d *disk) runScrubs() {
	for d.pauseScrub(scrubPollInterval) == nil {
		cursor := *d.scrubCursor.Load()
		if elapsed := time.Since(time.Unix(cursor.passStartedAt, 0)); cursor.volume == 0 && elapsed.Abs() < d.store.config.ScrubInterval {
			continue
		} else if cursor.volume == 0 {
			cursor = scrubCursor{volume: 1, passStartedAt: time.Now().Unix()}
		}
		if err := d.scrubFrom(cursor); err == nil {
			d.scrubCursor.Store(&scrubCursor{passStartedAt: cursor.passStartedAt})
			d.metrics.scrubs.Inc()
		} else if d.ctx.Err() == nil {
			d.logFailure("scrub", err)
		}
	}
}

func (d *disk) scrubFrom(cursor scrubCursor) error {
	replicas := d.listReplicas()
	var storedBytes uint64
	for _, r := range replicas {
		storedBytes += r.state.GetReport().StoredBytes
	}
	bytesPerSecond := max(float64(storedBytes)/maxScrubDuration.Seconds(), minScrubBytesPerSecond)
	for _, r := range replicas {
		if r.volume < cursor.volume || r.waitUntilLoaded(d.ctx) != nil {
			continue // Rebuilding an index verifies the volume too.
		}
		if r.volume > cursor.volume {
			cursor.volume, cursor.offset = r.volume, 0
		}
		err := r.verifyChunks(d.ctx, iosched.Scrub, cursor.offset, func(batch protocol.Range) error {
			cursor.offset = batch.End
			d.scrubCursor.Store(new(cursor))
			d.metrics.scrubbedBytes.Add(float64(batch.GetSize()))
			return d.pauseScrub(time.Duration(float64(max(batch.GetSize(), minScrubReadBytes)) / bytesPerSecond * float64(time.Second)))
		})
		if err != nil {
			return err
		}
	}
	return d.ctx.Err()
}

// pauseScrub first verifies, without a rate limit, each replica in which damage was found.
func (d *disk) pauseScrub(duration time.Duration) error {
	for _, r := range d.listReplicas() {
		if !r.isLoaded() {
			continue
		}
		if err := r.rereadFailedSectors(time.Now()); err != nil && d.ctx.Err() == nil {
			d.logFailure("reread", err)
		}
		if r.isVerificationDue.Load() {
			if err := r.verifyChunks(d.ctx, iosched.Repair, 0, func(protocol.Range) error { return nil }); err == nil {
				r.isVerificationDue.Store(false)
			}
		}
	}
	return wait.Sleep(d.ctx, duration)
}

// verifyChunks reads the chunks from offset from the device, and records the state of each.
// It passes the range of each read to afterBatch.
func (r *replica) verifyChunks(ctx context.Context, class iosched.Class, offset int64, afterBatch func(protocol.Range) error) error {
	return r.verifyEntries(ctx, class, r.state.ListChunksFrom(offset), afterBatch)
}

// verifyEntries is verifyChunks for entries, which are sorted by offset. It ends early if the replica is removed.
func (r *replica) verifyEntries(ctx context.Context, class iosched.Class, entries []protocol.Entry, afterBatch func(protocol.Range) error) error {
	maxReadBytes := int64(maxBatchBytes)
	if class == iosched.Scrub {
		maxReadBytes = maxScrubReadBytes
	}
	for len(entries) > 0 && !r.isRemoved.Load() {
		start := entries[0].Offset
		count := slices.IndexFunc(entries, func(entry protocol.Entry) bool { return entry.GetRange().End-start > maxReadBytes })
		if count < 0 {
			count = len(entries)
		}
		batch := entries[:max(count, 1)]
		location := protocol.Range{Start: start, End: batch[len(batch)-1].GetRange().End}
		err := r.disk.scheduler.Run(ctx, class, int(location.GetSize()), func() error { return r.verifyBatch(batch, location) })
		if err != nil {
			return err
		}
		if err := afterBatch(location); err != nil {
			return err
		}
		entries = entries[len(batch):]
	}
	return nil
}

func (r *replica) verifyBatch(entries []protocol.Entry, location protocol.Range) error {
	pooled := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(pooled)
	buffer := (*pooled)[:location.GetSize()] // The size of a protocol.Entry cannot exceed maxBatchBytes.
	var content []byte
	file, err := r.openChunksFile()
	if err == nil {
		disableReadahead(file)
		evictFromCache(file, location)
		var unreadable []protocol.Range
		content, unreadable, err = readAroundErrors(file, buffer, location.Start)
		if len(unreadable) > 0 {
			r.readErrors.recordFailure()
		}
		evictFromCache(file, location)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !isMediumError(err) {
		return err
	}
	for _, entry := range entries {
		record := content[min(entry.Offset-location.Start, int64(len(content))):]
		if _, err := r.verifyRecord(record, entry, 0, blobapi.MaxChunkBytes); err != nil {
			if r.isGone() {
				return context.Cause(r.disk.ctx)
			}
			r.markDamaged(entry, err)
		} else if entry.State != blobapi.ChunkIntact {
			r.state.SetState(entry, blobapi.ChunkIntact)
		}
	}
	return nil
}
