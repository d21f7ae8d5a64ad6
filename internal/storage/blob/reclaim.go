package blob

import (
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	maintenanceInterval    = 2 * time.Second
	minMaintenanceInterval = 50 * time.Millisecond
	// punchStepBytes bounds one deallocation, during which a filesystem that discards finishes no sync.
	punchStepBytes = 4 << 20
	// A restart scans at most maxUnindexedBytes of each replica.
	maxUnindexedBytes = 256 << 20
	// An index is rewritten after minSnapshotChanges, and once 1/snapshotDivisor of its chunks have changed.
	minSnapshotChanges = 256
	snapshotDivisor    = 8
	// sizeChecksPerPass is the number of files whose existence and size each periodic pass checks.
	sizeChecksPerPass = 4
)

// runMaintenance frees the space of deleted chunks and stores indexes until the disk is closed.
func (d *disk) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for sizeCheckCount := 0; wait.Sleep(d.ctx, minMaintenanceInterval) == nil; {
		isPeriodic := false
		select {
		case <-d.reclaimRequests:
		case <-ticker.C:
			isPeriodic, sizeCheckCount = true, sizeCheckCount+sizeChecksPerPass
		case <-d.ctx.Done():
			return
		}
		replicas := d.listReplicas()
		for index, r := range replicas {
			if !r.isLoaded() || !r.filesMutex.TryLock() {
				continue
			}
			err := r.maintain(isPeriodic, (index+sizeCheckCount)%len(replicas) < sizeChecksPerPass)
			r.filesMutex.Unlock()
			if err != nil && !isDiskFull(err) && d.ctx.Err() == nil {
				d.logFailure("maintaining a volume failed", err)
			}
		}
	}
}

func (r *replica) maintain(isPeriodic, isSizeCheckDue bool) error {
	if r.isRemoved.Load() {
		return nil
	}
	if err := r.reclaimGarbage(); err != nil || !isPeriodic {
		return err
	}
	if isSizeCheckDue {
		if err := r.checkFileSize(); err != nil {
			return err
		}
	}
	if r.isSnapshotDue() {
		return r.storeIndex()
	}
	return nil
}

// checkFileSize notices a file that was deleted or truncated although nobody reads it.
func (r *replica) checkFileSize() error {
	endOffset, _ := r.state.GetProgress()
	sizeBytes, err := r.getChunksFileSize()
	if err == nil && sizeBytes < endOffset && !r.disk.isReplaced() {
		r.markTruncated(sizeBytes, endOffset)
	}
	return err
}

func (r *replica) reclaimGarbage() error {
	garbage := r.state.TakeGarbage()
	if len(garbage) == 0 {
		return nil
	}
	file, _, err := r.openForWriting(chunksSuffix)
	if err == nil {
		defer file.Close()
	}
	for err == nil && len(garbage) > 0 {
		step := garbage[0]
		step.End = min(step.End, step.Start+punchStepBytes)
		err = r.disk.scheduler.Run(r.disk.ctx, iosched.Reclaim, int(step.GetSize()), func() error { return punchHole(file, step) })
		if err != nil {
			break
		}
		r.disk.metrics.reclaimedBytes.Add(float64(step.GetSize()))
		garbage[0].Start = step.End
		if garbage[0].GetSize() == 0 {
			garbage = garbage[1:]
		}
	}
	r.disk.isProbeDue.Store(true)
	// On a filesystem without holes, the space is freed when the volume is moved or retired.
	if !errors.Is(err, syscall.EOPNOTSUPP) {
		r.state.AddGarbage(garbage...)
	}
	return err
}

// discardUploads frees the chunks of uploads at once. They count as damaged until their deletion is stored.
func (r *replica) discardUploads(uploads []blobapi.UploadID) error {
	var file vfs.File
	for _, upload := range uploads {
		for _, entry := range r.state.ListUploadChunks(upload) {
			if file == nil {
				var err error
				if file, _, err = r.openForWriting(chunksSuffix); err != nil {
					return err
				}
				defer file.Close()
			}
			r.state.SetState(entry, blobapi.ChunkDamaged)
			if err := punchHole(file, entry.GetRange()); err != nil {
				return err
			}
		}
	}
	if file == nil {
		return nil
	}
	return file.Sync() // A journaling filesystem reuses freed blocks only after a commit.
}

func (r *replica) isSnapshotDue() bool {
	endOffset, changeCount := r.state.GetProgress()
	unindexedBytes, changeCount := endOffset-r.files.indexedOffset.Load(), changeCount-r.snapshotChangeCount
	// A start scans only the part of the file that the stored index does not cover. An index that covered an
	// unreadable sector would hide the records in it permanently.
	if (unindexedBytes == 0 && changeCount == 0) || r.checkIndexComplete() != nil {
		return false
	}
	report := r.state.GetReport()
	isFinal := !r.getAssignment().Volume.IsWritable() && r.writer.isIdleFor(maintenanceInterval)
	return unindexedBytes >= maxUnindexedBytes || (isFinal && unindexedBytes > 0) || report.DamagedCount > 0 ||
		changeCount >= max(minSnapshotChanges, int64(report.ChunkCount)/snapshotDivisor)
}

// storeIndex first syncs the holes, because the index no longer lists them as garbage.
func (r *replica) storeIndex() error {
	file, _, err := r.openForWriting(chunksSuffix)
	if err != nil {
		return err
	}
	_, changeCount := r.state.GetProgress()
	snapshot := r.state.TakeIndexSnapshot()
	encoded := encodeIndex(r.volume, snapshot)
	err = r.disk.scheduler.Run(r.disk.ctx, iosched.Reclaim, len(encoded), func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		return durable.ReplaceFile(r.disk.filesystem, r.getPath(indexSuffix), encoded)
	})
	if err == nil {
		r.files.indexedOffset.Store(snapshot.EndOffset)
		r.snapshotChangeCount = changeCount
	}
	return errors.Join(err, file.Close())
}

// removeFiles removes the files of a replica after protocol.Replica.PrepareRemoval has returned true. A crash leaves
// a smaller replica, whose removal is prepared again.
func (r *replica) removeFiles() error {
	r.writer.close()
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.isRemoved.Store(true)
	if err := r.disk.checkIdentity(); err != nil {
		return err
	}
	for _, suffix := range []string{temporaryIndexSuffix, indexSuffix, chunksSuffix, deletionsSuffix} {
		if err := durable.RemoveGradually(r.disk.filesystem, r.getPath(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	r.disk.isProbeDue.Store(true)
	return durable.SyncDirectory(r.disk.filesystem, r.disk.directory)
}
