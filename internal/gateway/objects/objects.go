package objects

import (
	"context"
	"io"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/transfer"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
	"github.com/harbornote/shredstore/internal/sys/steps"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Service implements model.ObjectBackend and model.UploadBackend. It holds the Store by value, so that a
// PUT or GET follows no further pointer.
type Service struct {
	userdata.Store
}

// PutObject implements model.ObjectBackend.
func (s *Service) PutObject(ctx context.Context, input model.PutInput) (result model.WriteResult, _ error) {
	longwrite.FromContext(ctx).ExpectVersionID()
	err := s.RunInSteps(ctx, input.Bucket, input.Stages, func(r *userdata.Request) (err error) {
		result, err = putObject(r, &input)
		return err
	})
	if err != nil {
		return model.WriteResult{}, err
	}
	return result, nil
}

// putObject stores the body, and then commits the record that makes it visible.
func putObject(r *userdata.Request, input *model.PutInput) (model.WriteResult, error) {
	version, longWrite := r.GetWritten(), longwrite.FromContext(r.Context)
	if hasBody := version.Name != ""; !hasBody {
		if err := storeBody(r, input, longWrite, version); err != nil {
			return model.WriteResult{}, err
		}
	}
	err := r.Transact(version.Key.Object, func(*userdata.Transaction) error {
		if err := requireNullVersion(r, version.Key.Object, input.NullSource); err != nil {
			return err
		}
		return planSupervisedVersion(r, version, &input.Condition, longWrite)
	})
	return finishWrite(r, version, err)
}

// storeBody reads the body of input, and sets the fields of version that do not depend on the previous version.
func storeBody(r *userdata.Request, input *model.PutInput, longWrite *longwrite.Supervisor, version *userdata.Record) (err error) {
	if version.Key.Object, err = r.DeriveTargetID(input.Key); err != nil {
		return err
	}
	if version.ReservedID, err = reserveVersionID(r, version.Key.Object, longWrite); err != nil {
		return err
	}
	if input.Body.Size() <= envelope.MaxInlineBytes {
		version.Inline, err = r.ReadInlineBody(input.Body)
	} else {
		err = uploadBody(r, input.Body, version)
	}
	if err != nil {
		return err
	}
	version.Summary = newSummary(input.Key, input.Body.Size(), input.Body.Digest())
	version.Headers, version.Tags = input.Headers, input.Tags
	return nil
}

func uploadBody(r *userdata.Request, body model.Body, version *userdata.Record) (err error) {
	if err := steps.RequireBlocking(r.Context); err != nil {
		return err
	}
	minSize := body.Size()
	if file, isForm := body.(interface{ GetMinSize() int64 }); isForm {
		minSize = max(file.GetMinSize(), 0) // Until a form's file has ended, its Size is an upper bound.
	}
	if err := r.CheckQuotaBeforeUpload(version.Key, minSize); err != nil {
		return err
	}
	version.Blobs, version.BlobRefs, err = transfer.UploadBlob(r, body)
	return err
}

// GetObject implements model.ObjectBackend.
func (s *Service) GetObject(ctx context.Context, ref model.ObjectRef, arena *wipe.Arena) (info model.ObjectInfo, _ model.Content, _ error) {
	var version userdata.Record
	err := s.RunInSteps(ctx, ref.Bucket, ref.Stages, func(r *userdata.Request) error {
		r.Plaintext = arena
		object, err := r.DeriveTargetID(ref.Key)
		if err == nil {
			err = FindVersion(r, object, ref.VersionID, &version)
		}
		if err == nil {
			describeObject(r, &version, &info)
		}
		return err
	})
	switch {
	case err != nil:
		return model.ObjectInfo{}, nil, err
	case version.DeleteMarker:
		return info, nil, nil
	}
	return info, transfer.NewContent(&s.Store, ref.Bucket, &version), nil
}

// OpenGuardedBody implements model.Backend.
func (s *Service) OpenGuardedBody(ctx context.Context, body model.GuardedBody) (io.ReadCloser, error) {
	return transfer.OpenGuardedBody(ctx, &s.Store, body)
}

// DeleteObject implements model.ObjectBackend.
func (s *Service) DeleteObject(ctx context.Context, ref model.ObjectRef, condition model.Condition) (model.WriteResult, error) {
	return s.modifyObject(ctx, ref, func(r *userdata.Request, object envelope.ObjectID, version *userdata.Record) (err error) {
		r.Transaction.Commit.IsDeletion = true
		switch {
		case ref.VersionID != "":
			if *version, err = planVersionDeletion(r, object, ref.VersionID, &condition); err == nil {
				keepDeletedDate(&r.Transaction, version, r.GetWriteTime(), r.GetClusterVersion())
			}
			return err
		case r.Transaction.BucketFlags.IsVersioned():
			version.Key.Object, version.Name, version.DeleteMarker = object, ref.Key, true
			return planNewVersion(r, version, &condition)
		}
		var deleted userdata.Record
		err = checkCurrentVersion(r, object, &condition, &deleted)
		r.Transaction.DeleteRecord(envelope.RecordKey{Object: object})
		keepDeletedDate(&r.Transaction, &deleted, r.GetWriteTime(), r.GetClusterVersion())
		return err
	})
}

// SetObjectTags implements model.ObjectBackend.
func (s *Service) SetObjectTags(ctx context.Context, ref model.ObjectRef, tags []model.Field) (model.WriteResult, error) {
	return s.modifyObject(ctx, ref, func(r *userdata.Request, object envelope.ObjectID, version *userdata.Record) error {
		if err := FindVersion(r, object, ref.VersionID, version); err != nil {
			return err
		}
		if version.DeleteMarker {
			return model.ErrMethodNotAllowed
		}
		version.Tags, version.TagChangeCount = tags, version.TagChangeCount+1
		r.Transaction.RequireRevision(version.Key, version.Revision)
		if err := lifecycle.PutScheduledRecord(r, version); err != nil {
			return err
		}
		return lifecycle.PlanMarkerRetention(r, version)
	})
}

// modifyObject commits the transaction that plan fills, and describes the version that plan sets, which is zero before each call.
func (s *Service) modifyObject(
	ctx context.Context, ref model.ObjectRef, plan func(*userdata.Request, envelope.ObjectID, *userdata.Record) error,
) (result model.WriteResult, _ error) {
	err := s.RunInSteps(ctx, ref.Bucket, ref.Stages, func(r *userdata.Request) error {
		object, err := r.DeriveTargetID(ref.Key)
		if err != nil {
			return err
		}
		version := r.GetWritten()
		err = r.Transact(object, func(*userdata.Transaction) error {
			*version = userdata.Record{}
			return plan(r, object, version)
		})
		result, err = finishWrite(r, version, err)
		return err
	})
	if err != nil {
		return model.WriteResult{}, err
	}
	return result, nil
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
		VersionID:    formatVersionID(r.GetBucketFlags(), version.VersionID),
		DeleteMarker: version.DeleteMarker,
		LastModified: version.GetLastModified(),
		Expiration:   version.AnnouncedExpiration,
	}
}

// describeSummary sets the fields of info that all listings need.
func describeSummary(summary *envelope.Summary, info *model.ObjectInfo) {
	info.ETag, info.Checksum, info.Key, info.Size = summary.ETag, summary.Checksum, summary.Name, summary.Size
	info.LastModified, info.DeleteMarker = time.UnixMilli(summary.ModifiedMillis), summary.DeleteMarker
}

// describeObject fills in info, which must be zero.
func describeObject(r *userdata.Request, version *userdata.Record, info *model.ObjectInfo) {
	describeSummary(&version.Summary, info)
	info.VersionID = formatVersionID(r.GetBucketFlags(), version.VersionID)
	info.LastModified, info.EarlierDates = version.GetLastModified(), model.DateRange(version.Attributes.EarlierDates)
	info.Headers, info.Tags = version.Headers, version.Tags
	info.Expiration, info.Revision = version.AnnouncedExpiration, version.Revision
	info.IsLatest = version.Key.Kind == envelope.KindCurrent
	if version.UploadID != (envelope.ID{}) {
		info.PartSizes = sliceutil.Map(version.Blobs, func(blob envelope.Blob) int64 { return blob.Size })
	}
}
