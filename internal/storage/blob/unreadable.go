package blob

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// maxRereadDelay bounds the time between attempts to read sectors that have failed.
const maxRereadDelay = time.Minute

// readErrors tracks the sectors of a chunks file that the device has failed to return. They count as lost only after
// they have failed for durable.ReadErrorTimeout.
type readErrors struct {
	mutex sync.Mutex
	// gaps are the ranges between known records in which an unreadable sector may hide a record's header.
	gaps []protocol.Range
	// firstFailedAt is zero unless sectors wait to be read again.
	firstFailedAt, lastFailedAt time.Time
}

func (e *readErrors) recordFailure() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lastFailedAt = time.Now()
	if e.firstFailedAt.IsZero() {
		e.firstFailedAt = e.lastFailedAt
	}
}

func (e *readErrors) getFailureTimes() (first, last time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.firstFailedAt, e.lastFailedAt
}

// isPending reports whether the replica may hold chunks that it does not list.
func (e *readErrors) isPending() bool {
	first, _ := e.getFailureTimes()
	return !first.IsZero()
}

func (e *readErrors) getGaps() []protocol.Range {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.gaps
}

func (e *readErrors) setGaps(gaps []protocol.Range) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.gaps = gaps
}

// resetUnlessFailedAfter forgets the errors if lastFailedAt is still the time of the last one.
func (e *readErrors) resetUnlessFailedAfter(lastFailedAt time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastFailedAt.Equal(lastFailedAt) {
		e.gaps, e.firstFailedAt = nil, time.Time{}
	}
}

func overlapsAny(location protocol.Range, ranges []protocol.Range) bool {
	return slices.ContainsFunc(ranges, func(other protocol.Range) bool {
		return max(other.Start, location.Start) < min(other.End, location.End)
	})
}

// findGaps returns the parts of scanned that lie between entries and contain an unreadable sector.
func findGaps(scanned protocol.Range, entries []protocol.Entry, unreadable []protocol.Range) (gaps []protocol.Range) {
	for _, entry := range entries {
		if gap := (protocol.Range{Start: scanned.Start, End: entry.Offset}); overlapsAny(gap, unreadable) {
			gaps = append(gaps, gap)
		}
		scanned.Start = entry.GetRange().End
	}
	if overlapsAny(scanned, unreadable) {
		gaps = append(gaps, scanned)
	}
	return gaps
}

// checkIndexComplete returns nil if a chunk that the index lacks is not in the file either.
func (r *replica) checkIndexComplete() error {
	if gaps := r.readErrors.getGaps(); len(gaps) > 0 {
		return fmt.Errorf("volume %s cannot be read at offset %d: %w", r.volume, gaps[0].Start, wire.ErrUnavailable)
	}
	return nil
}

// rereadFailedSectors scans the gaps and verifies the damaged chunks again, with exponential backoff.
func (r *replica) rereadFailedSectors(now time.Time) error {
	first, last := r.readErrors.getFailureTimes()
	if first.IsZero() || now.Sub(last) < min(last.Sub(first), maxRereadDelay) {
		return nil
	}
	if err := r.rescanGaps(); err != nil {
		return err
	}
	if err := r.verifyDamagedChunks(); err != nil {
		return err
	}
	r.readErrors.resetUnlessFailedAfter(last)
	// The errors of a device that fails its probes say nothing about its sectors.
	if r.readErrors.isPending() && min(now.Sub(first), r.disk.health.getWorkingTime(now)) >= durable.ReadErrorTimeout {
		r.disk.logger.Warn("sectors of a volume stay unreadable, and now count as lost", "volume", r.volume.String())
		_, last = r.readErrors.getFailureTimes()
		r.readErrors.resetUnlessFailedAfter(last)
	}
	return nil
}

// verifyDamagedChunks reads the damaged chunks again, and marks those as intact that are.
func (r *replica) verifyDamagedChunks() error {
	if r.state.GetReport().DamagedCount == 0 {
		return nil
	}
	damaged := slices.DeleteFunc(r.state.ListChunksFrom(0), func(entry protocol.Entry) bool { return entry.State != blobapi.ChunkDamaged })
	return r.verifyEntries(r.disk.ctx, iosched.Repair, damaged, func(protocol.Range) error { return nil })
}

func (r *replica) rescanGaps() error {
	for _, gap := range r.readErrors.getGaps() {
		entries, unreadable, err := r.scanRange(gap)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if r.state.Find(entry.ChunkID).State == blobapi.ChunkIntact {
				r.state.AddGarbage(entry.GetRange()) // Repair has copied the chunk in the meantime.
			} else {
				r.state.AddChunk(entry)
			}
		}
		r.readErrors.setGaps(slices.Concat(r.readErrors.getGaps()[1:], findGaps(gap, entries, unreadable)))
	}
	return nil
}
