package storage

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storageclient"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// Neighbouring records are scattered over the log, so a page is read by up to
	// maxParallelReads goroutines, each with at least minRecordsPerReader.
	maxParallelReads    = 16
	minRecordsPerReader = 8
)

// readRecord returns the record of item, from a peer if the local copy is
// damaged. The record aliases scratch.
func (r *replica) readRecord(item *engine.Item, includeValue bool, scratch *[]byte) (storageclient.Record, error) {
	record, err := r.server.engine.ReadRecord(item, includeValue, scratch)
	if !errors.Is(err, wire.ErrCorrupt) {
		return record, err
	}
	record, fetchErr := r.fetchRecord(item)
	if errors.Is(fetchErr, wire.ErrNotFound) {
		return storageclient.Record{}, fmt.Errorf("%w; %s", err, fetchErr.Error())
	}
	if fetchErr != nil {
		return storageclient.Record{}, fetchErr
	}
	r.queueRepair(engine.Replacement{User: item.User, Record: record})
	if !includeValue {
		record.Value, record.Blobs = nil, nil
	}
	return record, nil
}

// readRecords is readRecord for a page of items.
func (r *replica) readRecords(items []engine.Item, includeValues bool) ([]storageclient.Record, error) {
	records := make([]storageclient.Record, len(items))
	shareSize := max(minRecordsPerReader, (len(items)+maxParallelReads-1)/maxParallelReads)
	if len(items) <= shareSize {
		return records, r.readShare(items, records, includeValues)
	}
	var readers errgroup.Group
	remaining := records
	for share := range slices.Chunk(items, shareSize) {
		results := remaining[:len(share)]
		remaining = remaining[len(share):]
		readers.Go(func() error { return r.readShare(share, results, includeValues) })
	}
	return records, readers.Wait()
}

func (r *replica) readShare(items []engine.Item, records []storageclient.Record, includeValues bool) (err error) {
	for index := 0; index < len(items) && err == nil; index++ {
		var payload []byte
		records[index], err = r.readRecord(&items[index], includeValues, &payload)
	}
	return err
}

// visitPages passes visit the items of View.VisitRecords in pages, which it must
// not retain.
func visitPages(view *engine.View, sinceIndex uint64, visit func([]engine.Item) error) error {
	const maxPageItems = 1024
	var page []engine.Item
	pageBytes := 0
	err := view.VisitRecords(sinceIndex, func(item *engine.Item) error {
		page = append(page, item.Clone())
		if pageBytes += item.GetSizeBytes(true); len(page) < maxPageItems && pageBytes < maxReplyBytes {
			return nil
		}
		full := page
		page, pageBytes = page[:0], 0
		return visit(full)
	})
	if err != nil {
		return err
	}
	return visit(page)
}
