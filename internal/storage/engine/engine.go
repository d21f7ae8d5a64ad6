package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/chunkfiles"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/storage/ringcache"
	"github.com/harbornote/shredstore/internal/sys/clock"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/heap"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// The subdirectories of Config.Directory.
const (
	indexDirectory     = "index"
	packDirectory      = "packs"
	chunkDirectory     = "chunks"
	temporaryDirectory = "tmp"
)

const (
	defaultIndexCacheBytes = 128 << 20
	defaultMinReclaimBytes = 128 << 20
	// By default the write buffers take 1/writeBufferMemoryDivisor of the memory, within these bounds. Each
	// flush that they force before Config.FlushInterval has passed adds to the compactions of the index.
	writeBufferMemoryDivisor = 128
	minWriteBufferBytes      = 48 << 20
	maxWriteBufferBytes      = 192 << 20
)

// Config configures an Engine. Sizes have defaults.
type Config struct {
	Directory string
	FS        vfs.FS
	Log       values.Log
	Logger    *slog.Logger
	// Clock tells when the names in tombstones are old. Nil selects the system's.
	Clock *clock.Clock
	// Exit replaces os.Exit unless it is nil. It must not return.
	Exit func(status int)
	// Scheduler paces background I/O. By default the engine has one of its own.
	Scheduler *iosched.Scheduler
	// InitialPartitionCount is the number of partitions that the cluster was created with.
	InitialPartitionCount int
	// OnFailure reports that the index is damaged (wire.ErrCorrupt) or cannot be
	// written. It must not block.
	OnFailure func(error)
	// OnDamagedSegment is values.Config.OnDamage.
	OnDamagedSegment func(wal.SegmentID)
	// IndexCacheBytes bounds the cache of index blocks. The cache of index entries has
	// half that size. Values are cached by the kernel.
	IndexCacheBytes int64
	// WriteBufferBytes of buffered index changes trigger a flush.
	WriteBufferBytes int64
	// FlushInterval is the mean time between flushes that are not urgent.
	// Larger flushes absorb more overwrites and cause less index compaction.
	FlushInterval time.Duration
	// MinReclaimBytes is the least growth that makes reclamation urgent.
	MinReclaimBytes int64
	// MemoryBytes is the memory of the node, with its page cache. By default it is measured.
	MemoryBytes int64
}

// Engine is safe for concurrent use.
type Engine struct {
	config     Config
	options    *pebble.Options
	database   *pebble.DB
	values     *values.Store
	chunkFiles *chunkfiles.Root
	temporary  *fileio.TemporaryFiles

	// entryCache holds the current values of index keys that were read recently. A
	// partition's lock orders the changes to its part.
	entryCache     *ringcache.Cache
	lastCacheScope atomic.Uint64

	bufferedBytes  atomic.Int64
	nextFlushAt    atomic.Pointer[time.Time]
	flushRequests  chan struct{}
	stopBackground context.CancelFunc
	background     sync.WaitGroup
	// ingestMutex orders all changes to the database. It guards flushErr and checkpoints,
	// and precedes the mutexes of the engine and of partitions.
	ingestMutex   ingestLock
	flushErr      error
	nextIngestion atomic.Pointer[ingestion]
	// startedFlushCount grows under ingestMutex, before a flush freezes the buffers.
	startedFlushCount atomic.Uint64
	// sublevelCount is the depth of level 0 after the last flush.
	sublevelCount atomic.Int32
	// checkpoints, oldest first, and zoneMaps are the change index.
	checkpoints []checkpoint
	zoneMaps    zoneMaps

	indexPrefetches   errgroup.Group
	dueReadaheadCount atomic.Int32

	reclaimer reclaimer
	// hasAllMetas means that MigrateMetas has nothing to do.
	hasAllMetas atomic.Bool

	mutex      sync.Mutex
	partitions map[wire.PartitionID]*Partition
	views      map[*View]struct{}
}

// Open opens or creates the engine. It fails with wire.ErrCorrupt if the index
// is damaged.
func Open(config Config) (*Engine, error) {
	config.IndexCacheBytes = cmp.Or(config.IndexCacheBytes, defaultIndexCacheBytes)
	memoryShareBytes := cmp.Or(config.MemoryBytes, heap.ReadMemoryLimit()) / writeBufferMemoryDivisor
	config.WriteBufferBytes = cmp.Or(config.WriteBufferBytes, min(max(memoryShareBytes, minWriteBufferBytes), maxWriteBufferBytes))
	config.MinReclaimBytes = cmp.Or(config.MinReclaimBytes, defaultMinReclaimBytes)
	config.Scheduler = cmp.Or(config.Scheduler, new(iosched.Scheduler))
	e := &Engine{
		config:        config,
		entryCache:    newEntryCache(config),
		temporary:     fileio.NewTemporaryFiles(filepath.Join(config.Directory, temporaryDirectory)),
		flushRequests: make(chan struct{}, 1),
		partitions:    make(map[wire.PartitionID]*Partition),
		views:         make(map[*View]struct{}),
		zoneMaps:      zoneMaps{requests: make(chan wire.StorageID, maxZoneMapRequests), byUser: make(map[wire.StorageID]*zoneMap)},
	}
	e.options = newIndexOptions(config, e.getIndexCompactionUrgency)
	e.indexPrefetches.SetLimit(maxIndexPrefetches)
	e.nextIngestion.Store(new(ingestion))
	e.chunkFiles = chunkfiles.NewRoot(chunkfiles.Config{
		FS: config.FS, Directory: e.getPath(chunkDirectory), Logger: config.Logger, Temporary: e.temporary,
		Background: &e.background, AddedBytes: &e.reclaimer.addedChunkBytes,
	})
	e.reclaimer.requestPass()
	err := e.createDirectories()
	if err == nil {
		err = durable.CheckManifestSpace(config.FS, e.getPath(indexDirectory), e.temporary.NewPath())
	}
	if err != nil {
		return nil, err
	}
	if e.database, err = durable.OpenPebble(e.getPath(indexDirectory), e.options); err != nil {
		return nil, fmt.Errorf("open index in %s: %w", config.Directory, classifyOpenError(err))
	}
	if err = errors.Join(e.removeTemporaryFiles(), e.migrateIndex()); err == nil {
		err = e.loadPartitions()
	}
	if err == nil {
		var hasAllMetas bool
		hasAllMetas, err = e.markFormat()
		e.hasAllMetas.Store(hasAllMetas)
	}
	if err != nil {
		return nil, errors.Join(classifyOpenError(err), e.database.Close())
	}
	if e.values, err = openValues(config, e.temporary); err != nil {
		return nil, errors.Join(err, e.database.Close())
	}
	e.reclaimer.live.references = values.NewReferenceTable(e.values)
	var ctx context.Context
	ctx, e.stopBackground = context.WithCancel(context.Background())
	e.background.Go(func() { e.runFlushes(ctx) })
	e.background.Go(func() { e.buildRequestedZoneMaps(ctx) })
	return e, nil
}

// Close flushes the buffers and releases the files. No other call may be running.
func (e *Engine) Close() error {
	e.stopBackground()
	e.background.Wait()
	e.reclaimer.live.reset()
	return errors.Join(e.indexPrefetches.Wait(), e.Flush(), e.values.Close(), e.database.Close())
}

func (e *Engine) getPath(elements ...string) string {
	return filepath.Join(e.config.Directory, filepath.Join(elements...))
}

func (e *Engine) createDirectories() error {
	for _, name := range []string{indexDirectory, packDirectory, chunkDirectory, temporaryDirectory} {
		if err := e.config.FS.MkdirAll(e.getPath(name), fileio.DirectoryMode); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(e.config.FS, e.config.Directory)
}

func (e *Engine) removeTemporaryFiles() error {
	names, err := e.config.FS.List(e.getPath(temporaryDirectory))
	for _, name := range names {
		err = errors.Join(err, e.config.FS.RemoveAll(e.getPath(temporaryDirectory, name)))
	}
	return err
}

func (e *Engine) loadPartitions() error {
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(sectionState)}, UpperBound: appendStateKey(nil, formatPartition)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		partition := newPartition(e, wire.PartitionID(binary.BigEndian.Uint32(iterator.Key()[sectionKeyBytes:])))
		e.partitions[partition.id] = partition
		err = partition.load()
	}
	return errors.Join(err, iterator.Close())
}

// OpenPartition returns a partition's replica, which is empty if none is stored.
func (e *Engine) OpenPartition(id wire.PartitionID) *Partition {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.partitions[id] == nil {
		e.partitions[id] = newPartition(e, id)
	}
	return e.partitions[id]
}

// ListPartitions returns the stored and the opened partitions in order.
func (e *Engine) ListPartitions() []*Partition {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.SortedFunc(maps.Values(e.partitions), func(a, b *Partition) int { return cmp.Compare(a.id, b.id) })
}

// RemovePartition durably deletes a partition's replica, if there is one.
func (e *Engine) RemovePartition(id wire.PartitionID) error {
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	partition := e.OpenPartition(id)
	partition.markRemoved()
	// The index goes last, so that an interrupted removal can be found and repeated.
	if err := partition.Chunks.Destroy(); err != nil {
		return fmt.Errorf("remove chunks of partition %d: %w", id, err)
	}
	if descriptor, exists := partition.GetDescriptor(); exists && (partition.GetDurableIndex() > 0 || descriptor.Generation > 0) {
		err := e.ingestTable(func(table *tableWriter) error {
			return errors.Join(table.Delete(appendStateKey(nil, id)), deleteRanges(table, descriptor.Range))
		})
		if err != nil {
			return fmt.Errorf("remove partition %d: %w", id, err)
		}
		e.reclaimer.requestPass()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.partitions, id)
	return nil
}

// GetIndexBytes returns the disk space of the index.
func (e *Engine) GetIndexBytes() uint64 { return e.database.Metrics().DiskSpaceUsage() }
