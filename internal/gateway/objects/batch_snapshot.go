package objects

import (
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// maxConcurrentBatchReads is the number of reads that the storage client sends in one call.
const maxConcurrentBatchReads = 32

// recordSet holds the records that a batch reads. A record that storage lacks has only its Key.
type recordSet map[envelope.RecordKey]*userdata.Record

// readRecords reads keys concurrently, each at its own instant. Only a commit that requires their
// revisions shows that the results were all current at once.
func readRecords(r *userdata.Request, keys []envelope.RecordKey) (recordSet, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	results := make([]storageapi.GetResult, len(keys))
	err := r.RepeatForNewerRules(func() (storageapi.Revision, error) { return fetchRecords(r, keys, results) })
	if err != nil {
		return nil, err
	}
	records := make(recordSet, len(keys))
	for index, key := range keys {
		record := &userdata.Record{Key: key}
		records[key] = record
		if !results[index].Found {
			continue
		}
		isOutdated, err := decryptAndExpire(r, &results[index].Record, record)
		if isOutdated {
			err = lifecycle.LoadRecord(r, key, record)
		}
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

// fetchRecords fills results, and returns the earliest config revision that one of them has.
func fetchRecords(r *userdata.Request, keys []envelope.RecordKey, results []storageapi.GetResult) (storageapi.Revision, error) {
	r.Stages.EndStage(stages.Gateway)
	group, ctx := errgroup.WithContext(r.Context)
	group.SetLimit(maxConcurrentBatchReads)
	user := r.KeyHandle.StorageID()
	for index, key := range keys {
		group.Go(func() (err error) {
			results[index], err = r.Storage.Get(ctx, user, key.Append(nil))
			return err
		})
	}
	err := group.Wait()
	r.Stages.EndStage(stages.Batch)
	if err != nil {
		return 0, err
	}
	earliest, latest := storageapi.Revision(math.MaxUint64), storageapi.Revision(0)
	for index := range results {
		earliest, latest = min(earliest, results[index].ConfigRevision), max(latest, results[index].ConfigRevision)
	}
	return earliest, r.CheckExists(latest)
}

// decryptAndExpire overwrites record with the plaintext of stored. If that is due it commits the expiry, and reports
// that record must be read again.
func decryptAndExpire(r *userdata.Request, stored *storageapi.Record, record *userdata.Record) (isOutdated bool, _ error) {
	if err := r.DecryptCompleteRecord(stored, record); err != nil || !lifecycle.MayExpire(r, record) {
		return false, err
	}
	isExpired, err := lifecycle.EvaluateAndExpire(r, record)
	if errors.Is(err, wire.ErrConflict) {
		return true, nil
	}
	return isExpired, err
}

// readSnapshot returns the records at keys as of one instant, and writes nothing to the log:
//  1. A scan of one record gives the partition's position.
//  2. The records are read, each at its own instant.
//  3. One scan, which is a consistent view, returns those that have changed since the position. They replace the ones of step 2.
//
// Reading twice and comparing would not suffice, because an object that is renamed back and forth can be absent each time.
func readSnapshot(r *userdata.Request, keys []envelope.RecordKey) (recordSet, error) {
	if len(keys) <= 1 {
		return readRecords(r, keys)
	}
	for r.Context.Err() == nil {
		first, err := r.Storage.ScanWithStages(r.Context, storageapi.Scan{User: r.KeyHandle.StorageID(), Limit: 1}, r.Stages)
		if err != nil {
			return nil, err
		}
		records, err := readRecords(r, keys)
		if err != nil {
			return nil, err
		}
		if isCurrent, err := records.applyChanges(r, first.Position); isCurrent || err != nil {
			return records, err
		}
	}
	return nil, r.Context.Err()
}

// applyChanges updates the records that have changed after since, and reports whether all are now those of one instant.
func (s recordSet) applyChanges(r *userdata.Request, since storageapi.PartitionPosition) (isCurrent bool, _ error) {
	scan := storageapi.Scan{User: r.KeyHandle.StorageID(), Since: since, KeyPrefixes: s.listKeyPrefixes(), IncludeValues: true, IsForBatch: true}
	page, err := r.Storage.ScanWithStages(r.Context, scan, r.Stages)
	if errors.Is(err, wire.ErrStale) {
		return false, nil
	} else if err != nil || page.More {
		return false, err
	}
	for index := range page.Records {
		stored := &page.Records[index]
		switch record := s.findRecord(stored.Key); {
		case record == nil:
		case stored.Deleted:
			*record = userdata.Record{Key: record.Key}
		default:
			if isOutdated, err := decryptAndExpire(r, stored, record); isOutdated || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// listKeyPrefixes returns the Scan.KeyPrefixes of the records, so that changes of other objects cannot fill the page.
func (s recordSet) listKeyPrefixes() []storageapi.KeyPrefix {
	prefixes := make([]storageapi.KeyPrefix, 0, len(s))
	for key := range s {
		prefixes = append(prefixes, storageapi.GetKeyPrefix(key.Append(nil)))
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// findRecord returns nil unless the set has the record at encodedKey.
func (s recordSet) findRecord(encodedKey []byte) *userdata.Record {
	key, err := envelope.ParseRecordKey(encodedKey)
	if err != nil {
		return nil
	}
	return s[key]
}
