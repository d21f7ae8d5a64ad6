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

// importedObject collects the versions that share an object ID, or the multipart uploads.
type importedObject struct {
	id          []byte
	commit      storageapi.Commit
	commitBytes int
	isChecked   bool
	isUploads   bool
	// mustBeAbsent means that the commit requires the absence of every record on which it depends.
	mustBeAbsent bool
	// staging holds the records that did not fit into commit.
	staging *Staging
	// recordCount excludes the records that had expired before the backup.
	recordCount int
	// firstRecord is the source's first record that has not expired, without its blobs.
	firstRecord storageapi.Record
	// isRetained means that the object is one record that a hold has kept.
	isRetained bool
	renewedAt  time.Time
	// stored is set while the object exists with the records read so far.
	stored *storedRecords
	// partial is set if the commit only adds versions to an existing object.
	partial *partialObject
	// deletedIDs are the versions of an absent object that the commit must omit, because a later backup proves their deletion.
	deletedIDs []storageapi.VersionID
	// refusal is wire.ErrConflict, wire.ErrErased or ErrUnordered once the object is skipped.
	refusal error
}

// release accepts nil.
func (o *importedObject) release() {
	if o == nil {
		return
	}
	for _, upload := range o.commit.Uploads {
		upload.Abort()
	}
	if o.staging != nil {
		o.staging.Release()
	}
}

// dependsOn reports whether the cluster's record at key, which has the object's ID, decides if o is restored.
// An open upload does not make an object exist, but a version may be the result of an upload.
func (o *importedObject) dependsOn(key []byte) bool {
	return o.isUploads || !storageapi.IsUploadKey(key)
}

// recordRefusal records err if it means that the object must be skipped, and
// returns any other error.
func (o *importedObject) recordRefusal(err error) error {
	if errors.Is(err, wire.ErrErased) || errors.Is(err, storageapi.ErrConditionFailed) || errors.Is(err, ErrUnordered) {
		o.refusal = err
		return nil
	}
	return err
}

// selectObject returns the object to which item belongs, and finishes those that precede it. The keys
// of uploads lie between those of the current and the noncurrent versions, so uploads are committed first.
func (im *importer) selectObject(ctx context.Context, item *Item) (*importedObject, error) {
	id := item.Record.Key[:storageapi.ObjectIDBytes]
	if im.object == nil || im.object.commit.User != item.User || !bytes.Equal(im.object.id, id) {
		if err := im.finishObject(ctx); err != nil {
			return nil, err
		}
		im.object = newImportedVersions(item.User, id, im.options.Overwrite && !storageapi.IsRetainedKey(item.Record.Key))
		im.object.isRetained = storageapi.IsRetainedKey(item.Record.Key)
		if err := im.object.recordRefusal(im.findPartialObject(ctx, im.object)); err != nil {
			return nil, err
		}
	}
	if !storageapi.IsUploadKey(item.Record.Key) {
		return im.object, im.finishUploads(ctx)
	}
	if im.uploads == nil {
		im.uploads = newImportedObject(item.User, id)
		im.uploads.isUploads, im.uploads.mustBeAbsent, im.uploads.commit.Conditions = true, true, []storageapi.Condition{{Key: id, Prefix: true}}
	}
	return im.uploads, nil
}

func newImportedObject(user wire.StorageID, id []byte) *importedObject {
	return &importedObject{id: id, commit: storageapi.Commit{User: user, IgnoreConfig: true}, renewedAt: time.Now()}
}

func newImportedVersions(user wire.StorageID, id []byte, overwrites bool) *importedObject {
	object, noncurrentPrefix := newImportedObject(user, id), storageapi.NewNoncurrentPrefix(id)
	if object.mustBeAbsent = !overwrites; overwrites {
		object.commit.Mutations = []storageapi.Mutation{{Operation: storageapi.OperationDelete, Key: id}, {Operation: storageapi.OperationDeletePrefix, Key: noncurrentPrefix}}
	} else {
		object.commit.Conditions = []storageapi.Condition{{Key: id}, {Key: noncurrentPrefix, Prefix: true}}
	}
	return object
}

func (im *importer) addRecord(ctx context.Context, object *importedObject, record *storageapi.Record) error {
	if object.refusal != nil {
		return nil
	}
	if wasExpired, err := im.restoreExpiry(ctx, object.commit.User, record); err != nil {
		return err
	} else if wasExpired {
		return im.retainExpiredRecord(ctx, object.commit.User, record)
	}
	if object.partial != nil && !im.convertMissingVersion(object.partial, record) {
		return nil
	}
	switch isDeleted, err := im.isDeletedLater(ctx, object, record); {
	case err != nil, isDeleted && object.partial != nil:
		return err
	case isDeleted:
		object.deletedIDs = append(object.deletedIDs, ParseVersion(*record).Label.ID)
	case object.partial != nil:
		object.partial.addedIDs = append(object.partial.addedIDs, ParseVersion(*record).Label.ID)
	}
	if err := im.addEarlierDates(ctx, record); err != nil {
		return err
	}
	if object.recordCount++; object.recordCount == 1 {
		object.firstRecord = storageapi.Record{Key: record.Key, Meta: record.Meta, Value: record.Value}
	}
	if im.options.DryRun {
		return nil
	}
	recordBytes := estimateEncodedBytes(new(NewPut(record)))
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
	if err := im.importBlobs(ctx, object, record.Blobs); err != nil {
		return err
	}
	object.commit.Mutations = append(object.commit.Mutations, NewPut(record))
	return nil
}

// checkObject predicts the refusal of object's commit without writing. It sets
// object.stored if that depends on records that have not been read yet.
func (im *importer) checkObject(ctx context.Context, object *importedObject) error {
	object.isChecked = true
	stored := im.newStoredRecords(object)
	if err := stored.fetchPage(ctx); err != nil || stored.isExhausted() || !object.mustBeAbsent {
		return err
	}
	if isExpired, err := im.deleteObjectIfExpired(ctx, object, &stored.page.Records[0]); isExpired || err != nil {
		return err
	}
	object.stored = stored
	for _, mutation := range object.commit.Mutations {
		if err := stored.matchNext(ctx, mutation.Key, mutation.Meta); err != nil {
			return err
		}
	}
	return nil
}

// deleteObjectIfExpired is deleteExpiredObject, without its reads if firstRecord, the cluster's first of object, cannot have expired.
func (im *importer) deleteObjectIfExpired(ctx context.Context, object *importedObject, firstRecord *storageapi.Record) (isExpired bool, _ error) {
	if object.isRetained || firstRecord.Expiry.At == 0 && !im.options.HasUnsweptUsers {
		return false, nil
	}
	return im.deleteExpiredObject(ctx, object)
}

// startNextCommit stages or commits the records collected so far. If an interrupted import
// has stored exactly those, it continues from there.
func (im *importer) startNextCommit(ctx context.Context, object *importedObject) error {
	if object.stored == nil && im.options.Target != nil {
		if object.staging == nil {
			object.staging = NewStaging(im.options.Target, object.commit.User, im.commit)
		}
		if err := im.setStagedStamps(object); err != nil {
			return err
		}
		object.commitBytes = 0
		return object.staging.StagePuts(ctx, &object.commit)
	}
	next := storageapi.Commit{User: object.commit.User, IgnoreConfig: true}
	if object.stored == nil {
		if err := im.commit(ctx, &object.commit); err != nil {
			return err
		}
	} else if object.stored.isExhausted() {
		next.Conditions, object.stored = []storageapi.Condition{object.stored.lastMatch}, nil
	}
	object.commit, object.commitBytes, object.mustBeAbsent = next, 0, false
	return nil
}

// renewUploads keeps the uploads of the unfinished objects from expiring before their commits.
func (im *importer) renewUploads(ctx context.Context, current *importedObject) error {
	var uploads []storageapi.Upload
	for _, object := range []*importedObject{current, im.object, im.uploads} {
		if object == nil || time.Since(object.renewedAt) < im.options.RenewalInterval {
			continue
		}
		uploads, object.renewedAt = append(uploads, object.commit.Uploads...), time.Now()
	}
	return RenewUploads(ctx, uploads)
}

// RenewUploads restarts the lifetime of finished uploads.
func RenewUploads(ctx context.Context, uploads []storageapi.Upload) error {
	renewals, ctx := errgroup.WithContext(ctx)
	renewals.SetLimit(maxConcurrentRenewals)
	for _, upload := range uploads {
		renewals.Go(func() error { return storageclient.RetryOverload(ctx, func() error { return upload.Renew(ctx) }) })
	}
	return renewals.Wait()
}

func (im *importer) finishUploads(ctx context.Context) error {
	uploads := im.uploads
	if im.uploads = nil; uploads == nil || uploads.recordCount == 0 {
		return nil
	}
	return im.commitObject(ctx, uploads)
}

func (im *importer) finishObject(ctx context.Context) error {
	object := im.object
	if err := im.finishUploads(ctx); err != nil || object == nil {
		return err
	}
	im.object = nil
	if object.recordCount == 0 && object.refusal == nil && !im.options.RemovesObjects {
		return nil
	}
	if object.commitBytes > maxConcurrentCommitBytes {
		return im.commitObject(ctx, object)
	}
	im.commits.Go(func() error { return im.commitObject(ctx, object) })
	return ctx.Err()
}
