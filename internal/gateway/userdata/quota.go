package userdata

import (
	"cmp"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// maxSizesPerCommit bounds a commit of storeMissingSizes.
const maxSizesPerCommit = 1000

// getContentSize returns what the record, of which only the summary is needed, adds to its user's usage.
func (r *Record) getContentSize() storageapi.ContentSize {
	if isTokenKey(r.Key) || r.DeleteMarker {
		return storageapi.NoContent
	}
	return storageapi.NewContentSize(r.Size)
}

// LoadQuota returns the limits in effect, by a config that is at least as new as the cached flags.
func (r *Request) LoadQuota() (quota storageapi.Quota, _ error) {
	defaults, err := r.LoadDefaults()
	if err != nil {
		return quota, err
	}
	var own adminapi.Quota
	if bucketFlags := r.GetBucketFlags(); bucketFlags.HasFlag(flagHasQuota) {
		rules, err := r.loadBucketRules(bucketFlags)
		if err != nil {
			return quota, err
		}
		own = rules.quota
	}
	var noLimit int64
	quota.Bytes = *cmp.Or(own.Bytes, defaults.Quota.Bytes, &noLimit)
	quota.ObjectCount = *cmp.Or(own.Objects, defaults.Quota.Objects, &noLimit)
	return quota, nil
}

// addQuota makes the partition check the request's commit against the user's quota, unless that is a deletion.
func (r *Request) addQuota() (err error) {
	if commit := &r.Transaction.Commit; !commit.IsDeletion && commit.HasPut() {
		commit.Quota, err = r.LoadQuota()
	}
	return err
}

func newQuotaError(quota storageapi.Quota) error {
	refusal := model.NewError(http.StatusForbidden, "QuotaExceeded", "")
	switch {
	case quota.ObjectCount == 0:
		return refusal.WithMessage("The write exceeds the user's quota of %d bytes.", quota.Bytes)
	case quota.Bytes == 0:
		return refusal.WithMessage("The write exceeds the user's quota of %d objects.", quota.ObjectCount)
	}
	return refusal.WithMessage("The write exceeds the user's quota of %d bytes or %d objects.", quota.Bytes, quota.ObjectCount)
}

// CheckQuotaBeforeUpload refuses a body of sizeBytes for the record at key, before its chunks are stored, if its commit
// would be refused for certain. Only the commit enforces the quota.
func (r *Request) CheckQuotaBeforeUpload(key envelope.RecordKey, sizeBytes int64) error {
	quota, err := r.LoadQuota()
	if err != nil || quota.Bytes == 0 {
		return err
	}
	usage, err := r.Storage.GetUsage(r.Context, r.KeyHandle.StorageID())
	if err != nil || usage.GetChargedBytes()+sizeBytes <= quota.Bytes {
		return err
	}
	// The cached quota may be out of date, and the write may replace a record.
	if _, err := r.LoadOpenConfig(); err != nil {
		return err
	}
	if quota, err = r.LoadQuota(); err != nil {
		return err
	}
	after, replacedKeys := usage.Usage, []envelope.RecordKey{key}
	if key.Kind == envelope.KindCurrent && r.GetBucketFlags().HasFlag(flagVersioningSuspended) {
		replacedKeys = append(replacedKeys, GetNoncurrentKey(key.Object, envelope.ID{}))
	}
	after.PartBytes += sizeBytes
	for _, replacedKey := range replacedKeys {
		var replaced Record
		if r.ReadRecord(replacedKey, &replaced) != nil {
			return nil // The record may be damaged, and the write may be its repair.
		}
		after.PartBytes -= replaced.Size
	}
	if !quota.Allows(&usage.Usage, &after) {
		return newQuotaError(quota)
	}
	return nil
}

// LoadUsage returns the user's usage at one instant. It counts the versions that are due and not yet deleted.
func (r *Request) LoadUsage() (storageapi.UsageResult, error) {
	for {
		result, err := r.Storage.GetUsage(r.Context, r.KeyHandle.StorageID())
		if err == nil {
			err = r.CheckExists(result.ConfigRevision)
		}
		if err != nil || result.UnsizedCount == 0 {
			return result, err
		}
		if err := r.storeMissingSizes(); err != nil {
			return result, err
		}
	}
}

// storeMissingSizes copies the size from the encrypted summary to each record that an earlier release wrote. A record
// whose summary is lost counts as empty, so that it does not block the user's writes.
func (r *Request) storeMissingSizes() error {
	commit := storageapi.Commit{User: r.KeyHandle.StorageID(), IgnoreConfig: true, IsInternal: true}
	flush := func() (err error) {
		if len(commit.Mutations) > 0 {
			_, err = r.Storage.Commit(r.Context, &commit)
		}
		commit.Mutations = commit.Mutations[:0]
		progress.Report(r.Context)
		return err
	}
	for stored, err := range r.ScanRecords(storageapi.Scan{ToleratesDamage: true}) {
		if err != nil {
			return err
		}
		if stored.Attributes.ContentSize != 0 {
			continue
		}
		var record Record
		if len(stored.Meta) > 0 {
			err = r.DecryptScannedRecord(stored, &record)
			clear(stored.Meta)
		}
		commit.Mutations = append(commit.Mutations, storageapi.Mutation{
			Operation: storageapi.OperationSetSize, Key: stored.Key, Value: wire.AppendUvarint(nil, stored.Revision),
			Attributes: storageapi.WriteAttributes{ContentSize: record.getContentSize()},
		})
		if err == nil && len(commit.Mutations) == maxSizesPerCommit {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}
