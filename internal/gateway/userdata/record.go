package userdata

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// Record is a decrypted record with its storage attributes. It has about 600 bytes, so the functions of a request's path
// fill in the caller's Record: each result by value would put three copies on the stack (journal/gateway-layers.md).
type Record struct {
	envelope.Record
	Key envelope.RecordKey
	// Revision is zero if storage has no record at key.
	Revision   storageapi.Revision
	BlobRefs   []storageapi.BlobRef
	Attributes storageapi.WriteAttributes
	// ReservedID is the result of reserveVersionID for a new version.
	ReservedID envelope.ID
	// TagChangeCount is as in storageapi.VersionLabel.
	TagChangeCount uint64
	// Expiry is the stored one, or the hint that scheduleRecord has set for a write.
	Expiry storageapi.Expiry
	// AnnouncedExpiration is what responses announce for a current version.
	AnnouncedExpiration model.Expiration
	// HasSummaryExpiration marks a record whose stored summary has an Expiration.
	HasSummaryExpiration bool
	// IsSummaryOnly marks a record without its envelope.Contents and BlobRefs.
	IsSummaryOnly bool
	// damagedObject is the object in which storage itself has the record without its BlobRefs, as the change feed of
	// release 0.6.0 wrote it. The version may move within that object, where a restore can repair it.
	damagedObject envelope.ObjectID
}

// IsPartial reports whether a write of r would lose contents or chunks that storage has.
func (r *Record) IsPartial() bool {
	isStoredSo := r.damagedObject != envelope.ObjectID{} && r.damagedObject == r.Key.Object
	return r.IsSummaryOnly || !r.hasAllBlobRefs() && !isStoredSo
}

func (r *Record) hasAllBlobRefs() bool {
	count := 0
	for _, blob := range r.Blobs {
		if blob.Size > 0 {
			count++
		}
	}
	return count == len(r.BlobRefs)
}

// Exists reports whether storage has a record at r.Key.
func (r *Record) Exists() bool { return r.Revision != 0 }

// IsCurrentMarker reports whether r is a delete marker that is its object's current version.
func (r *Record) IsCurrentMarker() bool { return r.Key.Kind == envelope.KindCurrent && r.DeleteMarker }

// SetStoredExpiry sets the expiry of a record that was just decrypted. Below
// wire.ClusterVersion3 the time of a future delete marker was in the summary.
func (r *Record) SetStoredExpiry(stored storageapi.Expiry) {
	if r.Expiration != nil && r.Expiration.KeepsVersion && stored.Source == storageapi.SourceUnknown {
		stored.MarkerAt, stored.ValueAt = r.Expiration.At, stored.At
	}
	r.Expiry, r.HasSummaryExpiration, r.Expiration = stored, r.Expiration != nil, nil
}

// GetLastModified returns the time at which the partition committed the version. A version that an earlier release
// wrote has no commit time, and reports the time of its gateway. Lifecycle rules always count the age from the
// gateway's time.
func (r *Record) GetLastModified() time.Time {
	return time.UnixMilli(cmp.Or(r.Attributes.ModifiedMillis, r.ModifiedMillis))
}

// IsVersion reports whether r is a current or noncurrent version, as opposed to an upload or a part.
func (r *Record) IsVersion() bool {
	return r.Key.Kind == envelope.KindCurrent || r.Key.Kind == envelope.KindNoncurrent
}

// newLabel returns the label of a version that is written under BucketFlags.
func (r *Record) newLabel(bucketFlags CachedBucketFlags) storageapi.VersionLabel {
	label := storageapi.VersionLabel{
		ID: storageapi.VersionID(r.VersionID), TagChangeCount: r.TagChangeCount, IsBoundToNoncurrentKey: r.Key.Kind == envelope.KindNoncurrent,
	}
	if label.ID.IsNull() && bucketFlags.IsVersioned() {
		// Sequences count microseconds, so a version from before versioning sorts first.
		label.NullSequence = cmp.Or(r.Sequence, uint64(r.ModifiedMillis))
	}
	return label
}

// DeriveObjectID returns the keyed hash under which storage keeps the object called name.
func (r *Request) DeriveObjectID(name string) (object envelope.ObjectID, err error) {
	err = r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		object = envelope.DeriveObjectID(userKey, name)
		return nil
	})
	return object, err
}

// PutRecord encrypts written and adds it to the request's transaction. It refuses a partial record.
func (r *Request) PutRecord(written *Record) error {
	if written.IsPartial() {
		return fmt.Errorf("the record at revision %d lacks its contents or the locations of its chunks: %w", written.Revision, wire.ErrCorrupt)
	}
	t := &r.Transaction
	return r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		key := t.EncodeKey(written.Key)
		metaStart := len(t.buffer)
		if written.IsVersion() {
			t.buffer = written.newLabel(t.BucketFlags).Append(t.buffer)
		}
		ciphertext, valueLength := envelope.EncryptRecord(t.buffer, userKey, key, &written.Record)
		valueStart := len(ciphertext) - valueLength
		attributes := written.Attributes
		attributes.ContentSize = written.getContentSize()
		t.AddMutation(storageapi.Mutation{
			Key: key, Meta: ciphertext[metaStart:valueStart], Value: ciphertext[valueStart:],
			Blobs: written.BlobRefs, Expiry: written.Expiry, Attributes: attributes,
		})
		t.buffer = ciphertext
		return nil
	})
}

// DecryptRecord decrypts stored in place, and overwrites opened with the result, which is valid until r.Plaintext is reset.
func (r *Request) DecryptRecord(stored *storageapi.Record, opened *Record) (err error) {
	stored.Key = storageapi.GetOriginalKey(stored.Key)
	r.Plaintext.Adopt(stored.Meta)
	r.Plaintext.Adopt(stored.Value)
	if stored.Expiry.HasNoValue {
		return r.DecryptScannedRecord(stored, opened)
	}
	*opened = Record{}
	if opened.Key, err = envelope.ParseRecordKey(stored.Key); err != nil {
		return err
	}
	label, _, _ := storageapi.SplitVersionLabel(stored.Key, stored.Meta)
	opened.Revision, opened.BlobRefs, opened.Attributes, opened.TagChangeCount = stored.Revision, stored.Blobs, stored.Attributes, label.TagChangeCount
	err = r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		return envelope.DecryptRecord(userKey, stored.Key, stored.Meta, stored.Value, &opened.Record)
	})
	opened.SetStoredExpiry(stored.Expiry)
	return err
}

// DecryptCompleteRecord is DecryptRecord for a record of a reply that always includes all of its Blobs.
func (r *Request) DecryptCompleteRecord(stored *storageapi.Record, opened *Record) error {
	err := r.DecryptRecord(stored, opened)
	if err == nil && !opened.hasAllBlobRefs() {
		opened.damagedObject = opened.Key.Object
	}
	return err
}

// DecryptScannedRecord is DecryptRecord for a record without its value. It decrypts the Meta of
// stored in place, which the caller must zero. It is safe for concurrent use.
func (r *Request) DecryptScannedRecord(stored *storageapi.Record, opened *Record) (err error) {
	*opened = Record{}
	opened.Revision, opened.Attributes, opened.IsSummaryOnly = stored.Revision, stored.Attributes, true
	if opened.Key, err = envelope.ParseRecordKey(stored.Key); err == nil {
		err = r.DecryptSummary(stored, &opened.Summary)
	}
	opened.SetStoredExpiry(stored.Expiry)
	return err
}

// DecryptSummary decrypts the Meta of stored in place, which the caller must zero.
func (r *Request) DecryptSummary(stored *storageapi.Record, summary *envelope.Summary) error {
	return r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		return envelope.DecryptSummary(userKey, stored.Key, stored.Meta, summary)
	})
}

// DecryptTags decrypts meta and value in place, which the caller must zero. It is safe for concurrent use.
func (r *Request) DecryptTags(key, meta, value []byte) ([]envelope.Field, error) {
	var complete envelope.Record
	err := r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		return envelope.DecryptRecord(userKey, key, meta, value, &complete)
	})
	return complete.Tags, err
}
