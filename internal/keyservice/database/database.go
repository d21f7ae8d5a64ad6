// Package database stores the key service's state in Pebble. Pebble's own
// write-ahead log is off, because the Raft log replays what was not flushed.
package database

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/keytree"
	"github.com/harbornote/shredstore/internal/wire"
)

// reader implements keytree.Store.
type reader struct{ source pebble.Reader }

// Get appends the value of key to destination.
func (r reader) Get(destination, key []byte) (value []byte, found bool, err error) {
	stored, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, classifyError(err)
	}
	value = append(destination, stored...) //nolint:gocritic // The contract is to append to destination.
	return value, true, classifyError(closer.Close())
}

// Scan visits the records in [lower, upper) and stops at the first error.
func (r reader) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return classifyError(err)
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if err = visit(iterator.Key(), iterator.Value()); err != nil {
			break
		}
	}
	if closeErr := iterator.Close(); closeErr != nil {
		return classifyError(closeErr)
	}
	return err
}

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
	// 96 bytes each. The default is 45 million or half of the machine's memory.
	CachedUserCount int
	Logger          *slog.Logger
	// OnCorruption receives damage that is found after Open.
	OnCorruption func(error)
}

// Database implements state.Store.
type Database struct {
	reader
	pebble *pebble.DB
	pool   cursorPool
	// writeMutex orders the changes to pebble and users.
	writeMutex  sync.Mutex
	users       *userTable
	loader      sync.WaitGroup
	stopLoading context.CancelFunc
	isLoaded    atomic.Bool
}

// Open opens or creates a database, and loads the wrapped user keys in the
// background. It fails with wire.ErrCorrupt if the database is damaged.
func Open(config Config) (*Database, error) {
	users, err := newUserTable(cmp.Or(config.CachedUserCount, getDefaultCachedUserCount()))
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(config.ParentDirectory, DirectoryName)
	opened, err := pebble.Open(directory, newOptions(config.Logger, config.OnCorruption))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open key database %s: %w", directory, classifyError(err)), users.releaseMemory())
	}
	ctx, cancel := context.WithCancel(context.Background())
	d := &Database{reader: reader{opened}, pebble: opened, users: users, stopLoading: cancel}
	d.loader.Go(func() { d.loadUsers(ctx) })
	return d, nil
}

// Write applies writes. A crash keeps a prefix of the calls, each one whole. Until
// Write returns, a reader may see some of its user records without the others.
func (d *Database) Write(writes []keytree.Write) error {
	const overheadBytes = 8
	batchBytes := 2 * overheadBytes
	for _, write := range writes {
		batchBytes += len(write.Key) + len(write.Value) + overheadBytes
	}
	batch := d.pebble.NewBatchWithSize(batchBytes)
	defer batch.Close()
	var err error
	for index := 0; index < len(writes) && err == nil; index++ {
		if write := writes[index]; write.Value == nil {
			err = batch.Delete(write.Key, nil)
		} else {
			err = batch.Set(write.Key, write.Value, nil)
		}
	}
	if err != nil {
		return err
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if err := d.pool.runWrite(func() error { return batch.Commit(pebble.NoSync) }); err != nil {
		return err
	}
	for _, write := range writes {
		if subject := parseSubject(write.Key); subject != nil {
			d.users.followWrite(subject, write.Value)
		}
	}
	return nil
}

// Clear deletes every record.
func (d *Database) Clear() error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.users.dropBuckets(0, d.users.completeCount.Load())
	if err := d.pool.runWrite(func() error { return d.pebble.DeleteRange([]byte{0}, []byte{0xff}, pebble.NoSync) }); err != nil {
		return err
	}
	d.users.completeCount.Store(bucketCount)
	return nil
}

// Close releases the database without flushing it. The caller must order it after
// all other calls.
func (d *Database) Close() error {
	d.stopLoading()
	d.loader.Wait()
	return errors.Join(d.pool.runWrite(d.pebble.Close), d.users.releaseMemory())
}

// Flush returns nil once all earlier writes are durable. Pebble retries a failed
// flush, so on a full disk only ctx ends the call.
func (d *Database) Flush(ctx context.Context) error {
	flushed, err := d.pebble.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Snapshot is an unchanging view of a Database.
type Snapshot struct{ reader }

// Close releases the snapshot.
func (s Snapshot) Close() error { return s.source.Close() }

// OpenSnapshot returns the current contents. Close it before the database.
func (d *Database) OpenSnapshot() Snapshot { return Snapshot{reader{d.pebble.NewSnapshot()}} }
