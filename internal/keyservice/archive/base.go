package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// A new base replaces the segments once they exceed one of these limits. The ratio trades the time
// of a recovery against the amortized cost of bases (journal/key-recovery-speed.md). A mirror
// is rarely read, and each one's base uses the leader's uplink.
const (
	maxSegmentToBaseRatio       = 0.5
	maxMirrorSegmentToBaseRatio = 2
	// A base that is not minBaseLeadFactor times as fast as the segments is behind.
	minBaseLeadFactor = 4
	minRebaseBytes    = 512 << 20
	maxSegmentCount   = 50_000
	// A failure or an election discards an unfinished base. One that only these limits demand therefore waits
	// until its Writer has lasted for about half the time that it will take: 60 s for 4 GB.
	rebaseDelayPerByte = 15 * time.Nanosecond
	// If terms are too short for that, the segments reach overdueFactor times their limit. The next
	// leader then starts at once and at full speed.
	overdueFactor = 1.5
)

const (
	// maxConcurrentPartCount reaches 200 MB/s in a repository that writes and reads back one
	// part at 17 MB/s. Each part takes 12 MiB of memory meanwhile.
	maxConcurrentPartCount = 12
	// maxBackgroundPartCount applies to a mirror, and to a base for which nothing waits. Segments queue behind these parts.
	maxBackgroundPartCount = 4
	// A base for which nothing waits writes fewer parts at a time as the unarchived commands grow, and only one
	// from yieldBacklogBytes on. Receipts wait for the segments, which share the repository's bandwidth with the parts.
	yieldBacklogBytes = 2 * maxSegmentBytes
)

// NeedsBase reports whether the chain has a gap or damage, exceeds its limits, was
// just confirmed, or is not signed by the current members.
func (w *Writer) NeedsBase() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	view := w.source.State.View()
	if expected := w.source.getSignersHash(view); expected != w.signersHash && expected != view.Archive.SignersHash && expected != (receipt.Hash{}) {
		return true
	}
	exceedsLimits := w.segmentCount > maxSegmentCount || w.segmentBytes > w.getSegmentLimitBytes()
	return !w.isContiguous() || w.hasOutdatedSigner() || w.isDamaged || w.isConfirming || (w.isOverdue && !w.source.FollowsFailure) ||
		(exceedsLimits && time.Since(w.openedAt) >= time.Duration(w.baseBytes)*rebaseDelayPerByte)
}

func (w *Writer) getSegmentLimitBytes() int64 {
	ratio := maxSegmentToBaseRatio
	if w.source.IsMirror {
		ratio = maxMirrorSegmentToBaseRatio
	}
	return max(minRebaseBytes, int64(ratio*float64(w.baseBytes)))
}

// IsOverdue reports whether the next base must not be slowed down, because earlier leaders have not completed theirs.
func (w *Writer) IsOverdue() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isOverdue
}

// IsWritingBase reports whether WriteBase is running.
func (w *Writer) IsWritingBase() bool { return w.isWritingBase.Load() }

func (w *Writer) getSegmentBytes() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.segmentBytes
}

// WriteBase archives snapshot, which must not change, and then deletes the files
// that it replaces, if the repository allows that. It calls pace for each part. isBehind means that
// the segments that a recovery would replay after this base grow too fast.
func (w *Writer) WriteBase(ctx context.Context, snapshot keytree.Store, pace func(partBytes int, isBehind bool)) error {
	w.isWritingBase.Store(true)
	defer w.isWritingBase.Store(false)
	view, err := state.ReadView(snapshot)
	if err != nil {
		return err
	}
	signersHash := w.source.getSignersHash(view)
	replacedBytes := w.getSegmentBytes()
	partCount, baseBytes, err := w.writeParts(ctx, snapshot, view.Mark, func(partBytes int, totalBytes int64) int64 {
		isBehind := w.IsOverdue() || totalBytes < minBaseLeadFactor*(w.getSegmentBytes()-replacedBytes)
		pace(partBytes, isBehind)
		return w.getSlotsPerPart(isBehind)
	})
	if err != nil {
		return err
	}
	manifest := file{kind: KindManifest, incarnation: w.incarnation, end: view.Mark, partIndex: partCount}
	found, err := w.completeBase(ctx, manifest)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	w.baseSequence, w.baseBytes, w.segmentBytes, w.segmentCount = view.Mark.Sequence, baseBytes, w.segmentBytes-replacedBytes, 0
	isDamaged := w.damagedSequence > view.Mark.Sequence
	w.isUnconfirmed, w.isConfirming, w.isDamaged, w.unscrubbed = found.isUnconfirmed, false, isDamaged, nil
	w.signersHash, w.isOverdue = signersHash, false
	w.advanceArchivedSequence()
	w.mutex.Unlock()
	if found.isDamaged && !isDamaged {
		if err := w.archive.clearFlag(ctx, w.archive.getDamageName()); err != nil {
			return err
		}
	}
	if w.source.IsMirror {
		w.deleteEarlierIncarnations(ctx, found.files, view)
	}
	if w.IsOriginal() {
		w.deleteFiles(ctx, listReplaced(slices.Concat(found.files, w.listHiddenFiles(ctx)), manifest, view.Archive))
	}
	return nil
}

// getSlotsPerPart returns how many of the maxConcurrentPartCount slots the next part takes.
func (w *Writer) getSlotsPerPart(isBehind bool) int64 {
	slotCount, archivedSequence := int64(1), w.GetArchivedSequence()
	isAwaited := !w.IsContiguous() || w.CheckHealth() != nil
	if w.source.IsMirror || (!isBehind && !isAwaited) {
		slotCount = maxConcurrentPartCount / maxBackgroundPartCount
	}
	if isAwaited || archivedSequence == 0 {
		return slotCount
	}
	backlogSlotCount := w.source.Buffer.countBytesAfter(archivedSequence) * maxConcurrentPartCount / yieldBacklogBytes
	return min(max(slotCount, backlogSlotCount), maxConcurrentPartCount)
}

// writeParts returns once no part is being written. Their order does not matter, because
// only the manifest makes them a base.
func (w *Writer) writeParts(ctx context.Context, snapshot keytree.Store, end state.HistoryPosition,
	pace func(partBytes int, totalBytes int64) (slotCount int64),
) (partCount int, baseBytes int64, _ error) {
	writers, ctx := errgroup.WithContext(ctx)
	slots, slotCount := semaphore.NewWeighted(maxConcurrentPartCount), int64(1)
	// The last part, which in a small state is the only one, needs no goroutine.
	var writeLastPart func() error
	err := state.Export(snapshot, func(body []byte) error {
		if writeLastPart != nil {
			if err := slots.Acquire(ctx, slotCount); err != nil {
				return err
			}
			writePart, acquiredCount := writeLastPart, slotCount
			writers.Go(func() error {
				defer slots.Release(acquiredCount)
				return writePart()
			})
		}
		part := file{kind: KindBasePart, incarnation: w.incarnation, end: end, partIndex: partCount}
		writeLastPart = func() error { return w.writeFile(ctx, part, body) }
		partCount++
		baseBytes += int64(len(body))
		slotCount = pace(len(body), baseBytes)
		return context.Cause(ctx)
	})
	if err == nil {
		err = writeLastPart()
	}
	return partCount, baseBytes, cmp.Or(writers.Wait(), err)
}

// completeBase writes manifest, and returns a listing in which its base is complete.
func (w *Writer) completeBase(ctx context.Context, manifest file) (found listing, err error) {
	// A complete base would hide that the repository was rolled back.
	if err := w.moveTail(ctx, file{}); err != nil {
		return found, err
	}
	if err := w.writeFile(ctx, manifest, nil); err != nil {
		return found, err
	}
	// A later leader that has not seen the manifest deletes the parts.
	if err := w.source.confirmLeadership(ctx); err != nil {
		return found, err
	}
	if found, err = w.archive.listFiles(ctx); err != nil {
		return found, err
	}
	if compareEnds(found.manifest, manifest) < 0 {
		return found, fmt.Errorf("the base of %s is incomplete: %w", manifest.getName(w.archive.Cluster), wire.ErrNotFound)
	}
	if err = w.moveTail(ctx, manifest); err == nil && !found.isUnconfirmed {
		err = repository.WriteMarker(ctx, w.archive.Repository, w.archive.Cluster)
	}
	if err != nil || !w.isConfirming {
		return found, err
	}
	if err := w.archive.clearFlag(ctx, w.archive.getUnconfirmedName()); err != nil {
		return found, err
	}
	found.isUnconfirmed = false
	return found, w.archive.clearFlag(ctx, w.archive.getConfirmationName())
}

// listReplaced returns the files whose every command the base of manifest holds. An
// earlier incarnation qualifies only if the last recovery used all of it: a file after
// a gap may hold the only copy of a user's key, and needs the files before it.
func listReplaced(files []file, manifest file, record state.ArchiveRecord) []file {
	isOriginReplaced := !slices.ContainsFunc(files, func(stored file) bool {
		return stored.kind != KindBasePart && stored.incarnation == record.OriginIncarnation && stored.end.Sequence > record.OriginSequence
	})
	return slices.DeleteFunc(files, func(stored file) bool {
		if stored.incarnation != manifest.incarnation {
			return stored.incarnation != record.OriginIncarnation || !isOriginReplaced
		}
		return stored.end.Sequence >= manifest.end.Sequence && (stored.kind != KindSegment || stored.end != manifest.end)
	})
}
