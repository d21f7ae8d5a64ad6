package keyservice

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
)

// These limits apply to the repository and to each mirror.
const (
	// segmentInterval bounds the lag of the commands that nobody waits for.
	segmentInterval = 500 * time.Millisecond
	// awaitedSegmentInterval lets erasure requests and seal rounds share a segment, usually that of a creation.
	awaitedSegmentInterval = 30 * time.Millisecond
	// minSegmentInterval applies to creations, which the sequencer has spaced already.
	minSegmentInterval = 2 * time.Millisecond
	// Listings take at most 1/listingPauseRatio of the time, within these intervals.
	listingPauseRatio  = 100
	maxListingInterval = 5 * time.Minute
	baseBytesPerSecond = 200 << 20
	// rebaseBytesPerSecond applies to a base for which nothing waits.
	rebaseBytesPerSecond = 32 << 20
	// archiveScrubBytesPerSecond reads 22 GB a day. A file counts as at least minScrubFileBytes.
	archiveScrubBytesPerSecond = 256 << 10
	minScrubFileBytes          = 16 << 10
)

func (t *term) newArchiveSource() archive.Source {
	return archive.Source{
		State: t.state, Buffer: t.machine.unarchived, Sign: t.signArchiveFile, Signatures: &t.segmentSignatures,
		ListVoters: func() []wire.ReplicaID { return t.logic.GetGroupStatus().Voters },
		ReportUndeleted: func(fileCount int, err error) {
			t.Logger.Warn("the key archive keeps files that a new base has replaced", "file_count", fileCount, "error", err)
		},
	}
}

// confirmLeadership fails if a later leader may have written archive files before the call.
func (t *term) confirmLeadership(ctx context.Context) error {
	if _, err := t.group.ReadIndexAndWait(ctx); err != nil || !t.logic.IsCurrent() {
		return fmt.Errorf("term %d may have ended: %w", t.logic.Number, cmp.Or(err, wire.ErrUnavailable))
	}
	return nil
}

// segmentDemand is what the callers of one location wait for. The zero value is ready to use.
type segmentDemand struct {
	// urgentSequence is written at once, and awaitedSequence with the next segment or after awaitedSegmentInterval.
	urgentSequence, awaitedSequence atomicMaximum
	raised                          signal
}

func (d *segmentDemand) requestAtOnce(sequence uint64) {
	if d.urgentSequence.raise(sequence) {
		d.raised.Broadcast()
	}
}

func (d *segmentDemand) requestSoon(sequence uint64) {
	if d.awaitedSequence.raise(sequence) {
		d.raised.Broadcast()
	}
}

// waitUntilDue returns true once a segment should follow the one that began at writtenAt and
// ended with writtenSequence, and false if ctx ends first.
func (d *segmentDemand) waitUntilDue(ctx context.Context, writtenAt time.Time, writtenSequence uint64) bool {
	for ctx.Err() == nil {
		raised, interval := d.raised.Subscribe(), segmentInterval
		if d.urgentSequence.Load() > writtenSequence {
			interval = minSegmentInterval
		} else if d.awaitedSequence.Load() > writtenSequence {
			interval = awaitedSegmentInterval
		}
		delay := interval - time.Since(writtenAt)
		if delay <= 0 {
			return true
		}
		waitForEvent(ctx, delay, raised)
	}
	return false
}

// writeSegments writes whenever demand is due. It calls beforeWrite before each write, publish after it,
// and recordCurrent with a time at which writer had every applied command.
func writeSegments(ctx context.Context, writer *archive.Writer, demand *segmentDemand, beforeWrite func(),
	publish func() error, recordCurrent func(time.Time),
) error {
	var writtenAt time.Time
	var writtenSequence uint64
	for demand.waitUntilDue(ctx, writtenAt, writtenSequence) {
		beforeWrite()
		writtenAt = time.Now()
		for isFull := true; isFull; {
			var err error
			if writtenSequence, isFull, err = writer.WriteSegments(ctx); err == nil {
				err = publish()
			}
			if err != nil {
				return err
			}
		}
		if writer.GetArchivedSequence() >= writtenSequence {
			recordCurrent(writtenAt)
		}
	}
	return nil
}

// maintainBase writes a base whenever writer needs one, and verifies its files meanwhile. advanced must follow its segments.
func (t *term) maintainBase(ctx context.Context, writer *archive.Writer, advanced *signal, publish func() error) (err error) {
	pace := func(partBytes int, isBehind bool) {
		bytesPerSecond := baseBytesPerSecond
		isSpareCopy := writer.IsMirror() && !t.archiver.isFailing()
		if isSpareCopy || (!isBehind && writer.IsContiguous() && writer.CheckHealth() == nil) {
			bytesPerSecond = rebaseBytesPerSecond
		}
		waitForEvent(ctx, time.Duration(partBytes)*time.Second/time.Duration(bytesPerSecond), nil)
	}
	nextListingAt := time.Now().Add(tailCheckInterval)
	for delay := time.Duration(0); err == nil && ctx.Err() == nil; {
		switch {
		case advanced.waitUntil(ctx, delay, writer.NeedsBase):
			if err = publish(); err == nil {
				snapshot := t.machine.database.OpenSnapshot()
				err = writer.WriteBase(ctx, snapshot, pace)
				snapshot.Close()
			}
			if err == nil {
				err = publish()
			}
		case time.Now().After(nextListingAt):
			startedAt := time.Now()
			err = writer.VerifyListing(ctx)
			nextListingAt = time.Now().Add(min(max(listingPauseRatio*time.Since(startedAt), tailCheckInterval), maxListingInterval))
		default:
			var sizeBytes int
			sizeBytes, err = writer.ScrubNextFile(ctx)
			delay = time.Duration(max(sizeBytes, minScrubFileBytes)) * time.Second / archiveScrubBytesPerSecond
		}
	}
	return err
}
