package database

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	maxBufferBytes = 96 << 20
	// maxFrozenBytes is the backlog of flushes beyond which a write waits.
	maxFrozenBytes = 2 * maxBufferBytes
	// pendingExtension marks the tables that are being written. Pebble ignores it.
	pendingExtension = ".flush"
	userRangeBits    = 3
	writebackBytes   = 512 << 10
)

// freezeBuffer passes the active buffer to runFlushes unless it is empty. The
// caller holds the write lock of mutex.
func (d *Database) freezeBuffer() {
	if d.buffers[0].sizeBytes == 0 {
		return
	}
	d.buffers = slices.Concat([]*writeBuffer{newWriteBuffer()}, d.buffers)
	select {
	case d.bufferFrozen <- struct{}{}:
	default:
	}
}

// listFrozenBuffers returns the buffers that await their flush, newest first.
func (d *Database) listFrozenBuffers() []*writeBuffer {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.buffers[1:]
}

func sumBufferBytes(buffers []*writeBuffer) (sizeBytes int) {
	for _, buffer := range buffers {
		sizeBytes += buffer.sizeBytes
	}
	return sizeBytes
}

// Flush returns nil once all earlier writes are durable. A failed flush is
// retried, so on a full disk only ctx ends the call.
func (d *Database) Flush(ctx context.Context) error {
	d.mutex.Lock()
	d.freezeBuffer()
	d.mutex.Unlock()
	if frozen := d.listFrozenBuffers(); len(frozen) > 0 {
		return d.waitUntilClosed(ctx, frozen[0].stored)
	}
	return nil
}

func (d *Database) waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-d.ctx.Done():
		return context.Cause(d.ctx)
	}
}

// runFlushes stores the frozen buffers, oldest first, until d.ctx ends.
func (d *Database) runFlushes(config Config) {
	for d.ctx.Err() == nil {
		frozen := d.listFrozenBuffers()
		if len(frozen) == 0 {
			select {
			case <-d.bufferFrozen:
			case <-d.ctx.Done():
			}
			continue
		}
		if err := classifyError(d.storeBuffer(frozen[len(frozen)-1])); errors.Is(err, wire.ErrCorrupt) {
			d.stop(err)
			config.OnCorruption(err)
		} else if err != nil {
			config.Logger.Error("key database failure", "error", err.Error())
			_ = wait.Sleep(d.ctx, failureBackoff) // The loop checks d.ctx.
		}
	}
}

// tableBounds separate the tables of a flush: the tree's nodes, each range of users
// and the other records. A table across all of them would make every compaction
// rewrite the whole next level, and exclude all others meanwhile.
var tableBounds = func() [][]byte {
	bounds := [][]byte{{}}
	for index := range 1 << userRangeBits {
		bounds = append(bounds, []byte{keytree.UserRecordPrefix, byte(index << (8 - userRangeBits))})
	}
	return append(bounds, []byte{keytree.UserRecordPrefix + 1})
}()

func (d *Database) getPendingPath(tableIndex int) string {
	return filepath.Join(d.directory, fmt.Sprint("table-", tableIndex, pendingExtension))
}

// removePendingTables must precede their creation: after a crash, one may be a
// second link to a table of the database.
func (d *Database) removePendingTables() error {
	for index := range tableBounds {
		if err := d.options.FS.Remove(d.getPendingPath(index)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (d *Database) ingestBuffer(buffer *writeBuffer) error {
	if err := d.removePendingTables(); err != nil {
		return err
	}
	var paths []string
	for index, lower := range tableBounds {
		var upper []byte
		if index+1 < len(tableBounds) {
			upper = tableBounds[index+1]
		}
		if _, hasWrites := buffer.findFirstWrite(lower, upper); hasWrites {
			paths = append(paths, d.getPendingPath(index))
			if err := d.writeTable(d.getPendingPath(index), buffer.listWrites(lower, upper)); err != nil {
				return err
			}
		}
	}
	return d.pool.runWrite(func() error { return d.pebble.Ingest(context.Background(), paths) })
}

func (d *Database) storeBuffer(oldest *writeBuffer) error {
	if err := d.ingestBuffer(oldest); err != nil {
		_ = d.removePendingTables() // This only frees space; the next attempt repeats it.
		return err
	}
	d.sublevelCount.Store(d.pebble.Metrics().Levels[0].Sublevels)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.buffers, d.lastStored = slices.Clone(d.buffers[:len(d.buffers)-1]), oldest
	close(oldest.stored)
	return nil
}

func (d *Database) writeTable(path string, writes iter.Seq[keytree.Write]) error {
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.pebble.TableFormat()))
	for write := range writes {
		if write.Value == nil {
			err = table.Delete(write.Key)
		} else {
			err = table.Set(write.Key, write.Value)
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, table.Close())
}
