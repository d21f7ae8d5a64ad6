package userdata

import (
	"cmp"
	"errors"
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
	if isTokenKey(r.Key) && r.Size == 0 || r.DeleteMarker {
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
		commit.CountsInSteps = commit.Quota != (storageapi.Quota{}) && r.GetClusterVersion() >= wire.ClusterVersion6
	}
	return err
}

// CompleteUsageCounter makes the partition count all of the user's records. Each commit counts only a few, so that the
// other users' commits can pass between them.
func (r *Request) CompleteUsageCounter() error {
	for {
		_, err := r.Storage.Commit(r.Context, &storageapi.Commit{
			User: r.KeyHandle.StorageID(), IgnoreConfig: true, IsInternal: true,
			Quota: storageapi.CountingQuota, CountsInSteps: r.GetClusterVersion() >= wire.ClusterVersion6,
		})
		switch {
		case errors.Is(err, storageapi.ErrCountIncomplete):
			progress.Report(r.Context)
		case errors.Is(err, storageapi.ErrSizesUnknown):
			return nil // The counter has them as unsized.
		default:
			return err
		}
	}
}

// ErrQuotaExceeded matches each refusal by a quota.
var ErrQuotaExceeded = model.NewError(http.StatusForbidden, "QuotaExceeded", "The user's quota has no room for this.")

// errQuotaUnconfirmed accompanies the error that has kept a request from confirming a refusal by its quota.
var errQuotaUnconfirmed = errors.New("the write may exceed the user's quota")

// MayExceedQuota reports whether the partition has refused a commit for its quota, even if due versions may have caused that.
func MayExceedQuota(err error) bool {
	return errors.Is(err, ErrQuotaExceeded) || errors.Is(err, errQuotaUnconfirmed)
}

func newQuotaError(quota storageapi.Quota) error {
	switch {
	case quota.ObjectCount == 0:
		return ErrQuotaExceeded.WithMessage("The write exceeds the user's quota of %d bytes.", quota.Bytes)
	case quota.Bytes == 0:
		return ErrQuotaExceeded.WithMessage("The write exceeds the user's quota of %d objects.", quota.ObjectCount)
	}
	return ErrQuotaExceeded.WithMessage("The write exceeds the user's quota of %d bytes or %d objects.", quota.Bytes, quota.ObjectCount)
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
	// The cached quota may be out of date, records may be due, and the write may replace a record.
	if _, err := r.LoadOpenConfig(); err != nil {
		return err
	}
	if quota, err = r.LoadQuota(); err != nil {
		return err
	}
	if !r.exceedsQuota(quota, key, sizeBytes) {
		return nil
	}
	if hasExpired, err := r.expireForQuota(); err != nil || hasExpired && !r.exceedsQuota(quota, key, sizeBytes) {
		return err
	}
	return newQuotaError(quota)
}

// exceedsQuota reports whether quota would have refused the write at one instant during the call. After an error
// it returns false, because the replaced record may be damaged, and the write may be its repair.
func (r *Request) exceedsQuota(quota storageapi.Quota, key envelope.RecordKey, sizeBytes int64) bool {
	scan := storageapi.Scan{User: r.KeyHandle.StorageID(), Prefix: key.Append(nil), Limit: 1}
	start, startErr := r.Storage.Scan(r.Context, scan)
	usage, err := r.Storage.GetUsage(r.Context, scan.User)
	after, replacedKeys := usage.Usage, []envelope.RecordKey{key}
	if key.Kind == envelope.KindCurrent && r.GetBucketFlags().HasFlag(flagVersioningSuspended) {
		replacedKeys = append(replacedKeys, GetNoncurrentKey(key.Object, envelope.ID{}))
	}
	after.PartBytes += sizeBytes
	for _, replacedKey := range replacedKeys {
		var replaced Record
		err = cmp.Or(err, r.ReadRecord(replacedKey, &replaced))
		after.PartBytes -= replaced.Size
	}
	if startErr != nil || err != nil || quota.Allows(&usage.Usage, &after) {
		return false
	}
	// The replaced records belong to the usage only if none has changed meanwhile.
	scan.Since = start.Position
	changes, err := r.Storage.Scan(r.Context, scan)
	return err == nil && len(changes.Records) == 0
}

// MayHaveDueRecords reports whether a rule or the cluster's period for noncurrent versions applies to the user.
func (r *Request) MayHaveDueRecords() (bool, error) {
	rules, err := r.LoadExpiryRules()
	return err == nil && (len(rules.Lifecycle) > 0 || !rules.AreApplied || r.GetBucketFlags().IsVersioned() && rules.NoncurrentDays > 0), err
}

// expireForQuota reports whether it may have freed a part of the quota. A partition counts a record until its expiry is committed.
func (r *Request) expireForQuota() (hasExpired bool, _ error) {
	if mayHaveDue, err := r.MayHaveDueRecords(); !mayHaveDue {
		return false, err
	}
	return true, r.expiryPacer.runPass(r.Context, r.KeyHandle.StorageID(), func() error {
		// No retry gets past a damaged record, so the partition's count decides.
		if err := r.ExpireDueEntries(r); !errors.Is(err, wire.ErrCorrupt) {
			return err
		}
		return nil
	})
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
