package objects

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/transfer"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
)

// CreateUpload implements model.UploadBackend.
func (s *Service) CreateUpload(ctx context.Context, bucket string, info model.UploadInfo) (model.UploadInfo, error) {
	return userdata.Serve(ctx, &s.Store, bucket, func(r *userdata.Request) (model.UploadInfo, error) {
		object, err := r.DeriveObjectID(info.Key)
		if err != nil {
			return model.UploadInfo{}, err
		}
		now := r.GetWriteTime()
		upload := userdata.Record{Key: envelope.RecordKey{Object: object, Kind: envelope.KindUpload, ID: generateID(uint64(now.UnixMicro()))}}
		upload.Summary = envelope.Summary{Name: info.Key, Checksum: info.ChecksumScheme, ModifiedMillis: now.UnixMilli()}
		upload.Headers, upload.Tags = info.Headers, info.Tags
		err = r.Transact(object, func(*userdata.Transaction) error {
			rules, err := r.LoadExpiryRules()
			if err != nil {
				return err
			}
			if upload.Expiry = rules.GetUploadExpiry(&upload.Record); r.GetClusterVersion() < wire.ClusterVersion5 {
				upload.Expiry = storageapi.Expiry{At: upload.Expiry.At, Source: storageapi.SourceFixed}
			}
			return r.PutRecord(&upload)
		})
		return describeUpload(&upload), err
	})
}

// GetUpload implements model.UploadBackend.
func (s *Service) GetUpload(ctx context.Context, ref model.UploadRef) (model.UploadInfo, error) {
	return userdata.ServeWithStages(ctx, &s.Store, ref.Bucket, ref.Stages, func(r *userdata.Request) (model.UploadInfo, error) {
		upload, err := loadUpload(r, ref)
		return describeUpload(&upload), err
	})
}

// PutPart implements model.UploadBackend.
func (s *Service) PutPart(ctx context.Context, ref model.UploadRef, partNumber int, body model.Body) error {
	return s.RunForUser(ctx, ref.Bucket, func(r *userdata.Request) error {
		upload, err := loadUpload(r, ref)
		if err != nil {
			return err
		}
		part := userdata.Record{Key: userdata.GetPartKey(&upload, partNumber)}
		if err := r.CheckQuotaBeforeUpload(part.Key, body.Size()); err != nil {
			return err
		}
		if part.Blobs, part.BlobRefs, err = transfer.UploadBlob(r, body); err != nil {
			return err
		}
		part.Summary = newSummary("", body.Size(), body.Digest())
		part.ModifiedMillis = r.GetWriteTime().UnixMilli()
		return modifyUpload(r, ref, &upload, func() error {
			if err := lifecycle.SchedulePart(r, &upload, &part); err != nil {
				return err
			}
			return cmp.Or(r.PutRecord(&part), confirmLongWrite(longwrite.FromContext(ctx), envelope.ID{}))
		})
	})
}

// ListParts implements model.UploadBackend.
func (s *Service) ListParts(ctx context.Context, ref model.UploadRef) ([]model.PartInfo, error) {
	return userdata.ServeWithStages(ctx, &s.Store, ref.Bucket, ref.Stages, func(r *userdata.Request) ([]model.PartInfo, error) {
		upload, err := loadUpload(r, ref)
		if err != nil {
			return nil, err
		}
		parts, err := loadParts(r, ref, &upload)
		return sliceutil.Map(parts, describePart), err
	})
}

// CompleteUpload implements model.UploadBackend.
func (s *Service) CompleteUpload(ctx context.Context, input model.CompleteInput) (model.WriteResult, error) {
	longwrite.FromContext(ctx).ExpectVersionID()
	return userdata.ServeWithStages(ctx, &s.Store, input.Bucket, input.Stages, func(r *userdata.Request) (model.WriteResult, error) {
		version, err := completeUpload(r, input)
		// The condition of a retry may have failed against the version of its own first attempt.
		if errors.Is(err, model.ErrNoSuchUpload) || errors.Is(err, model.ErrPreconditionFailed) || errors.Is(err, model.ErrNoSuchKey) {
			if version, err = confirmCompletion(r, input, err); err == nil {
				err = confirmLongWrite(longwrite.FromContext(ctx), version.VersionID)
			}
		}
		return finishWrite(r, &version, err)
	})
}

func completeUpload(r *userdata.Request, input model.CompleteInput) (version userdata.Record, err error) {
	upload, err := loadUpload(r, input.UploadRef)
	if err != nil {
		return userdata.Record{}, err
	}
	longWrite := longwrite.FromContext(r.Context)
	reservedID, err := reserveVersionID(r, upload.Key.Object, longWrite)
	if err != nil {
		return userdata.Record{}, err
	}
	err = modifyUpload(r, input.UploadRef, &upload, func() (err error) {
		if version, err = assembleParts(r, input, &upload); err != nil {
			return err
		}
		r.Transaction.DeleteUpload(&upload)
		version.ReservedID = reservedID
		if err := planSupervisedVersion(r, &version, &input.Condition, longWrite); err != nil {
			return err
		}
		return planCompletionRecord(r, &version)
	})
	return version, err
}

// confirmCompletion answers a repeated request whose first attempt committed. It returns refusal if none did.
func confirmCompletion(r *userdata.Request, input model.CompleteInput, refusal error) (userdata.Record, error) {
	uploadID, isValid := parseID(input.UploadID)
	object, err := r.DeriveObjectID(input.Key)
	if err != nil || !isValid {
		return userdata.Record{}, cmp.Or(err, refusal)
	}
	version, err := findCompletedVersion(r, object, uploadID)
	if err == nil && version.UploadID != uploadID {
		version, err = readCompletionRecord(r, object, uploadID)
	}
	if err != nil || version.UploadID != uploadID {
		return userdata.Record{}, cmp.Or(err, refusal)
	}
	return version, input.ConfirmRetry(model.Digest{ETag: version.ETag, Checksum: version.Checksum})
}

// findCompletedVersion returns the version of object that has uploadID, even if it is due, or else the zero record.
func findCompletedVersion(r *userdata.Request, object envelope.ObjectID, uploadID envelope.ID) (userdata.Record, error) {
	for stored, err := range r.ScanRecords(storageapi.Scan{Prefix: object[:]}) {
		if err != nil {
			return userdata.Record{}, err
		}
		if storageapi.IsUploadKey(stored.Key) {
			continue
		}
		var version userdata.Record
		err = r.DecryptScannedRecord(stored, &version)
		if err != nil || version.UploadID == uploadID {
			r.Plaintext.Adopt(stored.Meta)
			if err == nil {
				err = addExpiration(r, &version)
			}
			return version, err
		}
		clear(stored.Meta)
	}
	// The version may have become current between two pages of the scan.
	var current userdata.Record
	err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object}, &current)
	if current.UploadID != uploadID {
		return userdata.Record{}, err
	}
	return current, err
}

// addExpiration sets the expiration of a version of which only the summary has been read, unless that has changed.
func addExpiration(r *userdata.Request, version *userdata.Record) error {
	if version.Key.Kind != envelope.KindCurrent || !lifecycle.MayExpire(r, version) {
		return nil
	}
	var current userdata.Record
	err := lifecycle.LoadRecord(r, version.Key, &current)
	if current.UploadID == version.UploadID {
		version.AnnouncedExpiration = current.AnnouncedExpiration
	}
	return err
}

// AbortUpload implements model.UploadBackend.
func (s *Service) AbortUpload(ctx context.Context, ref model.UploadRef) error {
	return s.RunForUser(ctx, ref.Bucket, func(r *userdata.Request) error {
		upload, err := loadUpload(r, ref)
		if err != nil {
			return err
		}
		return modifyUpload(r, ref, &upload, func() error {
			r.Transaction.DeleteUpload(&upload)
			return nil
		})
	})
}

func loadUpload(r *userdata.Request, ref model.UploadRef) (userdata.Record, error) {
	id, isValid := parseID(ref.UploadID)
	if !isValid {
		return userdata.Record{}, model.ErrNoSuchUpload
	}
	object, err := r.DeriveObjectID(ref.Key)
	if err != nil {
		return userdata.Record{}, err
	}
	var upload userdata.Record
	err = lifecycle.LoadRecord(r, envelope.RecordKey{Object: object, Kind: envelope.KindUpload, ID: id}, &upload)
	if err == nil && !upload.Exists() {
		return userdata.Record{}, model.ErrNoSuchUpload
	}
	return upload, err
}

// modifyUpload commits the transaction that plan fills if upload is still open. It updates upload, whose hint may change.
func modifyUpload(r *userdata.Request, ref model.UploadRef, upload *userdata.Record, plan func() error) error {
	isRetry := false
	return r.Transact(upload.Key.Object, func(t *userdata.Transaction) error {
		if isRetry {
			current, err := loadUpload(r, ref)
			if err != nil {
				return err
			}
			*upload = current
		}
		isRetry = true
		t.RequireRevision(upload.Key, upload.Revision)
		return plan()
	})
}

// loadParts returns the parts of an open upload in ascending order.
func loadParts(r *userdata.Request, ref model.UploadRef, upload *userdata.Record) ([]userdata.Record, error) {
	var parts []userdata.Record
	for stored, err := range r.ScanRecords(storageapi.Scan{Prefix: userdata.GetPartKey(upload, 0).AppendPrefix(nil), IncludeValues: true}) {
		if err != nil {
			return nil, err
		}
		var part userdata.Record
		if err := r.DecryptRecord(stored, &part); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	// An upload that ended during the scan must not appear to lack parts.
	_, err := loadUpload(r, ref)
	return parts, err
}

// assembleParts returns the version that the parts selected by input make up.
func assembleParts(r *userdata.Request, input model.CompleteInput, upload *userdata.Record) (userdata.Record, error) {
	parts, err := loadParts(r, input.UploadRef, upload)
	if err != nil {
		return userdata.Record{}, err
	}
	stored := sliceutil.Map(parts, describePart)
	assembly, err := input.Assemble(describeUpload(upload), stored)
	if err != nil {
		return userdata.Record{}, err
	}
	version := userdata.Record{Key: envelope.RecordKey{Object: upload.Key.Object}}
	version.Summary = newSummary(upload.Name, assembly.Size, assembly.Digest)
	version.UploadID, version.Headers, version.Tags = upload.Key.ID, upload.Headers, upload.Tags
	for _, selected := range assembly.Parts {
		index, _ := slices.BinarySearchFunc(stored, selected, func(left, right model.PartInfo) int {
			return cmp.Compare(left.Number, right.Number)
		})
		// Storage refuses the blob of a replaced part, so only a part without one needs a condition.
		if len(parts[index].BlobRefs) == 0 {
			r.Transaction.RequireRevision(parts[index].Key, parts[index].Revision)
		}
		version.Blobs = append(version.Blobs, parts[index].Blobs...)
		version.BlobRefs = append(version.BlobRefs, parts[index].BlobRefs...)
	}
	return version, nil
}

// describeUpload omits the fields that are zeroed with the request.
func describeUpload(upload *userdata.Record) model.UploadInfo {
	info := describeUploadSummary(upload.Key.ID, &upload.Summary)
	info.Key, info.ExpiresAt = "", time.Unix(upload.Expiry.At, 0)
	return info
}

func describeUploadSummary(id envelope.ID, summary *envelope.Summary) model.UploadInfo {
	return model.UploadInfo{
		Key: summary.Name, UploadID: FormatID(id),
		Initiated: time.UnixMilli(summary.ModifiedMillis), ChecksumScheme: summary.Checksum,
	}
}

func describePart(part userdata.Record) model.PartInfo {
	return model.PartInfo{
		Digest: model.Digest{ETag: part.ETag, Checksum: part.Checksum},
		Number: int(part.Key.PartNumber), Size: part.Size, LastModified: time.UnixMilli(part.ModifiedMillis),
	}
}
