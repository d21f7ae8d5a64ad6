package engine

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// A read that takes minDiskReadDuration has probably waited for the disk, so
	// the next readaheadsPerDiskRead calls of StartRead take effect.
	minDiskReadDuration   = 60 * time.Microsecond
	readaheadsPerDiskRead = 64
)

// ReadRecord returns the verified record of item, with its value and blobs if
// includeValue is set. The record aliases item and scratch, which grows as needed. It fails
// with wire.ErrCorrupt if the payload is damaged, and also if it was reclaimed
// because the record has changed.
func (e *Engine) ReadRecord(item *Item, includeValue bool, scratch *[]byte) (storageapi.Record, error) {
	if !includeValue && item.HasMeta() {
		return readRecord(e.values, item, includeValue, scratch)
	}
	startedAt := time.Now()
	record, err := readRecord(e.values, item, includeValue, scratch)
	if time.Since(startedAt) >= minDiskReadDuration {
		e.dueReadaheadCount.Store(readaheadsPerDiskRead)
	}
	return record, err
}

func readRecord(store *values.Store, item *Item, includeValue bool, scratch *[]byte) (storageapi.Record, error) {
	if !includeValue && item.HasMeta() {
		return item.newRecord(item.Meta, false), nil
	}
	length := item.Pointer.GetLength(includeValue)
	*scratch = slices.Grow((*scratch)[:0], length)[:length]
	if err := store.ReadPayload(item.Pointer, *scratch); err != nil {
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

// ReadRecords is ReadRecord with values for a page of consecutive items, as background I/O of class.
// A record that it could not read has a zero Revision, and ReadRecord tells why.
func (e *Engine) ReadRecords(ctx context.Context, class iosched.Class, items []Item) ([]storageapi.Record, error) {
	records := make([]storageapi.Record, len(items))
	err := e.values.ReadPayloads(ctx, class, listPointers(items), !e.reclaimer.exceedsPageCache.Load(), func(index int, payload []byte) {
		records[index] = items[index].newRecord(payload, true)
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}

func listPointers(items []Item) []values.Pointer {
	pointers := make([]values.Pointer, len(items))
	for index := range items {
		pointers[index] = items[index].Pointer
	}
	return pointers
}

// StartRead starts to load a payload into the page cache, and does not wait for it. ReadRecord reports any error.
// It saves its system call while all payloads seem to be cached.
func (e *Engine) StartRead(pointer values.Pointer) {
	if e.ExceedsMemory() || e.dueReadaheadCount.Load() > 0 && e.dueReadaheadCount.Add(-1) >= 0 {
		e.values.StartRead(pointer)
	}
}

// DropCachedValues makes the next read of each value come from the disk.
func (e *Engine) DropCachedValues() { e.values.DropCachedPages() }

// HadDamagedPack reports whether Open found a pack whose values are all unreadable. It is kept
// from reclamation, and the next start reads it again.
func (e *Engine) HadDamagedPack() bool { return e.values.HasDamagedPack() }

// ReleaseDamagedPacks lets reclamation delete those packs. The caller must have read every
// record from the local disk since Open, which shows that none is in them.
func (e *Engine) ReleaseDamagedPacks() {
	if e.values.ReleaseDamagedPacks() {
		e.reclaimer.requestPass()
	}
}

func openValues(config Config, temporary *fileio.TemporaryFiles) (*values.Store, error) {
	return values.Open(values.Config{
		FS: config.FS, Directory: filepath.Join(config.Directory, packDirectory), Logger: config.Logger,
		Log: config.Log, Scheduler: config.Scheduler, Temporary: temporary, OnDamage: config.OnDamagedSegment,
	})
}
