package listing

import (
	"bytes"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/sys/wipe"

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

// clone copies the name to memory that is zeroed once it is unreachable.
func (c Cursor) clone() Cursor {
	return Cursor{wipe.AliasString(append(allocateArena(len(c.Name)), c.Name...)), c.Order}
}

// Entry is one listed record.
type Entry struct {
	envelope.Summary
	// Order sorts the entries of one name.
	Order     envelope.ID
	RecordKey string
	// DueAt, unless zero, is the Unix time from which the record may be expired.
	DueAt int64
}

func (e *Entry) getCursor() Cursor { return Cursor{e.Name, e.Order} }

// window holds every entry in a range of cursors, which narrows as necessary to
// keep the entries within capacityBytes.
type window struct {
	start Cursor
	// end is exclusive. Nil means unbounded.
	end *Cursor

	arena arena
	// byName and byRecordKey hold the same entries, in their orders.
	byName, byRecordKey []address
	// added and removed are the changes of the scan in progress that those lack. A
	// scan returns each record at most once.
	added, removed []address
	// liveBytes is the part of arena that is neither removed nor replaced.
	liveBytes     int
	capacityBytes int
	// workerCount bounds the goroutines of a sort. Zero means one.
	workerCount int
}

func newWindow(capacityBytes int) *window {
	// An arena of that many bytes and its spare room still fit an address.
	const maxCapacityBytes = 2 << 30
	return &window{capacityBytes: min(capacityBytes, maxCapacityBytes)}
}

// getUsedBytes includes the arena's spare room, and about 8 bytes of addresses per entry.
func (w *window) getUsedBytes() int { return w.liveBytes + w.liveBytes/2 }

func (w *window) covers(cursor Cursor) bool {
	return cursor.compare(w.start) >= 0 && (w.end == nil || cursor.compare(*w.end) < 0)
}

func (w *window) coversAllNames() bool { return w.start == Cursor{} && w.end == nil }

func (w *window) isOverfull() bool { return w.getUsedBytes() > w.capacityBytes }

// applyBatch updates the window. Call fitCapacity after each batch, and sortEntries at the end of each scan.
func (w *window) applyBatch(batch *Batch) {
	for _, recordKey := range batch.RemovedKeys {
		w.removeRecord(recordKey)
	}
	for index, entry := range batch.Entries {
		if !w.covers(entry.getCursor()) {
			w.removeRecord(entry.RecordKey)
			continue
		}
		entryBytes := entry.getMaxEncodedBytes() + packedBytesPerEntry
		if cap(w.arena)-len(w.arena) < entryBytes+getPackingBytes(len(w.byName)+len(w.added)) {
			w.replaceArena(entryBytes * (len(batch.Entries) - index))
		}
		at := len(w.arena)
		w.arena = w.arena.appendEntry(entry)
		w.liveBytes += len(w.arena) - at
		w.putEntry(address(at))
	}
}

// maxLinearSearchCount is the number of addresses that can be read in the time of a binary search, which reads entries.
const maxLinearSearchCount = 1024

// putEntry adds the entry at an address, in place of any with the same record key. An overwrite keeps the
// position of its object in both orders, so it needs no sort.
func (w *window) putEntry(at address) {
	keyIndex, exists := w.findRecord(w.arena.getRecordKey(at))
	if !exists {
		w.added = append(w.added, at)
		return
	}
	previous := w.byRecordKey[keyIndex]
	w.liveBytes -= len(w.arena.getEncoded(previous))
	if w.arena.compareByName(previous, at) != 0 {
		w.removed, w.added = append(w.removed, previous), append(w.added, at)
		return
	}
	var nameIndex int
	if len(w.byName) <= maxLinearSearchCount {
		nameIndex = slices.Index(w.byName, previous)
	} else {
		nameIndex, _ = slices.BinarySearchFunc(w.byName, previous, w.arena.compareByName)
	}
	w.byName[nameIndex], w.byRecordKey[keyIndex] = at, at
}

// fitCapacity narrows the window if necessary. It keeps covering the start of query.
func (w *window) fitCapacity(query *Query) {
	if w.isOverfull() {
		w.narrow(query.getStart())
	}
	if cap(w.arena) > 2*w.getUsedBytes()+minReplacedBytes {
		w.replaceArena(0)
	}
}

// minReplacedBytes is the garbage that even the smallest arena may keep.
const minReplacedBytes = 1 << 10

// findRecord returns the index of recordKey in byRecordKey.
func (w *window) findRecord(recordKey string) (index int, exists bool) {
	return slices.BinarySearchFunc(w.byRecordKey, recordKey, func(at address, recordKey string) int {
		return strings.Compare(w.arena.getRecordKey(at), recordKey)
	})
}

func (w *window) removeRecord(recordKey string) {
	if index, exists := w.findRecord(recordKey); exists {
		w.removed = append(w.removed, w.byRecordKey[index])
		w.liveBytes -= len(w.arena.getEncoded(w.byRecordKey[index]))
	}
}

func (w *window) deleteRemoved() {
	w.byName = deleteAddresses(w.byName, w.removed, w.arena.compareByName, w.workerCount)
	w.byRecordKey = deleteAddresses(w.byRecordKey, w.removed, w.arena.compareByRecordKey, w.workerCount)
	w.removed = nil
}

// sortEntries applies the changes of a scan to byName and byRecordKey.
func (w *window) sortEntries() {
	w.deleteRemoved()
	w.byRecordKey = insertAddresses(w.byRecordKey, w.added, w.arena.compareByRecordKey, w.workerCount)
	w.byName = insertAddresses(w.byName, w.added, w.arena.compareByName, w.workerCount)
	w.added = nil
}

// replaceArena drops the garbage, and makes room for at least extraBytes. The entries
// of a page become adjacent.
func (w *window) replaceArena(extraBytes int) {
	w.deleteRemoved()
	replacement := allocateArena(w.liveBytes + max(extraBytes+getPackingBytes(len(w.byName)+len(w.added)), w.liveBytes*2/5))
	for _, addresses := range [...][]address{w.byName, w.added} {
		for index, at := range addresses {
			replacement = w.arena.moveEntry(at, replacement)
			addresses[index] = w.arena.getForward(at)
		}
	}
	for index, at := range w.byRecordKey {
		w.byRecordKey[index] = w.arena.getForward(at)
	}
	w.arena = replacement
}

// findCursor returns the index in byName of the first entry at or after cursor.
func (w *window) findCursor(cursor Cursor) int {
	index, _ := slices.BinarySearchFunc(w.byName, cursor, func(at address, cursor Cursor) int { return w.arena.getCursor(at).compare(cursor) })
	return index
}

// narrow drops the entries before needed, then the last entries until the rest fit.
func (w *window) narrow(needed Cursor) {
	w.sortEntries()
	w.start = needed.clone()
	dropEntry := func(at address) {
		w.removed = append(w.removed, at)
		w.liveBytes -= len(w.arena.getEncoded(at))
	}
	first := w.findCursor(needed)
	for _, at := range w.byName[:first] {
		dropEntry(at)
	}
	end := w.end
	for _, at := range slices.Backward(w.byName[first:]) {
		cursor := w.arena.getCursor(at)
		if cursor == needed || w.getUsedBytes() <= w.capacityBytes && w.covers(cursor) {
			break
		}
		w.end = &cursor
		dropEntry(at)
	}
	if w.end != end {
		w.end = new(w.end.clone())
	}
	w.deleteRemoved()
}
