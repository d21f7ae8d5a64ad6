package objects

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/cpus"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	// fullScanPageRecords keeps each reply of a storage node to a few milliseconds of its time.
	fullScanPageRecords = 2500
	// decryptionTaskRecords is how many records a goroutine decrypts, in under a millisecond, before others may run.
	decryptionTaskRecords = 200
	// maxTagReaders bounds the goroutines for one page whose records may each need a read of their tags.
	maxTagReaders = 16
	// maxKeyRanges bounds the pages that one scan fetches or decrypts at once.
	maxKeyRanges = 4
)

// listingSource scans and decrypts one view of a user for the listing cache.
type listingSource struct {
	request *userdata.Request
	view    listing.View
	// ctx, scan and rules are those of the scan in progress.
	ctx   context.Context
	scan  storageapi.Scan
	rules userdata.ExpiryRules
}

// SupportsKeyPrefixes implements listing.Source.
func (s *listingSource) SupportsKeyPrefixes() bool {
	return s.request.GetClusterVersion() >= wire.ClusterVersion5
}

// GetWorkerCount implements listing.Source. A busy gateway spares a quarter of its processors, so that its other
// requests do not wait for one.
func (s *listingSource) GetWorkerCount() int {
	const minBusyRequestCount, maxWorkerCount = 16, 16
	processorCount := cpus.GetCount()
	if s.request.Storage.GetPendingCount() >= minBusyRequestCount {
		return min(max((processorCount+2)/4, 1), maxKeyRanges)
	}
	return min(processorCount, maxWorkerCount)
}

// ScanBatches implements listing.Source.
func (s *listingSource) ScanBatches(
	ctx context.Context, since storageapi.PartitionPosition, keyPrefixes []storageapi.KeyPrefix,
) iter.Seq2[listing.Batch, error] {
	return func(yield func(listing.Batch, error) bool) {
		s.ctx, s.scan = ctx, storageapi.Scan{User: s.request.KeyHandle.StorageID(), Since: since}
		if len(keyPrefixes) > 0 {
			s.scanKeyPrefixes(keyPrefixes, yield)
			return
		}
		if since.Index == 0 {
			s.scan.Limit = fullScanPageRecords
		}
		var first decryptedBatch
		if err := s.scanBatch(true, &first); first.yieldAndWipe(yield, err) && err == nil && first.More {
			s.scanRemainingRanges(yield)
		}
	}
}

// scanRemainingRanges yields the pages after the first, from concurrent scans.
func (s *listingSource) scanRemainingRanges(yield func(listing.Batch, error) bool) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var scanErr error
	batches := make(chan *decryptedBatch)
	go func() {
		scanErr = scanKeyRanges(ctx, s.request.Storage, s.scan, min(s.GetWorkerCount(), maxKeyRanges), func(records []storageapi.Record) error {
			batch := &decryptedBatch{records: records}
			err := s.decryptBatch(batch)
			if err == nil {
				batches <- batch
			} else {
				batch.yieldAndWipe(nil, err)
			}
			return err
		})
		close(batches)
	}()
	// The loop outlives the scanners, which use the request.
	for batch := range batches {
		if !batch.yieldAndWipe(yield, nil) {
			yield = nil
			cancel()
		}
	}
	if yield != nil && scanErr != nil {
		yield(listing.Batch{}, scanErr)
	}
}

// scanKeyPrefixes yields the records that have one of keyPrefixes, one page after another.
func (s *listingSource) scanKeyPrefixes(keyPrefixes []storageapi.KeyPrefix, yield func(listing.Batch, error) bool) {
	for isFirst := true; len(keyPrefixes) > 0; isFirst = false {
		s.scan.KeyPrefixes = keyPrefixes[:min(len(keyPrefixes), storageapi.MaxScanKeyPrefixes)]
		var batch decryptedBatch
		err := s.scanBatch(isFirst, &batch)
		if !batch.More {
			keyPrefixes = keyPrefixes[len(s.scan.KeyPrefixes):]
		}
		if batch.More = len(keyPrefixes) > 0; !batch.yieldAndWipe(yield, err) || err != nil {
			return
		}
	}
}

// scanBatch sets batch to the next page of s.scan, and advances s.scan.After.
func (s *listingSource) scanBatch(isFirst bool, batch *decryptedBatch) (err error) {
	var page storageapi.ScanResult
	if isFirst {
		err = s.scanFirstPage(&page)
	} else {
		page, err = s.request.Storage.ScanWithStages(s.ctx, s.scan, s.request.Stages)
	}
	if err != nil {
		return err
	}
	if page.More {
		s.scan.After = page.Records[len(page.Records)-1].Key
	}
	batch.records, batch.More, batch.Position = page.Records, page.More, page.Position
	batch.RuleGenerations = [2]int64{s.rules.BucketGeneration, s.rules.DefaultsGeneration}
	return s.decryptBatch(batch)
}

// scanFirstPage also loads the rules for the whole scan.
func (s *listingSource) scanFirstPage(page *storageapi.ScanResult) error {
	err := s.request.RepeatForNewerRules(func() (_ storageapi.Revision, err error) {
		if *page, err = s.request.Storage.ScanWithStages(s.ctx, s.scan, s.request.Stages); err == nil {
			err = s.request.CheckExists(page.ConfigRevision)
		}
		return page.ConfigRevision, err
	})
	if err == nil {
		s.rules, err = s.request.LoadExpiryRules()
	}
	return err
}

// decryptedBatch is a batch whose entries alias the decrypted records.
type decryptedBatch struct {
	listing.Batch
	records []storageapi.Record
}

// yieldAndWipe passes the batch to yield unless that is nil.
func (b *decryptedBatch) yieldAndWipe(yield func(listing.Batch, error) bool, err error) bool {
	defer func() {
		for index := range b.records {
			clear(b.records[index].Meta)
		}
	}()
	return yield != nil && yield(b.Batch, err)
}

// decryptBatch sets the entries and the removed keys of batch from its records.
func (s *listingSource) decryptBatch(batch *decryptedBatch) error {
	entries, err := s.decryptEntries(batch.records)
	batch.Entries = make([]*listing.Entry, 0, len(entries))
	for index := range entries {
		if entry := &entries[index]; entry.RecordKey != "" {
			batch.Entries = append(batch.Entries, entry)
		} else {
			batch.RemovedKeys = append(batch.RemovedKeys, wipe.AliasString(batch.records[index].Key))
		}
	}
	return err
}

// decryptEntries returns the result of decryptEntry for each of records.
func (s *listingSource) decryptEntries(records []storageapi.Record) ([]listing.Entry, error) {
	entries := make([]listing.Entry, len(records))
	decryptShare := func(start int) (err error) {
		for index := start; index < min(len(records), start+decryptionTaskRecords) && err == nil; index++ {
			err = s.decryptEntry(&records[index], &entries[index])
		}
		return err
	}
	if len(records) <= decryptionTaskRecords {
		return entries, decryptShare(0)
	}
	var workers errgroup.Group
	workers.SetLimit((s.GetWorkerCount() + maxKeyRanges - 1) / maxKeyRanges)
	if slices.ContainsFunc(s.rules.Lifecycle, func(rule expiry.Rule) bool { return len(rule.Tags) > 0 }) {
		workers.SetLimit(maxTagReaders)
	}
	for start := 0; start < len(records); start += decryptionTaskRecords {
		workers.Go(func() error {
			runtime.Gosched()
			return decryptShare(start)
		})
	}
	return entries, workers.Wait()
}

// decryptEntry sets entry, unless the view has none for stored.
func (s *listingSource) decryptEntry(stored *storageapi.Record, entry *listing.Entry) error {
	key, err := envelope.ParseRecordKey(stored.Key)
	if err != nil || stored.Deleted || !isKindInView(key.Kind, s.view) {
		return err
	}
	var decrypted userdata.Record
	schedule, err := lifecycle.EvaluateScannedRecord(s.ctx, s.request, &s.rules, stored, &decrypted)
	if errors.Is(err, storageapi.ErrConditionFailed) {
		schedule.DueAt, err = storageapi.DueAtOnce, nil // The listing then reads the record, and scans the changes again.
	}
	if err != nil || decrypted.DeleteMarker && s.view == listing.ViewObjects {
		return err
	}
	entry.Summary, entry.Order, entry.RecordKey, entry.DueAt = decrypted.Summary, key.ID, wipe.AliasString(stored.Key), schedule.DueAt
	entry.ModifiedMillis = decrypted.GetLastModified().UnixMilli()
	if s.view == listing.ViewVersions {
		entry.Order = getVersionOrder(&decrypted.Summary)
	}
	return nil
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
