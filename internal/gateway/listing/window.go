package listing

import (
	"bytes"
	"cmp"
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// Cursor is a point in the listing order.
type Cursor struct {
	Name string
	// Order sorts the entries of one name.
	Order envelope.ID
}

func (c Cursor) compare(other Cursor) int {
	if order := strings.Compare(c.Name, other.Name); order != 0 {
		return order
	}
	return bytes.Compare(c.Order[:], other.Order[:])
}

// Entry is one listed record. It is immutable once a Source has returned it.
type Entry struct {
	envelope.Summary
	// Order sorts the entries of one name.
	Order     envelope.ID
	RecordKey string
	// ExpiresAt, unless zero, is the Unix time from which the entry is hidden.
	ExpiresAt int64
}

func (e *Entry) getCursor() Cursor { return Cursor{e.Name, e.Order} }

func (e *Entry) isExpired(now int64) bool { return e.ExpiresAt != 0 && e.ExpiresAt <= now }

func (e *Entry) estimateBytes() int {
	const structAndIndexBytes = 240
	return structAndIndexBytes + len(e.Name) + len(e.RecordKey) + len(e.ETag) + len(e.Checksum)
}

// compareEntries breaks ties by record key, because a version that moves between
// two records is briefly in both while a scan is being applied.
func compareEntries(left, right *Entry) int {
	if order := strings.Compare(left.Name, right.Name); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(left.Order[:], right.Order[:]), strings.Compare(left.RecordKey, right.RecordKey))
}

// window holds every entry in a range of cursors, which narrows as necessary to
// keep the entries within capacityBytes.
type window struct {
	start Cursor
	// end is exclusive. Nil means unbounded.
	end *Cursor

	sorted      *btreemap.BTreeMap[*Entry, struct{}]
	byRecordKey map[string]*Entry
	// unsorted holds the entries of the scan in progress that sorted and byRecordKey
	// lack. A scan returns each record at most once.
	unsorted []sortKey

	usedBytes, capacityBytes int
}

func newWindow(capacityBytes int) *window {
	const treeDegree = 32
	return &window{
		sorted:        btreemap.New[*Entry, struct{}](treeDegree, compareEntries),
		capacityBytes: capacityBytes,
	}
}

func (w *window) covers(cursor Cursor) bool {
	return cursor.compare(w.start) >= 0 && (w.end == nil || cursor.compare(*w.end) < 0)
}

// applyBatch updates the window, which keeps covering the start of query. Call
// sortEntries at the end of each scan.
func (w *window) applyBatch(batch Batch, query Query) {
	for _, recordKey := range batch.RemovedKeys {
		w.removeRecord(recordKey)
	}
	for _, entry := range batch.Entries {
		w.removeRecord(entry.RecordKey)
		if w.covers(entry.getCursor()) && !entry.isExpired(query.Now) {
			w.unsorted = append(w.unsorted, sortKey{entry.Name, entry})
			w.usedBytes += entry.estimateBytes()
		}
	}
	if w.usedBytes > w.capacityBytes {
		w.narrow(query.getStart())
	}
}

// sortEntries moves the unsorted entries into the tree. Inserting them in order
// is several times faster than in the random order of a scan.
func (w *window) sortEntries() {
	if len(w.unsorted) == 0 {
		return
	}
	sortByName(w.unsorted, maxSortDepth)
	var mapping sync.WaitGroup
	mapping.Go(w.mapUnsortedEntries)
	for _, key := range w.unsorted {
		w.sorted.ReplaceOrInsert(key.entry, struct{}{})
	}
	mapping.Wait()
	w.unsorted = nil
}

func (w *window) mapUnsortedEntries() {
	if w.byRecordKey == nil {
		w.byRecordKey = make(map[string]*Entry, len(w.unsorted))
	}
	for _, key := range w.unsorted {
		w.byRecordKey[key.entry.RecordKey] = key.entry
	}
}

func (w *window) removeRecord(recordKey string) {
	if entry, exists := w.byRecordKey[recordKey]; exists {
		w.sorted.Delete(entry)
		delete(w.byRecordKey, recordKey)
		w.usedBytes -= entry.estimateBytes()
	}
}

// narrow drops the entries before needed, then the last entries until the rest fit.
func (w *window) narrow(needed Cursor) {
	w.sortEntries()
	w.start = needed
	for {
		first, _, exists := w.sorted.Min()
		if !exists || w.covers(first.getCursor()) {
			break
		}
		w.removeRecord(first.RecordKey)
	}
	for w.sorted.Len() > 0 {
		last, _, _ := w.sorted.Max()
		cursor := last.getCursor()
		if cursor == needed || w.usedBytes <= w.capacityBytes && w.covers(cursor) {
			break
		}
		w.end = &cursor
		w.removeRecord(last.RecordKey)
	}
}
