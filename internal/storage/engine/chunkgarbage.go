package engine

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"time"

	"github.com/harbornote/shredstore/internal/storageclient"
)

const (
	// garbageGracePeriod lets a reader that has just fetched a record reach the
	// record's first chunk, although the record has been replaced since.
	garbageGracePeriod = 2 * time.Second
	// A reader retains a blob for readTimePerChunk for each chunk that it has yet
	// to read, up to maxReadRetention.
	readTimePerChunk = 5 * time.Second
	maxReadRetention = 5 * time.Minute
)

// Retain postpones the deletion of blobs, which a reader is expected to read in
// order, starting at chunk firstIndex of the first.
func (s *ChunkStore) Retain(now time.Time, firstIndex uint32, blobs ...storageclient.BlobRef) {
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	for _, blob := range blobs {
		now = now.Add(min(time.Duration(blob.ChunkCount-min(firstIndex, blob.ChunkCount))*readTimePerChunk, maxReadRetention))
		s.retainUntil(blob.Handle, now)
		firstIndex = 0
	}
}

func (s *ChunkStore) retainUntil(handle uint64, deadline time.Time) {
	if deadline.After(s.retainedUntil[handle]) {
		s.retainedUntil[handle] = deadline
	}
}

// markGarbage finds the chunks that no commit can refer to any more. Whether a
// blob is garbage follows from the Raft history alone: its upload began before
// view, is not open in view, and no record has it. It returns the size of the
// other chunks.
func (s *ChunkStore) markGarbage(now time.Time, view *View, referenced map[uint64]struct{}) (liveBytes int64, err error) {
	countedBytes := s.sizeBytes.Load()
	names, err := s.listChunks()
	if err != nil {
		return 0, err
	}
	if !s.isMeasured {
		s.isMeasured = true
		s.sizeBytes.Add(s.sumFileSizes(names) - countedBytes)
	}
	garbage := make(map[uint64][]chunkName)
	liveBytes = s.sizeBytes.Load()
	for _, name := range names {
		_, isReferenced := referenced[name.handle]
		_, isOpen := view.state.Uploads[name.handle]
		if !isReferenced && !isOpen && storageclient.GetEntryIndex(name.handle) <= view.GetIndex() {
			garbage[name.handle] = append(garbage[name.handle], name)
			liveBytes -= s.getFileSize(name)
		}
	}
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	for handle := range garbage {
		if s.garbage[handle] == nil {
			s.retainUntil(handle, now.Add(garbageGracePeriod))
		}
	}
	s.garbage = garbage
	return max(liveBytes, 0), nil
}

func (s *ChunkStore) sumFileSizes(names []chunkName) (totalBytes int64) {
	for _, name := range names {
		totalBytes += s.getFileSize(name)
	}
	return totalBytes
}

// DeleteGarbageChunks deletes the chunks that Reclaim found unreferenced and that
// no reader retains at now. It returns their size.
func (e *Engine) DeleteGarbageChunks(now time.Time) (deletedBytes int64, err error) {
	for _, partition := range e.ListPartitions() {
		partitionBytes, partitionErr := partition.Chunks.deleteFiles(partition.Chunks.takeDeletableGarbage(now))
		deletedBytes, err = deletedBytes+partitionBytes, errors.Join(err, partitionErr)
	}
	return deletedBytes, err
}

func (s *ChunkStore) takeDeletableGarbage(now time.Time) (deletable []chunkName) {
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	maps.DeleteFunc(s.retainedUntil, func(_ uint64, deadline time.Time) bool { return !now.Before(deadline) })
	for handle, names := range s.garbage {
		if _, isRetained := s.retainedUntil[handle]; !isRetained {
			deletable = append(deletable, names...)
			delete(s.garbage, handle)
		}
	}
	return deletable
}

func (s *ChunkStore) deleteFiles(names []chunkName) (deletedBytes int64, err error) {
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	if s.isDestroyed {
		return 0, nil
	}
	deletedBytes = s.sumFileSizes(names)
	for _, name := range names {
		if removeErr := s.fs.Remove(s.getPath(name)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	s.sizeBytes.Add(-deletedBytes)
	return deletedBytes, err
}

// destroy durably detaches the directory, and deletes it in the background.
func (s *ChunkStore) destroy() error {
	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	s.isDestroyed = true
	detachedPath := s.engine.newTemporaryPath()
	if err := s.fs.Rename(s.directory, detachedPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.engine.background.Go(func() {
		if err := s.fs.RemoveAll(detachedPath); err != nil {
			s.engine.config.Logger.Warn("deleting the chunks of a removed replica failed", "error", err)
		}
	})
	return syncDirectory(s.fs, filepath.Dir(s.directory))
}
