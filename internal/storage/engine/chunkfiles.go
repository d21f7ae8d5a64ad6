package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	chunkSuffix = ".chunk"
	// maxChunkBytesInFlight bounds what a sync of the log can be queued behind.
	maxChunkBytesInFlight = 9 << 19
)

// ChunkStore keeps each chunk of a partition in a file of its own, so deleting a
// blob frees its space without copying. A file has its final name only once it
// is complete and synced.
type ChunkStore struct {
	engine       *Engine
	fs           vfs.FS
	directory    string
	hasDirectory atomic.Bool
	// sizeBytes is approximate, and counts old files only once isMeasured, which
	// belongs to reclamation.
	sizeBytes  atomic.Int64
	isMeasured bool

	// directoryMutex is shared by changes to files, and excludes destroy.
	directoryMutex sync.RWMutex
	isDestroyed    bool

	// sweepMutex keeps files from being deleted while they are being counted.
	sweepMutex   sync.Mutex
	garbageMutex sync.Mutex
	// garbage holds the chunk files of unreferenced blobs, by handle.
	garbage map[uint64][]chunkName
	// retentions postpone the deletion of blobs, by handle.
	retentions map[uint64]*retention
}

// chunkName identifies a chunk file within a partition.
type chunkName struct {
	handle uint64
	index  uint32
}

func newChunkStore(engine *Engine, id wire.PartitionID) *ChunkStore {
	return &ChunkStore{
		engine: engine, fs: engine.config.FS, directory: engine.getPath(chunkDirectory, strconv.Itoa(int(id))),
		retentions: make(map[uint64]*retention),
	}
}

func (s *ChunkStore) getPath(name chunkName) string {
	return fmt.Sprintf("%s/%d-%d%s", s.directory, name.handle, name.index, chunkSuffix)
}

func getChunkName(id storageapi.ChunkID) chunkName {
	return chunkName{handle: id.Blob.Handle, index: id.Index}
}

// listChunks also removes the unfinished files of earlier runs.
func (s *ChunkStore) listChunks() ([]chunkName, error) {
	fileNames, err := s.fs.List(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	names := make([]chunkName, 0, len(fileNames))
	for _, fileName := range fileNames {
		if s.engine.isAbandonedTemporaryName(fileName) {
			_ = s.fs.Remove(filepath.Join(s.directory, fileName)) // The next listing tries again.
		}
		handleText, indexText, _ := strings.Cut(strings.TrimSuffix(fileName, chunkSuffix), "-")
		handle, handleErr := strconv.ParseUint(handleText, 10, 64)
		index, indexErr := strconv.ParseUint(indexText, 10, 32)
		if handleErr == nil && indexErr == nil {
			names = append(names, chunkName{handle: handle, index: uint32(index)})
		}
	}
	return names, err
}

// Put returns once the chunk is durable. It replaces an existing copy.
func (s *ChunkStore) Put(id storageapi.ChunkID, chunk []byte) error {
	header := encodeChunkHeader(id, chunk)
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	if err := s.createDirectory(); err != nil {
		return err
	}
	name, sizeBytes := getChunkName(id), int64(directio.AlignSize(len(header)+len(chunk)))
	// A rename between directories would take a lock of the whole filesystem.
	temporaryPath := filepath.Join(s.directory, s.engine.newTemporaryName())
	file, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = s.writeFile(file, header, chunk)
	addedBytes := sizeBytes - s.getFileSize(name)
	if err == nil {
		err = s.fs.Rename(temporaryPath, s.getPath(name))
	}
	if err != nil {
		return errors.Join(err, s.fs.Remove(temporaryPath))
	}
	s.sizeBytes.Add(addedBytes)
	s.engine.reclaimer.addedChunkBytes.Add(addedBytes)
	return s.Sync()
}

func (s *ChunkStore) createDirectory() error {
	if s.isDestroyed {
		return errRemoved
	}
	if s.hasDirectory.Load() {
		return nil
	}
	err := errors.Join(s.fs.MkdirAll(s.directory, directoryMode), durable.SyncDirectory(s.fs, filepath.Dir(s.directory)))
	s.hasDirectory.CompareAndSwap(false, err == nil)
	return err
}

func (s *ChunkStore) writeFile(file vfs.File, header, chunk []byte) error {
	weight := min(int64(len(chunk)), maxChunkBytesInFlight)
	_ = s.engine.chunkWrites.Acquire(context.Background(), weight) // Only its context can fail it.
	writer := newFileWriter(file)
	writer.write(header)
	writer.write(chunk)
	s.engine.chunkWrites.Release(weight)
	return writer.finish()
}

// Sync makes every chunk that Has reports durable.
func (s *ChunkStore) Sync() error {
	if err := durable.SyncDirectory(s.fs, s.directory); s.hasDirectory.Load() || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// getFileSize returns zero for a missing file.
func (s *ChunkStore) getFileSize(name chunkName) int64 {
	info, err := s.fs.Stat(s.getPath(name))
	if err != nil {
		return 0
	}
	return info.Size()
}

// Has reports whether the chunk's file exists, without verifying it.
func (s *ChunkStore) Has(id storageapi.ChunkID) bool { return s.getFileSize(getChunkName(id)) > 0 }

// AppendRange appends the verified bytes that request selects to buffer. It fails
// with wire.ErrNotFound or wire.ErrCorrupt.
func (s *ChunkStore) AppendRange(buffer []byte, request storageapi.ChunkRequest) ([]byte, error) {
	name := getChunkName(request.ChunkID)
	path := s.getPath(name)
	file, err := s.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("chunk file %s: %w", path, wire.ErrNotFound)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header, err := readChunkHeader(file)
	if err == nil && (header.user != request.User || header.blob != request.Blob.ID || header.index != request.Index) {
		err = fmt.Errorf("it holds another chunk: %w", wire.ErrNotFound)
	}
	if err == nil {
		buffer, err = header.appendRange(buffer, file, int(request.Offset), int(request.Length))
	}
	if err != nil {
		return nil, fmt.Errorf("chunk file %s: %w", path, err)
	}
	return buffer, nil
}
