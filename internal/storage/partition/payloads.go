package partition

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

const (
	// Neighbouring records are scattered over the disk, so several goroutines read
	// a page. Exports use fewer, because the kernel serves reads before log writes.
	maxScanReaders      = 16
	maxExportReaders    = 2
	minRecordsPerReader = 8
	// minPrefetchedRecords is the page size that suggests more pages will follow.
	minPrefetchedRecords = 1000
	// While the log's syncs take longer than congestedSyncDuration, all exports of
	// a node share one read in flight.
	congestedSyncDuration = 2 * time.Millisecond
)

// readRecord returns the record of item, from a peer if the local copy is
// damaged. The record aliases scratch.
func (r *replica) readRecord(item *engine.Item, includeValue bool, scratch *[]byte) (storageapi.Record, error) {
	record, err := r.server.engine.ReadRecord(item, includeValue, scratch)
	if !errors.Is(err, wire.ErrCorrupt) {
		return record, err
	}
	record, fetchErr := r.fetchRecord(item)
	if errors.Is(fetchErr, wire.ErrNotFound) {
		return storageapi.Record{}, fmt.Errorf("%w; %s", err, fetchErr.Error())
	}
	if fetchErr != nil {
		return storageapi.Record{}, fetchErr
	}
	r.queueRepair(engine.Replacement{Kind: item.Kind, User: item.User, Record: record})
	if !includeValue {
		record.Value, record.Blobs = nil, nil
	}
	return record, nil
}

// pageRead describes a call of readRecords.
type pageRead struct {
	includeValues, isExport bool
}

// readRecords is readRecord for a page of items.
func (r *replica) readRecords(items []engine.Item, read pageRead) ([]storageapi.Record, error) {
	maxReaders := maxScanReaders
	if read.isExport {
		maxReaders = maxExportReaders
	} else if !read.includeValues && len(items) > 0 && items[0].HasMeta() {
		maxReaders = 1
	}
	var prefetcher *engine.Prefetcher
	if len(items) >= minPrefetchedRecords {
		prefetcher = r.server.engine.NewPrefetcher()
	}
	records := make([]storageapi.Record, len(items))
	readItem := func(index int) (err error) {
		if read.isExport && r.server.host.GetMeanSyncDuration() > congestedSyncDuration {
			r.server.exportReadMutex.Lock()
			defer r.server.exportReadMutex.Unlock()
		}
		var payload []byte
		prefetcher.Prefetch(items[index].Pointer)
		records[index], err = r.readRecord(&items[index], read.includeValues, &payload)
		return err
	}
	shareSize := max(minRecordsPerReader, (len(items)+maxReaders-1)/maxReaders)
	readShare := func(first int) (err error) {
		for index := first; index < min(first+shareSize, len(items)) && err == nil; index++ {
			err = readItem(index)
		}
		return err
	}
	var readers errgroup.Group
	for first := shareSize; first < len(items); first += shareSize {
		readers.Go(func() error { return readShare(first) })
	}
	return records, cmp.Or(readShare(0), readers.Wait())
}

// readPastDamage is readRecords that carries on past the items of which no replica has
// an intact copy. Their records lack Meta and Value.
func (r *replica) readPastDamage(items []engine.Item, read pageRead) (records []storageapi.Record, isDamaged []bool, err error) {
	records, err = r.readRecords(items, read)
	isDamaged = make([]bool, len(items))
	if !errors.Is(err, wire.ErrCorrupt) {
		return records, isDamaged, err
	}
	r.server.RequestScrub()
	for index, item := range items {
		records[index], err = r.readRecord(&item, read.includeValues, new([]byte))
		if isDamaged[index] = errors.Is(err, wire.ErrCorrupt); isDamaged[index] {
			records[index] = storageapi.Record{Key: item.Key, Revision: item.Revision, Expiry: item.Expiry, Blobs: item.Blobs}
		} else if err != nil {
			return nil, nil, err
		}
	}
	return records, isDamaged, nil
}
