// Package objects implements the S3 operations on objects, versions, multipart uploads and listings. Each write
// is a plan of conditions and mutations, which userdata.Request.Transact commits.
package objects

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/transfer"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Service implements model.ObjectBackend and model.UploadBackend. It holds the Store by value, so that a
// PUT or GET follows no further pointer.
type Service struct {
	userdata.Store
	// UploadExpiry is the lifetime of a multipart upload that no lifecycle rule covers.
	UploadExpiry time.Duration
}

// PutObject implements model.ObjectBackend.
func (s *Service) PutObject(ctx context.Context, input model.PutInput) (model.WriteResult, error) {
	return userdata.ServeWithStages(ctx, &s.Store, input.Bucket, input.Stages, func(r *userdata.Request) (model.WriteResult, error) { return putObject(r, &input) })
}

// putObject stores the body, and then commits the record that makes it visible.
func putObject(r *userdata.Request, input *model.PutInput) (result model.WriteResult, err error) {
	var version userdata.Record
	if version.Key.Object, err = r.DeriveObjectID(input.Key); err != nil {
		return result, err
	}
	longWrite := longwrite.FromContext(r.Context)
	if version.ReservedID, err = reserveVersionID(r, version.Key.Object, longWrite); err != nil {
		return result, err
	}
	if input.Body.Size() <= envelope.MaxInlineBytes {
		version.Inline, err = r.ReadInlineBody(input.Body)
	} else {
		version.Blobs, version.BlobRefs, err = transfer.UploadBlob(r, input.Body)
	}
	if err != nil {
		return result, err
	}
	version.Summary = newSummary(input.Key, input.Body.Size(), input.Body.Digest())
	version.Headers, version.Tags = toStoredFields(input.Headers), toStoredFields(input.Tags)
	err = r.Transact(version.Key.Object, func(*userdata.Transaction) error {
		if err := requireNullVersion(r, version.Key.Object, input.NullSource); err != nil {
			return err
		}
		return planSupervisedVersion(r, &version, input.Condition, longWrite)
	})
	return finishWrite(r, &version, err)
}

// GetObject implements model.ObjectBackend.
func (s *Service) GetObject(ctx context.Context, ref model.ObjectRef, arena *wipe.Arena) (model.ObjectInfo, model.Content, error) {
	var version userdata.Record
	info, err := userdata.ServeWithStages(ctx, &s.Store, ref.Bucket, ref.Stages, func(r *userdata.Request) (model.ObjectInfo, error) {
		r.Plaintext = arena
		object, err := r.DeriveObjectID(ref.Key)
		if err == nil {
			version, err = FindVersion(r, object, ref.VersionID)
		}
		return describeObject(r, &version), err
	})
	if err != nil || version.DeleteMarker {
		return info, nil, err
	}
	return info, transfer.NewContent(&s.Store, ref.Bucket, &version), nil
}

// DeleteObject implements model.ObjectBackend.
func (s *Service) DeleteObject(ctx context.Context, ref model.ObjectRef, condition model.Condition) (model.WriteResult, error) {
	return s.modifyObject(ctx, ref, func(r *userdata.Request, object envelope.ObjectID) (userdata.Record, error) {
		r.Transaction.Commit.IsDeletion = true
		if ref.VersionID != "" {
			deleted, err := planVersionDeletion(r, object, ref.VersionID, condition)
			if err == nil {
				keepDeletedDate(&r.Transaction, &deleted, r.GetWriteTime(), r.GetClusterVersion())
			}
			return deleted, err
		}
		marker := userdata.Record{Key: envelope.RecordKey{Object: object}}
		if r.Transaction.BucketFlags.IsVersioned() {
			marker.Name, marker.DeleteMarker = ref.Key, true
			err := planNewVersion(r, &marker, condition)
			return marker, err
		}
		deleted, err := checkCurrentVersion(r, object, condition)
		r.Transaction.DeleteRecord(marker.Key)
		keepDeletedDate(&r.Transaction, &deleted, r.GetWriteTime(), r.GetClusterVersion())
		return userdata.Record{}, err
	})
}

// SetObjectTags implements model.ObjectBackend.
func (s *Service) SetObjectTags(ctx context.Context, ref model.ObjectRef, tags []model.Field) (model.WriteResult, error) {
	return s.modifyObject(ctx, ref, func(r *userdata.Request, object envelope.ObjectID) (userdata.Record, error) {
		version, err := FindVersion(r, object, ref.VersionID)
		if err != nil {
			return version, err
		}
		if version.DeleteMarker {
			return version, model.ErrMethodNotAllowed
		}
		version.Tags, version.TagChangeCount = toStoredFields(tags), version.TagChangeCount+1
		r.Transaction.RequireRevision(version.Key, version.Revision)
		if err = lifecycle.PutScheduledRecord(r, &version); err == nil {
			err = lifecycle.PlanMarkerRetention(r, &version)
		}
		return version, err
	})
}

// modifyObject commits the transaction that plan fills, and describes the version
// that plan returns.
func (s *Service) modifyObject(
	ctx context.Context, ref model.ObjectRef, plan func(*userdata.Request, envelope.ObjectID) (userdata.Record, error),
) (model.WriteResult, error) {
	return userdata.ServeWithStages(ctx, &s.Store, ref.Bucket, ref.Stages, func(r *userdata.Request) (model.WriteResult, error) {
		object, err := r.DeriveObjectID(ref.Key)
		if err != nil {
			return model.WriteResult{}, err
		}
		var version userdata.Record
		err = r.Transact(object, func(*userdata.Transaction) (err error) {
			version, err = plan(r, object)
			return err
		})
		return finishWrite(r, &version, err)
	})
}

func newSummary(name string, size int64, digest model.Digest) envelope.Summary {
	return envelope.Summary{Name: name, Size: size, ETag: digest.ETag, Checksum: digest.Checksum}
}

// finishWrite returns the result of a write of version that has ended with err.
func finishWrite(r *userdata.Request, version *userdata.Record, err error) (model.WriteResult, error) {
	if expiresAt := version.AnnouncedExpiration.Date; err == nil && !expiresAt.IsZero() && !expiresAt.After(r.GetWriteTime()) {
		lifecycle.ExpireWrittenVersion(r, version)
	}
	return describeWrite(r, version), err
}

func describeWrite(r *userdata.Request, version *userdata.Record) model.WriteResult {
	if version.Attributes.ModifiedMillis == storageapi.CommitTime {
		version.Attributes.ModifiedMillis = r.Transaction.Commit.CommittedAtMillis
	}
	return model.WriteResult{
		VersionID:    formatVersionID(r, version.VersionID),
		DeleteMarker: version.DeleteMarker,
		LastModified: version.GetLastModified(),
		Expiration:   version.AnnouncedExpiration,
	}
}

func describeSummary(r *userdata.Request, summary *envelope.Summary) model.ObjectInfo {
	return model.ObjectInfo{
		Digest:       model.Digest{ETag: summary.ETag, Checksum: summary.Checksum},
		Key:          summary.Name,
		VersionID:    formatVersionID(r, summary.VersionID),
		Size:         summary.Size,
		LastModified: time.UnixMilli(summary.ModifiedMillis),
		DeleteMarker: summary.DeleteMarker,
	}
}

func describeObject(r *userdata.Request, version *userdata.Record) model.ObjectInfo {
	info := describeSummary(r, &version.Summary)
	info.LastModified, info.EarlierDates = version.GetLastModified(), model.DateRange(version.Attributes.EarlierDates)
	info.Headers, info.Tags = toAPIFields(version.Headers), toAPIFields(version.Tags)
	info.Expiration, info.Revision = version.AnnouncedExpiration, version.Revision
	info.IsLatest = version.Key.Kind == envelope.KindCurrent
	if version.UploadID != (envelope.ID{}) {
		info.PartSizes = sliceutil.Map(version.Blobs, func(blob envelope.Blob) int64 { return blob.Size })
	}
	return info
}

func toStoredFields(fields []model.Field) []envelope.Field {
	return sliceutil.Map(fields, func(field model.Field) envelope.Field { return envelope.Field(field) })
}

func toAPIFields(fields []envelope.Field) []model.Field {
	return sliceutil.Map(fields, func(field envelope.Field) model.Field { return model.Field(field) })
}
