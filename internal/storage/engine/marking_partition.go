package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxReportedItems bounds each list of a PartitionReport.
const maxReportedItems = 16384

// PartitionReport is the work that a pass has found for a partition's leader. A list
// that would exceed its bound is a random sample, so no entry starves the others.
type PartitionReport struct {
	// Index is the applied index as of which the report holds.
	Index uint64
	// Generation is that of the range in which SizeBytes and RecordCount were measured.
	Generation             uint32
	SizeBytes, RecordCount int64
	// Expired holds the records whose ExpiresAt has passed, and the retained records
	// of users that are not held.
	Expired []Item
	// OpenUploads may yet be committed. No record can refer to DeadUploads again.
	OpenUploads, DeadUploads []UserUpload

	expiredCount, openCount, deadCount int
}

// UserUpload is an Upload with its key.
type UserUpload struct {
	User wire.StorageID
	ID   blobapi.UploadID
	Upload
}

// addToSample adds the next of *seenCount elements by reservoir sampling.
func addToSample[Element any](sample *[]Element, seenCount *int, element Element) {
	if *seenCount++; len(*sample) < maxReportedItems {
		*sample = append(*sample, element)
	} else if index := rand.IntN(*seenCount); index < maxReportedItems {
		(*sample)[index] = element
	}
}

// partitionMarking is the part of a pass that concerns the current view of one partition.
type partitionMarking struct {
	*marking
	view   *View
	work   PartitionReport
	purge  purger
	isHeld map[wire.StorageID]bool
	// referencedUploads holds the start of the ID of each upload that a record refers
	// to. A collision only delays a deletion.
	referencedUploads map[uint64]struct{}
	referencedHandles map[uint64]struct{}
	// replacingRevisions are those of the owners of dead uploads. Such a tombstone is
	// the evidence that the upload is dead, so it is not purged.
	replacingRevisions map[uint64]struct{}

	liveCount, tombstoneCount int
	tombstoneIndexSum         float64
}

func getUploadPrefix(id []byte) uint64 { return binary.BigEndian.Uint64(id) }

func (m *marking) markPartition(ctx context.Context, view *View, retainedHandles []uint64) error {
	p := &partitionMarking{
		marking: m, view: view, work: PartitionReport{Index: view.GetIndex(), Generation: view.state.Generation}, purge: purger{partition: view.partition},
		isHeld: map[wire.StorageID]bool{}, referencedUploads: map[uint64]struct{}{}, referencedHandles: map[uint64]struct{}{},
		replacingRevisions: map[uint64]struct{}{},
	}
	for _, handle := range retainedHandles {
		p.referencedHandles[handle] = struct{}{}
	}
	err := view.visitHeldUsers(func(user wire.StorageID) { p.isHeld[user] = true })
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
	m.report.Partitions[view.partition.id] = new(p.work)
	// A replica that becomes the leader needs a pass of its own to find these.
	m.hasPendingUploads = m.hasPendingUploads || p.work.openCount+p.work.deadCount > 0
	chunkBytes, err := view.partition.Chunks.markGarbage(m.now, view, p.referencedHandles)
	m.report.LiveBytes += chunkBytes
	m.report.Partitions[view.partition.id].SizeBytes += chunkBytes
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
	p.work.RecordCount++
	p.work.SizeBytes += item.GetStoredBytes()
	p.report.LiveBytes += int64(item.Pointer.GetLength(true))
	for index := range item.Blobs {
		if blob := &item.Blobs[index]; blob.IsInChunkFiles() {
			p.referencedHandles[blob.Handle] = struct{}{}
		} else {
			p.referencedUploads[getUploadPrefix(blob.Upload[:])] = struct{}{}
		}
	}
	isExpired := item.Kind == KindRetained && !p.isHeld[item.User]
	if dueTime := item.Expiry.GetDueTime(); item.Kind == KindRecord && dueTime != 0 {
		p.nextExpiry, isExpired = min(p.nextExpiry, dueTime), dueTime < p.now.Unix()
	} else if isExpired {
		p.nextExpiry = 0
	}
	if isExpired {
		addToSample(&p.work.Expired, &p.work.expiredCount, item.Clone())
	}
}

// markUpload runs after every record has been marked. That no record refers to an
// upload does not make it dead: it needs a fence, an abort or a replaced owner too.
func (p *partitionMarking) markUpload(item *Item, isFenced bool) error {
	if _, isReferenced := p.referencedUploads[getUploadPrefix(item.Key)]; isReferenced {
		return nil
	}
	upload, err := decodeUpload(&item.Entry)
	if err != nil {
		return err
	}
	found := UserUpload{User: item.User, ID: blobapi.UploadID(item.Key), Upload: upload}
	switch {
	case isFenced:
	case upload.Phase == UploadOpen:
		addToSample(&p.work.OpenUploads, &p.work.openCount, found)
		return nil
	case upload.IsStray && len(upload.Volumes) == 0:
		return nil
	case upload.Phase == UploadOwned:
		owner, err := readValue(p.view.snapshot, appendRecordKey(nil, item.User, upload.Owner))
		if err != nil {
			return err
		}
		if owner == nil {
			p.engine.config.Logger.Error("the index lacks the record that owns an upload, so its chunks are kept",
				"partition", p.view.partition.id, "upload", found.ID.String())
			return nil
		}
		p.replacingRevisions[decodeRevision(owner)] = struct{}{}
	}
	addToSample(&p.work.DeadUploads, &p.work.deadCount, found)
	return nil
}
