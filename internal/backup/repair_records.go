package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

var errNoRecordCopy = fmt.Errorf("the backup has no copy of the damaged record's write: %w", wire.ErrNotFound)

// recordRepair replaces a record that is damaged on every replica, or that has lost its blobs.
type recordRepair struct {
	// replacement has the key, revision, expiry and attributes of the stored record.
	replacement export.Item
	// blobs are those of replacement that must be copied from the backup.
	blobs []blobRepair
}

// isMissingBlobs is Record.IsMissingBlobs. It also recognizes a multipart object that is shorter than its value, by
// the blobs that the backup has of the same write.
func (p *repairPass) isMissingBlobs(ctx context.Context, stored *export.Item) (bool, error) {
	record := &stored.Record
	hasBody := len(record.Value) > 0 && record.Attributes.ContentSize > storageapi.NewContentSize(0)
	if record.IsMissingBlobs() || !hasBody || len(record.Blobs) > 0 || p.visitFinder == nil {
		return record.IsMissingBlobs(), nil
	}
	version := export.ParseVersion(*record)
	if version.Label.GetSequence() == 0 {
		return false, nil // Only a version of a versioned bucket was ever written without its blobs.
	}
	address := getObjectAddress(stored)
	hasBlobs, err := p.visitFinder.HasBlobs(ctx, address)
	var copies []storageapi.Record
	if hasBlobs && err == nil {
		copies, err = p.visitFinder.FindRecords(ctx, address)
	}
	if layers.IsDamage(err) {
		return false, nil // The reader has recorded the file.
	}
	copied, isFound := selectCopy(copies, &version)
	return isFound && len(copied.Blobs) > 0, err
}

func getObjectAddress(stored *export.Item) storageapi.ObjectAddress {
	return storageapi.NewPrefixSpan(stored.User, stored.Record.Key[:storageapi.ObjectIDBytes]).First
}

// planRecordRepair takes only what stored has lost from the backup's copy of the same write. It never selects an
// earlier write, which would revert the object.
func (p *repairPass) planRecordRepair(ctx context.Context, stored *export.Item, isIncomplete map[blobapi.UploadID]bool) (repair recordRepair, _ error) {
	copied, err := p.findRecordCopy(ctx, stored)
	if err != nil {
		return repair, err
	}
	repair.replacement = *stored
	record := &repair.replacement.Record
	if hasLostPayload := len(record.Value) == 0; hasLostPayload {
		isMoved := copied.IsCurrent() != (len(record.Key) == storageapi.ObjectIDBytes)
		if isMoved && !copied.HasLabel || record.Attributes.Stamps.Tags.IsAfter(copied.Attributes.Stamps.Tags) {
			return repair, errNoRecordCopy
		} else if isMoved {
			copied.Record = copied.Move(time.Unix(cmp.Or(record.Expiry.SupersededAt, time.Now().Unix()), 0))
		}
		if record.Meta = copied.Meta; record.Expiry.HasNoValue {
			return repair, nil
		}
		record.Value = copied.Value
	}
	if len(record.Blobs) == 0 && len(copied.Blobs) > 0 {
		record.Blobs, isIncomplete = slices.Clone(copied.Blobs), map[blobapi.UploadID]bool{}
		for _, blob := range record.Blobs {
			isIncomplete[blob.Upload] = true
		}
	}
	if len(record.Value) == 0 || record.IsMissingBlobs() {
		return repair, errNoRecordCopy
	}
	repair.blobs, err = p.findCopies(ctx, &repair.replacement, isIncomplete)
	return repair, err
}

func (p *repairPass) findRecordCopy(ctx context.Context, stored *export.Item) (export.Version, error) {
	if p.finder == nil {
		return export.Version{}, errNoRecordCopy
	}
	copies, err := p.finder.FindRecords(ctx, getObjectAddress(stored))
	copied, isFound := selectCopy(copies, new(export.ParseVersion(stored.Record)))
	if err == nil && !isFound {
		err = errNoRecordCopy
	}
	return copied, err
}

// selectCopy finds nothing unless exactly one of copies is that of damaged.
func selectCopy(copies []storageapi.Record, damaged *export.Version) (selected export.Version, isFound bool) {
	matchCount := 0
	for _, record := range copies {
		if copied := export.ParseVersion(record); isCopyOfWrite(&copied, damaged) {
			selected, matchCount = copied, matchCount+1
		}
	}
	return selected, matchCount == 1
}

// isCopyOfWrite reports whether copied has the contents that damaged had. The latter may have only what the index holds.
func isCopyOfWrite(copied, damaged *export.Version) bool {
	hasVersionID := func(version *export.Version) bool { return version.HasLabel || !version.IsCurrent() }
	actual, expected := &copied.Attributes, &damaged.Attributes
	switch {
	case storageapi.IsUploadKey(copied.Key) || storageapi.IsUploadKey(damaged.Key):
		return slices.Equal(copied.Key, damaged.Key) && actual.Stamps.Write == expected.Stamps.Write
	case hasVersionID(copied) && hasVersionID(damaged) && (!copied.Label.ID.IsNull() || !damaged.Label.ID.IsNull()):
		return copied.Label.ID == damaged.Label.ID
	case actual.ContentSize != 0 && expected.ContentSize != 0 && actual.ContentSize != expected.ContentSize:
		return false
	case len(damaged.Blobs) > 0 && !slices.EqualFunc(copied.Blobs, damaged.Blobs, func(a, b storageapi.BlobRef) bool { return a.ID == b.ID }):
		return false
	case actual.ModifiedMillis != 0 || expected.ModifiedMillis != 0:
		return actual.ModifiedMillis == expected.ModifiedMillis
	default:
		return !expected.Stamps.Write.IsZero() && actual.Stamps.Write == expected.Stamps.Write && actual.Stamps.IsDerived == expected.Stamps.IsDerived
	}
}

// repairRecord commits repair unless planErr, the error of planRecordRepair, is set. Its result is that of recordOutcome.
func (p *repairPass) repairRecord(ctx context.Context, repair recordRepair, planErr error) error {
	if planErr != nil || p.task.DryRun {
		return p.recordOutcome(planErr)
	}
	user, record := repair.replacement.User, &repair.replacement.Record
	commit := storageapi.Commit{User: user, IgnoreConfig: true, Conditions: []storageapi.Condition{{Key: record.Key, Revision: record.Revision}}}
	commit.IsRepair = p.storage.SupportsRepairCommits()
	renewedAt := time.Now()
	for _, blob := range repair.blobs {
		upload, err := p.storage.CopyBlobWithPrefix(ctx, user, blob.BlobRef, p.getUploadPrefix(blob.BlobRef), func(index uint32) ([]byte, error) {
			if time.Since(renewedAt) > export.DefaultRenewalInterval {
				if err := export.RenewUploads(ctx, commit.Uploads); err != nil {
					return nil, err
				}
				renewedAt = time.Now()
			}
			return blob.readCopy(index)
		})
		if err != nil {
			return p.recordOutcome(err)
		}
		defer upload.Abort()
		commit.Uploads = append(commit.Uploads, upload)
		record.Blobs[slices.IndexFunc(record.Blobs, blob.Equal)] = upload.Finish()
	}
	// An internal put without stamps keeps the stamps and the change revision of the record that it replaces.
	record.Attributes.Stamps = storageapi.Stamps{}
	commit.Mutations = []storageapi.Mutation{export.NewPut(record)}
	commit.MarkInternal(0)
	err := storageclient.RetryOverload(ctx, func() error {
		_, err := p.storage.Commit(ctx, &commit)
		return err
	})
	return p.recordReplacement(err, repair.blobs)
}
