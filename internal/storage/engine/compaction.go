package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/wal"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// maxCopiedPayloads bounds the memory of one pass.
	maxCopiedPayloads = 4 << 20
	// Live payloads less than maxReadGapBytes apart are read together, up to
	// maxReadBytes, which bounds how long a read delays a sync of the log.
	maxReadGapBytes = 64 << 10
	maxReadBytes    = 128 << 10
)

// extent is a live payload. offset is its position in the file that holds it.
type extent struct {
	address        Address
	offset, length uint32
}

// compact replaces victims with packs of their live payloads. The index does not
// change, so compaction neither looks up records nor races with writes.
func (m *marking) compact(ctx context.Context, victims []*candidate, policy compactionPolicy) error {
	for ; len(victims) > 0 && victims[0].liveBytes == 0; victims = victims[1:] {
		if err := m.deleteFiles(victims[:1]); err != nil {
			return err
		}
	}
	if len(victims) == 0 {
		return nil
	}
	extents, err := m.collectExtents(ctx, victims)
	pacer := policy.newPacer(victims)
	for len(victims) > 0 && err == nil {
		// Small groups return space early, and keep packs near maxPackBytes.
		const maxGroupFileBytes = 4 * maxPackBytes
		groupSize := 0
		for liveBytes := int64(0); groupSize < len(victims) && liveBytes < maxPackBytes &&
			sumFileBytes(victims[:groupSize]) < maxGroupFileBytes; groupSize++ {
			liveBytes += victims[groupSize].liveBytes
		}
		if err = m.writePack(ctx, victims[:groupSize], extents, pacer); err == nil {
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

func (m *marking) writePack(ctx context.Context, files []*candidate, extents map[wal.SegmentID]*[]extent, pacer *Pacer) error {
	store := m.engine.values
	writer, err := store.createPack()
	if err != nil {
		return err
	}
	copier := extentCopier{writer: writer, pacer: pacer}
	for _, segment := range listSegments(files) {
		copier.source = store.findSource(segment)
		if err := copier.copyExtents(ctx, *extents[segment]); err != nil {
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

// extentCopier copies payloads to a pack. It verifies nothing: the checksums are
// in the index, so damage is carried along until a read or scrub repairs it.
type extentCopier struct {
	writer    *packWriter
	pacer     *Pacer
	source    segmentSource
	locator   packLocator
	buffer    []byte
	lostCount int
}

func (c *extentCopier) copyExtents(ctx context.Context, extents []extent) error {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.address, b.address) })
	located := extents[:0]
	for _, next := range slices.Compact(extents) {
		offset, err := c.source.findOffset(&c.locator, next.address)
		if errors.Is(err, wire.ErrCorrupt) {
			c.lostCount++
			continue
		}
		if err != nil {
			return err
		}
		next.offset = uint32(offset)
		located = append(located, next)
	}
	for len(located) > 0 {
		count, sizeBefore := countNearbyExtents(located), c.writer.output.size
		if err := c.copyRange(located[:count]); err != nil {
			return err
		}
		if err := errors.Join(c.pacer.Wait(ctx, int(c.writer.output.size-sizeBefore)), ctx.Err()); err != nil {
			return err
		}
		located = located[count:]
	}
	return nil
}

// countNearbyExtents returns how many of the first extents one read should cover.
func countNearbyExtents(extents []extent) int {
	for count := 1; count < len(extents); count++ {
		previous, next := extents[count-1], extents[count]
		gapBytes := int64(next.offset) - int64(previous.offset) - int64(previous.length)
		if gapBytes < 0 || gapBytes > maxReadGapBytes || next.offset-extents[0].offset > maxReadBytes {
			return count
		}
	}
	return len(extents)
}

func (c *extentCopier) copyRange(extents []extent) error {
	start, last := extents[0].offset, extents[len(extents)-1]
	length := int(last.offset - start + last.length)
	c.buffer = slices.Grow(c.buffer[:0], length)[:length]
	err := c.source.readAt(int64(start), c.buffer)
	switch {
	case err == nil:
		for _, next := range extents {
			c.writer.add(next.address, c.buffer[next.offset-start:][:next.length])
		}
		return nil
	case !errors.Is(err, wire.ErrCorrupt):
		return err
	case len(extents) == 1:
		c.lostCount++
		return nil
	default:
		middle := len(extents) / 2
		return errors.Join(c.copyRange(extents[:middle]), c.copyRange(extents[middle:]))
	}
}
