package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// A user with minLargeUserEntries records and tombstones gets a zone map, and loses it below half of that.
	minLargeUserEntries = 1000
	// zoneEntryCount is what a scan reads for one change. A zone takes 16 bytes.
	zoneEntryCount = 64
	// maxZoneMapRequests bounds the users that scans have queued for buildRequestedZoneMaps.
	maxZoneMapRequests = 64
)

// keyInterval covers the record keys of one user whose first eight bytes are from first to last, inclusive.
type keyInterval struct{ first, last uint64 }

var allKeys = []keyInterval{{0, math.MaxUint64}}

// decodeKeyPrefix returns the first eight bytes of the record key in indexKey, padded with zeros.
func decodeKeyPrefix(indexKey []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], indexKey[userKeyBytes:])
	return binary.BigEndian.Uint64(prefix[:])
}

// zone covers the key prefixes from start up to the start of the next zone. None of them has an entry after maxRevision.
type zone struct{ start, maxRevision uint64 }

// zoneMap divides the records of one user into zones.
type zoneMap struct {
	// firstIngestion is the number of the first ingestion after the snapshot from which the map was built. An earlier
	// snapshot cannot use the map, because it may have tombstones that were purged in between.
	firstIngestion uint64
	// zones starts at prefix zero. While it is nil the map is being built, and pending collects the changes.
	zones, pending []zone
	// entryCount is the number of entries in that snapshot, and changeCount the number of changes since.
	entryCount, changeCount int
}

func (m *zoneMap) addChange(keyPrefix, revision uint64) {
	if m.zones == nil {
		m.pending = append(m.pending, zone{keyPrefix, revision})
		return
	}
	index, isStart := slices.BinarySearchFunc(m.zones, keyPrefix, func(z zone, prefix uint64) int { return cmp.Compare(z.start, prefix) })
	if !isStart {
		index--
	}
	m.zones[index].maxRevision = max(m.zones[index].maxRevision, revision)
	m.changeCount++
}

// zoneMaps holds the zone maps of all large users of the node. It is safe for concurrent use.
type zoneMaps struct {
	requests chan wire.StorageID
	mutex    sync.RWMutex
	byUser   map[wire.StorageID]*zoneMap
}

// findChangedKeys returns, in order, intervals that include each key of user with at least minRevision,
// in any snapshot of the index that has the ingestions before the one numbered nextIngestion.
func (z *zoneMaps) findChangedKeys(user wire.StorageID, minRevision, nextIngestion uint64) (changed []keyInterval) {
	z.mutex.RLock()
	defer z.mutex.RUnlock()
	found := z.byUser[user]
	if found == nil || found.zones == nil || found.firstIngestion > nextIngestion {
		return allKeys
	}
	for index, current := range found.zones {
		if current.maxRevision < minRevision {
			continue
		}
		interval := keyInterval{current.start, math.MaxUint64}
		if index+1 < len(found.zones) {
			interval.last = found.zones[index+1].start - 1
		}
		changed = append(changed, interval)
	}
	return changed
}

// addTable precedes the ingestion of table, and requires ingestMutex. Unless the table was written from
// write buffers, its revisions are not known, so it drops the maps of the table's users.
func (z *zoneMaps) addTable(table *tableWriter) {
	z.mutex.Lock()
	defer z.mutex.Unlock()
	if len(z.byUser) == 0 {
		return
	}
	if table.buffers == nil {
		changed := mergeIntervals(slices.Clone(table.changed))
		maps.DeleteFunc(z.byUser, func(user wire.StorageID, _ *zoneMap) bool {
			prefix := binary.BigEndian.Uint64(user[:])
			index, _ := slices.BinarySearchFunc(changed, prefix, func(users userInterval, prefix uint64) int { return cmp.Compare(users.last, prefix) })
			return index < len(changed) && changed[index].first <= prefix
		})
	}
	for _, buffer := range table.buffers {
		if buffer != nil {
			z.addBuffer(buffer)
		}
		// A flush may have 300,000 changes, so scans get the lock between two partitions.
		z.mutex.Unlock()
		z.mutex.Lock()
	}
}

func (z *zoneMaps) addBuffer(buffer *writeBuffer) {
	for index := range uint32(len(buffer.changes)) {
		change := buffer.getKeyValue(index)
		if found := z.byUser[decodeKeyUser(change.key)]; found != nil && section(change.key[0]) == sectionRecords {
			found.addChange(decodeKeyPrefix(change.key), decodeRevision(change.value))
		}
	}
}

// needsBuild reports whether user has no map, or one whose zones may have doubled in size.
func (z *zoneMaps) needsBuild(user wire.StorageID) bool {
	z.mutex.RLock()
	defer z.mutex.RUnlock()
	found := z.byUser[user]
	return found == nil || found.changeCount > found.entryCount
}

// requestBuild queues user for buildRequestedZoneMaps if needsBuild is true. It does not block.
func (z *zoneMaps) requestBuild(user wire.StorageID) {
	if !z.needsBuild(user) {
		return
	}
	select {
	case z.requests <- user:
	default: // The next scan or reclamation pass repeats it.
	}
}

// replaceMap removes the map of user if replacement is nil.
func (z *zoneMaps) replaceMap(user wire.StorageID, replacement *zoneMap) {
	z.mutex.Lock()
	defer z.mutex.Unlock()
	if replacement == nil {
		delete(z.byUser, user)
	} else {
		z.byUser[user] = replacement
	}
}

func (e *Engine) buildRequestedZoneMaps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case user := <-e.zoneMaps.requests:
			// After an error the user has no map. The index reports its damage through Config.OnFailure.
			_ = e.buildZoneMap(ctx, user, nil)
		}
	}
}

// buildZoneMap reads all entries of user if needsBuild is true.
func (e *Engine) buildZoneMap(ctx context.Context, user wire.StorageID, pacer *iosched.Pacer) error {
	if !e.zoneMaps.needsBuild(user) {
		return nil
	}
	e.ingestMutex.lockInBackground()
	built := &zoneMap{firstIngestion: e.nextIngestion.Load().number}
	e.zoneMaps.replaceMap(user, built)
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: appendRecordKey(nil, user, nil), UpperBound: appendRecordKey(nil, user, keyUpperBound)})
	e.ingestMutex.Unlock()
	var zones []zone
	entryCount := entryCounter{pacer: pacer}
	if err == nil {
		zones, err = readZones(ctx, iterator, &entryCount)
		err = errors.Join(err, iterator.Close())
	}
	if err != nil {
		e.zoneMaps.replaceMap(user, nil)
		return err
	}
	e.zoneMaps.mutex.Lock()
	defer e.zoneMaps.mutex.Unlock()
	built.zones, built.entryCount = zones, int(entryCount.count)
	for _, change := range built.pending {
		built.addChange(change.start, change.maxRevision)
	}
	built.pending = nil
	return nil
}

func readZones(ctx context.Context, iterator *pebble.Iterator, entryCount *entryCounter) (zones []zone, err error) {
	zones = []zone{{}}
	var previousPrefix uint64
	lastZoneEntryCount := 0
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		prefix := decodeKeyPrefix(iterator.Key())
		if lastZoneEntryCount >= zoneEntryCount && prefix != previousPrefix {
			zones, lastZoneEntryCount = append(zones, zone{start: prefix}), 0
		}
		last := &zones[len(zones)-1]
		last.maxRevision = max(last.maxRevision, decodeRevision(iterator.Value()))
		previousPrefix, lastZoneEntryCount = prefix, lastZoneEntryCount+1
		err = entryCount.countEntry(ctx)
	}
	return slices.Clone(zones), err
}
