package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/replication/wal"
)

// maxCopiedPayloads bounds the memory of one pass.
const maxCopiedPayloads = 4 << 20

// compact replaces victims with packs of their live payloads. The index does not
// change, so compaction neither looks up records nor races with writes.
func (m *marking) compact(ctx context.Context, victims []*candidate, policy compactionPolicy) error {
	if err := m.engine.config.Log.SetRecycleLimit(policy.getRecycleLimit()); err != nil {
		return err
	}
	for ; len(victims) > 0 && victims[0].liveBytes == 0; victims = victims[1:] {
		if err := m.deleteFiles(victims[:1]); err != nil {
			return err
		}
	}
	if len(victims) == 0 {
		return nil
	}
	err := m.collectExtents(ctx, victims)
	copier := &extentCopier{store: m.engine.values, pacer: policy.newPacer(m.engine.config.Log, victims), unreadable: m.engine.values.unreadable}
	for len(victims) > 0 && err == nil {
		// Small groups return space early, and keep packs near maxPackBytes.
		const maxGroupFileBytes = 4 * maxPackBytes
		groupSize := 0
		for liveBytes := int64(0); groupSize < len(victims) && liveBytes < maxPackBytes &&
			sumFileBytes(victims[:groupSize]) < maxGroupFileBytes; groupSize++ {
			liveBytes += victims[groupSize].liveBytes
		}
		if err = m.writePack(ctx, victims[:groupSize], copier); err == nil {
			err = m.deleteFiles(victims[:groupSize])
		} else {
			err = m.postponeUnreadable(copier, err)
		}
		victims = victims[groupSize:]
	}
	return err
}

func listSegments(files []*candidate) (segments []wal.SegmentID) {
	for _, file := range files {
		segments = append(segments, file.segments...)
	}
	slices.Sort(segments)
	return segments
}

// collectExtents lists the live payloads of victims, unless the first scan did.
func (m *marking) collectExtents(ctx context.Context, victims []*candidate) error {
	if m.hasExtents {
		return nil
	}
	victimUsages := make(map[wal.SegmentID]*segmentUsage)
	for _, segment := range listSegments(victims) {
		if usage := m.segments[segment]; usage != nil {
			usage.extents, victimUsages[segment] = make([]extent, 0, usage.payloadCount), usage
		}
	}
	for _, view := range m.views {
		err := view.VisitRecords(func(item *Item) error {
			if usage := victimUsages[item.Pointer.Address.getSegment()]; usage != nil {
				usage.addExtent(item.Pointer)
			}
			return m.checkContext(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *marking) writePack(ctx context.Context, files []*candidate, copier *extentCopier) error {
	store := m.engine.values
	writer, err := store.createPack()
	if err != nil {
		return err
	}
	copier.writer, copier.lostCount = writer, 0
	for _, segment := range listSegments(files) {
		usage := m.segments[segment]
		if usage == nil {
			continue
		}
		if err := copier.copyExtents(ctx, segment, usage.extents); err != nil {
			return errors.Join(err, store.discardPack(writer))
		}
	}
	if copier.lostCount > 0 {
		m.engine.config.Logger.Error("unreadable values need repair from peers", "value_count", copier.lostCount)
		m.report.HasLostValues = true
	}
	m.report.CopiedBytes += writer.output.size
	installed, err := store.installPack(writer, false)
	if err == nil {
		m.addedFileBytes += installed.sizeBytes
	}
	return err
}

func (m *marking) deleteFiles(files []*candidate) (err error) {
	for _, file := range files {
		if file.pack == nil {
			err = m.engine.config.Log.Free(file.segment)
		} else {
			err = m.engine.values.removePack(file.pack)
		}
		if err != nil {
			return err
		}
		for _, segment := range file.segments {
			delete(m.engine.values.unreadable, segment)
		}
		m.report.FreedBytes += file.sizeBytes
	}
	return nil
}
