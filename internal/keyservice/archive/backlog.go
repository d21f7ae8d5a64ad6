package archive

import (
	"fmt"
	"time"
)

const (
	// maxBacklogBytes leaves room in a Buffer for the segments that are being verified,
	// for queued creations, and for the commands that never wait.
	maxBacklogBytes = maxBufferBytes / 4
	// stallTimeout separates a slow repository from a hung one. It is shorter than the
	// timeout of an admin request.
	stallTimeout = 10 * time.Second
)

// NeedsBackpressure reports whether bulk commands should wait: over maxBacklogBytes
// are not yet stored, and the last segment was stored within stallTimeout.
func (w *Writer) NeedsBackpressure() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.storedAt) < stallTimeout && w.source.Buffer.countBytesAfter(w.storedSequence) > maxBacklogBytes
}

// GetAppliedSequence returns that of the last command that the archive should hold.
func (w *Writer) GetAppliedSequence() uint64 { return w.source.State.View().Mark.Sequence }

// HasStoredSegments reports whether WriteSegments has stored a segment, or has found no command to store.
func (w *Writer) HasStoredSegments() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.storedAt.IsZero()
}

// CheckGap fails with ErrGap while a restore would stop at missing commands.
func (w *Writer) CheckGap() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.baseSequence == 0 || w.archivedSequence >= w.gapEnd {
		return nil
	}
	return fmt.Errorf("until a new base is complete, a recovery would lose the changes after sequence %d: %w", w.archivedSequence, ErrGap)
}

func (w *Writer) recordGap(endSequence uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.gapEnd = max(w.gapEnd, endSequence)
}

func (w *Writer) recordStored(sequence uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.storedSequence, w.storedAt = sequence, time.Now()
}
