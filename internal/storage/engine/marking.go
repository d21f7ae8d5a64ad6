package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

const (
	// A partition keeps as many tombstones as it has records, and at least
	// minRetainedTombstones. An export that needs a purged one becomes a full
	// export, which then has no more items than the deletions it replaces.
	minRetainedTombstones = 100_000
	// purgeBatchSize bounds how long purging holds a partition's lock.
	purgeBatchSize = 256
	// maxExpiredPerPass bounds ReclaimReport.Expired for each partition.
	maxExpiredPerPass = 8192
	// cancellationCheckInterval is the number of entries between context checks.
	cancellationCheckInterval = 4096
)

// segmentUsage is the live part of a segment.
type segmentUsage struct {
	liveBytes, payloadCount int64
	// extents lists the payloads if marking.hasExtents is set.
	extents []extent
}

func (u *segmentUsage) addExtent(pointer Pointer) {
	if length := uint32(pointer.GetLength(true)); length > 0 {
		u.extents = append(u.extents, extent{address: pointer.Address, length: length})
	}
}

// marking is the state of one reclamation pass.
type marking struct {
	engine *Engine
	now    time.Time
	// views are the roots: one current view per partition, and the views that
	// exports hold.
	views         []*View
	hasOlderViews bool
	segments      map[wal.SegmentID]*segmentUsage
	// hasExtents lets compaction skip a second scan, up to maxCopiedPayloads entries.
	hasExtents bool
	entryCount int
	nextExpiry int64

	addedFileBytes int64
	report         ReclaimReport
}

func (m *marking) closeViews() {
	for _, view := range m.views {
		view.Close()
	}
}

// checkContext returns the context's error now and then.
func (m *marking) checkContext(ctx context.Context) error {
	if m.entryCount++; m.entryCount%cancellationCheckInterval != 0 {
		return nil
	}
	return ctx.Err()
}

// openCurrentViews excludes splits. The views could otherwise show a parent after its
// split and miss the child, whose values would then count as garbage.
func (m *marking) openCurrentViews() error {
	m.engine.ingestMutex.Lock()
	defer m.engine.ingestMutex.Unlock()
	for _, partition := range m.engine.ListPartitions() {
		view, err := partition.OpenView()
		if err != nil {
			return err
		}
		m.views = append(m.views, view)
	}
	return nil
}

func (m *marking) markLiveData(ctx context.Context) error {
	m.segments = make(map[wal.SegmentID]*segmentUsage)
	m.report.Expired = make(map[wire.PartitionID][]Item)
	if err := m.openCurrentViews(); err != nil {
		return err
	}
	// A view that opens later is no older than the current ones.
	currentCount := len(m.views)
	for _, view := range m.engine.retainViews() {
		if slices.Contains(m.views[:currentCount], view) {
			view.Close()
		} else {
			m.views, m.hasOlderViews = append(m.views, view), true
		}
	}
	retainedBlobs := make(map[*Partition][]uint64)
	for _, view := range m.views[currentCount:] {
		err := view.VisitRecords(func(item *Item) error {
			m.markPayload(item.Pointer)
			for _, blob := range item.Blobs {
				retainedBlobs[view.partition] = append(retainedBlobs[view.partition], blob.Handle)
			}
			return m.checkContext(ctx)
		})
		if err != nil {
			return err
		}
	}
	for _, view := range m.views[:currentCount] {
		if err := m.markPartition(ctx, view, retainedBlobs[view.partition]); err != nil {
			return err
		}
	}
	return nil
}

func (m *marking) markPayload(pointer Pointer) {
	usage := m.segments[pointer.Address.getSegment()]
	if usage == nil {
		usage = new(segmentUsage)
		m.segments[pointer.Address.getSegment()] = usage
	}
	usage.liveBytes += int64(pointer.GetLength(true))
	usage.payloadCount++
	if m.hasExtents = m.hasExtents && m.entryCount < maxCopiedPayloads; m.hasExtents {
		usage.addExtent(pointer)
	}
}

func (m *marking) markRecord(partition wire.PartitionID, item *Item) {
	m.markPayload(item.Pointer)
	m.report.RecordCount++
	m.report.LiveBytes += int64(item.Pointer.GetLength(true))
	if item.ExpiresAt == 0 {
		return
	}
	m.nextExpiry = min(m.nextExpiry, item.ExpiresAt)
	if expired := m.report.Expired[partition]; item.ExpiresAt < m.now.Unix() && len(expired) < maxExpiredPerPass {
		m.report.Expired[partition] = append(expired, item.Clone())
	}
}

func (m *marking) markPartition(ctx context.Context, view *View, retainedBlobs []uint64) error {
	referenced := make(map[uint64]struct{})
	for _, handle := range retainedBlobs {
		referenced[handle] = struct{}{}
	}
	var recordCount, tombstoneCount int
	var tombstoneIndexSum float64
	purge := purger{partition: view.partition}
	err := view.visitEntries(0, func(item *Item, isFenced bool) error {
		switch {
		case isFenced:
			purge.add(item)
		case item.Deleted:
			tombstoneCount++
			tombstoneIndexSum += float64(storageapi.GetEntryIndex(item.Revision))
		default:
			recordCount++
			m.markRecord(view.partition.id, item)
			for _, blob := range item.Blobs {
				referenced[blob.Handle] = struct{}{}
			}
		}
		return m.checkContext(ctx)
	})
	if err == nil && tombstoneCount > max(minRetainedTombstones, recordCount) {
		purge.horizon = uint64(tombstoneIndexSum / float64(tombstoneCount))
		err = view.visitEntries(0, func(item *Item, isFenced bool) error {
			if !isFenced && item.Deleted && storageapi.GetEntryIndex(item.Revision) <= purge.horizon {
				purge.add(item)
			}
			return m.checkContext(ctx)
		})
	}
	if purge.flush(); err != nil || purge.err != nil {
		return errors.Join(err, purge.err)
	}
	chunkBytes, err := view.partition.Chunks.markGarbage(m.now, view, referenced)
	m.report.LiveBytes += chunkBytes
	return err
}

// purger removes index entries that no reader can see: those of fenced users, and
// tombstones up to horizon.
type purger struct {
	partition *Partition
	horizon   uint64
	items     []Item
	err       error
}

func (p *purger) add(item *Item) {
	if p.items = append(p.items, item.Clone()); len(p.items) == purgeBatchSize {
		p.flush()
	}
}

func (p *purger) flush() {
	if len(p.items) > 0 && p.err == nil {
		if err := p.partition.modify(p.removeEntries); !errors.Is(err, errRemoved) {
			p.err = err
		}
	}
	p.items = p.items[:0]
}

func (p *purger) removeEntries(transaction Transaction) error {
	if p.partition.isPurgingSuspended.Load() {
		return nil
	}
	state := transaction.GetState()
	state.TombstoneHorizon = max(state.TombstoneHorizon, p.horizon)
	for _, item := range p.items {
		if !transaction.Holds(item.User) {
			continue // The partition has split since the view was opened.
		}
		if !transaction.GetUser(item.User).IsFenced() {
			value, err := transaction.getValue(item.User, item.Key)
			if err != nil {
				return err
			}
			if decodeRevision(value) != item.Revision {
				continue
			}
		}
		transaction.setRecordValue(item.User, item.Key, nil)
	}
	return nil
}
