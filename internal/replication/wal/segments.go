package wal

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	segmentSuffix  = ".wal"
	recycledSuffix = ".free"
	segmentDigits  = 10
	// minRecycleLimit freed files may always wait for reuse. Overwriting one needs
	// no filesystem journal commit, so its syncs are faster.
	minRecycleLimit = 4
	// maxReaderCount bounds the file descriptors that stay open for reads.
	maxReaderCount = 2048
)

func parseSegmentName(name, suffix string) (SegmentID, bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	id, err := strconv.ParseUint(digits, 10, 32)
	return SegmentID(id), hasSuffix && len(digits) == segmentDigits && err == nil
}

// IsSegmentFile reports whether path is named like a live or recycled segment.
func IsSegmentFile(path string) bool {
	_, isLive := parseSegmentName(filepath.Base(path), segmentSuffix)
	_, isRecycled := parseSegmentName(filepath.Base(path), recycledSuffix)
	return isLive || isRecycled
}

// segmentFile is a segment that has not been freed.
type segmentFile struct {
	// sizeBytes and firstSequence are guarded by segmentSet.mutex.
	sizeBytes     int64
	firstSequence uint64

	// readerMutex is held for reading during each read.
	readerMutex sync.RWMutex
	reader      vfs.File
	// readErr, once set, refuses to open the reader again.
	readErr error
}

// closeReader waits for reads in progress. A nil readErr permits reopening.
func (f *segmentFile) closeReader(readErr error) {
	f.readerMutex.Lock()
	defer f.readerMutex.Unlock()
	if f.reader != nil {
		_ = f.reader.Close() // A read-only file has nothing to lose.
	}
	f.reader, f.readErr = nil, cmp.Or(f.readErr, readErr)
}

// segmentSet tracks the files in the log directory.
type segmentSet struct {
	fs           vfs.FS
	directory    string
	preloads     sync.WaitGroup
	preloadCount atomic.Int64

	mutex    sync.RWMutex
	files    map[SegmentID]*segmentFile
	recycled []SegmentID
	// recycleLimit bounds the length of recycled.
	recycleLimit int
	// readers lists files in the order in which their readers were opened.
	readers []*segmentFile
}

func loadSegmentSet(filesystem vfs.FS, directory string) (*segmentSet, error) {
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	set := &segmentSet{fs: filesystem, directory: directory, files: map[SegmentID]*segmentFile{}, recycleLimit: minRecycleLimit}
	for _, name := range names {
		if id, isRecycled := parseSegmentName(name, recycledSuffix); isRecycled {
			set.recycled = append(set.recycled, id)
		}
		if id, isLive := parseSegmentName(name, segmentSuffix); isLive {
			info, err := filesystem.Stat(set.getPath(id, segmentSuffix))
			if err != nil {
				return nil, err
			}
			set.files[id] = &segmentFile{sizeBytes: info.Size()}
		}
	}
	return set, nil
}

func (s *segmentSet) getPath(id SegmentID, suffix string) string {
	return s.fs.PathJoin(s.directory, formatSegmentName(id, suffix))
}

func formatSegmentName(id SegmentID, suffix string) string {
	return fmt.Sprintf("%0*d%s", segmentDigits, id, suffix)
}

func (s *segmentSet) list(firstUnretired SegmentID) []Segment {
	s.mutex.RLock()
	segments := make([]Segment, 0, len(s.files))
	for id, file := range s.files {
		segments = append(segments, Segment{ID: id, Bytes: file.sizeBytes, IsRetired: id < firstUnretired})
	}
	s.mutex.RUnlock()
	slices.SortFunc(segments, func(a, b Segment) int { return cmp.Compare(a.ID, b.ID) })
	return segments
}

func (s *segmentSet) extend(id SegmentID, sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[id].sizeBytes = max(s.files[id].sizeBytes, sizeBytes)
}

func (s *segmentSet) setFirstSequence(id SegmentID, sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[id].firstSequence = sequence
}

// getFirstSequence returns zero unless the segment exists, and has been replayed or started.
func (s *segmentSet) getFirstSequence(id SegmentID) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if file := s.files[id]; file != nil {
		return file.firstSequence
	}
	return 0
}

// create durably adds a segment and opens it for writing. isPreloaded applies to a file that is not recycled.
func (s *segmentSet) create(id SegmentID, preallocatedBytes int64, isPreloaded bool) (vfs.File, error) {
	path := s.getPath(id, segmentSuffix)
	recycledID, isRecycled := s.takeRecycled(0)
	if isRecycled {
		if err := s.fs.Rename(s.getPath(recycledID, recycledSuffix), path); err != nil {
			return nil, err
		}
	}
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if preallocatedBytes > 0 {
		_ = file.Preallocate(0, preallocatedBytes) // A full disk is reported by the write.
		if isPreloaded && !isRecycled {
			s.startPreload(file, path, preallocatedBytes)
		}
	}
	info, err := file.Stat()
	if err := errors.Join(err, durable.SyncDirectory(s.fs, s.directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[id] = &segmentFile{sizeBytes: info.Size()}
	return file, nil
}

// startPreload extends a new file with zeros, and loads it into the page cache in the background, which needs no I/O.
// Appends then allocate no memory, whose first use takes up to 20 times as long as the write on a virtual machine.
// It ignores errors, because they only make appends slower.
func (s *segmentSet) startPreload(file vfs.File, path string, sizeBytes int64) {
	const stepBytes = 128 << 10
	if file.Fd() == vfs.InvalidFd || unix.Fallocate(int(file.Fd()), 0, 0, sizeBytes) != nil {
		return
	}
	reader, err := s.fs.Open(path)
	if err != nil {
		return
	}
	s.preloadCount.Add(1)
	s.preloads.Go(func() {
		defer reader.Close()
		for buffer := make([]byte, stepBytes); err == nil; {
			_, err = reader.Read(buffer)
		}
	})
}

// takeRecycled returns a freed file if more than keptCount are waiting.
func (s *segmentSet) takeRecycled(keptCount int) (SegmentID, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.recycled) <= keptCount {
		return 0, false
	}
	id := s.recycled[0]
	s.recycled = s.recycled[1:]
	return id, true
}

func (s *segmentSet) setRecycleLimit(fileCount int) (err error) {
	s.mutex.Lock()
	s.recycleLimit = fileCount
	s.mutex.Unlock()
	for id, exists := s.takeRecycled(fileCount); exists; id, exists = s.takeRecycled(fileCount) {
		err = errors.Join(err, durable.RemoveGradually(s.fs, s.getPath(id, recycledSuffix)))
	}
	return err
}

// free keeps the file for reuse if its size is near segmentBytes.
func (s *segmentSet) free(id SegmentID, segmentBytes int64) error {
	s.mutex.Lock()
	file := s.files[id]
	delete(s.files, id)
	hasRoom := len(s.recycled) < s.recycleLimit
	s.mutex.Unlock()
	if file == nil {
		return nil
	}
	file.closeReader(ErrSegmentFreed)
	if !hasRoom || file.sizeBytes < segmentBytes/2 || file.sizeBytes > segmentBytes {
		return durable.RemoveGradually(s.fs, s.getPath(id, segmentSuffix))
	}
	if err := s.fs.Rename(s.getPath(id, segmentSuffix), s.getPath(id, recycledSuffix)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recycled = append(s.recycled, id)
	return nil
}

func (s *segmentSet) readAt(id SegmentID, offset int64, buffer []byte) error {
	err := s.useReader(id, func(reader vfs.File) error {
		_, err := reader.ReadAt(buffer, offset)
		return err
	})
	if err == nil {
		return nil
	}
	return fmt.Errorf("read %d bytes at offset %d of log segment %d: %w", len(buffer), offset, id, classifyReadError(err))
}

// useReader calls use with the segment's file, which stays open during the call.
func (s *segmentSet) useReader(id SegmentID, use func(vfs.File) error) error {
	s.mutex.RLock()
	file := s.files[id]
	s.mutex.RUnlock()
	if file == nil {
		return ErrSegmentFreed
	}
	for {
		file.readerMutex.RLock()
		if file.reader != nil {
			err := use(file.reader)
			file.readerMutex.RUnlock()
			return err
		}
		file.readerMutex.RUnlock()
		if err := s.openReader(id, file); err != nil {
			return err
		}
		if evicted := s.trackReader(file); evicted != nil {
			evicted.closeReader(nil)
		}
	}
}

func (s *segmentSet) openReader(id SegmentID, file *segmentFile) error {
	file.readerMutex.Lock()
	defer file.readerMutex.Unlock()
	if file.reader != nil || file.readErr != nil {
		return file.readErr
	}
	// Readahead is off, because neighbouring values belong to other users.
	reader, err := s.fs.Open(s.getPath(id, segmentSuffix), vfs.RandomReadsOption)
	if err == nil {
		file.reader = reader
	}
	return err
}

// trackReader returns a file whose reader exceeds maxReaderCount, or nil.
func (s *segmentSet) trackReader(file *segmentFile) (evicted *segmentFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readers = append(s.readers, file)
	if len(s.readers) > maxReaderCount {
		evicted, s.readers = s.readers[0], s.readers[1:]
	}
	return evicted
}

func (s *segmentSet) closeReaders() {
	s.preloads.Wait()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, file := range s.files {
		file.closeReader(ErrClosed)
	}
}
