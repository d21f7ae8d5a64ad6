package partition

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// maxBulkPageRecords bounds the records that a snapshot or a backup reads together.
const maxBulkPageRecords = 4096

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

// readForClient is readRecord for a page of items. A record that it could not read from
// the local disk has a zero Revision.
func (r *replica) readForClient(items []engine.Item, includeValues bool) []storageapi.Record {
	for index := 1; index < len(items); index++ {
		if includeValues || !items[index].HasMeta() {
			r.server.engine.StartRead(items[index].Pointer)
		}
	}
	records := make([]storageapi.Record, len(items))
	for index := range items {
		var payload []byte
		records[index], _ = r.server.engine.ReadRecord(&items[index], includeValues, &payload) // completeRecords repeats it.
	}
	return records
}

// readInBulk reads a page of consecutive items with their values, as background I/O of class.
func (r *replica) readInBulk(ctx context.Context, class iosched.Class, items []engine.Item) (_ []storageapi.Record, damage []error, _ error) {
	records, err := r.server.engine.ReadRecords(ctx, class, items)
	if err != nil {
		return nil, nil, err
	}
	damage, err = r.completeRecords(items, records, true)
	if errors.Join(damage...) != nil {
		r.server.RequestScrub()
	}
	return records, damage, err
}

// completeRecords reads those of items whose record has a zero Revision, from a peer if necessary.
// If no replica has an intact copy, the record lacks Meta and Value, and damage holds the error.
func (r *replica) completeRecords(items []engine.Item, records []storageapi.Record, includeValues bool) (damage []error, err error) {
	damage = make([]error, len(items))
	for index := range items {
		if records[index].Revision != 0 {
			continue
		}
		item := &items[index]
		records[index], err = r.readRecord(item, includeValues, new([]byte))
		if errors.Is(err, wire.ErrCorrupt) {
			records[index] = storageapi.Record{Key: item.Key, Revision: item.Revision, Expiry: item.Expiry, Attributes: item.Attributes, Blobs: item.Blobs}
			damage[index] = err
		} else if err != nil {
			return nil, err
		}
	}
	return damage, nil
}
