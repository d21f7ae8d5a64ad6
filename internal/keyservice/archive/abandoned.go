package archive

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// takeAbandonedParts removes from l and returns the parts of unfinished bases that are older than view. On a
// nearly full disk they would keep every later base from finishing. No later writer uses their names.
func (l *listing) takeAbandonedParts(view *state.View, isMirror bool) (abandoned []file) {
	// A base that has lost its manifest looks unfinished, and the operator may put that file back.
	hasLostBase := l.manifest.incarnation != view.Incarnation && view.Archive.Sequence > view.Archive.OriginSequence
	// A deposed leader of an earlier release completes its base without Source.ConfirmLeadership.
	if !isMirror && (hasLostBase || view.Version < wire.ClusterVersion5) {
		return nil
	}
	hasManifest := map[End]bool{}
	for _, stored := range l.files {
		if stored.kind == KindManifest {
			hasManifest[End{stored.incarnation, stored.end.Sequence}] = true
		}
	}
	l.latest = file{}
	l.files = slices.DeleteFunc(l.files, func(stored file) bool {
		end := End{stored.incarnation, stored.end.Sequence}
		isUnfinished := stored.kind == KindBasePart && compareEnds(stored, l.manifest) > 0 && end.Compare(GetEnd(view)) < 0
		if isUnfinished && (isMirror || (stored.incarnation == view.Incarnation && !hasManifest[end])) {
			abandoned = append(abandoned, stored)
			return true
		}
		if compareEnds(stored, l.latest) >= 0 {
			l.latest = stored
		}
		return false
	})
	return abandoned
}

// DeleteAbandonedParts deletes the unfinished bases that OpenWriter found. It confirms the leadership after that
// listing, so none is a later leader's. An earlier leader cannot confirm its own, and so never relies on one.
func (w *Writer) DeleteAbandonedParts(ctx context.Context) error {
	parts := w.abandonedParts
	if w.abandonedParts = nil; len(parts) == 0 {
		return nil
	}
	if err := w.source.confirmLeadership(ctx); err != nil {
		return err
	}
	w.deleteFiles(ctx, parts)
	return nil
}

func (s Source) confirmLeadership(ctx context.Context) error {
	if s.ConfirmLeadership == nil {
		return nil
	}
	return s.ConfirmLeadership(ctx)
}
