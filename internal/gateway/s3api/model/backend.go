// Package model defines what the S3 protocol layer and its backend share: the Backend interface, the values that
// cross it, the admin route types and the S3 error responses. It performs no I/O.
package model

import (
	"context"
	"io"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Backend stores what the S3 API reads and writes. The server has
// authenticated, authorized and validated each call, and itself implements
// conditional reads, ranges, copies, DeleteObjects, ETags and checksums.
//
// Methods are called concurrently. A method may retain the name of a bucket, but no
// other argument: they are zeroed after the request or reused by a later one.
// ctx has no deadline; it is canceled once the request has transferred no body
// byte for Limits.StallTimeout.
//
// An error that wraps an *Error is sent as that S3 error. Otherwise
// wire.ErrErased gives 410, a transient or context error gives 503,
// wire.ErrInvalid 400, wire.ErrDenied 403, wire.ErrNotFound 404, wire.ErrConflict
// 409 and wire.ErrQuota 429. Any other error gives 500 and is logged, so its
// text must hold no user data.
type Backend interface {
	// GetAccessKey returns the credential with the given ID, or an error that
	// wraps wire.ErrNotFound. It is called for every request, and must clone id
	// to retain it. The server does not modify the result.
	GetAccessKey(ctx context.Context, id string) (*wire.AccessKey, error)
	// OpenGuardedBody returns a reader of body.Bytes that is like that of a large Content: it fails once the key of
	// one of body.Users is revoked. Its Close zeroes body.Bytes.
	OpenGuardedBody(ctx context.Context, body GuardedBody) (io.ReadCloser, error)

	BucketBackend
	ObjectBackend
	UploadBackend
	BatchBackend
	FeedBackend
	MessageBackend
}

// BucketBackend manages buckets. Here and in the other interfaces, a method
// given an unknown bucket returns ErrNoSuchBucket, and one given an erased
// bucket returns wire.ErrErased.
type BucketBackend interface {
	// CreateBucket creates the user. It returns nil if the user exists.
	CreateBucket(ctx context.Context, bucket string) error
	// HeadBucket returns nil if the user exists.
	HeadBucket(ctx context.Context, bucket string) error
	// DeleteBucket schedules erasure against the quota of request.AccessKey, or returns
	// ErrBucketNotEmpty. request has only the fields that identify it and its sender.
	DeleteBucket(ctx context.Context, bucket string, request *AdminRequest) error
	// ListBuckets returns one page of live users.
	ListBuckets(ctx context.Context, query BucketQuery) (BucketListing, error)
	// GetBucketConfig returns the configuration in effect, which includes the
	// cluster-wide defaults.
	GetBucketConfig(ctx context.Context, bucket string) (BucketConfig, error)
	// GetBucketDefaults returns the cluster-wide rules from memory.
	GetBucketDefaults() *BucketDefaults
	// PeekBucketConfig is GetBucketConfig for an unauthenticated request. It
	// answers only if the user's key is cached, and asks the key service nothing.
	PeekBucketConfig(ctx context.Context, bucket string) (config BucketConfig, isCached bool, err error)
	// FetchBucketConfig is GetBucketConfig without any use of the key cache.
	FetchBucketConfig(ctx context.Context, bucket string) (BucketConfig, error)
	// UpdateBucketConfig atomically applies change. It fails with wire.ErrOutOfOrder
	// if that would undo a later change of the same setting.
	UpdateBucketConfig(ctx context.Context, bucket string, change SettingChange) error
	// ApplyLifecycle expires the versions that are due by the current rules, and stores the times of the others.
	// It needs more memory than a small request only after beginLargeScan has returned true.
	ApplyLifecycle(ctx context.Context, bucket string, beginLargeScan func() bool) error
}

// ObjectBackend manages objects and their versions.
type ObjectBackend interface {
	// PutObject reads all of input.Body and then commits a new version. It
	// returns an error of the body unchanged or wrapped, and commits nothing.
	PutObject(ctx context.Context, input PutInput) (WriteResult, error)
	// GetObject describes a version and gives access to its bytes, or returns
	// ErrNoSuchKey or, if ref.VersionID is set, ErrNoSuchVersion. A delete marker
	// is not an error: it is returned with DeleteMarker set and a nil Content.
	// The results are valid until the server resets arena.
	GetObject(ctx context.Context, ref ObjectRef, arena *wipe.Arena) (ObjectInfo, Content, error)
	// DeleteObject removes a version or adds a delete marker. Without a
	// condition, a missing key or version is not an error.
	DeleteObject(ctx context.Context, ref ObjectRef, condition Condition) (WriteResult, error)
	// SetObjectTags replaces the tags of a version. It returns the errors of
	// GetObject, and ErrMethodNotAllowed for a delete marker.
	SetObjectTags(ctx context.Context, ref ObjectRef, tags []Field) (WriteResult, error)
	// ListObjects lists current versions other than delete markers, in byte
	// order of their keys.
	ListObjects(ctx context.Context, query ListQuery) (Listing[ObjectInfo], error)
	// ListVersions lists all versions and delete markers, in byte order of
	// their keys and newest first within a key.
	ListVersions(ctx context.Context, query ListQuery) (Listing[ObjectInfo], error)
}

// UploadBackend manages multipart uploads. A method given an UploadRef that
// does not name an open upload of that key returns ErrNoSuchUpload.
type UploadBackend interface {
	// CreateUpload stores upload, whose UploadID and times it assigns, and
	// returns what GetUpload would. Upload and version IDs are URL-safe ASCII.
	CreateUpload(ctx context.Context, bucket string, upload UploadInfo) (UploadInfo, error)
	// GetUpload returns what CreateUpload stored, except Key, Headers and Tags.
	GetUpload(ctx context.Context, ref UploadRef) (UploadInfo, error)
	// PutPart stores or replaces a part, with body.Digest(). It treats body as
	// PutObject does.
	PutPart(ctx context.Context, ref UploadRef, partNumber int, body Body) error
	// ListParts returns all parts in ascending order of their numbers.
	ListParts(ctx context.Context, ref UploadRef) ([]PartInfo, error)
	// CompleteUpload calls input.Assemble, commits the resulting object with
	// the upload's headers and tags, and removes the upload.
	CompleteUpload(ctx context.Context, input CompleteInput) (WriteResult, error)
	// AbortUpload removes the upload and its parts.
	AbortUpload(ctx context.Context, ref UploadRef) error
	// ListUploads lists open uploads by key and then by initiation time.
	ListUploads(ctx context.Context, query ListQuery) (Listing[UploadInfo], error)
}

// MaxSmallBodyBytes is the largest body or range for which a Backend must not require a reservation of memory:
// a 64 KiB payload and its chunk framing.
const MaxSmallBodyBytes = 65 << 10

// Body is the payload of a write, free of chunk framing.
//
// The Read that would deliver the last byte first verifies the length, hashes,
// signatures and checksums, and on failure returns no bytes and an error. So a
// caller that has received Size bytes, as from io.ReadFull, holds a verified
// payload. An empty payload is verified before the backend is called.
type Body interface {
	io.Reader
	// Interrupt fails only the reading of the payload. The client still receives
	// the error that the backend returns.
	Interrupter
	// Size returns the payload's length in bytes. For a POST form of over 64 KiB it
	// exceeds that length until Read has verified the payload and returned io.EOF.
	Size() int64
	// Bytes returns the whole verified payload if it is already in memory, as
	// most small ones are. It is valid until the backend's method returns.
	Bytes() (payload []byte, ok bool)
	// Digest returns the ETag and checksum, once the payload is verified.
	Digest() Digest
}

// Content gives access to the bytes of one object version. It holds no
// resource until OpenRange is called, which happens at most once.
type Content interface {
	// OpenRange returns a reader of exactly length bytes from offset. The range
	// is within the object and is not empty. The server uses the reader's
	// io.WriterTo for large ranges if it has one, and always closes it. A read
	// error after the response has started aborts the connection. The writer
	// passed to WriteTo is an Interrupter that aborts the connection too.
	OpenRange(ctx context.Context, offset, length int64) (io.ReadCloser, error)
}

// BufferedContent is a Content whose bytes are in memory, so that reading them never waits.
type BufferedContent interface {
	Content
	// GetBytes returns the whole content, of at most MaxSmallBodyBytes. It belongs to the arena of GetObject.
	GetBytes() []byte
}

// Interrupter ends a transfer that may be blocked on a client.
type Interrupter interface {
	// Interrupt makes the current and all later network calls of the transfer
	// fail. It may be called from any goroutine until the transfer ends.
	Interrupt()
}
