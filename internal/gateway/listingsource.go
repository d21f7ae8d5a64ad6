package gateway

import (
	"context"
	"iter"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/envelope"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/storageclient"
)

const (
	// decryptionTaskRecords is how many records of a page one goroutine decrypts.
	decryptionTaskRecords = 1000
	maxDecryptionWorkers  = 4
	// maxRangeScanners bounds the pages that one scan fetches or decrypts at once.
	maxRangeScanners = 4
)

// listingSource scans and decrypts one view of a user for the listing cache.
type listingSource struct {
	request *userRequest
	view    listing.View
}

// scanBatches is a listing.Source.
func (s *listingSource) scanBatches(since storageclient.Position) iter.Seq2[listing.Batch, error] {
	return func(yield func(listing.Batch, error) bool) {
		scan := storageclient.Scan{User: s.request.session.StorageID(), Since: since}
		first, err := s.scanBatch(s.request.ctx, &scan)
		if !yield(first, err) || err != nil || !first.More {
			return
		}
		ctx, cancel := context.WithCancel(s.request.ctx)
		defer cancel()
		batches := make(chan listing.Batch)
		go func() {
			err = s.scanRanges(ctx, scan, batches)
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

// scanRanges sends the pages that follow scan.After to batches. Record keys start
// with a hash, so their first byte divides them into ranges of similar size.
func (s *listingSource) scanRanges(ctx context.Context, scan storageclient.Scan, batches chan<- listing.Batch) error {
	scanners, ctx := errgroup.WithContext(ctx)
	scanners.SetLimit(maxRangeScanners)
	for firstByte := int(scan.After[0]); firstByte <= math.MaxUint8; firstByte++ {
		keyRange := scan
		keyRange.Prefix = []byte{byte(firstByte)}
		scanners.Go(func() error {
			for {
				batch, err := s.scanBatch(ctx, &keyRange)
				if err != nil {
					return err
				}
				if batches <- batch; !batch.More {
					return nil
				}
			}
		})
	}
	return scanners.Wait()
}

// scanBatch returns the next page of scan, and advances scan.After.
func (s *listingSource) scanBatch(ctx context.Context, scan *storageclient.Scan) (listing.Batch, error) {
	page, err := s.request.storage.Scan(ctx, *scan)
	if err != nil {
		return listing.Batch{}, err
	}
	if page.More {
		scan.After = page.Records[len(page.Records)-1].Key
	}
	batch := listing.Batch{More: page.More, Position: page.Position}
	entries, err := s.openEntries(page.Records)
	for index, entry := range entries {
		if entry == nil {
			batch.RemovedKeys = append(batch.RemovedKeys, string(page.Records[index].Key))
		} else {
			batch.Entries = append(batch.Entries, entry)
		}
	}
	return batch, err
}

// openEntries returns the result of openEntry for each of records.
func (s *listingSource) openEntries(records []storageclient.Record) ([]*listing.Entry, error) {
	entries := make([]*listing.Entry, len(records))
	var workers errgroup.Group
	workers.SetLimit(min(maxDecryptionWorkers, (runtime.GOMAXPROCS(0)+1)/2))
	for start := 0; start < len(records); start += decryptionTaskRecords {
		workers.Go(func() (err error) {
			for index := start; index < min(len(records), start+decryptionTaskRecords) && err == nil; index++ {
				entries[index], err = s.request.openEntry(s.view, &records[index])
			}
			return err
		})
	}
	return entries, workers.Wait()
}

// openEntry returns the entry of stored in view, or nil if it has none.
func (r *userRequest) openEntry(view listing.View, stored *storageclient.Record) (*listing.Entry, error) {
	key, err := envelope.ParseRecordKey(stored.Key)
	if err != nil || stored.Deleted || !isKindInView(key.Kind, view) {
		return nil, err
	}
	summary, err := r.openSummary(stored)
	if err != nil || summary.DeleteMarker && view == listing.ViewObjects {
		return nil, err
	}
	entry := listing.NewEntry(summary, stored.Key)
	entry.Order, entry.ExpiresAt = key.ID, stored.ExpiresAt
	if view == listing.ViewVersions {
		entry.Order = getVersionOrder(&summary)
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
