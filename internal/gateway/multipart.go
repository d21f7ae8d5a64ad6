package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (b *backend) CreateUpload(ctx context.Context, bucket string, info model.UploadInfo) (model.UploadInfo, error) {
	return serveUser(ctx, b, bucket, func(r *userRequest) (model.UploadInfo, error) {
		object, err := r.deriveObjectID(info.Key)
		if err != nil {
			return model.UploadInfo{}, err
		}
		now := r.getWriteTime()
		upload := record{key: envelope.RecordKey{Object: object, Kind: envelope.KindUpload, ID: generateID(uint64(now.UnixMicro()))}}
		upload.Summary = envelope.Summary{Name: info.Key, Checksum: info.ChecksumScheme, ModifiedMillis: now.UnixMilli()}
		upload.Headers, upload.Tags = toStoredFields(info.Headers), toStoredFields(info.Tags)
		err = r.transact(object, func(*transaction) error {
			rules, err := r.loadExpiryRules()
			if err != nil {
				return err
			}
			upload.expiry = storageapi.Expiry{At: rules.GetUploadExpiry(&upload.Record, now, r.config.UploadExpiry), Source: storageapi.SourceFixed}
			return r.putRecord(&upload)
		})
		return describeUpload(&upload), err
	})
}

func (b *backend) GetUpload(ctx context.Context, ref model.UploadRef) (model.UploadInfo, error) {
	return serveUser(ctx, b, ref.Bucket, func(r *userRequest) (model.UploadInfo, error) {
		upload, err := r.loadUpload(ref)
		return describeUpload(&upload), err
	})
}

func (b *backend) PutPart(ctx context.Context, ref model.UploadRef, partNumber int, body model.Body) error {
	return b.runForUser(ctx, ref.Bucket, func(r *userRequest) error {
		upload, err := r.loadUpload(ref)
		if err != nil {
			return err
		}
		part := record{key: getPartKey(&upload, partNumber), expiry: upload.expiry}
		if part.Blobs, part.blobRefs, err = r.uploadBlob(body); err != nil {
			return err
		}
		part.Summary = newSummary("", body.Size(), body.Digest())
		part.ModifiedMillis = r.getWriteTime().UnixMilli()
		return r.modifyUpload(ref, &upload, func() error {
			return cmp.Or(r.putRecord(&part), confirmLongWrite(longwrite.FromContext(ctx), envelope.ID{}))
		})
	})
}

func (b *backend) ListParts(ctx context.Context, ref model.UploadRef) ([]model.PartInfo, error) {
	return serveUser(ctx, b, ref.Bucket, func(r *userRequest) ([]model.PartInfo, error) {
		upload, err := r.loadUpload(ref)
		if err != nil {
			return nil, err
		}
		parts, err := r.loadParts(ref, &upload)
		return mapSlice(parts, describePart), err
	})
}

func (b *backend) CompleteUpload(ctx context.Context, input model.CompleteInput) (model.WriteResult, error) {
	return serveUser(ctx, b, input.Bucket, func(r *userRequest) (model.WriteResult, error) {
		version, err := r.completeUpload(input)
		// The condition of a retry may have failed against the version of its own first attempt.
		if errors.Is(err, model.ErrNoSuchUpload) || errors.Is(err, model.ErrPreconditionFailed) || errors.Is(err, model.ErrNoSuchKey) {
			if version, err = r.confirmCompletion(input, err); err == nil {
				err = confirmLongWrite(longwrite.FromContext(ctx), version.VersionID)
			}
		}
		return r.finishWrite(&version, err)
	})
}

func (r *userRequest) completeUpload(input model.CompleteInput) (version record, err error) {
	upload, err := r.loadUpload(input.UploadRef)
	if err != nil {
		return record{}, err
	}
	longWrite := longwrite.FromContext(r.ctx)
	reservedID, err := r.reserveVersionID(longWrite)
	if err != nil {
		return record{}, err
	}
	err = r.modifyUpload(input.UploadRef, &upload, func() (err error) {
		if version, err = r.assembleParts(input, &upload); err != nil {
			return err
		}
		r.transaction.deleteUpload(&upload)
		version.reservedID = reservedID
		return r.planSupervisedVersion(&version, input.Condition, longWrite)
	})
	return version, err
}

// confirmCompletion answers a repeated request whose first attempt committed. It returns refusal if none did.
func (r *userRequest) confirmCompletion(input model.CompleteInput, refusal error) (record, error) {
	uploadID, isValid := parseID(input.UploadID)
	object, err := r.deriveObjectID(input.Key)
	if err != nil || !isValid {
		return record{}, cmp.Or(err, refusal)
	}
	version, err := r.findCompletedVersion(object, uploadID)
	if err != nil || version.UploadID != uploadID {
		return record{}, cmp.Or(err, refusal)
	}
	return version, input.ConfirmRetry(model.Digest{ETag: version.ETag, Checksum: version.Checksum})
}

// findCompletedVersion returns the version of object that has uploadID, even if it is due, or else the zero record.
func (r *userRequest) findCompletedVersion(object envelope.ObjectID, uploadID envelope.ID) (record, error) {
	for stored, err := range r.scanRecords(storageapi.Scan{Prefix: object[:]}) {
		if err != nil {
			return record{}, err
		}
		if isUploadRecord(stored) {
			continue
		}
		version, err := r.decryptScannedRecord(stored)
		if err != nil || version.UploadID == uploadID {
			if r.plaintext.Adopt(stored.Meta); err == nil {
				err = r.addExpiration(&version)
			}
			return version, err
		}
		clear(stored.Meta)
	}
	// The version may have become current between two pages of the scan.
	current, err := r.loadRecord(envelope.RecordKey{Object: object})
	if current.UploadID != uploadID {
		return record{}, err
	}
	return current, err
}

// addExpiration sets the expiration of a version of which only the summary has been read, unless that has changed.
func (r *userRequest) addExpiration(version *record) error {
	if version.key.Kind != envelope.KindCurrent || !r.mayExpire(version) {
		return nil
	}
	current, err := r.loadRecord(version.key)
	if current.UploadID == version.UploadID {
		version.expiration = current.expiration
	}
	return err
}

func (b *backend) AbortUpload(ctx context.Context, ref model.UploadRef) error {
	return b.runForUser(ctx, ref.Bucket, func(r *userRequest) error {
		upload, err := r.loadUpload(ref)
		if err != nil {
			return err
		}
		return r.modifyUpload(ref, &upload, func() error {
			r.transaction.deleteUpload(&upload)
			return nil
		})
	})
}

func (r *userRequest) loadUpload(ref model.UploadRef) (record, error) {
	id, isValid := parseID(ref.UploadID)
	if !isValid {
		return record{}, model.ErrNoSuchUpload
	}
	object, err := r.deriveObjectID(ref.Key)
	if err != nil {
		return record{}, err
	}
	upload, err := r.loadRecord(envelope.RecordKey{Object: object, Kind: envelope.KindUpload, ID: id})
	if err == nil && !upload.exists() {
		return record{}, model.ErrNoSuchUpload
	}
	return upload, err
}

// modifyUpload commits the transaction that plan fills if upload is still open.
func (r *userRequest) modifyUpload(ref model.UploadRef, upload *record, plan func() error) error {
	isRetry := false
	return r.transact(upload.key.Object, func(t *transaction) error {
		if isRetry {
			if _, err := r.loadUpload(ref); err != nil {
				return err
			}
		}
		isRetry = true
		t.requireRevision(upload.key, storageapi.AnyRevision)
		return plan()
	})
}

func (t *transaction) deleteUpload(upload *record) {
	t.deleteRecord(upload.key)
	t.addMutation(storageapi.Mutation{Operation: storageapi.OperationDeletePrefix, Key: getPartKey(upload, 0).AppendPrefix(nil)})
}

// loadParts returns the parts of an open upload in ascending order.
func (r *userRequest) loadParts(ref model.UploadRef, upload *record) ([]record, error) {
	var parts []record
	for stored, err := range r.scanRecords(storageapi.Scan{Prefix: getPartKey(upload, 0).AppendPrefix(nil), IncludeValues: true}) {
		if err != nil {
			return nil, err
		}
		part, err := r.decryptRecord(stored)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	// An upload that ended during the scan must not appear to lack parts.
	_, err := r.loadUpload(ref)
	return parts, err
}

// assembleParts returns the version that the parts selected by input make up.
func (r *userRequest) assembleParts(input model.CompleteInput, upload *record) (record, error) {
	parts, err := r.loadParts(input.UploadRef, upload)
	if err != nil {
		return record{}, err
	}
	stored := mapSlice(parts, describePart)
	assembly, err := input.Assemble(describeUpload(upload), stored)
	if err != nil {
		return record{}, err
	}
	version := record{key: envelope.RecordKey{Object: upload.key.Object}}
	version.Summary = newSummary(upload.Name, assembly.Size, assembly.Digest)
	version.UploadID, version.Headers, version.Tags = upload.key.ID, upload.Headers, upload.Tags
	for _, selected := range assembly.Parts {
		index, _ := slices.BinarySearchFunc(stored, selected, func(left, right model.PartInfo) int {
			return cmp.Compare(left.Number, right.Number)
		})
		// Storage refuses the blob of a replaced part, so only a part without one needs a condition.
		if len(parts[index].blobRefs) == 0 {
			r.transaction.requireRevision(parts[index].key, parts[index].revision)
		}
		version.Blobs = append(version.Blobs, parts[index].Blobs...)
		version.blobRefs = append(version.blobRefs, parts[index].blobRefs...)
	}
	return version, nil
}

func getPartKey(upload *record, partNumber int) envelope.RecordKey {
	return envelope.RecordKey{Object: upload.key.Object, Kind: envelope.KindPart, ID: upload.key.ID, PartNumber: uint16(partNumber)}
}

// describeUpload omits the fields that are zeroed with the request.
func describeUpload(upload *record) model.UploadInfo {
	info := describeUploadSummary(upload.key.ID, &upload.Summary)
	info.Key, info.ExpiresAt = "", time.Unix(upload.expiry.At, 0)
	return info
}

func describeUploadSummary(id envelope.ID, summary *envelope.Summary) model.UploadInfo {
	return model.UploadInfo{
		Key: summary.Name, UploadID: formatID(id),
		Initiated: time.UnixMilli(summary.ModifiedMillis), ChecksumScheme: summary.Checksum,
	}
}

func describePart(part record) model.PartInfo {
	return model.PartInfo{
		Digest: model.Digest{ETag: part.ETag, Checksum: part.Checksum},
		Number: int(part.key.PartNumber), Size: part.Size, LastModified: time.UnixMilli(part.ModifiedMillis),
	}
}
