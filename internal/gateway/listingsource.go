package gateway

import (
	"context"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	// decryptionTaskRecords is how many records of a page one goroutine decrypts.
	decryptionTaskRecords = 1000
	maxDecryptionWorkers  = 4
)

// listingSource scans and decrypts one view of a user for the listing cache.
type listingSource struct {
	request *userRequest
	view    listing.View
}

// scanBatches is a listing.Source.
func (s *listingSource) scanBatches(since storageapi.Position) iter.Seq2[listing.Batch, error] {
	return func(yield func(listing.Batch, error) bool) {
		scan := storageapi.Scan{User: s.request.session.StorageID(), Since: since}
		first, err := s.scanFirstBatch(&scan)
		if !yield(first, err) || err != nil || !first.More {
			return
		}
		ctx, cancel := context.WithCancel(s.request.ctx)
		defer cancel()
		batches := make(chan listing.Batch)
		go func() {
			err = scanKeyRanges(ctx, s.request.storage, scan, func(records []storageapi.Record) error {
				batch, err := s.openBatch(records)
				if err == nil {
					batches <- batch
				}
				return err
			})
			close(batches)
		}()
		// The loop outlasts the scanners, which use the request.
		isConsumed := true
		for batch := range batches {
			if isConsumed = isConsumed && yield(batch, nil); !isConsumed {
				cancel()
			}
		}
		if isConsumed && err != nil {
			yield(listing.Batch{}, err)
		}
	}
}

// scanFirstBatch returns the first page of scan, and advances scan.After.
func (s *listingSource) scanFirstBatch(scan *storageapi.Scan) (listing.Batch, error) {
	page, err := s.request.storage.Scan(s.request.ctx, *scan)
	if err != nil {
		return listing.Batch{}, err
	}
	if page.More {
		scan.After = page.Records[len(page.Records)-1].Key
	}
	batch, err := s.openBatch(page.Records)
	batch.More, batch.Position = page.More, page.Position
	return batch, err
}

func (s *listingSource) openBatch(records []storageapi.Record) (batch listing.Batch, err error) {
	entries, err := s.openEntries(records)
	for index, entry := range entries {
		if entry == nil {
			batch.RemovedKeys = append(batch.RemovedKeys, string(records[index].Key))
		} else {
			batch.Entries = append(batch.Entries, entry)
		}
	}
	return batch, err
}

// openEntries returns the result of openEntry for each of records.
func (s *listingSource) openEntries(records []storageapi.Record) ([]*listing.Entry, error) {
	entries := make([]*listing.Entry, len(records))
	var workers errgroup.Group
	workers.SetLimit(min(maxDecryptionWorkers, (runtime.GOMAXPROCS(0)+1)/2))
	for start := 0; start < len(records); start += decryptionTaskRecords {
		workers.Go(func() (err error) {
			end := min(len(records), start+decryptionTaskRecords)
			var texts textBlock
			for index := start; index < end && err == nil; index++ {
				texts.remainingEntryCount = end - index
				entries[index], err = s.request.openEntry(s.view, &records[index], &texts)
			}
			return err
		})
	}
	return entries, workers.Wait()
}

// openEntry returns the entry of stored in view, or nil if it has none.
func (r *userRequest) openEntry(view listing.View, stored *storageapi.Record, texts *textBlock) (*listing.Entry, error) {
	key, err := envelope.ParseRecordKey(stored.Key)
	if err != nil || stored.Deleted || !isKindInView(key.Kind, view) {
		return nil, err
	}
	defer clear(stored.Meta)
	summary, err := r.openSummary(stored)
	if err != nil || summary.DeleteMarker && view == listing.ViewObjects {
		return nil, err
	}
	entry := &listing.Entry{Summary: summary, Order: key.ID, RecordKey: wipe.AliasString(stored.Key), ExpiresAt: stored.ExpiresAt}
	texts.moveStrings(&entry.Name, &entry.ETag, &entry.Checksum, &entry.RecordKey)
	if view == listing.ViewVersions {
		entry.Order = getVersionOrder(&summary)
	} else if summary.Expiration != nil && summary.Expiration.KeepsVersion {
		entry.ExpiresAt = summary.Expiration.At
	}
	return entry, nil
}

func isKindInView(kind envelope.Kind, view listing.View) bool {
	switch kind {
	case envelope.KindCurrent:
		return view != listing.ViewUploads
	case envelope.KindNoncurrent:
		return view == listing.ViewVersions
	}
	return kind == envelope.KindUpload && view == listing.ViewUploads
}
