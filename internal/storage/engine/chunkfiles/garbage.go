package chunkfiles

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	// garbageGracePeriod lets a reader that has just fetched a record reach the
	// record's first chunk, although the record has been replaced since.
	garbageGracePeriod = 2 * time.Second
	// readRetention keeps a blob after each read that is not its last. It is long
	// because the move to volumes replaces every blob, whoever is downloading it.
	readRetention = 2 * time.Minute
)

// retention keeps unreferenced blobs for their readers.
type retention struct {
	deadline time.Time
	// isShared means that it covers all blobs of a record.
	isShared bool
}

// RetainTogether makes a read of any of a record's blobs retain all of them.
func (s *Store) RetainTogether(now time.Time, blobs []storageapi.BlobRef) {
	first := slices.IndexFunc(blobs, storageapi.BlobRef.IsInChunkFiles)
	if first < 0 {
		return
	}
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	shared := s.retainUntil(blobs[first].Handle, now.Add(storageapi.DownloadLease))
	shared.isShared = true
	for _, blob := range blobs {
		s.retentions[blob.Handle] = shared
	}
}

// RetainAfterRead postpones the deletion of the chunks that a reader of chunk id
// is expected to ask for next.
func (s *Store) RetainAfterRead(now time.Time, id storageapi.ChunkID) {
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	if existing := s.retentions[id.Blob.Handle]; id.Index+1 < id.Blob.ChunkCount || (existing != nil && existing.isShared) {
		s.retainUntil(id.Blob.Handle, now.Add(readRetention))
	}
}

func (s *Store) retainUntil(handle uint64, deadline time.Time) *retention {
	retained := s.retentions[handle]
	if retained == nil {
		retained = new(retention)
		s.retentions[handle] = retained
	}
	if deadline.After(retained.deadline) {
		retained.deadline = deadline
	}
	return retained
}

// MarkGarbage finds the chunks that no commit can refer to any more. Whether a
// blob is garbage follows from the Raft history alone: its upload began by appliedIndex,
// and its handle is in neither openUploads nor referenced as of that index. It returns
// the size of the other chunks.
func (s *Store) MarkGarbage(
	now time.Time, appliedIndex uint64, openUploads map[uint64]wire.StorageID, referenced map[uint64]struct{},
) (liveBytes int64, err error) {
	s.sweepMutex.Lock()
	defer s.sweepMutex.Unlock()
	countedBytes := s.sizeBytes.Load()
	names, err := s.ListChunks()
	if err != nil {
		return 0, err
	}
	if !s.isMeasured {
		s.isMeasured = true
		s.sizeBytes.Add(s.sumFileSizes(names) - countedBytes)
	}
	garbage := make(map[uint64][]Name)
	liveBytes = s.sizeBytes.Load()
	for _, name := range names {
		_, isReferenced := referenced[name.handle]
		_, isOpen := openUploads[name.handle]
		if !isReferenced && !isOpen && storageapi.GetEntryIndex(name.handle) <= appliedIndex {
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

func (s *Store) sumFileSizes(names []Name) (totalBytes int64) {
	for _, name := range names {
		totalBytes += s.getFileSize(name)
	}
	return totalBytes
}

func (s *Store) takeDeletableGarbage(now time.Time) (deletable []Name) {
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	maps.DeleteFunc(s.retentions, func(_ uint64, retained *retention) bool { return !now.Before(retained.deadline) })
	for handle, names := range s.garbage {
		if s.retentions[handle] == nil {
			deletable = append(deletable, names...)
			delete(s.garbage, handle)
		}
	}
	return deletable
}

// DeleteGarbage deletes the chunks that MarkGarbage has found and that no reader retains at now. It returns their size.
func (s *Store) DeleteGarbage(now time.Time) (deletedBytes int64, err error) {
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	if s.isDestroyed {
		return 0, nil
	}
	s.sweepMutex.Lock()
	defer s.sweepMutex.Unlock()
	for _, name := range s.takeDeletableGarbage(now) {
		sizeBytes := s.getFileSize(name)
		if removeErr := s.fs.Remove(s.getPath(name)); removeErr == nil {
			deletedBytes += sizeBytes
		} else if !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	s.sizeBytes.Add(-deletedBytes)
	return deletedBytes, err
}

// Destroy durably detaches the directory, and deletes it in the background.
func (s *Store) Destroy() error {
	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	s.isDestroyed = true
	// A rename between directories locks the whole filesystem, even if it fails.
	if _, err := s.fs.Stat(s.directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	detachedPath := s.root.config.Temporary.NewPath()
	if err := s.fs.Rename(s.directory, detachedPath); err != nil {
		return err
	}
	s.root.config.Background.Go(func() {
		if err := s.fs.RemoveAll(detachedPath); err != nil {
			s.root.config.Logger.Warn("deleting the chunks of a removed replica failed", "error", err)
		}
	})
	return durable.SyncDirectory(s.fs, filepath.Dir(s.directory))
}
