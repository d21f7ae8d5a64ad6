package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// mirrorBufferBytes covers some 20 s of a 556/s erasure wave.
const mirrorBufferBytes = 32 << 20

// NewMirrorBuffer returns a Buffer for the mirrors. It is never trimmed, so a new leader
// continues a mirror that is a little behind the repository without writing a base.
func NewMirrorBuffer() *Buffer { return &Buffer{limitBytes: mirrorBufferBytes} }

// IsMirror returns Source.IsMirror.
func (w *Writer) IsMirror() bool { return w.source.IsMirror }

// hasOutdatedSigner reports whether a recovery may refuse a mirror's base. Seal stores pin
// new signers as soon as the repository has a base of theirs, which a mirror may get later.
func (w *Writer) hasOutdatedSigner() bool {
	return w.source.IsMirror && w.baseSequence < w.source.State.View().Archive.Mirrors.MinBaseSequence
}

// listAbandonedParts returns the parts of unfinished bases that are older than view. On a
// nearly full disk they would keep every later base from finishing.
func (l *listing) listAbandonedParts(view *state.View) []file {
	current := file{incarnation: view.Incarnation, end: view.Mark}
	return slices.DeleteFunc(slices.Clone(l.files), func(stored file) bool {
		return stored.kind != KindBasePart || compareEnds(stored, l.manifest) <= 0 || compareEnds(stored, current) >= 0
	})
}

// End is the last command of a history.
type End struct{ Incarnation, Sequence uint64 }

// GetEnd returns the end of the history of view.
func GetEnd(view *state.View) End { return End{view.Incarnation, view.Mark.Sequence} }

// Compare orders ends by how far their histories reach.
func (e End) Compare(other End) int {
	return cmp.Or(cmp.Compare(e.Incarnation, other.Incarnation), cmp.Compare(e.Sequence, other.Sequence))
}

// FindEnd returns, from a listing, how far Restore would reach, and whether files follow a gap there.
func (a Archive) FindEnd(ctx context.Context) (end End, hasGap bool, _ error) {
	found, err := a.listFiles(ctx)
	if err == nil && found.manifest.kind == 0 {
		err = fmt.Errorf("it has no complete base: %w", wire.ErrNotFound)
	}
	_, hasGap = found.findUnusedFile()
	return End{found.manifest.incarnation, found.end.Sequence}, hasGap, err
}
