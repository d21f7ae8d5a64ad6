package export

import (
	"bytes"
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
)

const comparisonPageRecords = 256

// storedRecords compares the records of an object in the cluster with those of the
// source. An object that takes several commits may exist only because an import
// was interrupted, and its records are then a prefix of the source's.
type storedRecords struct {
	client     *storageclient.Client
	scan       storageapi.Scan
	isSelected func(key []byte) bool
	// page holds the records that have not been matched yet.
	page storageapi.ScanResult
	// lastMatch requires that the last matched record is unchanged.
	lastMatch storageapi.Condition
}

func (im *importer) newStoredRecords(object *importedObject) *storedRecords {
	return &storedRecords{client: im.client, isSelected: object.dependsOn, scan: storageapi.Scan{
		User: object.commit.User, Prefix: object.id, Limit: comparisonPageRecords, IsRetained: object.isRetained,
		IsForRestore: true,
	}}
}

// fetchPage returns with an empty page only after the last selected record.
func (s *storedRecords) fetchPage(ctx context.Context) error {
	for {
		err := storageclient.RetryOverload(ctx, func() (err error) {
			s.page, err = s.client.Scan(ctx, s.scan)
			return err
		})
		if err != nil || s.isExhausted() {
			return err
		}
		s.scan.After = s.page.Records[len(s.page.Records)-1].Key
		s.page.Records = slices.DeleteFunc(s.page.Records, func(record storageapi.Record) bool { return !s.isSelected(record.Key) })
		if !s.isExhausted() || !s.page.More {
			return nil
		}
	}
}

func (s *storedRecords) isExhausted() bool { return len(s.page.Records) == 0 }

// matchNext consumes a record. It fails with storageapi.ErrConditionFailed
// unless that has key and meta.
func (s *storedRecords) matchNext(ctx context.Context, key, meta []byte) error {
	if s.isExhausted() || !bytes.Equal(s.page.Records[0].Key, key) || !bytes.Equal(s.page.Records[0].Meta, meta) {
		return storageapi.ErrConditionFailed
	}
	s.lastMatch = storageapi.Condition{Key: key, Revision: s.page.Records[0].Revision}
	if s.page.Records = s.page.Records[1:]; s.isExhausted() && s.page.More {
		return s.fetchPage(ctx)
	}
	return nil
}
