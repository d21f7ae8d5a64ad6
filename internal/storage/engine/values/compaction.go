package values

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// Compaction is one pass that replaces sparse and unsorted files with packs of their live payloads.
// The index does not change, so it neither looks up records nor races with writes.
type Compaction struct {
	// FreedBytes counts the deleted segments and packs, CopiedBytes the live payloads
	// that were copied out of them, and AddedFileBytes the new packs.
	FreedBytes, CopiedBytes, AddedFileBytes int64
	// HasLostValues means that some payloads were unreadable.
	HasLostValues bool
	// HasSkippedFile means that a read error has left a file for a later pass.
	HasSkippedFile bool

	store      *Store
	references *ReferenceTable
	now        time.Time
	pacer      *iosched.Pacer
	// kept holds the payloads that Keep has added to each file.
	kept map[FileID][]Reference
}

// NewCompaction starts a pass at now. The payloads in references are live. pacer may be nil.
func NewCompaction(references *ReferenceTable, now time.Time, pacer *iosched.Pacer) *Compaction {
	return &Compaction{store: references.store, references: references, now: now, pacer: pacer, kept: make(map[FileID][]Reference)}
}

// Keep makes a payload live for this pass only, because an older view of the index refers to it.
func (c *Compaction) Keep(payload Reference) {
	if payload.Length > 0 {
		file := c.store.FindFile(payload.Address)
		c.kept[file] = append(c.kept[file], payload)
	}
}

// Run compacts those of candidates that policy selects. hasBacklog means that it has left some for another
// pass. After ErrInvalidReferences, the caller must collect the references again.
func (c *Compaction) Run(ctx context.Context, candidates []*Candidate, policy Policy) (hasBacklog bool, _ error) {
	c.MeasureFiles(candidates)
	victims, hasBacklog := policy.selectVictims(c.store.unreadable.omitPostponed(candidates, c.now))
	return hasBacklog, c.compact(ctx, victims, policy)
}

func (c *Compaction) compact(ctx context.Context, victims []*Candidate, policy Policy) error {
	if err := c.store.log.SetRecycleLimit(policy.getRecycleLimit()); err != nil {
		return err
	}
	copier := &extentCopier{store: c.store, pacer: c.pacer, unreadable: c.store.unreadable}
	for len(victims) > 0 {
		groupSize := countFilesOfNextPack(victims)
		err := c.replaceFiles(ctx, victims[:groupSize], copier)
		if err = c.postponeUnreadable(copier, err); err != nil {
			return err
		}
		victims = victims[groupSize:]
	}
	return nil
}

// countFilesOfNextPack keeps a pack near maxPackBytes. Small groups also return space early.
func countFilesOfNextPack(victims []*Candidate) int {
	const maxGroupFileBytes = 4 * maxPackBytes
	var liveBytes, fileBytes int64
	for count, file := range victims {
		if count > 0 && (liveBytes == 0 || liveBytes+file.LiveBytes/2 > maxPackBytes || fileBytes >= maxGroupFileBytes) {
			return count
		}
		liveBytes, fileBytes = liveBytes+file.LiveBytes, fileBytes+file.sizeBytes
	}
	return len(victims)
}

// replaceFiles copies the live payloads of files to one pack, if there are any, and deletes files.
func (c *Compaction) replaceFiles(ctx context.Context, files []*Candidate, copier *extentCopier) error {
	var liveBytes int64
	for _, file := range files {
		liveBytes += file.LiveBytes
	}
	copier.resetStaged(int(liveBytes))
	var moved [][]Reference
	for _, file := range files {
		live, err := c.references.listLive(file.FileID, c.pacer)
		if err != nil {
			return err
		}
		if err := copier.stageFile(ctx, slices.Concat(live, c.kept[file.FileID])); err != nil {
			return err
		}
		moved = append(moved, live)
	}
	if copier.lostCount > 0 {
		c.store.logger.Error("unreadable values need repair from peers", "value_count", copier.lostCount)
		c.HasLostValues = true
	}
	if len(copier.stagedExtents) > 0 {
		if err := c.writePack(copier); err != nil {
			return err
		}
	}
	// Reads go to the new pack even if a deletion fails, so the references follow in any case.
	err := c.deleteFiles(files)
	for _, file := range files {
		c.references.removeLog(file.FileID)
	}
	for _, live := range moved {
		for _, next := range live {
			c.references.AddReference(next)
			c.pacer.CountItem()
		}
	}
	return err
}

func (c *Compaction) writePack(copier *extentCopier) error {
	writer, err := c.store.createPack(fileio.FixClass(iosched.Reclaim), c.pacer)
	if err != nil {
		return err
	}
	copier.writeStaged(writer)
	c.CopiedBytes += writer.output.Size
	installed, err := c.store.installPack(writer, false)
	if err == nil {
		c.AddedFileBytes += installed.sizeBytes
	}
	return err
}

func (c *Compaction) deleteFiles(files []*Candidate) (err error) {
	for _, file := range files {
		if file.pack == nil {
			err = c.store.log.Free(file.Segment)
		} else {
			err = c.store.removePack(file.pack)
		}
		if err != nil {
			return err
		}
		for _, segment := range file.segments {
			delete(c.store.unreadable, segment)
		}
		c.FreedBytes += file.sizeBytes
	}
	return nil
}

// MeasureFiles sets the live part of each of files.
func (c *Compaction) MeasureFiles(files []*Candidate) {
	for _, file := range files {
		if log := c.references.logs[file.FileID]; log != nil {
			file.LiveBytes, file.payloadCount = log.liveBytes, log.liveCount
		}
		for _, kept := range c.kept[file.FileID] {
			file.LiveBytes, file.payloadCount = file.LiveBytes+int64(kept.Length), file.payloadCount+1
		}
	}
}

// postponeUnreadable returns nil if err is a read error of the copier's source, which it records.
func (c *Compaction) postponeUnreadable(copier *extentCopier, err error) error {
	if !errors.Is(err, wire.ErrCorrupt) || !errors.Is(err, syscall.EIO) {
		return err
	}
	c.store.logger.Error("compaction skips a file that cannot be read", "error", err)
	copier.unreadable[copier.source.segment] = c.now
	if pack := copier.source.pack; pack != nil {
		for _, segment := range pack.segments {
			copier.unreadable[segment] = c.now
		}
	}
	c.HasLostValues = true
	c.HasSkippedFile = true
	return nil
}
