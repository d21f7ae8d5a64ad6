package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// Writer continues the archive during one leadership term. A deposed leader may
// keep writing: its files hold committed commands, and it deletes none of a
// later leader. WriteSegments, CheckTail and one of the other methods that
// take a context may run concurrently. After an error, open a new Writer.
type Writer struct {
	archive     Archive
	incarnation uint64
	source      Source
	openedAt    time.Time
	// abandonedParts await DeleteAbandonedParts.
	abandonedParts []file
	isWritingBase  atomic.Bool
	// backfill belongs to WriteSegments.
	backfill backfill

	// tailMutex is held while the tail is checked or moved.
	tailMutex sync.Mutex
	// tail is the last file that was written. Only a repository that has it can
	// also have every file before it. It is zero in an empty archive.
	tail          file
	isTailDamaged bool

	mutex sync.Mutex
	// Segments cover the sequences from runStart to runEnd without a gap.
	runStart, runEnd uint64
	// The archive has a gap until archivedSequence reaches gapEnd.
	gapEnd uint64
	// storedSequence ends the last segment, which was stored at storedAt and may be unverified.
	storedSequence uint64
	storedAt       time.Time
	// baseSequence is zero until this incarnation has a complete base.
	baseSequence     uint64
	archivedSequence uint64
	baseBytes        int64
	segmentBytes     int64
	segmentCount     int
	// isOverdue means that earlier writers have left overdueFactor times the segments that a base should replace.
	isOverdue bool
	// signersHash is that of the member set that signed the last base of this writer.
	signersHash receipt.Hash
	// isUnconfirmed and isConfirming mirror the files of those names.
	isUnconfirmed, isConfirming bool
	// isCopy is the result of Archive.isCopy, and awaitsUpgrade means that the state could not record an
	// identity yet. Only CreateIdentity changes them, before any other call.
	isCopy, awaitsUpgrade bool
	// isDamaged means that a file of the chain fails its checksum or is unreadable. A base at damagedSequence replaces it.
	isDamaged       bool
	damagedSequence uint64
	// unscrubbed are the files that ScrubNextFile has yet to read in this pass.
	unscrubbed []file
}

// GetArchivedSequence returns the sequence that a restore is known to reach in
// this incarnation, or zero. If CheckHealth fails, it is zero.
func (w *Writer) GetArchivedSequence() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isUnconfirmed || w.isCopy || w.isDamaged || w.hasOutdatedSigner() {
		return 0
	}
	return w.archivedSequence
}

// CheckHealth returns why nothing may rely on the archive although it can be written.
func (w *Writer) CheckHealth() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.isUnconfirmed:
		return ErrUnconfirmed
	case w.isCopy:
		return ErrCopied
	case w.isDamaged:
		return fmt.Errorf("a new base replaces a damaged file of the key archive: %w", wire.ErrCorrupt)
	}
	return nil
}

// IsContiguous reports whether the segments continue a base without a gap.
func (w *Writer) IsContiguous() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isContiguous()
}

func (w *Writer) isContiguous() bool { return w.baseSequence != 0 && w.runStart <= w.baseSequence }

func (w *Writer) advanceArchivedSequence() {
	w.archivedSequence = max(w.archivedSequence, w.baseSequence)
	if w.isContiguous() {
		w.archivedSequence = max(w.archivedSequence, w.runEnd)
	}
}

// maxPipelinedSegmentCount bounds the segments of one WriteSegments, whose progress
// counts only at its end.
const maxPipelinedSegmentCount = 4

// sizedSegment is a segment and the size of its body. It has no file if that is zero.
type sizedSegment struct {
	file
	bodyBytes int
	// isFull means that more commands may wait.
	isFull bool
}

// WriteSegments archives the next buffered commands, if there are any. It returns
// the last written sequence, and whether it stopped at a size limit.
func (w *Writer) WriteSegments(ctx context.Context) (sequence uint64, isFull bool, err error) {
	var readers errgroup.Group
	segments, err := w.putSegments(ctx, &readers)
	if err == nil && segments[0].bodyBytes > 0 {
		err = w.moveTailAfterReadBack(ctx, segments[0].file, &readers)
	}
	if err := cmp.Or(readers.Wait(), err); err != nil {
		return 0, false, err
	}
	for index, segment := range segments {
		if index > 0 && segment.bodyBytes > 0 {
			if err := w.moveTail(ctx, segment.file); err != nil {
				return 0, false, err
			}
		}
		w.recordSegment(segment)
	}
	last := segments[len(segments)-1]
	return last.end.Sequence, last.isFull, nil
}

// putSegments writes segments in order, since a crash would otherwise leave a gap that stops
// a recovery. Each is read back by one of readers while the next is written.
func (w *Writer) putSegments(ctx context.Context, readers *errgroup.Group) (segments []sizedSegment, _ error) {
	for runStart, sequence := w.runStart, w.runEnd; ; {
		start, end, body, isFull := w.readNextSegment(ctx, sequence)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if start.Sequence > sequence {
			runStart = start.Sequence
			w.recordGap(start.Sequence)
		}
		segment := file{kind: KindSegment, incarnation: w.incarnation, start: start, end: end}
		segment.minBaseSequence = w.getMinBaseSequence(runStart, end)
		segments, sequence = append(segments, sizedSegment{file: segment, bodyBytes: len(body), isFull: isFull}), end.Sequence
		if len(body) == 0 {
			w.recordStored(sequence)
			return segments, nil
		}
		readBack, err := w.putFile(ctx, segment, body)
		if err != nil {
			return nil, err
		}
		w.recordStored(sequence)
		readers.Go(readBack)
		if !isFull || len(segments) == maxPipelinedSegmentCount {
			return segments, nil
		}
	}
}

func (w *Writer) recordSegment(segment sizedSegment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if segment.start.Sequence != w.runEnd {
		w.runStart = segment.start.Sequence
	}
	w.runEnd = segment.end.Sequence
	w.segmentBytes += int64(segment.bodyBytes)
	w.segmentCount += min(segment.bodyBytes, 1)
	w.advanceArchivedSequence()
}

// GetSignersHash returns the hash of the member set that signed the last base of this
// writer, or zero. Every later file is signed by that set or a later one.
func (w *Writer) GetSignersHash() receipt.Hash {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.signersHash
}

// writeFile returns nil once it has read the file back.
func (w *Writer) writeFile(ctx context.Context, described file, body []byte) error {
	readBack, err := w.putFile(ctx, described, body)
	if err != nil {
		return err
	}
	return readBack()
}

// SelfChecking is a repository whose Put succeeds only once the file has been read back. That saves
// a round trip and half of the bytes that a Writer would otherwise transfer.
type SelfChecking interface{ ReadsBackEachPut() }

// putFile stores a file. Nothing may rely on it until readBack has returned nil.
func (w *Writer) putFile(ctx context.Context, described file, body []byte) (readBack func() error, _ error) {
	name := described.getName(w.archive.Cluster)
	shared := w.source.Signatures
	if described.kind != KindSegment {
		shared = nil
	}
	signature, err := shared.signSegment(name, func() ([]byte, error) { return w.source.signFile(name, body) })
	if err != nil {
		return nil, err
	}
	content := encodeFile(name, described.kind, body, signature)
	readBack = func() error {
		if _, isChecked := w.archive.Repository.(SelfChecking); isChecked {
			return nil
		}
		stored, err := w.archive.Repository.Get(ctx, name)
		if err == nil && !bytes.Equal(stored, content) {
			err = fmt.Errorf("key archive file %s differs from what was just written: %w", name, wire.ErrCorrupt)
			if w.isCurrentBasePart(described) { // The next writer reads the other files.
				err = errors.Join(err, w.recordDamage(ctx, described))
			}
		}
		return err
	}
	if conditional, isConditional := w.archive.Repository.(ConditionalPutter); isConditional && described.kind != KindBasePart {
		return readBack, w.putAfterTail(ctx, conditional, name, content)
	}
	return readBack, w.archive.Repository.Put(ctx, name, content)
}

// ConditionalPutter is a repository that can check for one file in the request that writes another.
type ConditionalPutter interface {
	// PutIfExists is Put, but fails with wire.ErrNotFound if requiredName is set and that file is missing,
	// before or after the write.
	PutIfExists(ctx context.Context, name string, content []byte, requiredName string) error
}

// putAfterTail writes nothing to an archive that was emptied or rolled back. The file would follow a gap,
// and a recovery would have to take it for an acknowledged change that every other copy has lost.
func (w *Writer) putAfterTail(ctx context.Context, files ConditionalPutter, name string, content []byte) error {
	w.tailMutex.Lock() // A base could otherwise replace and delete the tail meanwhile.
	defer w.tailMutex.Unlock()
	var tailName string
	if w.tail.kind != 0 && !w.isTailDamaged {
		tailName = w.tail.getName(w.archive.Cluster)
	}
	return files.PutIfExists(ctx, name, content, tailName)
}
