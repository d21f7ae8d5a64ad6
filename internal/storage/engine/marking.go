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
	// payloads lists them if listsPayloads is set.
	payloads      []livePayload
	listsPayloads bool
}

func (u *segmentUsage) addPayload(pointer Pointer, rank int64) {
	if length := uint32(pointer.GetLength(true)); length > 0 {
		u.payloads = append(u.payloads, livePayload{segmentOffset: uint32(pointer.Address.getOffset()), length: length, rank: uint32(rank)})
	}
}

// marking is the state of one reclamation pass.
type marking struct {
	engine *Engine
	now    time.Time
	// views are the roots: one current view per partition, and the views that
	// exports hold.
	views            []*View
	currentViewCount int
	segments         map[wal.SegmentID]*segmentUsage
	// listedFiles are the likely victims, most likely first. The scan lists their payloads,
	// up to maxListedCount, so that compaction rarely needs a second one.
	listedFiles                 []*candidate
	listedCount, maxListedCount int64
	entryCount                  int
	payloadCount                int64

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
	m.report.Partitions = make(map[wire.PartitionID]PartitionSize)
	if err := m.openCurrentViews(); err != nil {
		return err
	}
	// A view that opens later is no older than the current ones.
	currentCount := len(m.views)
	m.currentViewCount = currentCount
	for _, view := range m.engine.retainViews() {
		if slices.Contains(m.views[:currentCount], view) {
			view.Close()
		} else {
			m.views = append(m.views, view)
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
	m.payloadCount++
	if !usage.listsPayloads {
		return
	}
	usage.addPayload(pointer, m.payloadCount)
	for m.listedCount++; m.listedCount > m.maxListedCount; {
		last := len(m.listedFiles) - 1
		m.stopListing(m.listedFiles[last])
		m.listedFiles = m.listedFiles[:last]
	}
}

func (m *marking) startListing(files []*candidate, maxPayloadCount int64) {
	m.listedFiles, m.maxListedCount = files, maxPayloadCount
	for _, file := range files {
		for _, segment := range file.segments {
			m.segments[segment] = &segmentUsage{listsPayloads: true}
		}
	}
}

func (m *marking) stopListing(file *candidate) {
	for _, segment := range file.segments {
		usage := m.segments[segment]
		m.listedCount -= usage.payloadCount
		usage.payloads, usage.listsPayloads = nil, false
	}
}
