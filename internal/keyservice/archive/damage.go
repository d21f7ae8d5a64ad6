package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A bucket's client repeats a failed read for minutes, so a read that exceeds both timeouts counts as failed.
const firstReadTimeout, secondReadTimeout = 10 * time.Second, 30 * time.Second

// getDamageName names the file that tells later writers that the archive needs a new base.
func (a Archive) getDamageName() string { return getClusterPrefix(a.Cluster) + "damaged" }

// hasDamageFlag returns true after a read error, so that the caller writes a new base.
func (a Archive) hasDamageFlag(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, firstReadTimeout)
	defer cancel()
	isSet, err := a.readFlag(ctx, a.getDamageName())
	return isSet || err != nil
}

// classifyRead fails with wire.ErrCorrupt if read fails before and after the repository has answered
// for another file. Storage with checksums of its own reports damage only as a read error. Throttling
// is no damage, although it applies to each prefix separately.
func (a Archive) classifyRead(ctx context.Context, read func(context.Context) error) error {
	attemptRead := func(timeout time.Duration) (isFinal bool, _ error) {
		readCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err := read(readCtx)
		return err == nil || ctx.Err() != nil || errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrNotFound) ||
			errors.Is(err, repository.ErrNotMounted), err
	}
	if isFinal, err := attemptRead(firstReadTimeout); isFinal {
		return err
	}
	if _, err := a.HasConfirmation(ctx); err != nil {
		return err
	}
	isFinal, err := attemptRead(secondReadTimeout)
	if !isFinal && !repository.IsThrottled(err) {
		err = fmt.Errorf("a file is unreadable although the repository answers: %w: %w", wire.ErrCorrupt, err)
	}
	return err
}

// isCurrentBasePart reports whether written has replaced a verified file, because the state has not changed since the last base.
func (w *Writer) isCurrentBasePart(written file) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return written.kind == KindBasePart && written.end.Sequence == w.baseSequence
}

// recordDamage keeps w and its successors from relying on the archive until a base has replaced damaged.
func (w *Writer) recordDamage(ctx context.Context, damaged file) error {
	w.mutex.Lock()
	w.isDamaged, w.damagedSequence = true, max(w.damagedSequence, damaged.end.Sequence)
	w.mutex.Unlock()
	return w.archive.Repository.Put(ctx, w.archive.getDamageName(), fmt.Appendf(nil, "%s is damaged.\n", damaged.getName(w.archive.Cluster)))
}

// verifyRecentFiles reads the files of stored that an earlier writer may not have read back: the
// segments after verifiedSequence, and the manifest, which is written only after its parts were read.
func (w *Writer) verifyRecentFiles(ctx context.Context, stored chain, verifiedSequence uint64) error {
	_, err := w.verifyFile(ctx, stored.manifest)
	for _, segment := range stored.segments {
		if err == nil && !w.isDamaged && segment.end.Sequence > verifiedSequence {
			_, err = w.verifyFile(ctx, segment)
		}
	}
	return err
}
