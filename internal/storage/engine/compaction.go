package engine

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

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
	err := m.listRemainingPayloads(ctx, victims)
	copier := &extentCopier{store: m.engine.values, unreadable: m.engine.values.unreadable}
	for len(victims) > 0 && err == nil {
		groupSize := countFilesOfNextPack(victims)
		if err = m.writePack(ctx, victims[:groupSize], copier); err == nil {
			err = m.deleteFiles(victims[:groupSize])
		} else {
			err = m.postponeUnreadable(copier, err)
		}
		victims = victims[groupSize:]
	}
	return err
}

// countFilesOfNextPack keeps a pack near maxPackBytes. Small groups also return space early.
func countFilesOfNextPack(victims []*candidate) int {
	const maxGroupFileBytes = 4 * maxPackBytes
	var liveBytes, fileBytes int64
	for count, file := range victims {
		if count > 0 && (liveBytes+file.liveBytes/2 > maxPackBytes || fileBytes >= maxGroupFileBytes) {
			return count
		}
		liveBytes, fileBytes = liveBytes+file.liveBytes, fileBytes+file.sizeBytes
	}
	return len(victims)
}

// listRemainingPayloads scans the index again if the first scan did not expect all of victims.
func (m *marking) listRemainingPayloads(ctx context.Context, victims []*candidate) error {
	remaining := make(map[wal.SegmentID]*segmentUsage)
	isVictim := make(map[*candidate]bool, len(victims))
	for _, file := range victims {
		isVictim[file] = true
		for _, segment := range file.segments {
			if usage := m.segments[segment]; usage != nil && !usage.listsPayloads {
				usage.payloads, remaining[segment] = make([]livePayload, 0, usage.payloadCount), usage
			}
		}
	}
	for _, file := range m.listedFiles {
		if !isVictim[file] {
			m.stopListing(file)
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	m.payloadCount = 0
	for _, view := range slices.Concat(m.views[m.currentViewCount:], m.views[:m.currentViewCount]) {
		err := view.VisitRecords(func(item *Item) error {
			m.payloadCount++
			if usage := remaining[item.Pointer.Address.getSegment()]; usage != nil {
				usage.addPayload(item.Pointer, m.payloadCount)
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
	var liveBytes int64
	for _, file := range files {
		liveBytes += file.liveBytes
	}
	copier.resetStaged(int(liveBytes))
	for _, file := range files {
		if err := copier.stageFile(ctx, file, m.segments); err != nil {
			return err
		}
	}
	store := m.engine.values
	writer, err := store.createPack(iosched.Reclaim)
	if err != nil {
		return err
	}
	copier.writeStaged(writer)
	if copier.lostCount > 0 {
		m.engine.config.Logger.Error("unreadable values need repair from peers", "value_count", copier.lostCount)
		m.report.HasLostValues = true
	}
	m.report.CopiedBytes += writer.output.size
	installed, err := store.installPack(writer, false)
	if err == nil {
		m.addedFileBytes += installed.sizeBytes
		installed.lastUtilization = 1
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
