package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/wal"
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
	extents, err := m.collectExtents(ctx, victims)
	copier := &extentCopier{store: m.engine.values, pacer: policy.newPacer(m.engine.config.Log, victims)}
	for len(victims) > 0 && err == nil {
		// Small groups return space early, and keep packs near maxPackBytes.
		const maxGroupFileBytes = 4 * maxPackBytes
		groupSize := 0
		for liveBytes := int64(0); groupSize < len(victims) && liveBytes < maxPackBytes &&
			sumFileBytes(victims[:groupSize]) < maxGroupFileBytes; groupSize++ {
			liveBytes += victims[groupSize].liveBytes
		}
		if err = m.writePack(ctx, victims[:groupSize], extents, copier); err == nil {
			err = m.deleteFiles(victims[:groupSize])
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

func (m *marking) collectExtents(ctx context.Context, victims []*candidate) (map[wal.SegmentID]*[]extent, error) {
	extents := make(map[wal.SegmentID]*[]extent)
	for _, segment := range listSegments(victims) {
		extents[segment] = new([]extent)
		if usage := m.segments[segment]; usage != nil {
			*extents[segment] = make([]extent, 0, usage.payloadCount)
		}
	}
	for _, view := range m.views {
		err := view.VisitRecords(func(item *Item) error {
			length := uint32(item.Pointer.GetLength(true))
			if list := extents[item.Pointer.Address.getSegment()]; list != nil && length > 0 {
				*list = append(*list, extent{address: item.Pointer.Address, length: length})
			}
			return m.checkContext(ctx)
		})
		if err != nil {
			return nil, err
		}
	}
	return extents, nil
}

func (m *marking) writePack(ctx context.Context, files []*candidate, extents map[wal.SegmentID]*[]extent, copier *extentCopier) error {
	store := m.engine.values
	writer, err := store.createPack()
	if err != nil {
		return err
	}
	copier.writer, copier.lostCount = writer, 0
	for _, segment := range listSegments(files) {
		if err := copier.copyExtents(ctx, segment, *extents[segment]); err != nil {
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
		m.report.FreedBytes += file.sizeBytes
	}
	return nil
}
