// Package values stores the payloads of records: each record's meta followed by its value.
//
// A payload is written once, by the Raft log, and keeps that Address for life. Store reads it from the
// log or from the pack that has replaced its segment. ReferenceTable tracks which payloads are live,
// Policy selects the files to reclaim, and Compaction copies their live payloads to packs. The package
// never reads the index: the engine reports the references.
package values

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// PackSuffix ends the file name of each pack.
	PackSuffix = ".pack"
	// ImportedSegmentBit marks the segment IDs of payloads that arrived in a
	// snapshot or a repair. The other bits are the number of their first pack.
	ImportedSegmentBit wal.SegmentID = 1 << 31
)

var locatorPool = sync.Pool{New: func() any { return new(packLocator) }}

// Config configures a Store.
type Config struct {
	FS vfs.FS
	// Directory holds the packs.
	Directory string
	Logger    *slog.Logger
	// Log, Scheduler and Temporary may be nil if the store only reads payloads for which IsPacked is true.
	Log       Log
	Scheduler *iosched.Scheduler
	Temporary *fileio.TemporaryFiles
	// OnDamage receives the segment of each payload whose read fails with wire.ErrCorrupt. It may be nil, and must not block.
	OnDamage func(wal.SegmentID)
}

// Store finds each payload in the log or in the pack that replaced its
// segment.
type Store struct {
	// unreadable belongs to reclamation.
	unreadable unreadableSegments

	fs         vfs.FS
	log        Log
	scheduler  *iosched.Scheduler
	logger     *slog.Logger
	temporary  *fileio.TemporaryFiles
	directory  string
	prefetched *prefetchedBlocks
	onDamage   func(wal.SegmentID)

	mutex          sync.RWMutex
	packs          map[*pack]struct{}
	packsBySegment map[wal.SegmentID]*pack
	lastPackNumber uint32
	// damagedPacks were unreadable at start, and are pending until ReleaseDamagedPacks.
	damagedPacks []*pack
}

// Open opens the packs in config.Directory. A damaged pack is no error: HasDamagedPack reports it.
func Open(config Config) (*Store, error) {
	s := &Store{
		fs: config.FS, log: config.Log, directory: config.Directory, logger: config.Logger, temporary: config.Temporary,
		scheduler: config.Scheduler, prefetched: new(prefetchedBlocks), onDamage: config.OnDamage,
		packs: make(map[*pack]struct{}), packsBySegment: make(map[wal.SegmentID]*pack),
	}
	s.unreadable = make(unreadableSegments)
	names, err := s.fs.List(s.directory)
	if err != nil {
		return nil, err
	}
	// After a crash two packs may hold a segment. The later one replaces the other.
	slices.Sort(names)
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, PackSuffix), 10, 31)
		if err != nil {
			continue
		}
		s.lastPackNumber = uint32(number)
		path := filepath.Join(s.directory, name)
		opened, err := openPack(s.fs, path)
		if errors.Is(err, wire.ErrCorrupt) {
			config.Logger.Error("pack is damaged, so its values need repair from peers", "error", err)
			opened = &pack{path: path, isPending: true}
			s.damagedPacks = append(s.damagedPacks, opened)
		} else if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.addPack(opened)
	}
	return s, nil
}

// Close closes the packs. No other call may be running.
func (s *Store) Close() (err error) {
	for pack := range s.packs {
		err = errors.Join(err, pack.close())
	}
	return err
}

// HasDamagedPack reports whether Open found a pack whose values are all unreadable, and that has not been released.
func (s *Store) HasDamagedPack() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.damagedPacks) > 0
}

// ReleaseDamagedPacks lets compaction delete the damaged packs, and reports whether there were any.
func (s *Store) ReleaseDamagedPacks() (hadDamagedPack bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, damaged := range s.damagedPacks {
		damaged.isPending = false
	}
	hadDamagedPack, s.damagedPacks = len(s.damagedPacks) > 0, nil
	return hadDamagedPack
}

// IsPacked reports whether reads of address go to a pack, instead of the log.
func (s *Store) IsPacked(address Address) bool {
	return s.findSource(address.GetSegment()).pack != nil
}

// ReadPayload fills buffer with the meta at pointer, and with the value too if buffer has room for it.
// It fails with wire.ErrCorrupt if the payload is damaged or has been reclaimed.
func (s *Store) ReadPayload(pointer Pointer, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	return s.checkRead(pointer, buffer, s.readAt(pointer.Address, buffer))
}

// checkRead verifies the payload that a read with the result err has put in buffer, and reports damage to Config.OnDamage.
func (s *Store) checkRead(pointer Pointer, buffer []byte, err error) error {
	if err == nil {
		err = pointer.verifyPayload(buffer)
	}
	if errors.Is(err, wire.ErrCorrupt) && s.onDamage != nil {
		s.onDamage(pointer.Address.GetSegment())
	}
	return err
}

func (s *Store) readAt(address Address, buffer []byte) error {
	for source := s.findSource(address.GetSegment()); ; {
		offset, err := source.locatePayload(address)
		if err == nil {
			err = source.readAt(offset, buffer)
		}
		if !errors.Is(err, wal.ErrSegmentFreed) {
			return err
		}
		replacement := s.findSource(address.GetSegment())
		if replacement.pack == source.pack {
			return fmt.Errorf("no file holds address %#x: %w", address, wire.ErrCorrupt)
		}
		source = replacement
	}
}

// segmentSource is the file that holds the payloads of a segment.
type segmentSource struct {
	log     Log
	segment wal.SegmentID
	// pack is nil while the segment is in the log.
	pack *pack
}

func (s *Store) findSource(segment wal.SegmentID) segmentSource {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return segmentSource{log: s.log, segment: segment, pack: s.packsBySegment[segment]}
}

func (s segmentSource) findOffset(locator *packLocator, address Address) (int64, error) {
	if s.pack == nil {
		return address.getOffset(), nil
	}
	return locator.findOffset(s.pack, address)
}

// locatePayload is findOffset with a pooled locator.
func (s segmentSource) locatePayload(address Address) (int64, error) {
	locator := locatorPool.Get().(*packLocator)
	defer locatorPool.Put(locator)
	return s.findOffset(locator, address)
}

func (s segmentSource) readAt(offset int64, buffer []byte) error {
	if s.pack == nil {
		return s.log.ReadAt(s.segment, offset, buffer)
	}
	return s.pack.readAt(offset, buffer)
}

// createPack starts a pack in the temporary directory.
func (s *Store) createPack(getClass func() iosched.Class, pacer *iosched.Pacer) (*packWriter, error) {
	s.mutex.Lock()
	s.lastPackNumber++
	number := s.lastPackNumber
	s.mutex.Unlock()
	path := s.temporary.GetPath(fmt.Sprintf("%010d%s", number, PackSuffix))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &packWriter{number: number, path: path, output: fileio.NewWriter(fileio.ScheduleWrites(file, s.scheduler, getClass, pacer))}, nil
}

func (s *Store) discardPack(writer *packWriter) error {
	return errors.Join(writer.output.Close(), s.fs.Remove(writer.path))
}

// installPack makes a pack durable, and directs reads of its segments to it.
func (s *Store) installPack(writer *packWriter, isPending bool) (*pack, error) {
	if err := writer.finish(); err != nil {
		return nil, errors.Join(err, s.fs.Remove(writer.path))
	}
	path := filepath.Join(s.directory, filepath.Base(writer.path))
	if err := s.fs.Rename(writer.path, path); err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(s.fs, s.directory); err != nil {
		return nil, err
	}
	installed, err := openPack(s.fs, path)
	if err != nil {
		return nil, err
	}
	installed.isPending = isPending
	s.addPack(installed)
	return installed, nil
}

func (s *Store) addPack(added *pack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.packs[added] = struct{}{}
	for _, segment := range added.segments {
		s.packsBySegment[segment] = added
	}
}

func (s *Store) removePack(removed *pack) error {
	s.mutex.Lock()
	delete(s.packs, removed)
	for _, segment := range removed.segments {
		if s.packsBySegment[segment] == removed {
			delete(s.packsBySegment, segment)
		}
	}
	s.mutex.Unlock()
	return errors.Join(removed.close(), durable.RemoveGradually(s.fs, removed.path))
}

// Log is the part of the Raft log that holds values.
type Log interface {
	ReadAt(id wal.SegmentID, offset int64, buffer []byte) error
	StartRead(id wal.SegmentID, offset int64, length int)
	OpenSegment(id wal.SegmentID) (vfs.File, error)
	ListSegments() []wal.Segment
	WaitForSync() error
	Free(id wal.SegmentID) error
	SetRecycleLimit(sizeBytes int64) error
}

// StartRead asks the kernel to load a payload that is not in memory, and does not
// wait for it, so that one goroutine can keep several disk reads in flight.
// ReadPayload reports any error.
func (s *Store) StartRead(pointer Pointer) {
	length := pointer.GetLength(true)
	if length == 0 {
		return
	}
	source := s.findSource(pointer.Address.GetSegment())
	if offset, err := source.locatePayload(pointer.Address); err == nil {
		source.startRead(offset, length)
	}
}

func (s segmentSource) startRead(offset int64, length int) {
	if s.pack == nil {
		s.log.StartRead(s.segment, offset, length)
	} else {
		s.pack.startRead(offset, length)
	}
}

// DropCachedPages makes the next read of each value come from the disk.
func (s *Store) DropCachedPages() {
	for _, segment := range s.log.ListSegments() {
		dropCachedFile(s.log.OpenSegment(segment.ID))
	}
	for _, file := range s.ListCandidates() {
		if file.pack != nil {
			dropCachedFile(s.fs.Open(file.pack.path))
		}
	}
}

// dropCachedFile ignores errors. The file was reclaimed, or a read will report them.
func dropCachedFile(file vfs.File, err error) {
	if err == nil {
		_ = errors.Join(durable.DropCachedPages(file), file.Close())
	}
}
