package buckets

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// deletionArchiveTimeout is how long a repeated DeleteBucket waits for the key archive.
const deletionArchiveTimeout = 10 * time.Second

var (
	errDeletionUnarchived = &model.Error{
		Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
		Message: "The deletion is in force, but the key archive is unavailable, so a recovery may lose it. Repeat the request.",
	}
	errBucketDeleted = &model.Error{
		Status: http.StatusConflict, Code: "BucketAlreadyExists",
		Message: "The bucket was deleted and its user's erasure is scheduled. 'shredstore erasure cancel' reopens it.",
	}
)

// DeleteBucket implements model.BucketBackend. userdata/closure.go describes its three steps.
func (s *Service) DeleteBucket(ctx context.Context, bucket string, request *model.AdminRequest) error {
	closure, err := userdata.Serve(ctx, s.Store, bucket, closeEmptyBucket)
	if errors.Is(err, model.ErrNoSuchBucket) {
		return cmp.Or(s.waitUntilDeletionArchived(ctx, bucket), err)
	} else if err != nil {
		return err
	}
	actor := keyapi.Actor{AccessKeyID: request.AccessKey.ID, Source: request.Source}
	submission := keyapi.ErasureSubmission{UsersChange: keyapi.UsersChange{Actor: actor, Users: []string{bucket}}, Closure: closure}
	_, err = s.SubmitErasures(s.AddRequestIdentity(ctx, request), submission)
	switch ctx = userdata.ExemptFromRestrictions(ctx); {
	case err == nil:
		// The bucket is deleted in any case. What a failure leaves expires, or is erased with the user.
		_ = s.RunForUser(ctx, bucket, func(r *userdata.Request) error { return abortAllUploads(r, closure) })
	case errors.Is(err, wire.ErrQuota), errors.Is(err, wire.ErrDenied):
		return cmp.Or(s.RunForUser(ctx, bucket, func(r *userdata.Request) error { return removeClosure(r, closure) }), err)
	default:
		// A failed attempt must not block writes. The abort keeps an erasure that was accepted despite err, and the bucket
		// then stays closed. If this call fails, a write repeats it after closureTimeout.
		_ = s.KeyService.AbortClosure(ctx, keyapi.AbandonedClosure{User: bucket, Closure: closure})
	}
	return err
}

// waitUntilDeletionArchived fails if the key archive lacks an earlier DeleteBucket of bucket, which a recovery of the
// key service could then lose. A client that repeats DeleteBucket after a 503 treats NoSuchBucket as success, so that
// answer must be durable too.
func (s *Service) waitUntilDeletionArchived(ctx context.Context, bucket string) error {
	page, err := s.KeyService.GetSchedules(ctx, []string{bucket})
	if err != nil || !page.Schedules[0].IsClosed {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, deletionArchiveTimeout)
	defer cancel()
	if s.KeyService.WaitUntilArchived(ctx) != nil {
		return errDeletionUnarchived
	}
	return nil
}

// removeClosure removes closure from the config. The caller must know that the key service can no longer schedule an
// erasure for it.
func removeClosure(r *userdata.Request, closure uint64) error {
	return r.UpdateConfig(func(config *userdata.BucketConfig) {
		config.Closures = slices.DeleteFunc(config.Closures, func(other uint64) bool { return other == closure })
	})
}

// closeEmptyBucket returns the number of the closure.
func closeEmptyBucket(r *userdata.Request) (closure uint64, err error) {
	if _, err := r.LoadOpenConfig(); err != nil {
		return 0, err
	}
	if err := requireNoVersions(r); err != nil {
		return 0, err
	}
	addClosure := func(config *userdata.BucketConfig) {
		// The clock keeps the numbers ascending if a restore brings back an older config.
		closure = max(config.LastClosure+1, uint64(r.EstimateClusterTime().UnixMicro()))
		config.PendingBucketDeletions = userdata.PendingBucketDeletions{Closures: append(config.Closures, closure), LastClosure: closure}
	}
	if err := r.UpdateConfig(addClosure, storageapi.Condition{Prefix: true}); !errors.Is(err, storageapi.ErrConditionFailed) {
		return closure, err
	}
	// The bucket has records. They may all be uploads, which no commit condition can distinguish from versions. So the
	// closure is added unconditionally, and the bucket is checked again once it refuses writes. The first check below
	// avoids refusing the writes to a bucket that has just received a version.
	if err = requireNoVersions(r); err == nil {
		err = r.UpdateConfig(addClosure)
	}
	if err != nil {
		return 0, err
	}
	if err := requireNoVersions(r); err != nil {
		return 0, cmp.Or(removeClosure(r, closure), err)
	}
	return closure, nil
}

// requireNoVersions expires what is due, and returns model.ErrBucketNotEmpty if a version remains.
func requireNoVersions(r *userdata.Request) error {
	for hasRunPass := false; ; hasRunPass = true {
		first, err := findFirstVersion(r)
		switch {
		case err != nil || first == nil:
			return err
		case hasRunPass:
			return model.ErrBucketNotEmpty
		}
		// If the first version is not due, the bucket is not empty, and no pass over all records is needed.
		key, err := envelope.ParseRecordKey(first.Key)
		if err != nil {
			return err
		}
		var remaining userdata.Record
		if err := lifecycle.LoadRecord(r, key, &remaining); remaining.Exists() || errors.Is(err, wire.ErrCorrupt) {
			return model.ErrBucketNotEmpty
		} else if err != nil {
			return err
		}
		if err := lifecycle.ExpireDueRecords(r); err != nil {
			return err
		}
	}
}

// findFirstVersion returns nil if the bucket has at most multipart uploads.
func findFirstVersion(r *userdata.Request) (*storageapi.Record, error) {
	for stored, err := range r.ScanRecords(storageapi.Scan{Limit: userdata.MaxDeletedRecordsPerCommit}) {
		if err != nil || !storageapi.IsUploadKey(stored.Key) {
			return stored, err
		}
	}
	return nil, nil
}

// abortAllUploads deletes the open uploads for as long as the bucket has closure.
func abortAllUploads(r *userdata.Request, closure uint64) error {
	config, err := r.LoadConfig()
	if err != nil || !slices.Contains(config.Closures, closure) {
		return err
	}
	for scan := (storageapi.Scan{User: r.KeyHandle.StorageID(), Limit: userdata.MaxDeletedRecordsPerCommit}); ; {
		page, err := r.Storage.Scan(r.Context, scan)
		commit := storageapi.Commit{User: scan.User, ConfigRevision: config.CachedFlags.ConfigRevision}
		for index := range page.Records {
			if userdata.IsUploadRecord(&page.Records[index]) {
				userdata.AddConditionalMutation(&commit, storageapi.OperationDelete, &page.Records[index])
			}
		}
		if len(commit.Mutations) > 0 {
			_, err = r.Storage.Commit(r.Context, &commit)
		}
		if err != nil || !page.More {
			return err
		}
		scan.After = page.Records[len(page.Records)-1].Key
	}
}
