package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// compact replaces victims with packs of their live payloads. The index does not
// change, so compaction neither looks up records nor races with writes.
func (m *marking) compact(ctx context.Context, victims []*candidate, policy compactionPolicy) error {
	if err := m.engine.config.Log.SetRecycleLimit(policy.getRecycleLimit()); err != nil {
		return err
	}
	copier := &extentCopier{store: m.engine.values, unreadable: m.engine.values.unreadable}
	for len(victims) > 0 {
		groupSize := countFilesOfNextPack(victims)
		err := m.replaceFiles(ctx, victims[:groupSize], copier)
		if errors.Is(err, errInvalidReferences) {
			m.reset()
		}
		if err = m.postponeUnreadable(copier, err); err != nil {
			return err
		}
		victims = victims[groupSize:]
	}
	return nil
}

// countFilesOfNextPack keeps a pack near maxPackBytes. Small groups also return space early.
func countFilesOfNextPack(victims []*candidate) int {
	const maxGroupFileBytes = 4 * maxPackBytes
	var liveBytes, fileBytes int64
	for count, file := range victims {
		if count > 0 && (liveBytes == 0 || liveBytes+file.liveBytes/2 > maxPackBytes || fileBytes >= maxGroupFileBytes) {
			return count
		}
		liveBytes, fileBytes = liveBytes+file.liveBytes, fileBytes+file.sizeBytes
	}
	return len(victims)
}

// replaceFiles copies the live payloads of files to one pack, if there are any, and deletes files.
func (m *marking) replaceFiles(ctx context.Context, files []*candidate, copier *extentCopier) error {
	var liveBytes int64
	for _, file := range files {
		liveBytes += file.liveBytes
	}
	copier.resetStaged(int(liveBytes))
	var moved [][]reference
	for _, file := range files {
		live, err := m.references.listLive(file.fileID)
		if err != nil {
			return err
		}
		if err := copier.stageFile(ctx, slices.Concat(live, m.exported[file.fileID])); err != nil {
			return err
		}
		moved = append(moved, live)
	}
	if copier.lostCount > 0 {
		m.engine.config.Logger.Error("unreadable values need repair from peers", "value_count", copier.lostCount)
		m.report.HasLostValues = true
	}
	if len(copier.stagedExtents) > 0 {
		if err := m.writePack(copier); err != nil {
			return err
		}
	}
	// Reads go to the new pack even if a deletion fails, so the references follow in any case.
	err := m.deleteFiles(files)
	for _, file := range files {
		m.references.removeLog(file.fileID)
	}
	for _, live := range moved {
		for _, next := range live {
			m.references.addReference(next)
		}
	}
	return err
}

func (m *marking) writePack(copier *extentCopier) error {
	store := m.engine.values
	writer, err := store.createPack(iosched.Reclaim)
	if err != nil {
		return err
	}
	copier.writeStaged(writer)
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
