package archive

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// Writer continues the archive during one leadership term. A deposed leader may
// keep writing: its files hold committed commands, and it deletes only what its
// own base replaces. WriteSegment, CheckTail and one of the other methods that
// take a context may run concurrently. After an error, open a new Writer.
type Writer struct {
	archive     Archive
	incarnation uint64
	source      Source

	// tailMutex is held while the tail is checked or moved.
	tailMutex sync.Mutex
	// tail is the last file that was written. Only a repository that has it can
	// also have every file before it. It is zero in an empty archive.
	tail file

	mutex sync.Mutex
	// Segments cover the sequences from runStart to runEnd without a gap.
	runStart, runEnd uint64
	// baseSequence is zero until this incarnation has a complete base.
	baseSequence     uint64
	archivedSequence uint64
	baseBytes        int64
	segmentBytes     int64
	segmentCount     int
	// signersHash is that of the member set that signed the last base of this writer.
	signersHash receipt.Hash
	// isUnconfirmed and isConfirming mirror the files of those names.
	isUnconfirmed, isConfirming bool
	// isDamaged means that a file of the chain fails its checksum.
	isDamaged bool
	// unscrubbed are the files that ScrubNextFile has yet to read in this pass.
	unscrubbed []file
}

// GetArchivedSequence returns the sequence that a restore is known to reach in
// this incarnation, or zero. If CheckHealth fails, it is zero.
func (w *Writer) GetArchivedSequence() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isUnconfirmed || w.isDamaged {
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

// WriteSegment archives the next buffered commands, if there are any. It returns
// the last written sequence, and whether it stopped at the size limit of a segment.
func (w *Writer) WriteSegment(ctx context.Context) (sequence uint64, isFull bool, err error) {
	start, end, body := w.source.Buffer.readSegment(w.runEnd, maxSegmentBytes)
	if len(body) > 0 {
		segment := file{kind: KindSegment, incarnation: w.incarnation, start: start, end: end}
		if err := w.writeFile(ctx, segment, body); err != nil {
			return 0, false, err
		}
		if err := w.moveTail(ctx, segment); err != nil {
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

// GetSignersHash returns the hash of the member set that signed the last base of this
// writer, or zero. Every later file is signed by that set or a later one.
func (w *Writer) GetSignersHash() receipt.Hash {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.signersHash
}

// writeFile returns nil once it has read the file back.
func (w *Writer) writeFile(ctx context.Context, described file, body []byte) error {
	name := described.getName(w.archive.Cluster)
	signature, err := w.source.signFile(name, body)
	if err != nil {
		return err
	}
	content := encodeFile(name, described.kind, body, signature)
	if err := w.archive.Repository.Put(ctx, name, content); err != nil {
		return err
	}
	stored, err := w.archive.Repository.Get(ctx, name)
	if err == nil && !bytes.Equal(stored, content) {
		err = fmt.Errorf("key archive file %s differs from what was just written: %w", name, wire.ErrCorrupt)
	}
	return err
}
