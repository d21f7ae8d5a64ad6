package engine

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// partitionTotals sums the entries of users that no fence hides.
type partitionTotals struct {
	users                                  wire.Range
	recordCount, storedBytes, payloadBytes int64
	// tombstoneCount counts those that may be purged.
	tombstoneCount int64
	// nameSweepAt is the Unix time at which removeOldNames is due, or zero.
	nameSweepAt int64
}

// addEntry adds item if sign is 1, and subtracts it if sign is -1.
func (t *partitionTotals) addEntry(item *Item, sign int64) {
	switch {
	case item.hasDeletedName():
		if sign > 0 {
			t.addName(&item.Entry)
		}
	case item.Deleted && item.Kind <= KindUpload:
		t.tombstoneCount += sign
	case item.Kind <= KindRetained:
		t.recordCount += sign
		t.storedBytes += sign * item.GetStoredBytes()
		t.payloadBytes += sign * int64(item.Pointer.GetLength(true))
	}
}

// partitionMarking is the part of a pass that concerns one partition.
type partitionMarking struct {
	pass   *marking
	view   *View
	totals *partitionTotals
	// isUncounted means that totals began this pass at zero.
	isUncounted bool
	purge       purger
}

// finishMarking purges entries, marks chunk files, and adds the partition to the report.
func (p *partitionMarking) finishMarking(ctx context.Context) error {
	err := errors.Join(p.removeOldNames(ctx), p.purgeOldTombstones(ctx))
	p.purge.flush()
	if p.purge.err != nil || p.purge.hasSkippedItems {
		delete(p.pass.totals, p.view.partition) // The next pass finds the remaining entries of fenced users.
		p.pass.engine.reclaimer.requestPass()
	}
	if err = errors.Join(err, p.purge.err); err != nil {
		return err
	}
	chunkBytes, err := p.markChunkFiles(ctx)
	report := &p.pass.report
	report.RecordCount += p.totals.recordCount
	report.LiveBytes += p.totals.payloadBytes + chunkBytes
	report.Partitions[p.view.partition.id] = PartitionSize{
		Generation: p.view.state.Generation, SizeBytes: p.totals.storedBytes + chunkBytes, RecordCount: p.totals.recordCount,
	}
	return err
}

// markChunkFiles returns the size of the live chunk files. It reads the whole partition, but only
// until they have moved to volumes.
func (p *partitionMarking) markChunkFiles(ctx context.Context) (liveBytes int64, _ error) {
	chunks := p.view.partition.Chunks
	if names, err := chunks.ListChunks(); err != nil || len(names) == 0 {
		return 0, err
	}
	referenced := make(map[uint64]struct{})
	for _, view := range append([]*View{p.view}, p.pass.exportViews...) {
		if view.partition != p.view.partition {
			continue
		}
		err := view.VisitRecords(func(item *Item) error {
			for index := range item.Blobs {
				if blob := &item.Blobs[index]; blob.IsInChunkFiles() {
					referenced[blob.Handle] = struct{}{}
				}
			}
			return p.pass.scannedCount.countEntry(ctx)
		})
		if err != nil {
			return 0, err
		}
	}
	return chunks.MarkGarbage(p.pass.now, p.view.GetIndex(), p.view.state.Uploads, referenced)
}
