package keyservice

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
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
	// baseBytesPerSecond takes about two cores. The concurrent bases of a leader share it.
	baseBytesPerSecond = 200 << 20
	// rebaseBytesPerSecond applies to a base for which nothing waits.
	rebaseBytesPerSecond = 32 << 20
	// archiveScrubBytesPerSecond reads 22 GB a day. A file counts as at least minScrubFileBytes.
	archiveScrubBytesPerSecond = 256 << 10
	minScrubFileBytes          = 16 << 10
	// deletionGracePeriod lets a writer free space in a full location, where its first segment fails at once.
	deletionGracePeriod = time.Second
	// maxArchiveRetryDelay overrides a Retry-After header. Receipts wait for the repository, and its one writer adds little load.
	maxArchiveRetryDelay = 2 * time.Second
)

func (t *term) newArchiveSource() archive.Source {
	return archive.Source{
		State: t.state, Buffer: t.machine.unarchived, Sign: t.signArchiveFile, Signatures: &t.segmentSignatures,
		ListVoters:        func() []wire.ReplicaID { return t.logic.GetGroupStatus().Voters },
		ConfirmLeadership: t.confirmLeadership,
		ReportUndeleted: func(fileCount int, err error) {
			// A writer that fails is opened several times a second.
			if loggedAt := t.undeletedLoggedAt.Load(); loggedAt == nil || time.Since(*loggedAt) >= problemLogInterval {
				t.undeletedLoggedAt.Store(new(time.Now()))
				t.Logger.Warn("the key archive keeps files that no recovery needs", "file_count", fileCount, "error", err)
			}
		},
	}
}

// confirmLeadership fails if a later leader may have committed a command or written archive files before the call.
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

// archiveCheckpoint is the last applied command at one time.
type archiveCheckpoint struct {
	at       time.Time
	sequence uint64
}

// writeSegments writes whenever demand is due. It calls beforeWrite before each write, publish after it,
// and recordCurrent with a time up to which writer has every applied command.
func writeSegments(ctx context.Context, writer *archive.Writer, demand *segmentDemand, beforeWrite func(),
	publish func() error, recordCurrent func(time.Time),
) error {
	var writtenAt time.Time
	var writtenSequence uint64
	for demand.waitUntilDue(ctx, writtenAt, writtenSequence) {
		beforeWrite()
		writtenAt = time.Now()
		// A backlog may last while every command is archived within seconds.
		var checkpoints []archiveCheckpoint
		for isFull := true; isFull; {
			checkpoints = append(checkpoints, archiveCheckpoint{at: time.Now(), sequence: writer.GetAppliedSequence()})
			var err error
			if writtenSequence, isFull, err = writer.WriteSegments(ctx); err == nil {
				err = publish()
			}
			if err != nil {
				return err
			}
			if !isFull {
				checkpoints[len(checkpoints)-1].sequence = writtenSequence // The buffer gets a command just after the state.
			}
			for ; len(checkpoints) > 0 && writer.GetArchivedSequence() >= checkpoints[0].sequence; checkpoints = checkpoints[1:] {
				recordCurrent(checkpoints[0].at)
			}
		}
	}
	return nil
}

// deleteAbandonedParts ends deletionGracePeriod after ctx at the latest, and at once with the term.
func (t *term) deleteAbandonedParts(ctx context.Context, writer *archive.Writer) error {
	deletionCtx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		waitForEvent(deletionCtx, deletionGracePeriod, nil)
		cancel()
	})
	defer stop()
	return writer.DeleteAbandonedParts(deletionCtx)
}

// paceBase waits for as long as a part of partBytes takes at the rate that the base of writer may use.
func (t *term) paceBase(ctx context.Context, writer *archive.Writer, partBytes int, isBehind bool) {
	startedAt := time.Now()
	select {
	case t.basePacingSlot <- struct{}{}:
		waitForEvent(ctx, time.Duration(partBytes)*time.Second/baseBytesPerSecond, nil)
		<-t.basePacingSlot
	case <-ctx.Done():
	}
	isSpareCopy := writer.IsMirror() && !t.archiver.isFailing() && !writer.IsOverdue()
	if isSpareCopy || (!isBehind && writer.IsContiguous() && writer.CheckHealth() == nil) {
		waitForEvent(ctx, max(time.Duration(partBytes)*time.Second/rebaseBytesPerSecond-time.Since(startedAt), 0), nil)
	}
}

// writeBase archives the current state. The base of a mirror waits for the repository, because a recovery
// cannot examine the commands in a base, and must take one that is ahead of its origin for lost changes.
func (t *term) writeBase(ctx context.Context, writer *archive.Writer) error {
	snapshot := t.machine.database.OpenSnapshot()
	defer snapshot.Close()
	if writer.IsMirror() {
		view, err := state.ReadView(snapshot)
		if err != nil {
			return err
		}
		if t.mirrors.waitForRepository(ctx, view.Mark.Sequence); t.ctx.Err() != nil {
			return t.ctx.Err()
		}
	}
	return writer.WriteBase(ctx, snapshot, func(partBytes int, isBehind bool) { t.paceBase(ctx, writer, partBytes, isBehind) })
}

// maintainBase writes a base whenever writer needs one, and verifies its files meanwhile. advanced must follow its segments.
func (t *term) maintainBase(ctx context.Context, writer *archive.Writer, advanced *signal, publish func() error) (err error) {
	err = t.deleteAbandonedParts(ctx, writer)
	// A location that accepts no segment would only waste the export.
	advanced.waitUntil(ctx, driver.NoTimeout, func() bool { return err != nil || writer.HasStoredSegments() })
	nextListingAt := time.Now().Add(tailCheckInterval)
	for delay := time.Duration(0); err == nil && ctx.Err() == nil; {
		switch {
		case advanced.waitUntil(ctx, delay, writer.NeedsBase):
			if err = publish(); err == nil {
				err = t.writeBase(ctx, writer)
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
