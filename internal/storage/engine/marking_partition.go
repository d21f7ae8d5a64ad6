package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// partitionMarking is the part of a pass that concerns the current view of one partition.
type partitionMarking struct {
	*marking
	view              *View
	size              PartitionSize
	purge             purger
	uploads           uploadClassifier
	referencedHandles map[uint64]struct{}
	// replacingRevisions are those of the owners of dead uploads. Such a tombstone is
	// the evidence that the upload is dead, so it is not purged.
	replacingRevisions map[uint64]struct{}

	liveCount, tombstoneCount int
	tombstoneIndexSum         float64
}

func (m *marking) markPartition(ctx context.Context, view *View, retainedHandles []uint64) error {
	p := &partitionMarking{
		marking: m, view: view, size: PartitionSize{Generation: view.state.Generation}, purge: purger{partition: view.partition},
		uploads: newUploadClassifier(view), referencedHandles: map[uint64]struct{}{},
		replacingRevisions: map[uint64]struct{}{},
	}
	for _, handle := range retainedHandles {
		p.referencedHandles[handle] = struct{}{}
	}
	var err error
	for kind := KindRecord; kind <= KindHold && err == nil; kind++ {
		err = view.visitEntries(kind, wire.StorageID{}, 0, func(item *Item, isFenced bool) error {
			return cmp.Or(p.markEntry(item, isFenced), m.checkContext(ctx))
		})
	}
	if err == nil {
		err = p.purgeOldTombstones(ctx)
	}
	if p.purge.flush(); err != nil || p.purge.err != nil {
		return errors.Join(err, p.purge.err)
	}
	chunkBytes, err := view.partition.Chunks.markGarbage(m.now, view, p.referencedHandles)
	m.report.LiveBytes += chunkBytes
	p.size.SizeBytes += chunkBytes
	m.report.Partitions[view.partition.id] = p.size
	return err
}

func (p *partitionMarking) markEntry(item *Item, isFenced bool) error {
	switch {
	case isFenced && item.Kind != KindUpload:
		p.purge.add(item)
	case item.Deleted:
		p.tombstoneCount++
		p.tombstoneIndexSum += float64(storageapi.GetEntryIndex(item.Revision))
	case item.Kind == KindUpload:
		return p.markUpload(item, isFenced)
	case item.Kind != KindHold:
		p.markRecord(item)
	}
	return nil
}

func (p *partitionMarking) markRecord(item *Item) {
	p.liveCount++
	p.markPayload(item.Pointer)
	p.report.RecordCount++
	p.size.RecordCount++
	p.size.SizeBytes += item.GetStoredBytes()
	p.report.LiveBytes += int64(item.Pointer.GetLength(true))
	for index := range item.Blobs {
		if blob := &item.Blobs[index]; blob.IsInChunkFiles() {
			p.referencedHandles[blob.Handle] = struct{}{}
		}
	}
	p.uploads.addReferences(item)
}

// markUpload runs after every record has been marked.
func (p *partitionMarking) markUpload(item *Item, isFenced bool) error {
	found, err := p.uploads.classifyUpload(item, isFenced)
	if found.ownerRevision != 0 {
		p.replacingRevisions[found.ownerRevision] = struct{}{}
	}
	return err
}
