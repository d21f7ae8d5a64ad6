package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

var (
	// ErrDiverged means that the archive holds commands that a state lacks. Either
	// the state's leader is deposed, or every key node was rolled back.
	ErrDiverged = fmt.Errorf("every key node was rolled back, so the key service does not serve; "+
		"recover from the archive with 'shredstore key-service recover': %w", wire.ErrConflict)
	// ErrUnconfirmed means that the repository may not be the one that a recovery would read.
	ErrUnconfirmed = fmt.Errorf("the repository lacked archive files that it once held, so no seal key is destroyed on its account; "+
		"mount the current one, or accept this one with 'shredstore key-service confirm-archive': %w", wire.ErrUnavailable)
)

// getUnconfirmedName names the file that a leader leaves in a rolled-back repository.
// The leader brings that repository up to date, but neither it nor its successors
// rely on it, because the real one may return.
func (a Archive) getUnconfirmedName() string { return getClusterPrefix(a.Cluster) + "unconfirmed" }

func (a Archive) getConfirmationName() string { return getClusterPrefix(a.Cluster) + "confirmed" }

// Confirm accepts the repository as this host sees it, even if it is empty or was
// rolled back. The leader then writes a new base and relies on it.
func (a Archive) Confirm(ctx context.Context) error {
	if err := repository.WriteMarker(ctx, a.Repository, a.Cluster); err != nil {
		return err
	}
	return a.Repository.Put(ctx, a.getConfirmationName(), []byte("An administrator has accepted this repository.\n"))
}

// HasConfirmation reports whether the leader has yet to complete a call of Confirm.
func (a Archive) HasConfirmation(ctx context.Context) (bool, error) {
	isPending, _, err := a.ReadConfirmation(ctx)
	return isPending, err
}

// ReadConfirmation is HasConfirmation, and also returns the reason of RefuseConfirmation.
func (a Archive) ReadConfirmation(ctx context.Context) (isPending bool, refusal string, _ error) {
	content, isSet, err := a.readFlagContent(ctx, a.getConfirmationName())
	if refusal, isRefused := strings.CutPrefix(content, refusalPrefix); isRefused {
		return false, refusal, nil
	}
	return isSet, "", err
}

// RefuseConfirmation withdraws a call of Confirm.
func (a Archive) RefuseConfirmation(ctx context.Context, reason error) error {
	return a.Repository.Put(ctx, a.getConfirmationName(), []byte(refusalPrefix+reason.Error()))
}

// Source is the history that a Writer archives.
type Source struct {
	State  *state.State
	Buffer *Buffer
	// Sign, if set, signs the files.
	Sign FileSigner
	// Signatures may be nil.
	Signatures *SharedSignatures
	// ListVoters returns those of the Raft group. It is needed with Sign.
	ListVoters func() []wire.ReplicaID
	// HasArchive means that the archive exists even if State has no record of it, as
	// in a cluster that an earlier release created.
	HasArchive bool
	// IsMirror means that the archive is a mirror. One that lacks files simply gets a new base, since a
	// recovery reads a majority of them. Buffer must then be one of NewMirrorBuffer.
	IsMirror bool
	// FollowsFailure means that an earlier Writer of this term has failed, perhaps because its base filled the disk.
	FollowsFailure bool
	// GetRepositorySequence is set for a mirror. It returns the sequence that the repository is known to reach.
	GetRepositorySequence func() uint64
	// ListMirrors, if set, returns those that may have the commands which Buffer has dropped.
	ListMirrors func() []Archive
	// ConfirmLeadership, if set, fails if a later leader may have opened the archive before the call.
	ConfirmLeadership func(context.Context) error
	// ReportUndeleted, if set, learns that replaced files or abandoned parts could not be deleted.
	ReportUndeleted func(fileCount int, err error)
}

// getExpectedSequence returns a sequence that the archive is known to have held. It
// is zero only if the archive has yet to be created.
func (s Source) getExpectedSequence() uint64 {
	if s.IsMirror {
		return 0
	}
	view := s.State.View()
	expected := s.Buffer.getKnownSequence(view)
	if len(view.Archive.Mirrors.Nodes) > 0 && view.Archive.Sequence != 0 {
		// The last recovery may have read a mirror, so the repository need not have its origin.
		expected = max(view.Archive.Sequence, s.Buffer.GetArchivedSequence())
	}
	if s.HasArchive {
		return max(expected, 1)
	}
	return expected
}

// checkAncestry fails with ErrDiverged unless every file ends at a mark of the history of source. The
// repository may also continue an earlier incarnation, but only with commands that a recovery may lose.
func (a Archive) checkAncestry(ctx context.Context, source Source, found listing) error {
	if view := source.State.View(); isNewerThanOrigin(found.chain, view) && !source.IsMirror {
		err := a.checkOrigin(ctx, found.listChainFiles(), view, false)
		if errors.Is(err, ErrBeyondOrigin) {
			return fmt.Errorf("the key archive reaches sequence %d of incarnation %d, but the last recovery read an outdated archive, "+
				"which ended at sequence %d of incarnation %d: %w", found.end.Sequence, found.manifest.incarnation,
				view.Archive.OriginSequence, view.Archive.OriginIncarnation, ErrDiverged)
		} else if err != nil {
			return err
		}
	}
	foreign, err := source.listForeignFiles(found.files)
	if err == nil && len(foreign) > 0 && source.IsMirror {
		err = a.authenticateAny(ctx, source.State.View(), foreign[0], foreign[len(foreign)-1])
	}
	if err != nil || len(foreign) == 0 {
		return err
	}
	return fmt.Errorf("the key archive reaches sequence %d of incarnation %d, which is not in this key service's history: %w",
		found.latest.end.Sequence, found.latest.incarnation, ErrDiverged)
}

// listForeignFiles returns those of files that end at no mark of this history.
func (s Source) listForeignFiles(files []file) (foreign []file, _ error) {
	view := s.State.View()
	for _, stored := range files {
		isVerified := stored.incarnation == view.Incarnation && stored.end.Sequence < view.Archive.Sequence && !s.IsMirror
		if stored.incarnation < view.Incarnation || isVerified {
			continue
		}
		mark, isKnown, err := s.State.GetMark(stored.end.Sequence)
		if err != nil {
			return nil, err
		}
		if !isKnown {
			mark = s.Buffer.getMark(stored.end.Sequence)
		}
		isForeign := stored.end.Sequence > view.Mark.Sequence || (mark.Sequence == stored.end.Sequence && mark != stored.end)
		if isForeign || stored.incarnation > view.Incarnation {
			foreign = append(foreign, stored)
		}
	}
	return foreign, nil
}

// authenticateAny returns nil if a member has signed one of files. A storage node must not be able to stop the key service with a forged file.
func (a Archive) authenticateAny(ctx context.Context, view *state.View, files ...file) (err error) {
	for _, stored := range files {
		var signer receipt.PublicKey
		if _, signer, err = a.readFile(ctx, stored); err == nil && isKnownSigner(view, signer) {
			return nil
		}
		err = fmt.Errorf("file %s is not in this key service's history: %w", stored.getName(a.Cluster), cmp.Or(err, ErrUnauthenticated))
	}
	return err
}

// isNewerThanOrigin reports whether a recovery from stored would reach further than the one that
// started the incarnation of view. Files after a gap do not count: RestoreOptions.AllowsGap gave them up.
func isNewerThanOrigin(stored chain, view *state.View) bool {
	return End{stored.manifest.incarnation, stored.end.Sequence}.IsBeyondOrigin(view)
}

// isRolledBack reports whether no complete base or segment of found holds the command
// at expectedSequence. A later file proves nothing, because a leader may have written
// it just before it noticed the rollback.
func isRolledBack(found listing, view *state.View, expectedSequence uint64) bool {
	needsCurrentIncarnation := view.Archive.OriginSequence != 0 && expectedSequence > view.Archive.OriginSequence
	return expectedSequence != 0 && !slices.ContainsFunc(found.files, func(stored file) bool {
		return (stored == found.manifest || stored.kind == KindSegment) && stored.start.Sequence < expectedSequence &&
			expectedSequence <= stored.end.Sequence && (stored.incarnation == view.Incarnation || !needsCurrentIncarnation)
	})
}

// OpenWriter compares the archive with source and finds its end. It creates the
// archive only for a source that never had one.
func (a Archive) OpenWriter(ctx context.Context, source Source) (*Writer, error) {
	view, expectedSequence := source.State.View(), source.getExpectedSequence()
	found, err := a.listFiles(ctx)
	if errors.Is(err, repository.ErrNotMounted) && expectedSequence == 0 {
		if err = repository.WriteMarker(ctx, a.Repository, a.Cluster); err == nil {
			err = a.Repository.Delete(ctx, repository.GetCreationPermitName(a.Cluster))
		}
	} else if err == nil && isRolledBack(found, view, expectedSequence) {
		// A listing is not atomic, and another leader may have replaced the base during it.
		found, err = a.listFiles(ctx)
	}
	if err == nil {
		err = a.checkAncestry(ctx, source, found)
	}
	if err != nil {
		return nil, err
	}
	isCopy, err := a.isCopy(ctx, view)
	if err != nil {
		return nil, err
	}
	if isRolledBack(found, view, expectedSequence) && !found.isUnconfirmed {
		note := fmt.Appendf(nil, "This key archive lacked the change at sequence %d.\n", expectedSequence)
		if err := a.Repository.Put(ctx, a.getUnconfirmedName(), note); err != nil {
			return nil, err
		}
		found.isUnconfirmed = true
	}
	w := &Writer{
		archive: a, source: source, incarnation: view.Incarnation, tail: found.latest, openedAt: time.Now(),
		isUnconfirmed: found.isUnconfirmed, isConfirming: found.hasConfirmation, isCopy: isCopy,
		isDamaged: found.isDamaged && a.hasDamageFlag(ctx),
	}
	if found.manifest.incarnation == view.Incarnation {
		w.baseSequence, w.baseBytes = found.manifest.end.Sequence, found.baseBytes
		w.runStart, w.runEnd, w.archivedSequence = w.baseSequence, found.end.Sequence, found.end.Sequence
		w.segmentBytes, w.segmentCount = found.segmentBytes, len(found.segments)
		for _, stored := range found.files {
			if stored.kind != KindBasePart && stored.incarnation == view.Incarnation {
				w.gapEnd = max(w.gapEnd, stored.end.Sequence)
			}
		}
		if verifiedCount := len(found.segments) - maxPipelinedSegmentCount; source.IsMirror && verifiedCount > 0 {
			expectedSequence = found.segments[verifiedCount-1].end.Sequence
		}
		if err := w.verifyRecentFiles(ctx, found.chain, expectedSequence); err != nil {
			return nil, err
		}
	}
	w.isOverdue = float64(found.allSegmentBytes) > overdueFactor*float64(w.getSegmentLimitBytes())
	if w.IsOriginal() {
		w.abandonedParts = found.takeAbandonedParts(view, source.IsMirror)
		w.tail = found.latest
	}
	return w, nil
}
