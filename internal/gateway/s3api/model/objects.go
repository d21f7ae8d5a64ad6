package model

import (
	"cmp"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/stages"
)

// NullVersionID identifies a version written while versioning was off or
// suspended.
const NullVersionID = "null"

// Field is a Name and a Value: a header or a tag.
type Field = sigv4.Field

// ObjectRef names a version. An empty VersionID selects the current one.
type ObjectRef struct {
	Bucket, Key, VersionID string
	// Stages, unless nil, receives the time that the backend waits. The backend does not retain it.
	Stages *stages.Record
}

// UploadRef names a multipart upload.
type UploadRef struct {
	Bucket, Key, UploadID string
	// Stages is as in ObjectRef.
	Stages *stages.Record
}

// ObjectInfo describes an object version. Listings need not set Headers, Tags
// or PartSizes, and only listings need to set Key.
type ObjectInfo struct {
	Digest
	Key string
	// VersionID is empty or NullVersionID for the null version. The
	// x-amz-version-id header is sent only if it is not empty.
	VersionID    string
	Size         int64
	LastModified time.Time
	DeleteMarker bool
	// EarlierDates is set by GetObject. Deleted versions of the key may have had these dates, although they are not
	// before LastModified. It is zero except after a backward step of the clocks.
	EarlierDates DateRange
	// Revision is set by GetObject. It changes with each write to the version.
	Revision uint64
	// IsLatest is set by GetObject and ListVersions.
	IsLatest bool
	// ResumeID is read only from the results of ListVersions. Unless empty, it
	// replaces VersionID as the ListQuery.AfterID that continues after this version.
	ResumeID string
	// Headers holds content-type, x-amz-meta-* and the other stored headers.
	Headers []Field
	Tags    []Field
	// PartSizes holds the size of each part of a multipart object.
	PartSizes  []int64
	Expiration Expiration
}

// Expiration says when a lifecycle rule expires a current version. It is zero for never.
type Expiration struct {
	Date   time.Time
	RuleID string
}

// PutInput is the argument of PutObject.
type PutInput struct {
	// NullSource, unless nil, is the noncurrent null version of Key that a copy has read. The write
	// fails with ErrCopySourceChanged if that version has been replaced or deleted.
	NullSource    *ObjectInfo
	Bucket, Key   string
	Body          Body
	Headers, Tags []Field
	Condition     Condition
	// Stages is as in ObjectRef.
	Stages *stages.Record
}

// WriteResult describes the version that a write created, changed or removed.
type WriteResult struct {
	// VersionID is empty if versioning has never been on for the bucket.
	VersionID string
	// DeleteMarker reports that DeleteObject added or removed a delete marker.
	DeleteMarker bool
	// LastModified is the time of the version that PutObject created.
	LastModified time.Time
	Expiration   Expiration
}

// UploadInfo describes an open multipart upload.
type UploadInfo struct {
	Key, UploadID string
	// ExpiresAt is when the upload is aborted. Listings need not set it.
	Initiated, ExpiresAt time.Time
	Headers, Tags        []Field
	// ChecksumScheme is "ALGORITHM:TYPE" or empty. A backend stores it unchanged.
	ChecksumScheme string
}

// PartInfo describes an uploaded part.
type PartInfo struct {
	Digest
	Number       int
	Size         int64
	LastModified time.Time
}

// CompleteInput is the argument of CompleteUpload.
type CompleteInput struct {
	UploadRef
	Condition Condition
	// Assemble checks the client's part list against the stored parts, given in
	// ascending order, and describes the object. It may be called again after a
	// conflict. Its error must be returned.
	Assemble func(upload UploadInfo, stored []PartInfo) (Assembly, error)
	// ConfirmRetry is called in place of Assemble, with the object's digest, if
	// the key's current version is the result of this upload. A client retries
	// after a lost response, and must not be told that its write failed.
	ConfirmRetry func(completed Digest) error
}

// Assembly is the object that a multipart upload becomes.
type Assembly struct {
	Digest
	Size int64
	// Parts are the stored parts that make up the object, in order.
	Parts []PartInfo
}

// ListQuery selects one page of objects, versions or uploads.
type ListQuery struct {
	Bucket, Prefix, Delimiter string
	// AfterKey excludes every key and common prefix that is not greater.
	AfterKey string
	// AfterID, a version or upload ID, includes the entries of AfterKey that
	// follow that one.
	AfterID string
	// MaxCount, from 1 to 1000, bounds entries plus common prefixes.
	MaxCount int
	// Stages is as in ObjectRef.
	Stages *stages.Record
}

// Listing is one page of objects, versions or uploads.
type Listing[Entry any] struct {
	EntryCount int
	// GetKey and ReadEntry take an index below EntryCount. They decode on demand, so that a page
	// needs no array of entries. ReadEntry sets the same fields of entry in each call.
	GetKey         func(index int) string
	ReadEntry      func(index int, entry *Entry)
	CommonPrefixes []string
	// Truncated reports that more entries or common prefixes follow. The server
	// derives the next query from the last of either.
	Truncated bool
}

// BucketQuery selects one page of buckets.
type BucketQuery struct {
	Prefix string
	// Token is the NextToken of the previous page, as sent by the client.
	Token string
	// MaxCount is from 1 to 10000. A page may hold fewer.
	MaxCount int
}

// BucketListing is one page of buckets, in any order.
type BucketListing struct {
	Buckets []BucketInfo
	// NextToken is printable ASCII, and empty on the last page.
	NextToken string
}

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name string
	// Created may be zero if it is unknown.
	Created time.Time
}

// GetMarkers returns the ListQuery.AfterKey and AfterID that resume a listing after o.
func (o ObjectInfo) GetMarkers() (key, id string) {
	return o.Key, cmp.Or(o.ResumeID, o.VersionID, NullVersionID)
}

// GetMarkers returns the ListQuery.AfterKey and AfterID that resume a listing after u.
func (u UploadInfo) GetMarkers() (key, id string) { return u.Key, u.UploadID }
