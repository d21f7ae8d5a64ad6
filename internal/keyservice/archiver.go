package keyservice

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// archivePollInterval separates the checks of a command that waits for capacity.
	archivePollInterval = 20 * time.Millisecond
	// maxCreationLag is the archive's lag from which the creation of a user no longer waits for it.
	maxCreationLag = 5 * time.Second
	// tailCheckInterval also separates the state's records of the archived sequence.
	tailCheckInterval = 2 * time.Second
)

// archiver writes the key archive during one term.
type archiver struct {
	term     *term
	advanced signal
	demand   segmentDemand
	// hadArchive means that an earlier release may have created the archive.
	hadArchive bool
	// writer is nil from a failure until the archive is open again.
	writer    atomic.Pointer[archive.Writer]
	creations pendingCreations
	// archivedLogSize is a state.Control.CosignedLogSize whose receipts have passed waitForWorkingCopies.
	archivedLogSize atomicMaximum
	// inheritedUsers are those that earlier terms created. It is nil once the archive has them.
	inheritedUsers atomic.Pointer[archive.UnarchivedUsers]
	// findRecentUsers narrows inheritedUsers, which after a restart of this node are all users.
	findRecentUsers func() *lookup.RecentUsers

	mutex sync.Mutex
	// currentAt is the latest time up to which every applied command is archived.
	currentAt time.Time
	// checkedAt is the last time at which the repository was seen to have the archive's end.
	checkedAt time.Time
	lastError error
	// isCompared means that an attempt to compare the archive with the state has ended.
	isCompared bool
	// The term serves while isServingRequested is set and both conflicts are empty.
	isServingRequested       bool
	conflict, mirrorConflict string
}

// start runs the archiver. The time that the term took to open the root does not count as the archive's lag.
func (a *archiver) start() {
	if a.term.archive != nil {
		a.inheritedUsers.Store(a.term.machine.unarchived.FindUnarchivedUsers(a.term.state.View()))
		a.findRecentUsers = sync.OnceValue(a.readRecentUsers)
		a.term.logic.Go(a.recordStoredUsers)
	}
	isVerified := a.term.mirrorComparison.isHistoryVerified()
	a.updateStatus(func() { a.currentAt, a.isCompared = time.Now(), a.term.archive == nil || isVerified })
	a.term.logic.Go(a.run)
}

// mayLackAnyUser reports whether the creation of one of userIDs, in this or an earlier term, may be unarchived.
func (a *archiver) mayLackAnyUser(userIDs []string) bool {
	if a.creations.containsAny(userIDs) {
		return true
	}
	inherited := a.inheritedUsers.Load()
	return inherited != nil && !a.term.mirrors.isStored(inherited.Sequence) &&
		slices.ContainsFunc(a.term.unlocked.DeriveSubjects(userIDs), func(subject wire.Subject) bool {
			return inherited.MayContain(subject) && a.findRecentUsers().MayContain(subject)
		})
}

func (a *archiver) run() {
	if a.term.archive == nil && a.term.state.View().Archive.Sequence != 0 {
		a.term.reportProblem(a.term.ctx, "write key archive", errNoLocation)
		return
	} else if a.term.archive == nil {
		a.term.logic.SetArchivedSequence(math.MaxUint64)
		a.advanced.Broadcast()
		return
	}
	followsFailure := false
	a.term.retryUntilDone("write key archive", func() error {
		err := a.writeArchive(followsFailure)
		followsFailure = true
		a.term.logic.SetArchivedSequence(0)
		a.writer.Store(nil)
		a.updateStatus(func() { a.lastError, a.isCompared = err, true })
		return err
	})
}

// writeArchive writes segments and bases until one fails or the term ends.
func (a *archiver) writeArchive(followsFailure bool) error {
	ctx, fail := context.WithCancelCause(repository.WithMaxRetryDelay(a.term.ctx, maxArchiveRetryDelay))
	defer fail(nil)
	source := a.term.newArchiveSource()
	source.HasArchive, source.FollowsFailure, source.ListMirrors = a.hadArchive, followsFailure, a.term.mirrors.listWorkingMirrors
	writer, err := a.term.archive.OpenWriter(ctx, source)
	if errors.Is(err, archive.ErrDiverged) {
		err = errors.Join(err, a.recordConflict(ctx, err))
	}
	if a.term.mirrorComparison.observeRepository(writer); err != nil {
		return err
	}
	if !a.term.mirrorComparison.hasSucceeded() {
		// The mirrors' storage nodes may have to enroll.
		a.updateStatus(func() { a.isCompared = true })
	}
	if err := a.term.mirrorComparison.waitForResult(ctx); errors.Is(err, errMirrorConflict) && writer.IsConfirming() {
		return errors.Join(err, a.term.archive.RefuseConfirmation(ctx, err))
	} else if err != nil {
		return err
	}
	if err := errors.Join(a.markBackupRepository(ctx), a.skipDiscardedPositions(ctx, writer), a.recordIdentity(ctx, writer)); err != nil {
		return err
	}
	a.writer.Store(writer)
	a.verifyHistory(writer)
	a.updateStatus(func() { a.isCompared = true })
	var loops sync.WaitGroup
	publish := func() error { return a.publishProgress(ctx, writer) }
	loops.Go(func() { fail(a.term.maintainBase(ctx, writer, &a.advanced, publish)) })
	loops.Go(func() { fail(a.checkTail(ctx, writer)) })
	// The mirrors write concurrently, so that a wait for both locations takes only as long as the slower one.
	requestMirrorWrite := func() {
		a.term.mirrors.demand.requestAtOnce(max(a.demand.urgentSequence.Load(), a.demand.awaitedSequence.Load()))
	}
	fail(writeSegments(ctx, writer, &a.demand, requestMirrorWrite, publish, func(writtenAt time.Time) {
		a.updateStatus(func() { a.currentAt = writtenAt })
	}))
	loops.Wait()
	return context.Cause(ctx)
}

// verifyHistory accepts the comparison that opened writer, unless its repository may be outdated too.
func (a *archiver) verifyHistory(writer *archive.Writer) {
	if writer.IsOriginal() {
		a.term.logic.MarkHistoryVerified()
	}
}

// checkTail measures the archive's health, and records its end in the state.
func (a *archiver) checkTail(ctx context.Context, writer *archive.Writer) error {
	// The record alone must not cause another one.
	var recordSequence uint64
	for isRunning := true; isRunning; isRunning = waitForEvent(ctx, tailCheckInterval, nil) {
		startedAt := time.Now()
		if err := writer.CheckTail(ctx); err != nil {
			return err
		}
		a.updateStatus(func() { a.checkedAt = startedAt })
		view := a.term.state.View()
		if sequence := writer.GetArchivedSequence(); view.Archive.Sequence != 0 && sequence > max(view.Archive.Sequence, recordSequence) {
			if _, err := a.term.propose(ctx, &state.RecordArchive{Sequence: sequence}); err != nil {
				return err
			}
			recordSequence = view.Mark.Sequence + 1
		}
	}
	return nil
}

// publishProgress lets the protocol rely on what writer has archived. The state first
// learns that the archive exists, so that no later leader creates a second one.
func (a *archiver) publishProgress(ctx context.Context, writer *archive.Writer) error {
	view, sequence := a.term.state.View(), writer.GetArchivedSequence()
	record := &state.RecordArchive{Sequence: sequence, SignersHash: writer.GetSignersHash()}
	hasNewSigners := record.SignersHash != view.Archive.SignersHash && record.SignersHash == view.GetApprovedSigners().Hash()
	if sequence != 0 && view.Version >= wire.ClusterVersion2 && (view.Archive.Sequence == 0 || view.Archive.Conflict != "" || hasNewSigners) {
		if _, err := a.term.propose(ctx, record); err != nil {
			return err
		}
	}
	a.verifyHistory(writer)
	a.updateStatus(func() {
		sequence = writer.GetArchivedSequence()
		a.term.logic.SetArchivedSequence(sequence)
		a.term.machine.unarchived.Trim(sequence)
		if users := a.inheritedUsers.Load(); users != nil && sequence >= users.Sequence {
			a.inheritedUsers.Store(nil)
		}
		if a.lastError = writer.CheckHealth(); sequence != 0 {
			a.conflict = ""
		}
	})
	if view.Archive.Mirrors.MayLag() {
		a.term.mirrors.changed.Broadcast() // The seal stores are marked once the repository has that record.
	}
	a.term.reportProblem(ctx, "rely on the key archive", writer.CheckHealth())
	return nil
}

// waitForCapacity delays a bulk command while the archive works but is behind, since an
// overflow of the buffer would leave a gap. It fails only if ctx ends.
func (a *archiver) waitForCapacity(ctx context.Context) error {
	for writer := a.writer.Load(); writer != nil && writer.NeedsBackpressure(); writer = a.writer.Load() {
		if !waitForEvent(ctx, archivePollInterval, nil) {
			return fmt.Errorf("wait for the key archive: %w: %w", wire.ErrUnavailable, ctx.Err())
		}
	}
	return nil
}

// waitForSequence reports whether the repository reached sequence within timeout. It then also waits for the mirrors, or the record of their lag.
func (a *archiver) waitForSequence(ctx context.Context, sequence uint64, timeout time.Duration) bool {
	a.demand.requestSoon(sequence)
	if !a.advanced.waitUntil(ctx, timeout, func() bool { return a.term.logic.GetArchivedSequence() >= sequence }) {
		return false
	}
	a.term.mirrors.waitForCopy(ctx, sequence, timeout/2)
	return a.term.mirrors.waitForCopyOrMark(ctx, sequence, timeout/2)
}

// waitUntilStored returns nil once a recovery would find the command at sequence. It depends on the mirrors
// only if the repository has failed or is maxCreationLag behind. Without mirrors it then returns nil, so
// that an outage of the repository does not stop the caller.
func (a *archiver) waitUntilStored(ctx context.Context, sequence uint64) error {
	a.waitForRepository(ctx, sequence)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if a.term.mirrors.isEnabled() {
		return a.term.mirrors.waitUntilStored(ctx, sequence)
	}
	// These keys are being served regardless, so the end of an upgrade must not withhold them until the mirrors have a base.
	if a.isFailing() {
		a.inheritedUsers.Store(nil)
	}
	return nil
}

// waitForRepository returns once the repository has the command at sequence, has failed, or is maxCreationLag behind.
func (a *archiver) waitForRepository(ctx context.Context, sequence uint64) {
	a.demand.requestAtOnce(sequence)
	a.mutex.Lock()
	timeout := maxCreationLag - time.Since(a.currentAt)
	a.mutex.Unlock()
	a.advanced.waitUntil(ctx, max(timeout, 0), func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.lastError != nil || a.term.archive == nil || a.term.logic.GetArchivedSequence() >= sequence
	})
}

// waitForWorkingCopies lets a reply that needs no copy of the archive survive a recovery, unless the copies fail.
func (a *archiver) waitForWorkingCopies(ctx context.Context, sequence uint64) {
	if a.waitForRepository(ctx, sequence); a.term.mirrors.isEnabled() {
		a.term.mirrors.waitForCopyUnlessPaused(ctx, sequence)
	}
}

// retainCreations keeps userIDs pending until a recovery would find the command at sequence.
func (a *archiver) retainCreations(userIDs []string, sequence uint64) {
	a.creations.adjustCounts(userIDs, 1)
	a.term.logic.Go(func() {
		if a.advanced.waitUntil(a.term.ctx, driver.NoTimeout, func() bool { return a.term.mirrors.isStored(sequence) }) {
			a.creations.adjustCounts(userIDs, -1)
		}
	})
}
