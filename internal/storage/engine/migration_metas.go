package engine

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// Up to release 0.3.0 an index entry had no copy of its record's meta. A node adds the copies in the
// background, and reads a missing one from the payload meanwhile. Reclamation sorts the old packs.
const (
	// formatPartition is the ID of no partition. Its state is a zero revision, engineFormatVersion and
	// whether the migration has ended. An older release refuses a state of that version. Without it,
	// that release would take the new entries for damaged ones, and discard the store.
	formatPartition     wire.PartitionID = math.MaxUint32
	engineFormatVersion                  = 3
)

func encodeFormat(isMigrated bool) []byte {
	return wire.AppendBool([]byte{0, engineFormatVersion}, isMigrated)
}

// markFormat records the format of the index, and reports whether every entry has its meta.
func (e *Engine) markFormat() (isMigrated bool, _ error) {
	stored, err := readValue(e.database, appendStateKey(nil, formatPartition))
	switch {
	case err != nil || slices.Equal(stored, encodeFormat(false)):
		return false, err
	case slices.Equal(stored, encodeFormat(true)):
		return true, nil
	case stored != nil:
		return false, errUnsupportedVersion
	}
	isMigrated = len(e.partitions) == 0
	return isMigrated, e.storeFormat(isMigrated)
}

func (e *Engine) storeFormat(isMigrated bool) error {
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	return e.ingestTable(func(table *tableWriter) error {
		return table.Set(appendStateKey(nil, formatPartition), encodeFormat(isMigrated))
	})
}

// MigrateMetas copies the metas that the index lacks into it. It may be interrupted: the next
// call reads only the payloads whose entries it had not reached. It waits while hasDiskSpace is false.
func (e *Engine) MigrateMetas(ctx context.Context, hasDiskSpace func() bool) error {
	if e.hasAllMetas.Load() {
		return nil
	}
	for cursor := (wire.StorageID{}); ; {
		for !hasDiskSpace() {
			if err := wait.Sleep(ctx, time.Second); err != nil {
				return err
			}
		}
		next, err := e.VisitRecordPages(cursor, func(p *Partition, page []Item) error { return p.copyMetas(ctx, page) })
		if err != nil {
			return err
		}
		cursor = next
		if next == (wire.StorageID{}) {
			break
		}
	}
	err := e.Flush()
	if err == nil {
		err = e.storeFormat(true)
	}
	e.hasAllMetas.Store(err == nil)
	return err
}

// copyMetas skips a damaged record, whose repair adds the meta.
func (p *Partition) copyMetas(ctx context.Context, page []Item) error {
	page = slices.DeleteFunc(page, func(item Item) bool { return item.HasMeta() })
	records, err := p.engine.ReadRecords(ctx, iosched.Reclaim, page)
	if err != nil {
		return err
	}
	for index := range page {
		page[index].Meta = records[index].Meta
	}
	for batch := range slices.Chunk(page, purgeBatchSize) {
		if err := p.modify(func(t Transaction) error { return t.setMetas(batch) }); err != nil && !errors.Is(err, errRemoved) {
			return err
		}
	}
	return ctx.Err()
}

func (t Transaction) setMetas(items []Item) error {
	for index := range items {
		item := &items[index]
		if !t.Holds(item.User) || !item.HasMeta() {
			continue
		}
		entry, err := t.GetEntry(item.Kind, item.User, item.Key)
		if err != nil {
			return err
		}
		if entry.Revision != 0 && entry.Pointer.Address == item.Pointer.Address {
			entry.Meta = item.Meta
			t.PutEntry(item.Kind, item.User, item.Key, &entry)
		}
	}
	return nil
}
