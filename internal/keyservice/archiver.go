package keyservice

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// segmentInterval bounds the tail that a recovery loses.
	segmentInterval = 500 * time.Millisecond
	// archivePollInterval is how soon a command that someone waits for is archived.
	archivePollInterval   = 20 * time.Millisecond
	archiveVerifyInterval = 5 * time.Minute
	baseBytesPerSecond    = 200 << 20
	// rebaseBytesPerSecond applies to a base that only replaces segments, for which nothing waits.
	rebaseBytesPerSecond = 32 << 20
)

// archiver writes the key archive during one term.
type archiver struct {
	term     *term
	advanced signal

	mutex sync.Mutex
	// requestedSequence is the largest sequence that a caller waits for.
	requestedSequence uint64
	// currentAt is the last time at which every applied command was archived.
	currentAt time.Time
	lastError error
}

func (a *archiver) run() {
	if a.term.archive == nil {
		a.term.logic.SetArchivedSequence(math.MaxUint64)
		a.advanced.broadcast()
		return
	}
	a.term.retryUntilDone("write key archive", func() error {
		err := a.writeArchive()
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.lastError = err
		return err
	})
}

// writeArchive writes segments and bases until one fails or the term ends.
func (a *archiver) writeArchive() error {
	ctx, fail := context.WithCancelCause(a.term.ctx)
	defer fail(nil)
	writer, err := a.term.archive.OpenWriter(ctx, a.term.state.View().Incarnation, a.term.machine.unarchived)
	if err != nil {
		return err
	}
	var bases sync.WaitGroup
	bases.Go(func() { fail(a.writeBases(ctx, writer)) })
	fail(a.writeSegments(ctx, writer))
	bases.Wait()
	return context.Cause(ctx)
}

func (a *archiver) writeSegments(ctx context.Context, writer *archive.Writer) error {
	var writtenAt time.Time
	var writtenSequence uint64
	for isRunning := true; isRunning; isRunning = waitForEvent(ctx, archivePollInterval, nil) {
		if time.Since(writtenAt) < segmentInterval && a.getAwaitedSequence() <= writtenSequence {
			continue
		}
		writtenAt = time.Now()
		for isFull := true; isFull; {
			var err error
			if writtenSequence, isFull, err = writer.WriteSegment(ctx); err != nil {
				return err
			}
			a.publishProgress(writer)
		}
		if writer.GetArchivedSequence() >= writtenSequence {
			a.mutex.Lock()
			a.currentAt, a.lastError = writtenAt, nil
			a.mutex.Unlock()
		}
	}
	return nil
}

func (a *archiver) writeBases(ctx context.Context, writer *archive.Writer) error {
	pace := func(partBytes int) {
		bytesPerSecond := baseBytesPerSecond
		if writer.IsContiguous() {
			bytesPerSecond = rebaseBytesPerSecond
		}
		waitForEvent(ctx, time.Duration(partBytes)*time.Second/time.Duration(bytesPerSecond), nil)
	}
	var err error
	for err == nil && ctx.Err() == nil {
		if !a.advanced.waitUntil(ctx, archiveVerifyInterval, writer.NeedsBase) {
			err = writer.VerifyListing(ctx)
			continue
		}
		snapshot := a.term.machine.database.OpenSnapshot()
		err = writer.WriteBase(ctx, snapshot, pace)
		snapshot.Close()
		a.publishProgress(writer)
	}
	return err
}

func (a *archiver) publishProgress(writer *archive.Writer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.term.logic.SetArchivedSequence(writer.GetArchivedSequence())
	a.advanced.broadcast()
}

// getAwaitedSequence returns the last sequence that a member or a caller waits for.
func (a *archiver) getAwaitedSequence() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if replacement := a.term.state.View().Replacement; replacement != nil {
		return max(a.requestedSequence, replacement.Sequence)
	}
	return a.requestedSequence
}

// waitForSequence reports whether the archive reached sequence within timeout.
func (a *archiver) waitForSequence(ctx context.Context, sequence uint64, timeout time.Duration) bool {
	a.mutex.Lock()
	a.requestedSequence = max(a.requestedSequence, sequence)
	a.mutex.Unlock()
	return a.advanced.waitUntil(ctx, timeout, func() bool { return a.term.logic.GetArchivedSequence() >= sequence })
}

func (a *archiver) getStatus(view *state.View) keyapi.ArchiveStatus {
	if a.term.archive == nil {
		return keyapi.ArchiveStatus{}
	}
	archivedSequence := a.term.logic.GetArchivedSequence()
	holders := slices.DeleteFunc(view.ListParticipants(), func(member *state.Member) bool {
		return view.IsOutgoing(member) || (member.ShareSequence > archivedSequence && !a.term.logic.Roster.GetHealth(member).HasOlderKey)
	})
	status := keyapi.ArchiveStatus{Enabled: true, Recoverable: archivedSequence != 0 && len(holders) >= view.Majority()}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if archivedSequence < view.Mark.Sequence {
		status.LagSeconds = time.Since(a.currentAt).Seconds()
	}
	if a.lastError != nil {
		status.LastError = a.lastError.Error()
	}
	return status
}
