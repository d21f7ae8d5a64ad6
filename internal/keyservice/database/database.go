// Package database stores the key service's state in Pebble. Writes collect in
// a buffer, which a flush passes to Pebble as tables. There is no write-ahead log,
// because the Raft log replays what was not flushed.
package database

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// classifyError marks as corruption every failure that the operating system did
// not cause, and a missing file. Pebble does not mark all of them.
func classifyError(err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err == nil || (isSystemError && errno != syscall.ENOENT) {
		return err
	}
	return fmt.Errorf("%w: %w", wire.ErrCorrupt, err)
}

// Config configures a Database.
type Config struct {
	// ParentDirectory receives the directory DirectoryName.
	ParentDirectory string
	// CachedUserCount bounds the wrapped user keys that are also kept in memory, at
	// 96 bytes each. The default is half of the machine's memory.
	CachedUserCount int
	Logger          *slog.Logger
	// OnCorruption receives damage that is found after Open.
	OnCorruption func(error)
	// OnFull, unless it is nil, is called when the database stops because its manifest cannot grow. It must then be closed.
	OnFull func(error)
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// Exit replaces os.Exit unless it is nil. It must not return.
	Exit func(status int)
}

// Database implements state.Store.
type Database struct {
	reader
	directory string
	options   *pebble.Options
	pebble    *pebble.DB
	pool      cursorPool
	// loadMutex keeps Clear out of a step of the loader. It is locked before writeMutex.
	loadMutex sync.Mutex
	// writeMutex orders the changes to the records, users and loading.
	writeMutex sync.Mutex
	loading    loadStep
	users      *userTable
	isLoaded   atomic.Bool
	// clearCount rises before each Clear removes anything.
	clearCount atomic.Uint64

	// ctx ends at Close, or when a flush finds corruption, or when the manifest cannot grow.
	ctx             context.Context
	stop            context.CancelCauseFunc
	loader, flusher sync.WaitGroup
	bufferFrozen    chan struct{}
	// sublevelCount is the depth of level 0 after the last flush.
	sublevelCount atomic.Int32
	isImporting   atomic.Bool
}

// Open opens or creates a database, and loads the wrapped user keys in the
// background. It fails with wire.ErrCorrupt if the database is damaged.
func Open(config Config) (*Database, error) {
	users, err := newUserTable(cmp.Or(config.CachedUserCount, GetDefaultCachedUserCount()))
	if err != nil {
		return nil, err
	}
	d := &Database{
		reader:    reader{buffers: []*writeBuffer{newWriteBuffer()}},
		directory: filepath.Join(config.ParentDirectory, DirectoryName),
		options:   newOptions(config),
		users:     users, bufferFrozen: make(chan struct{}, 1),
	}
	d.ctx, d.stop = context.WithCancelCause(context.Background())
	d.options.FS = &pacedFS{FS: d.options.FS, isAllowed: d.isPacingAllowed}
	d.options.FS = durable.NewReservingFS(d.options.FS, func(err error) {
		if d.stop(err); config.OnFull != nil {
			config.OnFull(err)
		}
	})
	if err = d.checkManifestSpace(); err == nil {
		d.pebble, err = durable.OpenPebble(d.directory, d.options)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open key database %s: %w", d.directory, classifyError(err)), users.releaseMemory())
	}
	d.source = d.pebble
	d.loader.Go(func() { d.loadUsers(d.ctx) })
	d.flusher.Go(func() { d.runFlushes(config) })
	return d, nil
}

// checkManifestSpace accepts a database that does not exist yet.
func (d *Database) checkManifestSpace() error {
	err := durable.CheckManifestSpace(d.options.FS, d.directory, filepath.Join(d.directory, "manifest-space"+pendingExtension))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Write applies writes. A crash keeps a prefix of the calls, each one whole. Until
// Write returns, a reader may see some of its user records without the others.
func (d *Database) Write(writes []keytree.Write) error {
	if frozen := d.listFrozenBuffers(); sumBufferBytes(frozen) > maxFrozenBytes {
		if err := d.waitUntilClosed(d.ctx, frozen[len(frozen)-1].stored); err != nil {
			return err
		}
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.bufferWrites(writes)
	for _, write := range writes {
		if subject := parseSubject(write.Key); subject != nil {
			d.users.followWrite(subject, write.Value)
			d.loading.recordWrite(write)
		}
	}
	return nil
}

func (d *Database) bufferWrites(writes []keytree.Write) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	active := d.buffers[0]
	active.setWrites(writes...)
	if active.sizeBytes >= maxBufferBytes {
		d.freezeBuffer()
	}
}

// Clear deletes every record durably, and frees the tables once no scan reads them.
// Reads of open snapshots fail from then on.
func (d *Database) Clear(ctx context.Context) error {
	d.loadMutex.Lock()
	defer d.loadMutex.Unlock()
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if err := d.Flush(ctx); err != nil {
		return err
	}
	d.mutex.Lock()
	d.lastStored = nil
	d.mutex.Unlock()
	d.users.dropBuckets(0, d.users.completeCount.Load())
	d.clearCount.Add(1)
	// A range deletion would keep the tables until a compaction, which a sorted import never triggers.
	allKeys := pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
	if err := d.pool.runWrite(func() error { return d.pebble.Excise(ctx, allKeys) }); err != nil {
		return err
	}
	d.users.completeCount.Store(bucketCount)
	return nil
}

// Close releases the database without flushing it. The caller must order it after
// all other calls.
func (d *Database) Close() error {
	d.stop(nil)
	d.loader.Wait()
	d.flusher.Wait()
	return errors.Join(d.pool.runWrite(d.pebble.Close), d.users.releaseMemory())
}
