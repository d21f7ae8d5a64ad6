package gateway

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/envelope"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/storageclient"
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
	// awaitNextPage returns the page that follows the last one returned.
	awaitNextPage func() (storageclient.ScanResult, error)
}

// scanBatch is a listing.Source. It fetches the next page of a scan while the
// current one is decrypted and indexed.
func (s *listingSource) scanBatch(since storageclient.Position, after []byte) (listing.Batch, error) {
	fetchPage := s.awaitNextPage
	if after == nil {
		fetchPage = s.prepareFetch(since, nil)
	}
	page, err := fetchPage()
	if err != nil {
		return listing.Batch{}, err
	}
	batch := listing.Batch{Position: page.Position}
	if page.More {
		batch.Next = page.Records[len(page.Records)-1].Key
		next := sync.OnceValues(s.prepareFetch(since, batch.Next))
		go func() { _, _ = next() }()
		s.awaitNextPage = next
	}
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

// prepareFetch returns a call that does not refer to the request, so that it may
// still be ending after the request has.
func (s *listingSource) prepareFetch(since storageclient.Position, after []byte) func() (storageclient.ScanResult, error) {
	ctx, storage := s.request.ctx, s.request.storage
	scan := storageclient.Scan{User: s.request.session.StorageID(), Since: since, After: after}
	return func() (storageclient.ScanResult, error) { return storage.Scan(ctx, scan) }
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
	entry := &listing.Entry{Summary: summary, Order: key.ID, RecordKey: string(stored.Key), ExpiresAt: stored.ExpiresAt}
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
