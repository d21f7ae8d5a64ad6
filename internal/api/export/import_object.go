package export

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// importedObject collects the records that share an object ID.
type importedObject struct {
	id          []byte
	commit      storageapi.Commit
	commitBytes int
	isChecked   bool
	// hasRecords is false while every record had expired before the backup.
	hasRecords bool
	// isRetained means that the object is one record that a hold has kept.
	isRetained bool
	renewedAt  time.Time
	// stored is set while the object exists with the records read so far.
	stored *storedRecords
	// refusal is wire.ErrConflict or wire.ErrErased once the object is skipped.
	refusal error
}

func (o *importedObject) abortUploads() {
	for _, upload := range o.commit.Uploads {
		upload.Abort()
	}
}

// recordRefusal records err if it means that the object must be skipped, and
// returns any other error.
func (o *importedObject) recordRefusal(err error) error {
	if errors.Is(err, wire.ErrErased) || errors.Is(err, storageapi.ErrConditionFailed) {
		o.refusal = err
		return nil
	}
	return err
}

// selectObject makes the object of item current, finishing the previous one.
func (im *importer) selectObject(ctx context.Context, item *Item) error {
	id := item.Record.Key[:storageapi.ObjectIDBytes]
	if im.object != nil && im.object.commit.User == item.User && bytes.Equal(im.object.id, id) {
		return nil
	}
	if err := im.finishObject(ctx); err != nil {
		return err
	}
	commit := storageapi.Commit{User: item.User, IgnoreConfig: true}
	if im.options.Overwrite {
		commit.Mutations = []storageapi.Mutation{{Operation: storageapi.OperationDeletePrefix, Key: id}}
	} else {
		commit.Conditions = []storageapi.Condition{{Key: id, Prefix: true}}
	}
	im.object = &importedObject{id: id, commit: commit, renewedAt: time.Now()}
	return nil
}

func (im *importer) addRecord(ctx context.Context, record *storageapi.Record) error {
	object := im.object
	if object.refusal != nil {
		return nil
	}
	if wasExpired, err := im.restoreExpiry(ctx, object.commit.User, record); err != nil {
		return err
	} else if wasExpired {
		return im.retainExpiredRecord(ctx, record)
	}
	object.hasRecords, object.isRetained = true, storageapi.IsRetainedKey(record.Key)
	if im.options.DryRun {
		return nil
	}
	recordBytes := len(record.Meta) + len(record.Value) + encodingOverheadBytes*(2+len(record.Blobs))
	isCommitFull := object.commitBytes+recordBytes > storageapi.MaxCommitBytes
	if (isCommitFull || len(record.Blobs) > 0 || object.isRetained) && !object.isChecked {
		if err := im.checkObject(ctx, object); err != nil {
			return err
		}
	}
	if isCommitFull {
		if err := im.startNextCommit(ctx, object); err != nil {
			return err
		}
	}
	if object.commitBytes += recordBytes; object.stored != nil {
		return object.stored.matchNext(ctx, record.Key, record.Meta)
	}
	if err := im.importBlobs(ctx, record.Blobs); err != nil {
		return err
	}
	put := storageapi.Mutation{Key: storageapi.GetOriginalKey(record.Key), Meta: record.Meta, Value: record.Value, Blobs: record.Blobs, Expiry: record.Expiry}
	if object.isRetained {
		put.Operation = storageapi.OperationPutRetained
	}
	object.commit.Mutations = append(object.commit.Mutations, put)
	return nil
}

// checkObject predicts the refusal of object's commit without writing. It sets
// object.stored if that depends on records that have not been read yet.
func (im *importer) checkObject(ctx context.Context, object *importedObject) error {
	object.isChecked = true
	stored := &storedRecords{client: im.client, scan: storageapi.Scan{User: object.commit.User, Prefix: object.id, IsRetained: object.isRetained}}
	stored.scan.IsForRestore = im.options.FillRevision != 0
	if err := stored.fetchPage(ctx); err != nil || stored.isExhausted() || im.options.Overwrite {
		return err
	}
	if !object.isRetained && stored.page.Records[0].Expiry.At != 0 {
		if isExpired, err := im.deleteExpiredObject(ctx, object); isExpired || err != nil {
			return err
		}
	}
	object.stored = stored
	for _, mutation := range object.commit.Mutations {
		if err := stored.matchNext(ctx, mutation.Key, mutation.Meta); err != nil {
			return err
		}
	}
	return nil
}

// startNextCommit commits the records collected so far. If an interrupted import
// has stored exactly those, it continues from there.
func (im *importer) startNextCommit(ctx context.Context, object *importedObject) error {
	next := storageapi.Commit{User: object.commit.User, IgnoreConfig: true}
	if object.stored == nil {
		if err := im.commit(ctx, &object.commit); err != nil {
			return err
		}
	} else if object.stored.isExhausted() {
		next.Conditions, object.stored = []storageapi.Condition{object.stored.lastMatch}, nil
	}
	object.commit, object.commitBytes = next, 0
	return nil
}

// renewUploads keeps the current object's uploads from expiring before its commit.
func (im *importer) renewUploads(ctx context.Context) error {
	if time.Since(im.object.renewedAt) < im.options.RenewalInterval {
		return nil
	}
	defer func() { im.object.renewedAt = time.Now() }()
	renewals, ctx := errgroup.WithContext(ctx)
	renewals.SetLimit(maxConcurrentRenewals)
	for _, upload := range im.object.commit.Uploads {
		renewals.Go(func() error { return storageclient.RetryOverload(ctx, func() error { return upload.Renew(ctx) }) })
	}
	return renewals.Wait()
}

func (im *importer) finishObject(ctx context.Context) error {
	object := im.object
	if object == nil {
		return nil
	}
	im.object = nil
	if !object.hasRecords && object.refusal == nil {
		return nil
	}
	if object.commitBytes > maxConcurrentCommitBytes {
		return im.commitObject(ctx, object)
	}
	im.commits.Go(func() error { return im.commitObject(ctx, object) })
	return ctx.Err()
}

func (im *importer) commitObject(ctx context.Context, object *importedObject) error {
	defer object.abortUploads()
	err := object.refusal
	if err == nil && im.options.DryRun {
		err = im.checkObject(ctx, object)
	}
	if err == nil && object.stored != nil {
		err = storageapi.ErrConditionFailed
	} else if err == nil && !im.options.DryRun {
		err = im.commitOverExpired(ctx, object)
	}
	im.mutex.Lock()
	defer im.mutex.Unlock()
	switch {
	case err == nil:
		im.summary.RestoredObjects++
	case errors.Is(err, wire.ErrErased):
		im.summary.ErasedObjects++
	case errors.Is(err, storageapi.ErrConditionFailed):
		im.summary.ExistingObjects++
	default:
		return err
	}
	return nil
}
