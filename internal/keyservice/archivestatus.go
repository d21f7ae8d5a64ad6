package keyservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// comparisonTimeout bounds how long a slow repository delays a cold start.
	comparisonTimeout = 10 * time.Second
	// maxTailCheckAge is how long a read of the archive's end proves it recoverable.
	maxTailCheckAge = 10 * time.Second
)

// initialize must precede the first request that t serves.
func (a *archiver) initialize(t *term) {
	view := t.state.View()
	a.term, a.currentAt = t, time.Now()
	a.hadArchive = t.Settings.InitialVersion < wire.ClusterVersion2 && view.UserCount+view.RequestCount > 0
	isUnarchived := view.Archive.Sequence == 0 && view.Archive.OriginSequence == 0 && (!a.hadArchive || t.archive == nil)
	if isUnarchived && t.getMarkedGeneration() == 0 {
		t.logic.MarkHistoryVerified()
	}
	if t.archive != nil {
		a.conflict = view.Archive.Conflict
	}
}

// updateStatus calls edit under the mutex, and then applies its effects.
func (a *archiver) updateStatus(edit func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	edit()
	a.term.logic.SetServing(a.isServingRequested && a.conflict == "" && a.mirrorConflict == "")
	a.advanced.Broadcast()
}

// startServing lets the term serve, after a cold start only once the state has been
// compared with the archive or the repository has proved unavailable; driver.Term.CheckHistory
// then restricts the term. It returns false if the term ends first.
func (a *archiver) startServing() bool {
	a.advanced.waitUntil(a.term.ctx, comparisonTimeout, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.isCompared
	})
	var conflict string
	a.updateStatus(func() { a.isServingRequested, conflict = true, a.conflict })
	for !a.advanced.waitUntil(a.term.ctx, problemLogInterval, a.term.logic.IsServing) && a.term.ctx.Err() == nil {
		a.term.reportProblem(a.term.ctx, "serve", errors.New(cmp.Or(a.term.state.View().Archive.Conflict, conflict)))
	}
	return a.term.ctx.Err() == nil
}

// recordConflict stops this and every later leader from serving. A deposed leader
// also finds commands in the archive that it lacks, so it confirms its leadership first.
func (a *archiver) recordConflict(ctx context.Context, conflict error) error {
	if err := a.term.confirmLeadership(ctx); err != nil {
		return err
	}
	a.updateStatus(func() { a.conflict = conflict.Error() })
	if view := a.term.state.View(); view.Version < wire.ClusterVersion2 || view.Archive.Conflict != "" {
		return nil
	}
	_, err := a.term.propose(ctx, &state.RecordArchive{Conflict: conflict.Error()})
	return err
}

func (a *archiver) hasConflict() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.conflict != ""
}

// skipDiscardedPositions runs once the archive of writer agrees with the state. After a conflict, that means that an
// operator has discarded the archive's commands. So may the confirmation of a history that nothing else has verified.
func (a *archiver) skipDiscardedPositions(ctx context.Context, writer *archive.Writer) error {
	isAccepted := writer.IsConfirming() && !a.term.mirrorComparison.isHistoryVerified()
	if a.term.state.View().Archive.Conflict == "" && !isAccepted {
		return nil
	}
	return a.term.skipPositions(ctx)
}

// skipPositions follows an accepted rollback, since partitions and gateways may still hold the positions of its lost commands.
func (t *term) skipPositions(ctx context.Context) (err error) {
	if t.state.View().Version >= wire.ClusterVersion4 {
		_, err = t.propose(ctx, &state.SkipPositions{AtMillis: t.scheduler.GetWallTime().UnixMilli()})
	}
	return err
}

// recordIdentity lets later leaders tell the repository of writer from a copy.
func (a *archiver) recordIdentity(ctx context.Context, writer *archive.Writer) error {
	identity, err := writer.CreateIdentity(ctx)
	if err == nil && identity != (state.ArchiveIdentity{}) {
		_, err = a.term.propose(ctx, &state.RecordArchive{Conflict: a.term.state.View().Archive.Conflict, Identity: identity})
	}
	return err
}

// isFailing reports whether the repository has returned an error, or has not answered for maxTailCheckAge.
func (a *archiver) isFailing() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.lastError != nil || time.Since(a.currentAt) > maxTailCheckAge
}

func (a *archiver) getStatus(view *state.View) keyapi.ArchiveStatus {
	if a.term.archive == nil {
		if view.Archive.Sequence != 0 {
			return keyapi.ArchiveStatus{Enabled: true, LastError: errNoLocation.Error()}
		}
		return keyapi.ArchiveStatus{}
	}
	archivedSequence := a.term.logic.GetArchivedSequence()
	holders := slices.DeleteFunc(view.ListParticipants(), func(member *state.Member) bool {
		health := a.term.logic.Members.GetHealth(member)
		return view.IsOutgoing(member) || !health.HasShare || (member.ShareSequence > archivedSequence && !health.HasOlderKey)
	})
	status := keyapi.ArchiveStatus{Enabled: true, Mirrors: a.term.mirrors.getStatus(view), NeedsMirrors: view.Archive.Mirrors.IsRequired}
	if addresses := a.term.mirrors.newerAddresses.Load(); addresses != nil {
		status.NewerMirrors = *addresses
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if archivedSequence < view.Mark.Sequence {
		status.LagSeconds = time.Since(a.currentAt).Seconds()
	}
	var gapError error
	if writer := a.writer.Load(); writer != nil {
		gapError = writer.CheckGap()
	}
	switch age := time.Since(a.checkedAt); {
	case a.mirrorConflict != "":
		status.LastError = a.mirrorConflict
	case a.lastError != nil:
		status.LastError = a.lastError.Error()
	case age > maxTailCheckAge && time.Since(a.currentAt) > maxTailCheckAge:
		status.LastError = fmt.Sprintf("the repository has not answered within %s", maxTailCheckAge)
	case gapError != nil:
		status.LastError = gapError.Error()
	default:
		status.Recoverable = age <= maxTailCheckAge && archivedSequence != 0 && len(holders) >= view.Majority()
	}
	return status
}
