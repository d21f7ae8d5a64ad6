package gateway

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

func (b *backend) PutObject(ctx context.Context, input model.PutInput) (model.WriteResult, error) {
	return serveUser(ctx, b, input.Bucket, func(r *userRequest) (model.WriteResult, error) { return r.putObject(&input) })
}

func (r *userRequest) putObject(input *model.PutInput) (result model.WriteResult, err error) {
	var version record
	if version.key.Object, err = r.deriveObjectID(input.Key); err != nil {
		return result, err
	}
	longWrite := longwrite.FromContext(r.ctx)
	if version.reservedID, err = r.reserveVersionID(longWrite); err != nil {
		return result, err
	}
	if input.Body.Size() <= envelope.MaxInlineBytes {
		version.Inline, err = r.readInlineBody(input.Body)
	} else {
		version.Blobs, version.blobRefs, err = r.uploadBlob(input.Body)
	}
	if err != nil {
		return result, err
	}
	version.Summary = newSummary(input.Key, input.Body.Size(), input.Body.Digest())
	version.Headers, version.Tags = toStoredFields(input.Headers), toStoredFields(input.Tags)
	err = r.transact(version.key.Object, func(*transaction) error {
		if err := r.requireNullVersion(version.key.Object, input.NullSource); err != nil {
			return err
		}
		return r.planSupervisedVersion(&version, input.Condition, longWrite)
	})
	return r.finishWrite(&version, err)
}

// readInlineBody returns the verified payload, which is valid until the request ends.
func (r *userRequest) readInlineBody(body model.Body) ([]byte, error) {
	if payload, isBuffered := body.Bytes(); isBuffered {
		return payload, nil
	}
	if err := r.keyHandle.SetInterrupter(body); err != nil {
		return nil, err
	}
	r.payload = slices.Grow(r.payload[:0], int(body.Size()))[:body.Size()]
	_, err := io.ReadFull(body, r.payload)
	return r.payload, err
}

func (b *backend) GetObject(ctx context.Context, ref model.ObjectRef, arena *wipe.Arena) (model.ObjectInfo, model.Content, error) {
	var version record
	info, err := serveUser(ctx, b, ref.Bucket, func(r *userRequest) (model.ObjectInfo, error) {
		r.plaintext = arena
		object, err := r.deriveObjectID(ref.Key)
		if err == nil {
			version, err = r.findVersion(object, ref.VersionID)
		}
		return r.describeObject(&version), err
	})
	switch {
	case err != nil || version.DeleteMarker:
		return info, nil, err
	case len(version.Blobs) == 0:
		return info, &inlineContent{body: version.Inline}, nil
	}
	return info, &blobContent{backend: b, bucket: ref.Bucket, blobs: version.Blobs, blobRefs: version.blobRefs}, nil
}

func (b *backend) DeleteObject(ctx context.Context, ref model.ObjectRef, condition model.Condition) (model.WriteResult, error) {
	return b.modifyObject(ctx, ref, func(r *userRequest, object envelope.ObjectID) (record, error) {
		if r.transaction.commit.IsDeletion = true; ref.VersionID != "" {
			return r.planVersionDeletion(object, ref.VersionID, condition)
		}
		marker := record{key: envelope.RecordKey{Object: object}}
		if r.transaction.bucketFlags.isVersioned() {
			marker.Name, marker.DeleteMarker = ref.Key, true
			err := r.planNewVersion(&marker, condition)
			return marker, err
		}
		_, err := r.checkCurrentVersion(object, condition)
		r.transaction.deleteRecord(marker.key)
		return record{}, err
	})
}

func (b *backend) SetObjectTags(ctx context.Context, ref model.ObjectRef, tags []model.Field) (model.WriteResult, error) {
	return b.modifyObject(ctx, ref, func(r *userRequest, object envelope.ObjectID) (record, error) {
		version, err := r.findVersion(object, ref.VersionID)
		if err != nil {
			return version, err
		}
		if version.DeleteMarker {
			return version, model.ErrMethodNotAllowed
		}
		version.Tags, version.tagChangeCount = toStoredFields(tags), version.tagChangeCount+1
		r.transaction.requireRevision(version.key, version.revision)
		if err = r.putScheduledRecord(&version); err == nil {
			err = r.planMarkerRetention(&version)
		}
		return version, err
	})
}

// modifyObject commits the transaction that plan fills, and describes the version
// that plan returns.
func (b *backend) modifyObject(
	ctx context.Context, ref model.ObjectRef, plan func(*userRequest, envelope.ObjectID) (record, error),
) (model.WriteResult, error) {
	return serveUser(ctx, b, ref.Bucket, func(r *userRequest) (model.WriteResult, error) {
		object, err := r.deriveObjectID(ref.Key)
		if err != nil {
			return model.WriteResult{}, err
		}
		var version record
		err = r.transact(object, func(*transaction) (err error) {
			version, err = plan(r, object)
			return err
		})
		return r.finishWrite(&version, err)
	})
}

func newSummary(name string, size int64, digest model.Digest) envelope.Summary {
	return envelope.Summary{Name: name, Size: size, ETag: digest.ETag, Checksum: digest.Checksum}
}

// finishWrite returns the result of a write of version that has ended with err.
func (r *userRequest) finishWrite(version *record, err error) (model.WriteResult, error) {
	if expiresAt := version.expiration.Date; err == nil && !expiresAt.IsZero() && !expiresAt.After(r.getWriteTime()) {
		r.expireWrittenVersion(version)
	}
	return r.describeWrite(version), err
}

func (r *userRequest) describeWrite(version *record) model.WriteResult {
	if version.attributes.ModifiedMillis == storageapi.CommitTime {
		version.attributes.ModifiedMillis = r.transaction.commit.CommittedAtMillis
	}
	return model.WriteResult{
		VersionID:    r.formatVersionID(version.VersionID),
		DeleteMarker: version.DeleteMarker,
		LastModified: version.getLastModified(),
		Expiration:   version.expiration,
	}
}

func (r *userRequest) describeSummary(summary *envelope.Summary) model.ObjectInfo {
	return model.ObjectInfo{
		Digest:       model.Digest{ETag: summary.ETag, Checksum: summary.Checksum},
		Key:          summary.Name,
		VersionID:    r.formatVersionID(summary.VersionID),
		Size:         summary.Size,
		LastModified: time.UnixMilli(summary.ModifiedMillis),
		DeleteMarker: summary.DeleteMarker,
	}
}

func (r *userRequest) describeObject(version *record) model.ObjectInfo {
	info := r.describeSummary(&version.Summary)
	info.LastModified = version.getLastModified()
	info.Headers, info.Tags = toAPIFields(version.Headers), toAPIFields(version.Tags)
	info.Expiration, info.Revision = version.expiration, version.revision
	info.IsLatest = version.key.Kind == envelope.KindCurrent
	if version.UploadID != (envelope.ID{}) {
		info.PartSizes = mapSlice(version.Blobs, func(blob envelope.Blob) int64 { return blob.Size })
	}
	return info
}

func toStoredFields(fields []model.Field) []envelope.Field {
	return mapSlice(fields, func(field model.Field) envelope.Field { return envelope.Field(field) })
}

func toAPIFields(fields []envelope.Field) []model.Field {
	return mapSlice(fields, func(field envelope.Field) model.Field { return model.Field(field) })
}

func mapSlice[From, To any](source []From, convert func(From) To) []To {
	converted := make([]To, len(source))
	for index, element := range source {
		converted[index] = convert(element)
	}
	return converted
}
