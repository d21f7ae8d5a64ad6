package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

var errRetainedRepairUnsupported = fmt.Errorf("the repair of a retained record needs cluster version %d: %w", wire.ClusterVersion6, wire.ErrNotFound)

// findRetainedCopy returns the backup's copy of the payload of stored, a damaged retained record. The checksums in its
// key identify that payload, which the backup has under the same key or, if it precedes the retention, under the original one.
func (p *repairPass) findRetainedCopy(ctx context.Context, stored *export.Item) (storageapi.Record, error) {
	if !p.storage.SupportsRepairCommits() {
		return storageapi.Record{}, errRetainedRepairUnsupported
	} else if p.finder == nil {
		return storageapi.Record{}, errNoRecordCopy
	}
	original := *stored
	original.Record.Key = storageapi.GetOriginalKey(stored.Record.Key)
	damaged := export.ParseVersion(original.Record)
	isIdentical := func(copied storageapi.Record) bool {
		return bytes.Equal(copied.Key, stored.Record.Key) || export.IsRetainedAs(&copied, stored.Record.Key)
	}
	var readErr error
	for _, source := range []*export.Item{stored, &original} {
		copies, err := p.finder.FindRecords(ctx, getObjectAddress(source))
		readErr = cmp.Or(readErr, err)
		if index := slices.IndexFunc(copies, isIdentical); index >= 0 {
			return copies[index], nil
		}
		// A version that has become current or noncurrent since the backup differs only in its label.
		for _, record := range copies {
			copied := export.ParseVersion(record)
			isMoved := source == &original && copied.HasLabel && !bytes.Equal(record.Key, damaged.Key)
			if isMoved && export.HasRetainedValue(&record, stored.Record.Key) && isCopyOfWrite(&copied, &damaged) {
				return copied.Move(time.Unix(cmp.Or(damaged.Expiry.SupersededAt, time.Now().Unix()), 0)), nil
			}
		}
	}
	return storageapi.Record{}, cmp.Or(readErr, errNoRecordCopy)
}

// replaceRetainedPayload gives the retained record stored the Meta and Value of copied, unless a release has deleted it.
func (p *repairPass) replaceRetainedPayload(ctx context.Context, stored *export.Item, copied *storageapi.Record) error {
	if p.task.DryRun {
		return nil
	}
	commit := storageapi.Commit{User: stored.User, IgnoreConfig: true, IsInternal: true, IsRepair: true, Mutations: []storageapi.Mutation{
		{Operation: storageapi.OperationPutRetained, Key: stored.Record.Key, Meta: copied.Meta, Value: copied.Value},
	}}
	return storageclient.RetryOverload(ctx, func() error {
		_, err := p.storage.Commit(ctx, &commit)
		return err
	})
}
