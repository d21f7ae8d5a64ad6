package engine

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spareLifetime is how long the file of a deleted chunk waits to be overwritten by
// a new chunk of the same size. Reuse avoids allocating an inode and blocks, and
// above all the discard request, which delays every other write to the disk.
const spareLifetime = 3 * time.Second

type spareFile struct {
	path      string
	sizeBytes int64
	expiresAt time.Time
}

// addSpare deletes a chunk, but keeps its file for reuse unless it is being read.
// It returns the size.
func (s *ChunkStore) addSpare(now time.Time, name chunkName) (int64, error) {
	spare := spareFile{path: s.newTemporaryPath(), sizeBytes: s.getFileSize(name), expiresAt: now.Add(spareLifetime)}
	if err := s.fs.Rename(s.getPath(name), spare.path); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	// A reader is counted before it opens the file, which it cannot do after the rename.
	if s.hasReaders(name) {
		return spare.sizeBytes, s.fs.Remove(spare.path)
	}
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	s.spares = append(s.spares, spare)
	return spare.sizeBytes, nil
}

func (s *ChunkStore) addReaders(name chunkName, delta int) {
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	if s.readerCounts[name] += delta; s.readerCounts[name] == 0 {
		delete(s.readerCounts, name)
	}
}

func (s *ChunkStore) hasReaders(name chunkName) bool {
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	return s.readerCounts[name] > 0
}

// newTemporaryPath stays in the store's directory, because a rename between
// directories takes a lock of the whole filesystem.
func (s *ChunkStore) newTemporaryPath() string {
	return filepath.Join(s.directory, s.engine.newTemporaryName())
}

// takeSpare returns the path of the oldest spare file that matches, or "".
func (s *ChunkStore) takeSpare(matches func(spareFile) bool) string {
	s.garbageMutex.Lock()
	defer s.garbageMutex.Unlock()
	index := slices.IndexFunc(s.spares, matches)
	if index < 0 {
		return ""
	}
	path := s.spares[index].path
	copy(s.spares[1:], s.spares[:index])
	s.spares = s.spares[1:]
	return path
}

// openTemporaryFile returns a file that is empty or has exactly sizeBytes.
func (s *ChunkStore) openTemporaryFile(sizeBytes int64) (file vfs.File, path string, err error) {
	if path = s.takeSpare(func(spare spareFile) bool { return spare.sizeBytes == sizeBytes }); path == "" {
		path = s.newTemporaryPath()
	}
	file, err = s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return file, path, err
}

func (s *ChunkStore) removeExpiredSpares(now time.Time) (err error) {
	isExpired := func(spare spareFile) bool { return now.After(spare.expiresAt) }
	for path := s.takeSpare(isExpired); path != ""; path = s.takeSpare(isExpired) {
		err = errors.Join(err, s.fs.Remove(path))
	}
	return err
}
