package archive

import (
	"cmp"
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// IsMirror returns Source.IsMirror.
func (w *Writer) IsMirror() bool { return w.source.IsMirror }

// hasOutdatedSigner reports whether a recovery may refuse a mirror's base. Seal stores pin
// new signers as soon as the repository has a base of theirs, which a mirror may get later.
func (w *Writer) hasOutdatedSigner() bool {
	return w.source.IsMirror && w.baseSequence < w.source.State.View().Archive.Mirrors.MinBaseSequence
}

// End is the last command of a history.
type End struct{ Incarnation, Sequence uint64 }

// GetEnd returns the end of the history of view.
func GetEnd(view *state.View) End { return End{view.Incarnation, view.Mark.Sequence} }

// Compare orders ends by how far their histories reach.
func (e End) Compare(other End) int {
	return cmp.Or(cmp.Compare(e.Incarnation, other.Incarnation), cmp.Compare(e.Sequence, other.Sequence))
}

// IsBeyondOrigin reports whether e is in an earlier incarnation than view, and has commands that the recovery which
// started that incarnation lacked. The two histories have then forked.
func (e End) IsBeyondOrigin(view *state.View) bool {
	origin := End{view.Archive.OriginIncarnation, view.Archive.OriginSequence}
	return origin.Incarnation != 0 && e.Incarnation < view.Incarnation && e.Compare(origin) > 0
}

// Extent is how far an archive reaches, according to a listing.
type Extent struct {
	// End is how far Restore would reach, and Latest how far the files do. They differ after a gap.
	End, Latest End
	// LatestFile ends at Latest.
	LatestFile string
	// IsUnconfirmed is as in Restored.
	IsUnconfirmed bool
}

// HasGap reports whether files follow a missing one.
func (e Extent) HasGap() bool { return e.Latest.Compare(e.End) > 0 }

// FindExtent lists the archive. If that has no complete base, it returns the extent with wire.ErrNotFound.
func (a Archive) FindExtent(ctx context.Context) (Extent, error) {
	found, err := a.listFiles(ctx)
	if err == nil && found.manifest.kind == 0 {
		err = fmt.Errorf("it has no complete base: %w", wire.ErrNotFound)
	}
	extent := Extent{End: End{found.manifest.incarnation, found.end.Sequence}, IsUnconfirmed: found.isUnconfirmed}
	for _, stored := range selectAcknowledgeable(found.files) {
		if end := (End{stored.incarnation, stored.end.Sequence}); end.Compare(extent.Latest) > 0 {
			extent.Latest, extent.LatestFile = end, stored.getName(a.Cluster)
		}
	}
	return extent, err
}

// Content summarizes the files of an archive.
type Content struct{ HasFiles, HasBase bool }

func (l *listing) getContent() Content {
	return Content{HasFiles: len(l.files) > 0, HasBase: l.manifest.kind != 0}
}

// CheckAncestry fails with ErrDiverged if the archive has commands that source lacks. It changes nothing.
func (a Archive) CheckAncestry(ctx context.Context, source Source) (Content, error) {
	found, err := a.listFiles(ctx)
	if err != nil {
		return Content{}, err
	}
	return found.getContent(), a.checkAncestry(ctx, source, found)
}

// FindLastSequence returns the sequence of the last command that a member has archived in the incarnation of view, or zero.
func (a Archive) FindLastSequence(ctx context.Context, view *state.View) (uint64, error) {
	found, err := a.listFiles(ctx)
	if err != nil || found.latest.incarnation != view.Incarnation {
		return 0, err
	}
	if err := a.authenticateAny(ctx, view, found.latest); err != nil {
		return 0, err
	}
	return found.latest.end.Sequence, nil
}
