package wal

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

var (
	// ErrSegmentFreed means that a location's segment no longer exists. The value
	// was relocated or deleted, so the caller looks its location up again.
	ErrSegmentFreed = errors.New("log segment was freed")
	// ErrClosed means that Close has been called.
	ErrClosed = errors.New("log is closed")
)

// Config configures a Log. All fields except ObserveDamagedBatch and ObserveGap are required.
type Config struct {
	FS vfs.FS
	// Directory holds the log. It is created if missing.
	Directory string
	// SegmentBytes is the size limit of a segment. Only a segment with a single
	// record exceeds it.
	SegmentBytes int64
	// Replay receives each record of the unretired segments during Open, in
	// order. It must not retain record.
	Replay func(address Address, record []byte) error
	// ObserveDamagedBatch is called between the calls of Replay, for the last batch of a
	// boot if that is unreadable. It was either torn, or synced and damaged afterwards.
	ObserveDamagedBatch func()
	// ObserveGap is called between the calls of Replay, for synced batches that are unreadable.
	// If it is nil, they fail Open.
	ObserveGap func()
	// ObserveSync is called after each synced batch.
	ObserveSync func(batchBytes int, duration time.Duration)
	// ObserveFailure is called once if a write or sync fails. Nothing is
	// reported as synced afterwards. It must not block.
	ObserveFailure func(err error)
}

// Address is where a record starts.
type Address struct {
	Segment SegmentID
	Offset  uint32
}

// Log is safe for concurrent use.
type Log struct {
	config         Config
	directoryLock  io.Closer
	manifest       *manifestFile
	segments       *segmentSet
	positionAtOpen Position
	syncedSequence atomic.Uint64
	// syncedEnd is the result of packAddress for the end of the last batch that this boot has synced.
	syncedEnd atomic.Uint64
	// batchInterval holds a time.Duration.
	batchInterval atomic.Int64
	wakeWriter    chan struct{}
	intervalEnds  chan struct{}
	writerStopped chan struct{}

	mutex sync.Mutex
	queue batchQueue
	// err is the first failure or ErrClosed. Later appends are never written.
	err error
}

// Open replays the log, increments its boot count and starts a new segment. It
// ignores a torn last batch, and fails with wire.ErrCorrupt on other damage that Config.ObserveGap does not accept.
func Open(config Config) (*Log, error) {
	if err := durable.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create log directory %s: %w", config.Directory, err)
	}
	directoryLock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock log directory %s: %w", config.Directory, err)
	}
	log := &Log{
		config:        config,
		directoryLock: directoryLock,
		wakeWriter:    make(chan struct{}, 1),
		intervalEnds:  make(chan struct{}, 1),
		writerStopped: make(chan struct{}),
	}
	if err := log.recoverAndStart(); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", config.Directory, err), directoryLock.Close())
	}
	return log, nil
}

func (l *Log) recoverAndStart() (err error) {
	if l.segments, err = loadSegmentSet(l.config.FS, l.config.Directory); err != nil {
		return err
	}
	if l.manifest, err = loadManifest(l.config.FS, l.config.Directory, len(l.segments.files) > 0); err != nil {
		return err
	}
	stored := l.manifest.get()
	sequence, err := l.replaySegments(stored)
	if err != nil {
		return err
	}
	l.positionAtOpen = Position{BootCount: stored.BootCount, Sequence: sequence}
	l.syncedSequence.Store(sequence)
	l.queue = batchQueue{segmentBytes: l.config.SegmentBytes, segment: stored.LastSegment + 1, sequence: sequence}

	writer := &segmentWriter{log: l, logID: stored.LogID, scheduler: iosched.FindScheduler(l.config.FS, l.config.Directory)}
	if err := writer.switchSegment(l.queue.segment, sequence+1); err != nil {
		return err
	}
	l.queue.alignmentBytes = directio.GetAlignment(writer.file)
	go writer.run()
	return nil
}

// Close syncs what has been appended and releases the directory.
func (l *Log) Close() error {
	l.mutex.Lock()
	if l.err == nil {
		l.err = ErrClosed
	}
	l.mutex.Unlock()
	l.signalWriter()
	<-l.writerStopped
	l.segments.closeReaders()
	return l.directoryLock.Close()
}

// Append copies record into the next batch without blocking. The record is readable at once,
// and durable once GetPosition().Sequence reaches sequence; notify, if
// not nil, is then called and must not block. A crash preserves a prefix of the
// records. The caller bounds the bytes that wait for a sync.
func (l *Log) Append(record []byte, notify func()) (address Address, sequence uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if errors.Is(l.err, ErrClosed) {
		// No batch will ever have this sequence.
		return Address{Segment: l.queue.segment}, l.queue.sequence + 1
	}
	if len(l.queue.batches) == 0 {
		l.signalWriter()
	}
	target := l.queue.reserve(len(record))
	if notify != nil {
		target.notifications = append(target.notifications, notify)
	}
	return target.appendRecord(record), target.sequence
}

// Sync returns once every record appended before the call is durable.
func (l *Log) Sync() error {
	synced := make(chan struct{})
	l.mutex.Lock()
	if l.err == nil {
		target := l.queue.reserve(0)
		target.notifications = append(target.notifications, func() { close(synced) })
	}
	l.mutex.Unlock()
	l.signalWriter()
	select {
	case <-synced:
		return nil
	case <-l.writerStopped:
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.err
	}
}

// SetBatchInterval sets the least time between the starts of two writes, unless
// a batch is full. It trades latency for fewer, larger writes.
func (l *Log) SetBatchInterval(interval time.Duration) { l.batchInterval.Store(int64(interval)) }

func (l *Log) signalWriter() {
	select {
	case l.wakeWriter <- struct{}{}:
	default:
	}
}

// GetPosition returns the durable position.
func (l *Log) GetPosition() Position {
	return Position{BootCount: l.positionAtOpen.BootCount + 1, Sequence: l.syncedSequence.Load()}
}

// GetPositionAtOpen returns the position that Open found on disk.
func (l *Log) GetPositionAtOpen() Position { return l.positionAtOpen }

// GetReplayRange returns the oldest unretired segment and the segment that
// receives appends.
func (l *Log) GetReplayRange() (first, active SegmentID) {
	first = l.manifest.get().FirstSegment
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return first, l.queue.segment
}

// EndSegment starts the next segment if id is the active one, so that id can be retired.
func (l *Log) EndSegment(id SegmentID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil && l.queue.segment == id {
		l.queue.isSegmentEnded = true
		l.queue.reserve(0)
		l.signalWriter()
	}
}

// RetireBefore syncs the log and then durably excludes the segments before id
// from replay. id must not exceed the active segment.
func (l *Log) RetireBefore(id SegmentID) error {
	if id <= l.manifest.get().FirstSegment {
		return nil
	}
	if err := l.Sync(); err != nil {
		return err
	}
	return l.manifest.update(func(state *manifest) {
		if id > state.FirstSegment {
			state.FirstSegment, state.FirstSequence = id, l.segments.getFirstSequence(id)
		}
	})
}

// Segment describes one file of the log.
type Segment struct {
	ID SegmentID
	// Bytes is the size of the file.
	Bytes int64
	// IsRetired means that no Raft log needs the segment: each entry in it is
	// covered by its state machine's durable index or will never be applied
	// from it. It never reverts, and a retired segment is not replayed.
	IsRetired bool
}

// ListSegments returns the segments that have not been freed, oldest first.
func (l *Log) ListSegments() []Segment { return l.segments.list(l.manifest.get().FirstSegment) }

// Read returns the bytes at location after verifying its checksum. It fails
// with wire.ErrCorrupt or ErrSegmentFreed.
func (l *Log) Read(location Location) ([]byte, error) {
	data := make([]byte, location.Length)
	if err := l.ReadAt(location.Segment, int64(location.Offset), data); err != nil {
		return nil, err
	}
	return data, location.Verify(data)
}

// ReadAt fills buffer from offset in a segment and verifies nothing. It may
// race with Free: it returns the segment's own bytes or ErrSegmentFreed. A file
// that is too short yields wire.ErrCorrupt.
func (l *Log) ReadAt(id SegmentID, offset int64, buffer []byte) error {
	if buffer = l.copyUnsynced(id, offset, buffer); len(buffer) == 0 {
		return nil
	}
	return l.segments.readAt(id, offset, buffer)
}

// StartRead asks the kernel to load a range that ReadAt is about to read. It does
// not wait for the disk, and leaves errors to ReadAt.
func (l *Log) StartRead(id SegmentID, offset int64, length int) {
	_ = l.segments.useReader(id, func(reader vfs.File) error { return reader.Prefetch(offset, int64(length)) })
}

// OpenSegment opens a segment's file for reading. The caller must close it before
// the segment is freed.
func (l *Log) OpenSegment(id SegmentID) (vfs.File, error) {
	return l.config.FS.Open(l.segments.getPath(id, segmentSuffix))
}

// Free recycles or deletes a retired segment. The caller has synced all
// relocations out of it. After a crash the segment may be listed again.
func (l *Log) Free(id SegmentID) error {
	if first := l.manifest.get().FirstSegment; id >= first {
		return fmt.Errorf("free log segment %d: only segments before %d are retired", id, first)
	}
	return l.segments.free(id, l.config.SegmentBytes)
}

// SetRecycleLimit lets freed segments of up to sizeBytes in total wait for reuse, and
// deletes the excess. A few may wait in any case, unless sizeBytes is negative.
func (l *Log) SetRecycleLimit(sizeBytes int64) error {
	if sizeBytes < 0 {
		return l.segments.setRecycleLimit(0)
	}
	return l.segments.setRecycleLimit(max(int(sizeBytes/l.config.SegmentBytes), minRecycleLimit))
}

// EndBatchInterval lets the next batch start without waiting for the rest of the batch interval.
func (l *Log) EndBatchInterval() {
	select {
	case l.intervalEnds <- struct{}{}:
	default:
	}
}

// GetPreloadCount returns how many new segments have been preloaded since Open.
func (l *Log) GetPreloadCount() int64 { return l.segments.preloadCount.Load() }
