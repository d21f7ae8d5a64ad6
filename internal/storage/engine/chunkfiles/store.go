package chunkfiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	chunkSuffix = ".chunk"
	// maxChunkBytesInFlight bounds what a sync of the log can be queued behind.
	maxChunkBytesInFlight = 9 << 19
)

// errDestroyed redirects a caller whose replica was removed meanwhile.
var errDestroyed = fmt.Errorf("the replica was removed: %w", wire.ErrNotLeader)

// Config configures a Root. Every field is required.
type Config struct {
	FS vfs.FS
	// Directory has one subdirectory for each partition.
	Directory string
	Logger    *slog.Logger
	Temporary *fileio.TemporaryFiles
	// Background counts the goroutines that delete the files of removed partitions.
	Background *sync.WaitGroup
	// AddedBytes grows by the size of each new file.
	AddedBytes *atomic.Int64
}

// Root is what the stores of one node share.
type Root struct {
	config Config
	writes *semaphore.Weighted
}

// NewRoot does not access the disk.
func NewRoot(config Config) *Root {
	return &Root{config: config, writes: semaphore.NewWeighted(maxChunkBytesInFlight)}
}

// Store keeps each chunk of a partition in a file of its own, so deleting a
// blob frees its space without copying. A file has its final name only once it
// is complete and synced.
type Store struct {
	root         *Root
	fs           vfs.FS
	directory    string
	hasDirectory atomic.Bool
	// sizeBytes is approximate, and counts old files only once isMeasured, which
	// belongs to reclamation.
	sizeBytes  atomic.Int64
	isMeasured bool

	// directoryMutex is shared by changes to files, and excludes Destroy.
	directoryMutex sync.RWMutex
	isDestroyed    bool

	// sweepMutex keeps files from being deleted while they are being counted.
	sweepMutex   sync.Mutex
	garbageMutex sync.Mutex
	// garbage holds the chunk files of unreferenced blobs, by handle.
	garbage map[uint64][]Name
	// retentions postpone the deletion of blobs, by handle.
	retentions map[uint64]*retention
}

// Name identifies a chunk file within a partition.
type Name struct {
	handle uint64
	index  uint32
}

// OpenStore returns the store of a partition. Its directory is created with its first file.
func (r *Root) OpenStore(id wire.PartitionID) *Store {
	return &Store{
		root: r, fs: r.config.FS, directory: filepath.Join(r.config.Directory, strconv.Itoa(int(id))),
		retentions: make(map[uint64]*retention),
	}
}

func (s *Store) getPath(name Name) string {
	return fmt.Sprintf("%s/%d-%d%s", s.directory, name.handle, name.index, chunkSuffix)
}

// GetName returns the name of the file that holds chunk id.
func GetName(id storageapi.ChunkID) Name {
	return Name{handle: id.Blob.Handle, index: id.Index}
}

// ListChunks also removes the unfinished files of earlier runs.
func (s *Store) ListChunks() ([]Name, error) {
	fileNames, err := s.fs.List(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	names := make([]Name, 0, len(fileNames))
	for _, fileName := range fileNames {
		if s.root.config.Temporary.IsAbandoned(fileName) {
			_ = s.fs.Remove(filepath.Join(s.directory, fileName)) // The next listing tries again.
		}
		handleText, indexText, _ := strings.Cut(strings.TrimSuffix(fileName, chunkSuffix), "-")
		handle, handleErr := strconv.ParseUint(handleText, 10, 64)
		index, indexErr := strconv.ParseUint(indexText, 10, 32)
		if handleErr == nil && indexErr == nil {
			names = append(names, Name{handle: handle, index: uint32(index)})
		}
	}
	return names, err
}

// Put returns once the chunk is durable. It replaces an existing copy.
func (s *Store) Put(id storageapi.ChunkID, chunk []byte) error {
	header := encodeChunkHeader(id, chunk)
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	if err := s.createDirectory(); err != nil {
		return err
	}
	name, sizeBytes := GetName(id), int64(directio.AlignSize(len(header)+len(chunk)))
	// A rename between directories would take a lock of the whole filesystem.
	temporaryPath := filepath.Join(s.directory, s.root.config.Temporary.NewName())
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
	s.root.config.AddedBytes.Add(addedBytes)
	return s.Sync()
}

func (s *Store) createDirectory() error {
	if s.isDestroyed {
		return errDestroyed
	}
	if s.hasDirectory.Load() {
		return nil
	}
	err := errors.Join(s.fs.MkdirAll(s.directory, fileio.DirectoryMode), durable.SyncDirectory(s.fs, filepath.Dir(s.directory)))
	s.hasDirectory.CompareAndSwap(false, err == nil)
	return err
}

func (s *Store) writeFile(file vfs.File, header, chunk []byte) error {
	weight := min(int64(len(chunk)), maxChunkBytesInFlight)
	_ = s.root.writes.Acquire(context.Background(), weight) // Only its context can fail it.
	writer := fileio.NewWriter(file)
	writer.Write(header)
	writer.Write(chunk)
	s.root.writes.Release(weight)
	return writer.Finish()
}

// Sync makes every chunk that Has reports durable.
func (s *Store) Sync() error {
	if err := durable.SyncDirectory(s.fs, s.directory); s.hasDirectory.Load() || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// getFileSize returns zero for a missing file.
func (s *Store) getFileSize(name Name) int64 {
	info, err := s.fs.Stat(s.getPath(name))
	if err != nil {
		return 0
	}
	return info.Size()
}

// Has reports whether the chunk's file exists, without verifying it.
func (s *Store) Has(id storageapi.ChunkID) bool { return s.getFileSize(GetName(id)) > 0 }

// AppendRange appends the verified bytes that request selects to buffer. It fails
// with wire.ErrNotFound or wire.ErrCorrupt.
func (s *Store) AppendRange(buffer []byte, request storageapi.ChunkRequest) ([]byte, error) {
	name := GetName(request.ChunkID)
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
