package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// confirmationDelay is how long the log is idle before an empty batch is
// written. That batch proves that its predecessor was synced, so later damage
// to the predecessor is not mistaken for a torn write.
const confirmationDelay = 200 * time.Millisecond

// segmentWriter is the goroutine that writes and syncs one batch at a time, so
// only the last batch of the log can ever be torn.
type segmentWriter struct {
	log       *Log
	scheduler *iosched.Scheduler
	logID     uint64
	segment   SegmentID
	file      vfs.File
	// prepared delivers the next segment. It is nil until that is requested.
	prepared          chan preparedSegment
	needsConfirmation bool
}

type preparedSegment struct {
	file vfs.File
	err  error
}

func (w *segmentWriter) run() {
	defer close(w.log.writerStopped)
	defer w.closeFiles()
	err := w.writeUntilClosed()
	if err == nil {
		return
	}
	err = fmt.Errorf("write log %s: %w", w.log.config.Directory, err)
	w.log.mutex.Lock()
	w.log.err = err
	w.log.mutex.Unlock()
	w.log.config.ObserveFailure(err)
}

func (w *segmentWriter) writeUntilClosed() error {
	idleTimer := time.NewTimer(confirmationDelay)
	defer idleTimer.Stop()
	var written *batch
	for isIdle := false; ; {
		next, isClosed := w.takeBatch(written, isIdle)
		written, isIdle = next, false
		switch {
		case next != nil:
			w.scheduler.RecordLogWrite(next.getPaddedBytes())
			startTime := time.Now()
			if err := w.writeBatch(next); err != nil {
				return err
			}
			duration := time.Since(startTime)
			w.scheduler.RecordLogSync(duration)
			w.log.config.ObserveSync(next.getPaddedBytes(), duration)
			if !next.isFull {
				w.waitForBatchInterval(startTime, idleTimer)
			}
		case isClosed:
			return nil
		case w.needsConfirmation:
			idleTimer.Reset(confirmationDelay)
			select {
			case <-w.log.wakeWriter:
			case <-idleTimer.C:
				isIdle = true
			}
		default:
			<-w.log.wakeWriter
		}
	}
}

func (w *segmentWriter) waitForBatchInterval(startTime time.Time, timer *time.Timer) {
	remaining := time.Duration(w.log.batchInterval.Load()) - time.Since(startTime)
	if remaining <= 0 {
		return
	}
	timer.Reset(remaining)
	select {
	case <-timer.C:
	case <-w.log.intervalEnds:
	}
}

// takeBatch recycles the written batch and returns the next one, or nil.
func (w *segmentWriter) takeBatch(written *batch, isIdle bool) (next *batch, isClosed bool) {
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	queue := &w.log.queue
	if written != nil {
		queue.recycle(written)
	}
	isClosed = w.log.err != nil
	if len(queue.batches) == 0 && w.needsConfirmation && (isIdle || isClosed) {
		queue.spareBatches = nil
		queue.reserve(0)
	}
	queue.writing = queue.pop()
	return queue.writing, isClosed
}

func (w *segmentWriter) writeBatch(next *batch) error {
	if next.start.Segment != w.segment {
		if err := w.switchSegment(next.start.Segment, next.sequence); err != nil {
			return err
		}
	}
	data := next.encode(w.logID)
	if _, err := w.file.WriteAt(data, int64(next.start.Offset)); err != nil {
		w.eraseBatchHeader(next)
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	endOffset := int64(next.start.Offset) + int64(len(data))
	w.log.segments.extend(w.segment, endOffset)
	w.log.syncedEnd.Store(packAddress(w.segment, endOffset))
	w.log.syncedSequence.Store(next.sequence)
	for _, notify := range next.notifications {
		notify()
	}
	w.needsConfirmation = next.hasRecords()
	if w.prepared == nil && endOffset >= w.log.config.SegmentBytes/2 {
		w.startPreparing(w.segment+1, w.log.config.SegmentBytes)
	}
	return nil
}

// eraseBatchHeader zeroes the first block of a batch whose write has failed. The batch was never
// acknowledged, so the replay need not report it as damaged. Overwriting an allocated block
// needs no free space. Errors are ignored, because they only leave a torn batch.
func (w *segmentWriter) eraseBatchHeader(failed *batch) {
	if _, err := w.file.WriteAt(make([]byte, failed.alignmentBytes), int64(failed.start.Offset)); err == nil {
		_ = w.file.SyncData()
	}
}

// startPreparing creates the next segment in the background, so that no append waits for it. The manifest names it
// before it receives a batch, so the loss of the file is detected.
func (w *segmentWriter) startPreparing(id SegmentID, preallocatedBytes int64) {
	prepared := make(chan preparedSegment, 1)
	w.prepared = prepared
	go func() {
		file, err := w.log.segments.create(id, preallocatedBytes, w.scheduler.IsLogBusy())
		if err != nil {
			prepared <- preparedSegment{err: err}
			return
		}
		if err := w.log.manifest.update(func(state *manifest) {
			state.LastSegment, state.BootCount = id, w.log.GetPosition().BootCount
		}); err != nil {
			prepared <- preparedSegment{err: errors.Join(err, file.Close())}
			return
		}
		prepared <- preparedSegment{file: file}
	}()
}

func (w *segmentWriter) switchSegment(id SegmentID, firstSequence uint64) error {
	if w.prepared == nil {
		w.startPreparing(id, 0)
	}
	prepared := <-w.prepared
	w.prepared = nil
	if prepared.err != nil {
		return fmt.Errorf("create segment %d: %w", id, prepared.err)
	}
	w.closeFiles()
	w.segment, w.file = id, prepared.file
	w.log.segments.setFirstSequence(id, firstSequence)
	return nil
}

// closeFiles ignores errors, because everything acknowledged has been synced.
func (w *segmentWriter) closeFiles() {
	if w.file != nil {
		_ = w.file.Close()
	}
	if w.prepared != nil {
		if prepared := <-w.prepared; prepared.err == nil {
			_ = prepared.file.Close()
		}
	}
}
