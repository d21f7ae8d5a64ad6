package engine

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

const (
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
	// hasPendingUploads means that some upload is open or dead.
	hasPendingUploads bool
	segments          map[wal.SegmentID]*segmentUsage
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
	m.report.Partitions = make(map[wire.PartitionID]*PartitionReport)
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
