package archive

import (
	"context"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// A new base replaces the segments once they exceed one of these limits. The
// ratio bounds both the size of the archive and the amortized cost of bases.
const (
	maxSegmentToBaseRatio = 2
	minRebaseBytes        = 512 << 20
	maxSegmentCount       = 50_000
)

// Writer continues the archive during one leadership term. A deposed leader may
// keep writing: its files hold committed commands, and it deletes only what its
// own base replaces. One call of WriteBase may run concurrently with the other
// methods.
type Writer struct {
	archive     Archive
	incarnation uint64
	buffer      *Buffer

	mutex sync.Mutex
	// Segments cover the sequences from runStart to runEnd without a gap.
	runStart, runEnd uint64
	// baseSequence is zero until this incarnation has a complete base.
	baseSequence     uint64
	archivedSequence uint64
	baseBytes        int64
	segmentBytes     int64
	segmentCount     int
}

// OpenWriter finds the end of the archive. It fails with wire.ErrConflict if the
// archive holds commands that the state behind buffer lacks.
func (a Archive) OpenWriter(ctx context.Context, incarnation uint64, buffer *Buffer) (*Writer, error) {
	found, err := a.findChain(ctx)
	if err != nil {
		return nil, err
	}
	w := &Writer{archive: a, incarnation: incarnation, buffer: buffer}
	if found.manifest.incarnation < incarnation {
		return w, nil
	}
	mark := buffer.getMark(found.end.Sequence)
	if found.manifest.incarnation > incarnation || (mark.Sequence <= found.end.Sequence && mark != found.end) {
		return nil, fmt.Errorf("the key archive ends at %+v of incarnation %d, which is not in this key service's history: %w",
			found.end, found.manifest.incarnation, wire.ErrConflict)
	}
	w.baseSequence, w.baseBytes = found.manifest.end.Sequence, found.baseBytes
	w.runStart, w.runEnd, w.archivedSequence = w.baseSequence, found.end.Sequence, found.end.Sequence
	w.segmentBytes, w.segmentCount = found.segmentBytes, len(found.segments)
	return w, nil
}

// GetArchivedSequence returns the sequence that a restore is known to reach in
// this incarnation, or zero.
func (w *Writer) GetArchivedSequence() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.archivedSequence
}

// VerifyListing fails with wire.ErrNotFound if archived files have disappeared.
// It must not run concurrently with WriteBase.
func (w *Writer) VerifyListing(ctx context.Context) error {
	expected := w.GetArchivedSequence()
	found, err := w.archive.findChain(ctx)
	if err == nil && found.end.Sequence < expected {
		err = fmt.Errorf("the key archive ends at sequence %d, expected %d: %w", found.end.Sequence, expected, wire.ErrNotFound)
	}
	return err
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

// WriteSegment archives the next buffered commands, if there are any. It returns
// the last written sequence, and whether it stopped at the size limit of a segment.
func (w *Writer) WriteSegment(ctx context.Context) (sequence uint64, isFull bool, err error) {
	start, end, body := w.buffer.readSegment(w.runEnd, maxSegmentBytes)
	if len(body) > 0 {
		segment := file{kind: KindSegment, incarnation: w.incarnation, start: start, end: end}
		if err := w.archive.writeFile(ctx, segment, body); err != nil {
			return 0, false, err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if start.Sequence != w.runEnd {
		w.runStart = start.Sequence
	}
	w.runEnd = end.Sequence
	w.segmentBytes += int64(len(body))
	w.segmentCount += min(len(body), 1)
	w.advanceArchivedSequence()
	return end.Sequence, len(body) >= maxSegmentBytes, nil
}

// NeedsBase reports whether the segments have a gap or exceed their limits.
func (w *Writer) NeedsBase() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.isContiguous() || w.segmentCount > maxSegmentCount ||
		w.segmentBytes > max(minRebaseBytes, maxSegmentToBaseRatio*w.baseBytes)
}

// WriteBase archives snapshot, which must not change, and then deletes the files
// that it replaces. It calls pace after each part.
func (w *Writer) WriteBase(ctx context.Context, snapshot keytree.Store, pace func(partBytes int)) error {
	view, err := state.ReadView(snapshot)
	if err != nil {
		return err
	}
	var baseBytes int64
	part := file{kind: KindBasePart, incarnation: w.incarnation, end: view.Mark}
	err = state.Export(snapshot, func(chunk []byte) error {
		err := w.archive.writeFile(ctx, part, chunk)
		part.partIndex++
		baseBytes += int64(len(chunk))
		pace(len(chunk))
		return err
	})
	if err != nil {
		return err
	}
	manifest := file{kind: KindManifest, incarnation: w.incarnation, end: view.Mark, partIndex: part.partIndex}
	if err := w.archive.writeFile(ctx, manifest, nil); err != nil {
		return err
	}
	w.mutex.Lock()
	w.baseSequence, w.baseBytes, w.segmentBytes, w.segmentCount = view.Mark.Sequence, baseBytes, 0, 0
	w.advanceArchivedSequence()
	w.mutex.Unlock()
	return w.archive.deleteReplaced(ctx, manifest)
}

func (a Archive) deleteReplaced(ctx context.Context, manifest file) error {
	var replaced []file
	err := a.visitFiles(ctx, func(parsed file, _ int64) {
		isCovered := parsed.end.Sequence < manifest.end.Sequence || (parsed.kind == KindSegment && parsed.end == manifest.end)
		if parsed.incarnation < manifest.incarnation || (parsed.incarnation == manifest.incarnation && isCovered) {
			replaced = append(replaced, parsed)
		}
	})
	for index := 0; index < len(replaced) && err == nil; index++ {
		err = a.Repository.Delete(ctx, replaced[index].getName(a.Cluster))
	}
	return err
}
