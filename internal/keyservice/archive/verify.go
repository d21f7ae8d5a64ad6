package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

var errConfirmed = errors.New("an administrator has confirmed the repository")

// moveTail checks that the repository still has the tail, which shows that written,
// unless it is zero, went to the repository that has the earlier files.
func (w *Writer) moveTail(ctx context.Context, written file) error {
	w.tailMutex.Lock()
	defer w.tailMutex.Unlock()
	if err := w.readTailLocked(ctx); err != nil {
		return err
	}
	return w.setTailLocked(ctx, written)
}

// moveTailAfterReadBack is moveTail for the first segment after the tail, while readers read it back. Creations wait
// for each request to the repository, so the two reads overlap, and a ConditionalPutter has made both already.
func (w *Writer) moveTailAfterReadBack(ctx context.Context, segment file, readers *errgroup.Group) (err error) {
	w.tailMutex.Lock()
	defer w.tailMutex.Unlock()
	if _, isChecked := w.archive.Repository.(ConditionalPutter); !isChecked {
		err = w.readTailLocked(ctx)
	}
	if err = cmp.Or(readers.Wait(), err); err != nil {
		return err
	}
	return w.setTailLocked(ctx, segment)
}

// readTailLocked fails if the tail is missing, and records damage to it.
func (w *Writer) readTailLocked(ctx context.Context) error {
	if w.tail.kind == 0 || w.isTailDamaged {
		return nil
	}
	err := w.archive.classifyRead(ctx, func(ctx context.Context) error {
		_, err := w.archive.Repository.GetRange(ctx, w.tail.getName(w.archive.Cluster), 0, 1)
		return err
	})
	if w.isTailDamaged = errors.Is(err, wire.ErrCorrupt); w.isTailDamaged {
		err = w.recordDamage(ctx, w.tail)
	}
	if err != nil {
		return fmt.Errorf("read the end of the key archive: %w", err)
	}
	return nil
}

// setTailLocked makes written the tail if it is the later file, unless the repository's identity has changed.
func (w *Writer) setTailLocked(ctx context.Context, written file) error {
	if err := w.checkIdentity(ctx); err != nil {
		return err
	}
	// A base replaces the segment that ends at its mark.
	if order := compareEnds(written, w.tail); order > 0 || (order == 0 && written.kind == KindManifest) {
		w.tail, w.isTailDamaged = written, false
	}
	return nil
}

// CheckTail fails if the repository is unavailable or rolled back, or if Confirm was
// called. It reads two files at most.
func (w *Writer) CheckTail(ctx context.Context) error {
	isConfirming := w.IsConfirming()
	hasConfirmation, err := w.archive.HasConfirmation(ctx)
	if err != nil {
		return err
	}
	if hasConfirmation && !isConfirming {
		return errConfirmed
	}
	return w.moveTail(ctx, file{})
}

// VerifyListing fails with wire.ErrNotFound if archived files have disappeared.
func (w *Writer) VerifyListing(ctx context.Context) error {
	expected := w.GetArchivedSequence()
	found, err := w.archive.listFiles(ctx)
	if err == nil && expected != 0 && (found.end.Sequence < expected || found.manifest.incarnation < w.incarnation) {
		err = fmt.Errorf("the key archive ends at sequence %d, expected %d: %w", found.end.Sequence, expected, wire.ErrNotFound)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.unscrubbed) == 0 {
		w.unscrubbed = found.listChainFiles()
	}
	return err
}

// ScrubNextFile checks the content of the next file that VerifyListing found, and
// returns its size, or zero if none remains. Damage makes NeedsBase true.
func (w *Writer) ScrubNextFile(ctx context.Context) (sizeBytes int, err error) {
	w.mutex.Lock()
	unscrubbed := w.unscrubbed
	w.unscrubbed = unscrubbed[min(len(unscrubbed), 1):]
	w.mutex.Unlock()
	if len(unscrubbed) == 0 {
		return 0, nil
	}
	return w.verifyFile(ctx, unscrubbed[0])
}

// verifyFile returns the size of the body of stored. Damage is recorded, and is no error.
func (w *Writer) verifyFile(ctx context.Context, stored file) (sizeBytes int, _ error) {
	var body []byte
	var signer receipt.PublicKey
	err := w.archive.classifyRead(ctx, func(ctx context.Context) (err error) {
		body, signer, err = w.archive.readFile(ctx, stored)
		return err
	})
	if view := w.source.State.View(); err == nil && view.Archive.SignersHash != (receipt.Hash{}) && !isKnownSigner(view, signer) {
		err = ErrUnauthenticated
	}
	if errors.Is(err, wire.ErrCorrupt) {
		err = w.recordDamage(ctx, stored)
	}
	return len(body), err
}
