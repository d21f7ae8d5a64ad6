package listing

import (
	"slices"
	"sort"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	// sampledEntriesPerSegment divides the entries that a scan has returned when the window overflows. They are a
	// random sample of the user's names, so the rest of the scan fills the segments evenly.
	sampledEntriesPerSegment = 16
	// A listing rebuilds its segments, with rebuiltEntriesPerSegment each, if one has over maxSegmentPrefixCount.
	rebuiltEntriesPerSegment = 64
	maxSegmentPrefixCount    = 512

	prefixBytes          = 8
	segmentOverheadBytes = 48
)

// directory is the index of a user whose entries exceed the cache. It divides the names into segments, and holds only the
// key prefixes of each segment's records, so that a listing can fetch the few records that it needs. It may also hold the
// prefixes of deleted records, because a deletion does not reveal its name.
type directory struct {
	// segments is sorted by name, and the first starts at the empty name.
	segments  []segment
	usedBytes int
	// generation changes with the boundaries of the segments.
	generation uint64
}

// segment stands for the names from startName up to that of the next segment.
type segment struct {
	startName   string
	keyPrefixes []storageapi.KeyPrefix
}

func (s *segment) getUsedBytes() int {
	return segmentOverheadBytes + len(s.startName) + prefixBytes*cap(s.keyPrefixes)
}

// newDirectory returns the directory of the entries of w, which must cover all names.
func newDirectory(w *window) *directory {
	w.sortEntries()
	d := new(directory)
	d.replaceSegments(0, 0, w, sampledEntriesPerSegment)
	return d
}

// replaceSegments replaces d.segments[first:end] with segments for the entries of w, which covers the same names.
func (d *directory) replaceSegments(first, end int, w *window, entriesPerSegment int) {
	built, nameBytes := []segment{{startName: w.start.Name}}, len(w.start.Name)
	previousName := ""
	for _, at := range w.byName {
		name := w.arena.getName(at)
		if name != previousName && len(built[len(built)-1].keyPrefixes) >= entriesPerSegment {
			built, nameBytes = append(built, segment{startName: name}), nameBytes+len(name)
		}
		built[len(built)-1].addRecord(w.arena.getRecordKey(at), true)
		previousName = name
	}
	names := allocateArena(nameBytes)
	for index := range built {
		names = append(names, built[index].startName...)
		built[index].startName = wipe.AliasString(names[len(names)-len(built[index].startName):])
		d.usedBytes += built[index].getUsedBytes()
	}
	for _, replaced := range d.segments[first:end] {
		d.usedBytes -= replaced.getUsedBytes()
	}
	d.segments = slices.Replace(d.segments, first, end, built...)
	d.generation++
}

// addRecord adds the prefix of recordKey. With mayBePresent it avoids a duplicate, unless the search would be slow.
func (s *segment) addRecord(recordKey string, mayBePresent bool) {
	prefix, count := storageapi.GetKeyPrefix(wipe.AliasBytes(recordKey)), len(s.keyPrefixes)
	if mayBePresent && slices.Contains(s.keyPrefixes[max(count-2*maxSegmentPrefixCount, 0):], prefix) {
		return
	}
	if count == cap(s.keyPrefixes) {
		// append would double the capacity, and so halve the number of records that fit.
		s.keyPrefixes = append(make([]storageapi.KeyPrefix, 0, count+count/4+4), s.keyPrefixes...)
	}
	s.keyPrefixes = append(s.keyPrefixes, prefix)
}

// addEntries adds the entries of a scan. Those of a scan for changes may already be present.
func (d *directory) addEntries(entries []*Entry, areChanges bool) {
	for _, entry := range entries {
		target := &d.segments[d.findSegment(entry.Name)]
		d.usedBytes -= target.getUsedBytes()
		target.addRecord(entry.RecordKey, areChanges)
		d.usedBytes += target.getUsedBytes()
	}
}

// findSegment returns the index of the segment that covers name.
func (d *directory) findSegment(name string) int {
	return sort.Search(len(d.segments), func(index int) bool { return d.segments[index].startName > name }) - 1
}

// selection is a copy of consecutive segments.
type selection struct {
	directory  *directory
	generation uint64
	// first and end are the bounds in directory.segments, and startCursor and endCursor are as in window.
	first, end  int
	startCursor Cursor
	endCursor   *Cursor
	keyPrefixes []storageapi.KeyPrefix
	// position is a point up to which keyPrefixes hold every change.
	position storageapi.PartitionPosition
	// hasLargeSegment means that a segment exceeds maxSegmentPrefixCount.
	hasLargeSegment bool
}

// selectSegments returns the segment in which query starts, and those after it until they have more than minPrefixCount
// prefixes or pass the query's prefix.
func (d *directory) selectSegments(query *Query, minPrefixCount int) *selection {
	first, endName := d.findSegment(query.getStart().Name), getCursorAfterPrefix(query.Prefix).Name
	selected := &selection{directory: d, generation: d.generation, first: first, end: first, startCursor: Cursor{Name: d.segments[first].startName}}
	minPrefixCount += len(d.segments[first].keyPrefixes)
	for index, next := range d.segments[first:] {
		if index > 0 && (next.startName >= endName || len(selected.keyPrefixes) > minPrefixCount) {
			selected.endCursor = &Cursor{Name: next.startName}
			break
		}
		selected.keyPrefixes = append(selected.keyPrefixes, next.keyPrefixes...)
		selected.hasLargeSegment = selected.hasLargeSegment || len(next.keyPrefixes) > maxSegmentPrefixCount
		selected.end++
	}
	return selected
}

// needsRebuild reports whether loaded, the window of the selected records, would make much better segments.
func (s *selection) needsRebuild(loaded *window) bool {
	isComplete := loaded.start == s.startCursor && loaded.end == s.endCursor
	hasManyDeletions := len(s.keyPrefixes) > len(loaded.byName)*3/2+sampledEntriesPerSegment
	return isComplete && (s.hasLargeSegment || hasManyDeletions)
}
