package engine

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	packSuffix = ".pack"
	// importedSegmentBit marks the segment IDs of payloads that arrived in a
	// snapshot or a repair. The other bits are the number of their first pack.
	importedSegmentBit wal.SegmentID = 1 << 31
)

var locatorPool = sync.Pool{New: func() any { return new(packLocator) }}

// valueStore finds each payload in the log or in the pack that replaced its
// segment.
type valueStore struct {
	// unreadable belongs to reclamation.
	unreadable unreadableSegments

	fs         vfs.FS
	log        Log
	scheduler  *iosched.Scheduler
	directory  string
	prefetched *prefetchedBlocks

	mutex          sync.RWMutex
	packs          map[*pack]struct{}
	packsBySegment map[wal.SegmentID]*pack
	lastPackNumber uint32
	// damagedPacks were unreadable at start, and are pending until ReleaseDamagedPacks.
	damagedPacks []*pack
}

func openValueStore(config Config) (*valueStore, error) {
	s := &valueStore{
		fs: config.FS, log: config.Log, directory: filepath.Join(config.Directory, packDirectory),
		scheduler: config.Scheduler, prefetched: new(prefetchedBlocks),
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
		number, err := strconv.ParseUint(strings.TrimSuffix(name, packSuffix), 10, 31)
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
			return nil, errors.Join(err, s.close())
		}
		s.addPack(opened)
	}
	return s, nil
}

func (s *valueStore) close() (err error) {
	for pack := range s.packs {
		err = errors.Join(err, pack.close())
	}
	return err
}

// HadDamagedPack reports whether Open found a pack whose values are all unreadable. It is kept
// from reclamation, and the next start reads it again.
func (e *Engine) HadDamagedPack() bool {
	e.values.mutex.RLock()
	defer e.values.mutex.RUnlock()
	return len(e.values.damagedPacks) > 0
}

// ReleaseDamagedPacks lets reclamation delete those packs. The caller must have read every
// record from the local disk since Open, which shows that none is in them.
func (e *Engine) ReleaseDamagedPacks() {
	e.values.mutex.Lock()
	defer e.values.mutex.Unlock()
	for _, damaged := range e.values.damagedPacks {
		damaged.isPending = false
		e.reclaimer.requestPass()
	}
	e.values.damagedPacks = nil
}

// ReadRecord returns the verified record of item, with its value and blobs if
// includeValue is set. The record aliases item and scratch, which grows as needed. It fails
// with wire.ErrCorrupt if the payload is damaged, and also if it was reclaimed
// because the record has changed.
func (e *Engine) ReadRecord(item *Item, includeValue bool, scratch *[]byte) (storageapi.Record, error) {
	return e.values.readRecord(item, includeValue, scratch)
}

func (s *valueStore) readRecord(item *Item, includeValue bool, scratch *[]byte) (storageapi.Record, error) {
	if !includeValue && item.HasMeta() {
		return item.newRecord(item.Meta, false), nil
	}
	length := item.Pointer.GetLength(includeValue)
	*scratch = slices.Grow((*scratch)[:0], length)[:length]
	if err := s.readPayload(item.Pointer, *scratch); err != nil {
		return storageapi.Record{}, err
	}
	return item.newRecord(*scratch, includeValue), nil
}

func (i *Item) newRecord(payload []byte, includeValue bool) storageapi.Record {
	record := storageapi.Record{
		Key: i.Key, Revision: i.Revision, Deleted: i.Deleted, Expiry: i.Expiry, Attributes: i.Attributes,
		Meta: payload[:i.Pointer.MetaLength],
	}
	if includeValue {
		record.Value, record.Blobs = payload[i.Pointer.MetaLength:], i.Blobs
	}
	return record
}

func (s *valueStore) readPayload(pointer Pointer, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	if err := s.readAt(pointer.Address, buffer); err != nil {
		return err
	}
	return pointer.verifyPayload(buffer)
}

// verifyPayload checks a meta, and the value if that follows it.
func (p Pointer) verifyPayload(payload []byte) error {
	meta, value := payload[:p.MetaLength], payload[p.MetaLength:]
	if computeChecksum(meta) != p.MetaChecksum || (len(value) > 0 && computeChecksum(value) != p.ValueChecksum) {
		return fmt.Errorf("checksum mismatch at address %#x: %w", p.Address, wire.ErrCorrupt)
	}
	return nil
}

func (s *valueStore) readAt(address Address, buffer []byte) error {
	for source := s.findSource(address.getSegment()); ; {
		offset, err := source.locatePayload(address)
		if err == nil {
			err = source.readAt(offset, buffer)
		}
		if !errors.Is(err, wal.ErrSegmentFreed) {
			return err
		}
		replacement := s.findSource(address.getSegment())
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

func (s *valueStore) findSource(segment wal.SegmentID) segmentSource {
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
func (s *valueStore) createPack(class iosched.Class) (*packWriter, error) {
	s.mutex.Lock()
	s.lastPackNumber++
	number := s.lastPackNumber
	s.mutex.Unlock()
	path := filepath.Join(filepath.Dir(s.directory), temporaryDirectory, fmt.Sprintf("%010d%s", number, packSuffix))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &packWriter{number: number, path: path, output: newFileWriter(scheduleWrites(file, s.scheduler, class))}, nil
}

func (s *valueStore) discardPack(writer *packWriter) error {
	return errors.Join(writer.output.close(), s.fs.Remove(writer.path))
}

// installPack makes a pack durable, and directs reads of its segments to it.
func (s *valueStore) installPack(writer *packWriter, isPending bool) (*pack, error) {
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

func (s *valueStore) addPack(added *pack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.packs[added] = struct{}{}
	for _, segment := range added.segments {
		s.packsBySegment[segment] = added
	}
}

func (s *valueStore) removePack(removed *pack) error {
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
