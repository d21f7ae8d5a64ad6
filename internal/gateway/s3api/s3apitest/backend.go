// Package s3apitest provides an in-memory model.Backend without versioning, for
// tests and benchmarks of the protocol layer alone.
package s3apitest

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Secret is the secret of every access key.
const Secret = "test-secret"

// AccessKeyID has all permissions. Any list of permission names separated by
// dots is the ID of an access key with those permissions.
const AccessKeyID = "read.write.erase.audit.admin"

// Backend treats every bucket as existing and as holding the same objects. The
// methods that it does not define panic.
type Backend struct {
	model.Backend

	mutex   sync.Mutex
	config  model.BucketConfig
	objects map[string]object
	uploads map[string]upload
}

type object struct {
	info    model.ObjectInfo
	content Content
}

type upload struct {
	info  model.UploadInfo
	parts map[int]object
}

// Content is an model.Content in memory.
type Content []byte

// OpenRange implements model.Content.
func (c Content) OpenRange(_ context.Context, offset, length int64) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(c[offset : offset+length])), nil
}

// bufferedContent implements model.BufferedContent.
type bufferedContent struct{ Content }

func (c bufferedContent) GetBytes() []byte { return c.Content }

// NewBackend returns an empty Backend.
func NewBackend() *Backend {
	return &Backend{objects: map[string]object{}, uploads: map[string]upload{}}
}

// CountObjects returns the number of stored objects.
func (b *Backend) CountObjects() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.objects)
}

var fullAccessKey = wire.AccessKey{ID: AccessKeyID, Secret: Secret, Permissions: wire.AllPermissions}

// GetAccessKey implements model.Backend.
func (*Backend) GetAccessKey(_ context.Context, id string) (*wire.AccessKey, error) {
	if id == AccessKeyID {
		return &fullAccessKey, nil
	}
	permissions, err := wire.ParsePermissions(strings.Split(id, "."))
	if err != nil {
		return nil, wire.ErrNotFound
	}
	return &wire.AccessKey{ID: strings.Clone(id), Secret: Secret, Permissions: permissions}, nil
}

// OpenGuardedBody implements model.Backend.
func (*Backend) OpenGuardedBody(_ context.Context, body model.GuardedBody) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(body.Bytes)), nil
}

// HeadBucket implements model.Backend.
func (*Backend) HeadBucket(context.Context, string) error { return nil }

// GetBucketConfig implements model.Backend.
func (b *Backend) GetBucketConfig(context.Context, string) (model.BucketConfig, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.config, nil
}

// GetBucketDefaults implements model.Backend.
func (*Backend) GetBucketDefaults() *model.BucketDefaults { return new(model.BucketDefaults) }

// ApplyLifecycle implements model.Backend.
func (*Backend) ApplyLifecycle(context.Context, string, func() bool) error { return nil }

// PeekBucketConfig treats every key as cached.
func (b *Backend) PeekBucketConfig(ctx context.Context, bucket string) (model.BucketConfig, bool, error) {
	config, err := b.GetBucketConfig(ctx, bucket)
	return config, true, err
}

// UpdateBucketConfig implements model.Backend.
func (b *Backend) UpdateBucketConfig(_ context.Context, _ string, change model.SettingChange) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change.Update(&b.config)
	return nil
}

func readObject(body model.Body) (object, error) {
	content, err := io.ReadAll(body) // The Size of a chunked form is 5 GiB until its end.
	return object{model.ObjectInfo{Digest: body.Digest(), Size: body.Size(), LastModified: time.Now()}, content}, err
}

// PutObject implements model.Backend.
func (b *Backend) PutObject(_ context.Context, input model.PutInput) (model.WriteResult, error) {
	created, err := readObject(input.Body)
	if err != nil {
		return model.WriteResult{}, err
	}
	created.info.Key, created.info.Headers, created.info.Tags = strings.Clone(input.Key), cloneFields(input.Headers), cloneFields(input.Tags)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.commitObject(created, input.Condition)
}

func cloneFields(fields []model.Field) (cloned []model.Field) {
	for _, field := range fields {
		cloned = append(cloned, model.Field{Name: strings.Clone(field.Name), Value: strings.Clone(field.Value)})
	}
	return cloned
}

func (b *Backend) commitObject(created object, condition model.Condition) (model.WriteResult, error) {
	if err := condition.Check(new(b.objects[created.info.Key].info)); err != nil {
		return model.WriteResult{}, err
	}
	b.objects[created.info.Key] = created
	return model.WriteResult{LastModified: created.info.LastModified}, nil
}

// GetObject implements model.Backend.
func (b *Backend) GetObject(_ context.Context, ref model.ObjectRef, _ *wipe.Arena) (model.ObjectInfo, model.Content, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	stored, found := b.objects[ref.Key]
	if !found {
		return stored.info, nil, model.ErrNoSuchKey
	} else if len(stored.content) <= model.MaxSmallBodyBytes {
		return stored.info, bufferedContent{stored.content}, nil
	}
	return stored.info, stored.content, nil
}

// ListObjects returns all objects on one page.
func (b *Backend) ListObjects(context.Context, model.ListQuery) (model.Listing[model.ObjectInfo], error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var objects []model.ObjectInfo
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		objects = append(objects, b.objects[key].info)
	}
	return NewListing(objects), nil
}

// NewListing returns a page of objects.
func NewListing(objects []model.ObjectInfo) model.Listing[model.ObjectInfo] {
	return model.Listing[model.ObjectInfo]{
		EntryCount: len(objects),
		GetKey:     func(index int) string { return objects[index].Key },
		ReadEntry:  func(index int, object *model.ObjectInfo) { *object = objects[index] },
	}
}

// CreateUpload implements model.Backend.
func (b *Backend) CreateUpload(_ context.Context, _ string, info model.UploadInfo) (model.UploadInfo, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	info = model.UploadInfo{UploadID: rand.Text(), ChecksumScheme: info.ChecksumScheme}
	b.uploads[info.UploadID] = upload{info: info, parts: map[int]object{}}
	return info, nil
}

// GetUpload implements model.Backend.
func (b *Backend) GetUpload(_ context.Context, ref model.UploadRef) (model.UploadInfo, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	open, found := b.uploads[ref.UploadID]
	if !found {
		return open.info, model.ErrNoSuchUpload
	}
	return open.info, nil
}

// PutPart implements model.Backend.
func (b *Backend) PutPart(_ context.Context, ref model.UploadRef, partNumber int, body model.Body) error {
	part, err := readObject(body)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.uploads[ref.UploadID].parts[partNumber] = part
	return nil
}

// CompleteUpload leaves the upload open, so that a test can complete it again.
func (b *Backend) CompleteUpload(_ context.Context, input model.CompleteInput) (model.WriteResult, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	open := b.uploads[input.UploadID]
	var stored []model.PartInfo
	for _, number := range slices.Sorted(maps.Keys(open.parts)) {
		info := open.parts[number].info
		stored = append(stored, model.PartInfo{Digest: info.Digest, Number: number, Size: info.Size})
	}
	assembly, err := input.Assemble(open.info, stored)
	if err != nil {
		return model.WriteResult{}, err
	}
	created := object{info: model.ObjectInfo{Digest: assembly.Digest, Key: strings.Clone(input.Key), Size: assembly.Size}}
	for _, part := range assembly.Parts {
		created.content = append(created.content, open.parts[part.Number].content...)
		created.info.PartSizes = append(created.info.PartSizes, part.Size)
	}
	return b.commitObject(created, input.Condition)
}
