package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// userInterval covers the users whose first eight bytes are from first to last, inclusive.
type userInterval struct{ first, last uint64 }

// newUserInterval returns an interval that covers users.
func newUserInterval(users wire.Range) userInterval {
	interval := userInterval{binary.BigEndian.Uint64(users.Start[:]), math.MaxUint64}
	if users.HasEnd() {
		interval.last = binary.BigEndian.Uint64(users.End[:])
	}
	return interval
}

func decodeUserPrefix(indexKey []byte) uint64 {
	return binary.BigEndian.Uint64(indexKey[sectionKeyBytes:])
}

// mergeIntervals returns the union of intervals in order. It overwrites its argument.
func mergeIntervals(intervals []userInterval) []userInterval {
	slices.SortFunc(intervals, func(a, b userInterval) int { return cmp.Compare(a.first, b.first) })
	merged := intervals[:0]
	for _, next := range intervals {
		if last := len(merged) - 1; last >= 0 && next.first <= merged[last].last {
			merged[last].last = max(merged[last].last, next.last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// ingestion lists the users that one table has changed. Ingestions form a list whose last element
// is empty, and which grows under the engine's ingestMutex. Each snapshot of the index keeps the
// first element that it may lack, so the garbage collector frees those that none needs.
type ingestion struct {
	// number and earlierIntervalCount count the earlier ingestions and their intervals.
	number, earlierIntervalCount uint64
	changed                      []userInterval
	next                         *ingestion
}

// listChangesUntil returns the users within bounds that were changed from i up to, but without, end.
func (i *ingestion) listChangesUntil(end *ingestion, bounds userInterval) (changed []userInterval) {
	for ; i != end; i = i.next {
		for _, interval := range i.changed {
			if interval.first <= bounds.last && bounds.first <= interval.last {
				changed = append(changed, userInterval{max(interval.first, bounds.first), min(interval.last, bounds.last)})
			}
		}
	}
	return changed
}

// tableWriter builds a table from keys in order. It is the only way to change the index, so
// reclamation and the change index learn of every change.
type tableWriter struct {
	path    string
	writer  *sstable.Writer
	changed []userInterval
	// buffers, unless nil, hold every record of the table.
	buffers []*writeBuffer
}

func (t *tableWriter) Set(key, value []byte) error {
	t.recordChange(key)
	return t.writer.Set(key, value)
}

func (t *tableWriter) Delete(key []byte) error {
	t.recordChange(key)
	return t.writer.Delete(key)
}

func (t *tableWriter) deleteUsers(section section, users wire.Range) error {
	t.changed = append(t.changed, newUserInterval(users))
	return t.writer.DeleteRange(getSectionBounds(section, users))
}

func (t *tableWriter) recordChange(key []byte) {
	if section(key[0]) < firstRangeSection {
		return
	}
	user := userInterval{decodeUserPrefix(key), decodeUserPrefix(key)}
	if len(t.changed) == 0 || t.changed[len(t.changed)-1] != user {
		t.changed = append(t.changed, user)
	}
}

// writeTable creates a synced table from the keys that fill adds in order.
func (e *Engine) writeTable(getClass func() iosched.Class, pacer *iosched.Pacer, fill func(*tableWriter) error) (*tableWriter, error) {
	table := &tableWriter{path: e.temporary.NewPath()}
	file, err := e.config.FS.Create(table.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Writing back early keeps the final sync from delaying the log's syncs.
	file = fileio.ScheduleWrites(file, e.config.Scheduler, getClass, pacer)
	table.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(0, e.database.TableFormat()))
	if err := errors.Join(fill(table), table.writer.Close()); err != nil {
		return nil, errors.Join(err, e.config.FS.Remove(table.path))
	}
	return table, nil
}

// ingestTable applies the keys that fill adds, atomically and durably. The
// caller holds ingestMutex.
func (e *Engine) ingestTable(fill func(*tableWriter) error) error {
	return e.ingestPacedTable(nil, fill)
}

func (e *Engine) ingestPacedTable(pacer *iosched.Pacer, fill func(*tableWriter) error) error {
	table, err := e.writeTable(fileio.FixClass(iosched.Foreground), pacer, fill)
	if err != nil {
		return err
	}
	return e.ingestWrittenTable(table)
}

// ingestWrittenTable requires ingestMutex. It records the changes after an error too,
// because they may have taken effect.
func (e *Engine) ingestWrittenTable(table *tableWriter) error {
	// A leader applies entries before its log has synced them. The index must never be ahead of the log.
	if err := e.config.Log.WaitForSync(); err != nil {
		return err
	}
	e.zoneMaps.addTable(table)
	err := e.database.Ingest(context.Background(), []string{table.path})
	last := e.nextIngestion.Load()
	last.changed = table.changed
	last.next = &ingestion{number: last.number + 1, earlierIntervalCount: last.earlierIntervalCount + uint64(len(table.changed))}
	e.nextIngestion.Store(last.next)
	e.reclaimer.changedUserCount.Add(int64(len(table.changed)))
	return err
}
