package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxBufferedChangesPerScan is the number of one user's unsorted changes at
// which a scan asks for a flush, so that repeated scans stay linear.
const maxBufferedChangesPerScan = 2048

// keyUpperBound sorts after every record key.
var keyUpperBound = bytes.Repeat([]byte{math.MaxUint8}, storageapi.MaxKeyBytes+1)

// Page is the index's part of a scan result.
type Page struct {
	Items          []Item
	More           bool
	AppliedIndex   uint64
	ConfigRevision uint64
}

// Scan returns up to scan.Limit entries, and ends the page once their payloads
// reach maxBytes. It fails with wire.ErrErased if the user is fenced, and with
// wire.ErrStale if the changes after scan.Since are not known.
func (p *Partition) Scan(scan *storageapi.Scan, maxBytes int) (Page, error) {
	omitsExpired := scan.IsRetained && !scan.IsForRestore && !p.isHeld(scan.User)
	page, cursor, err := p.startScan(scan)
	if err != nil {
		return Page{}, err
	}
	pageBytes := 0
	err = cursor.visitAndClose(func(item *Item) bool {
		if item.Expiry.IsStaged() || omitsExpired && item.Expiry.IsRetainedByExpiry {
			return true
		}
		if scan.IsForBatch {
			if _, isNoncurrent := storageapi.ParseNoncurrentKey(item.Key); isNoncurrent {
				return true
			}
		}
		if page.More = len(page.Items) == scan.Limit || pageBytes >= maxBytes; page.More {
			return false
		}
		page.Items = append(page.Items, item.Clone())
		pageBytes += item.GetSizeBytes(scan.IncludeValues)
		return true
	})
	if cursor.visitedCount >= minLargeUserEntries && !scan.IsRetained {
		p.engine.zoneMaps.requestBuild(scan.User)
	}
	return page, err
}

// Clone returns a copy that remains valid after a visit.
func (i *Item) Clone() Item {
	clone := *i
	copied := slices.Concat(i.Key, i.Meta)
	clone.Key, clone.Meta, clone.Inline = slices.Clip(copied[:len(i.Key)]), copied[len(i.Key):], bytes.Clone(i.Inline)
	return clone
}

// GetSizeBytes approximates the size of the record with or without its value.
func (e *Entry) GetSizeBytes(includeValue bool) int {
	const blobRefBytes = 32
	return e.Pointer.GetLength(includeValue) + blobRefBytes*len(e.Blobs)
}

// GetStoredBytes approximates the disk space of the record and its index entry.
func (e *Entry) GetStoredBytes() int64 {
	const indexEntryBytes = 64
	return int64(indexEntryBytes + len(e.Meta) + e.GetSizeBytes(true))
}

func (p *Partition) startScan(scan *storageapi.Scan) (Page, *cursor, error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	configRevision, err := p.checkUserIsLive(scan.User)
	if err == nil && !scan.IsForRestore {
		err = p.checkRestored(scan.User)
	}
	if err != nil {
		return Page{}, nil, err
	}
	if since := scan.Since.Index; since != 0 && (since < p.state.TombstoneHorizon || since > p.state.AppliedIndex) {
		return Page{}, nil, fmt.Errorf("changes are known from index %d to %d, not from %d: %w",
			p.state.TombstoneHorizon, p.state.AppliedIndex, since, wire.ErrStale)
	}
	cursor, err := p.openCursor(scan)
	return Page{AppliedIndex: p.state.AppliedIndex, ConfigRevision: configRevision}, cursor, err
}

// cursor merges a range of the write buffers with the database, as they were
// when it was opened.
type cursor struct {
	kind        EntryKind
	user        wire.StorageID
	minRevision uint64
	buffered    []keyValue
	// objectKey, unless nil, is the index key of the only object that the cursor reads.
	objectKey []byte
	// keyPrefixes is as in storageapi.Scan.
	keyPrefixes []storageapi.KeyPrefix
	// iterator is nil if buffered holds everything.
	iterator *changeIterator
	// candidateCount counts the buffered changes that were examined, and visitedCount the entries that were read.
	candidateCount, visitedCount int
}

// openCursor requires the partition's lock.
func (p *Partition) openCursor(scan *storageapi.Scan) (*cursor, error) {
	kind := KindRecord
	if scan.IsRetained {
		kind = KindRetained
	}
	lower := appendEntryKey(nil, kind, scan.User, scan.Prefix)
	upper := slices.Concat(lower, keyUpperBound)
	if len(scan.After) > 0 && bytes.Compare(scan.After, scan.Prefix) >= 0 {
		if lower = append(appendEntryKey(lower[:0], kind, scan.User, scan.After), 0); bytes.Compare(lower, upper) > 0 {
			lower = upper
		}
	}
	c := &cursor{kind: kind, user: scan.User, minRevision: getMinRevision(scan.Since.Index), keyPrefixes: scan.KeyPrefixes}
	if len(scan.Prefix) >= storageapi.ObjectIDBytes {
		c.objectKey = upper[:objectKeyBytes]
	}
	buffered := p.active.appendRange(nil, c, lower, upper)
	if c.candidateCount > maxBufferedChangesPerScan {
		p.engine.startFlush()
	}
	c.buffered = p.frozen.appendRange(buffered, c, lower, upper)
	if scan.Since.Index != 0 && scan.Since.Index >= p.durableIndex.Load() {
		return c, nil // The buffers hold every change after the last flush.
	}
	nextIngestion := p.engine.nextIngestion.Load()
	iterator, err := p.engine.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	c.iterator = p.engine.newChangeIterator(iterator, kind.getSection(), nextIngestion, c.minRevision)
	if len(c.keyPrefixes) > 0 {
		c.iterator.findKeys = c.getSelectedKeys
	}
	return c, err
}

func (c *cursor) getSelectedKeys(wire.StorageID) []keyInterval {
	intervals := make([]keyInterval, len(c.keyPrefixes))
	for index, prefix := range c.keyPrefixes {
		intervals[index].first, intervals[index].last = uint64(prefix), uint64(prefix)
	}
	return intervals
}

func (c *cursor) isSelected(key []byte) bool {
	if len(c.keyPrefixes) == 0 {
		return true
	}
	_, isListed := slices.BinarySearch(c.keyPrefixes, storageapi.GetKeyPrefix(key))
	return isListed
}

// visitAndClose passes visit each item until it returns false. Tombstones are
// included only in a scan for changes.
func (c *cursor) visitAndClose(visit func(*Item) bool) error {
	item := Item{Kind: c.kind, User: c.user}
	var err error
	for pair := range c.mergeSources {
		c.visitedCount++
		if len(pair.value) == 0 || decodeRevision(pair.value) < c.minRevision || !c.isSelected(pair.key[userKeyBytes:]) {
			continue
		}
		item.Key = pair.key[userKeyBytes:]
		if err = item.decode(pair.value); err != nil || ((!item.Deleted || c.minRevision > 0) && !visit(&item)) {
			break
		}
	}
	if c.iterator == nil {
		return err
	}
	return errors.Join(err, c.iterator.Close())
}

// mergeSources yields the newest value of each key in order. Closing the iterator
// reports a failed read.
func (c *cursor) mergeSources(yield func(keyValue) bool) {
	// The active buffer's changes precede the frozen one's, so they survive.
	slices.SortStableFunc(c.buffered, func(a, b keyValue) int { return bytes.Compare(a.key, b.key) })
	buffered := slices.CompactFunc(c.buffered, func(a, b keyValue) bool { return bytes.Equal(a.key, b.key) })
	for isValid := c.iterator != nil && c.iterator.First(); isValid || len(buffered) > 0; {
		order := -1
		if !isValid {
			order = 1
		} else if len(buffered) > 0 {
			order = bytes.Compare(c.iterator.Key(), buffered[0].key)
		}
		var next keyValue
		if order < 0 {
			next = keyValue{key: c.iterator.Key(), value: c.iterator.Value()}
		} else {
			next, buffered = buffered[0], buffered[1:]
		}
		if !yield(next) {
			return
		}
		if order <= 0 {
			isValid = c.iterator.Next()
		}
	}
}
