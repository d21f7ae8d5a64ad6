package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// errFileChanged closes a disk, so that it is opened again and loads the files that are present.
var errFileChanged = errors.New("a file was removed, replaced or put back after the disk had been opened")

// errIndexMismatch means that the offsets in a replica's index belong to another chunks file.
var errIndexMismatch = fmt.Errorf("the index does not describe the chunks file: %w", errFileChanged)

// loadedFiles identifies the files that a replica's state describes.
type loadedFiles struct {
	// chunksID is the result of getFileID, or zero if there is no chunks file.
	chunksID atomic.Uint64
	// The sizes cover what was loaded and every write that has begun.
	maxChunksBytes, maxDeletionsBytes atomic.Int64
	// synced is nil unless the replica is known to have synced a chunk. See syncedRange.
	synced atomic.Pointer[protocol.Range]
	// isTruncated means that the chunks file was found to end before a synced record.
	isTruncated atomic.Bool
	// indexedOffset is the end of the records that the stored index covers.
	indexedOffset atomic.Int64
	// tornEndOffset is the end of the last torn record that the load found.
	tornEndOffset int64
	// verifiedModTime belongs to watchForChangedFiles.
	verifiedModTime time.Time
}

// getFileID returns a nonzero number that differs between the files which exist on a filesystem at one time.
func getFileID(info fs.FileInfo) uint64 {
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return status.Ino + 1
	}
	return 1
}

// statFile returns nil if the file does not exist.
func (r *replica) statFile(suffix string) (fs.FileInfo, error) {
	info, err := r.disk.filesystem.Stat(r.getPath(suffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return info, err
}

// compareChunksFile fails with errFileChanged unless the chunks file, or its absence, is what the
// replica has loaded or written. Any other file must not be changed or removed.
func (r *replica) compareChunksFile() (fs.FileInfo, error) {
	expectedID := r.files.chunksID.Load()
	info, err := r.statFile(chunksSuffix)
	switch {
	case err != nil || (info == nil && expectedID == 0):
		return nil, err
	case info == nil:
		return nil, errFileChanged
	case expectedID == 0 && info.Size() > r.files.maxChunksBytes.Load():
		return info, errFileChanged // An index may have returned with it.
	case expectedID != 0 && (getFileID(info) != expectedID || info.Size() > r.files.maxChunksBytes.Load()):
		return info, errIndexMismatch
	}
	return info, nil
}

// compareHeaders fails with errIndexMismatch unless file holds two of the indexed chunks at their
// offsets. It detects a file that was copied onto the loaded one, which keeps the inode. It reads
// the same headers each time, so they come from the page cache.
func (r *replica) compareHeaders(file vfs.File) error {
	for _, after := range []blobapi.UploadID{{}, {0x80}} {
		entry := r.state.FindNextUpload(after)
		if entry.State != blobapi.ChunkIntact {
			continue
		}
		// Reads and the scrub deal with unreadable sectors and truncation.
		if content, err := readAvailable(file, make([]byte, recordHeaderBytes), entry.Offset); err == nil && len(content) == recordHeaderBytes {
			header, err := decodeRecordHeader(content, r.volume, entry.Offset)
			if (err != nil || header.ChunkID != entry.ChunkID) && r.state.Find(entry.ChunkID) == entry {
				return errIndexMismatch
			}
		}
	}
	return nil
}

// compareStoredHeaders is compareHeaders for the file at the replica's path, if that can be opened.
func (r *replica) compareStoredHeaders() (mismatch error) {
	if file, err := r.disk.filesystem.Open(r.getPath(chunksSuffix)); err == nil {
		defer file.Close()
		mismatch = r.compareHeaders(file)
	}
	return mismatch
}

// reloadIfChanged closes the disk if err is of class errFileChanged. It returns err.
func (r *replica) reloadIfChanged(err error) error {
	if !errors.Is(err, errFileChanged) || r.isGone() {
		return err
	}
	if errors.Is(err, errIndexMismatch) {
		err = errors.Join(err, r.removeIndex())
	}
	if r.files.chunksID.Load() != 0 {
		r.disk.store.changedVolumes.Store(r.volume, struct{}{})
	}
	r.disk.cancel(fmt.Errorf("volume %s: %w", r.volume, err))
	return err
}

// removeIndex makes the next load scan the whole chunks file.
func (r *replica) removeIndex() error {
	if err := r.disk.filesystem.Remove(r.getPath(indexSuffix)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(r.disk.filesystem, r.disk.directory)
}

// checkFilesAreLoaded closes the disk unless the replica's state describes its files.
func (r *replica) checkFilesAreLoaded() error {
	_, err := r.compareChunksFile()
	return r.reloadIfChanged(errors.Join(err, r.compareStoredHeaders(), r.compareDeletionsFile()))
}

func (r *replica) compareDeletionsFile() error {
	info, err := r.statFile(deletionsSuffix)
	if err == nil && info != nil && info.Size() > r.files.maxDeletionsBytes.Load() {
		return errFileChanged
	}
	return err
}

// hasLostChunksFile reports whether the replica's chunks file was truncated, or may have vanished
// and repair has not replaced it. The return of the complete file would overwrite any later upload.
func (r *replica) hasLostChunksFile() bool {
	if r.files.chunksID.Load() != 0 {
		return r.files.isTruncated.Load()
	}
	if r.isSyncedFileMissing() {
		return true
	}
	if _, hasChanged := r.disk.store.changedVolumes.Load(r.volume); hasChanged || !r.disk.store.config.Volumes.GetMap().HasHeldChunks(r.volume) {
		return hasChanged
	}
	// A member that missed every chunk before its deletion has only a deletions file, even after a synchronization.
	index, _ := r.statFile(indexSuffix) // The write reports a failing disk.
	return r.files.maxDeletionsBytes.Load() == 0 || index != nil || r.state.GetReport().SyncCount == 0
}

// watchForChangedFiles closes the disk once the files of a replica have changed, and have stopped growing.
func (d *disk) watchForChangedFiles() {
	var previous map[blobapi.VolumeID]int64
	for wait.Sleep(d.ctx, idleProbeInterval) == nil {
		current := map[blobapi.VolumeID]int64{}
		for volume, r := range d.listStoredReplicas() {
			sizeBytes, err := r.pollFiles()
			if !errors.Is(err, errFileChanged) {
				continue // The probe reports other errors.
			}
			if previousBytes, wasChanged := previous[volume]; wasChanged && previousBytes == sizeBytes {
				_ = r.reloadIfChanged(err) // The disk logs why it is closed.
			}
			current[volume] = sizeBytes
		}
		previous = current
	}
}

// listStoredReplicas returns the loaded replicas, and an empty one for each other volume that has a file.
func (d *disk) listStoredReplicas() map[blobapi.VolumeID]*replica {
	replicas := map[blobapi.VolumeID]*replica{}
	for _, r := range d.listReplicas() {
		replicas[r.volume] = r
	}
	names, _ := d.filesystem.List(d.directory)
	for _, name := range names {
		if volume := parseFileName(name); volume != 0 && replicas[volume] == nil {
			replicas[volume] = d.getReplica(volume)
		}
	}
	return replicas
}

// pollFiles returns the size of the chunks file, and how the files differ from the replica's state.
// If the chunks file was modified, it schedules another read of the damaged chunks.
func (r *replica) pollFiles() (sizeBytes int64, _ error) {
	if !r.isLoaded() {
		return 0, nil
	}
	info, err := r.compareChunksFile()
	err = errors.Join(err, r.compareDeletionsFile())
	if info == nil {
		return 0, err
	}
	if err == nil && !info.ModTime().Equal(r.files.verifiedModTime) {
		if err = r.compareStoredHeaders(); err == nil {
			r.files.verifiedModTime = info.ModTime()
		}
		if r.state.GetReport().DamagedCount > 0 {
			r.readErrors.recordFailure()
		}
	}
	return info.Size(), err
}
