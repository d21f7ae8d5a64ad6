package gateway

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
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// A DeleteBucket has two steps:
//  1. The commit that finds the bucket empty adds a numbered closure to its config. From
//     then on writes are refused, so none is acknowledged and then erased with the bucket.
//  2. The key service schedules the erasure with that number.
//
// A request that finds a closure asks the key service what became of it. The bucket does
// not exist while one is scheduled. A cancellation also refuses a late step 2 of every
// lower number, so a write can then remove those closures. After step 2 the user is
// also restricted (restriction.go), which keeps the bucket closed if its config is lost.

var (
	errBucketClosing = &s3api.Error{
		Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
		Message: "The bucket is being deleted. If this persists, repeat the DeleteBucket request.",
	}
	errBucketDeleted = &s3api.Error{
		Status: http.StatusConflict, Code: "BucketAlreadyExists",
		Message: "The bucket was deleted and its user's erasure is scheduled. 'shredstore erasure cancel' reopens it.",
	}
)

// bucketClosures is the part of a bucketConfig that DeleteBucket changes.
type bucketClosures struct {
	// PendingDeletionCount counts the unfinished closures of release 0.2.0. The next DeleteBucket replaces them.
	PendingDeletionCount int `json:"pending_deletion_count,omitempty"`
	// Closures ascend, and LastClosure is the largest that was ever added.
	Closures    []uint64 `json:"closures,omitempty"`
	LastClosure uint64   `json:"last_closure,omitempty"`
}

func (c *bucketClosures) isClosed() bool { return c.PendingDeletionCount > 0 || len(c.Closures) > 0 }

func (b *backend) getClusterVersion() wire.ClusterVersion {
	return max(b.config.Placement.GetClusterVersion(), b.config.Settings.InitialVersion)
}

// checkWritable returns nil if the bucket is open, or if it reopens it. It performs no I/O
// unless the cached policy has a closure.
func (r *userRequest) checkWritable() error {
	if !r.getPolicy().hasFlag(policyClosed) {
		return nil
	}
	config, err := r.loadConfig()
	if err == nil && len(config.Closures) > 0 {
		err = r.removeCancelledClosures(config.Closures[0])
	}
	if err == nil && r.getPolicy().hasFlag(policyClosed) {
		return errBucketClosing
	}
	return err
}

// fetchCancelledClosure returns the number up to which closures are cancelled. It fails if the
// erasure of a closure is scheduled or has started.
func (r *userRequest) fetchCancelledClosure() (uint64, error) {
	page, err := r.keyService.GetSchedules(r.ctx, []string{r.bucket})
	if err != nil {
		return 0, err
	}
	switch current := page.Schedules[0]; {
	case current.State.HasStarted():
		return 0, wire.ErrErased
	case current.IsClosed:
		return 0, s3api.ErrNoSuchBucket
	default:
		return current.CancelledClosure, nil
	}
}

func (r *userRequest) removeCancelledClosures(firstClosure uint64) error {
	cancelled, err := r.fetchCancelledClosure()
	if err != nil || cancelled < firstClosure {
		return err
	}
	return r.updateConfig(func(config *bucketConfig) {
		config.Closures = slices.DeleteFunc(config.Closures, func(closure uint64) bool { return closure <= cancelled })
	})
}

// checkExists is checkWritable for a read that saw the config at configRevision. A bucket
// exists until its DeleteBucket has taken the second step. A read leaves the config as it is,
// because a restore keeps the objects of a user who has written.
func (r *userRequest) checkExists(configRevision storageapi.Revision) (err error) {
	if configRevision != r.getPolicy().configRevision {
		_, err = r.loadConfig()
	}
	if err == nil && r.getPolicy().hasFlag(policyClosed) {
		_, err = r.fetchCancelledClosure()
	}
	return err
}

// loadOpenConfig is loadConfig for a bucket that must exist.
func (r *userRequest) loadOpenConfig() (*bucketConfig, error) {
	config, err := r.loadConfig()
	if err != nil {
		return nil, err
	}
	return config, r.checkExists(r.getPolicy().configRevision)
}

func (b *backend) DeleteBucket(ctx context.Context, bucket string, accessKey *wire.AccessKey, source string) error {
	closure, err := serveUser(ctx, b, bucket, (*userRequest).closeEmptyBucket)
	if err != nil {
		return err
	}
	actor := keyapi.Actor{AccessKeyID: accessKey.ID, Source: source}
	_, err = b.submitErasures(ctx, keyapi.ErasureSubmission{UsersChange: keyapi.UsersChange{Actor: actor, Users: []string{bucket}}, Closure: closure})
	if !errors.Is(err, wire.ErrQuota) && !errors.Is(err, wire.ErrDenied) {
		return err // The erasure may have been accepted, so the bucket stays closed.
	}
	reopenErr := b.runForUser(ctx, bucket, func(r *userRequest) error {
		return r.updateConfig(func(config *bucketConfig) {
			config.Closures = slices.DeleteFunc(config.Closures, func(other uint64) bool { return other == closure })
		})
	})
	return cmp.Or(reopenErr, err)
}

// closeEmptyBucket returns the number of the closure.
func (r *userRequest) closeEmptyBucket() (closure uint64, err error) {
	if _, err := r.loadOpenConfig(); err != nil {
		return 0, err
	}
	if err := r.deleteExpiredRecords(); err != nil {
		return 0, err
	}
	if err := r.abortAllUploads(); err != nil {
		return 0, err
	}
	err = r.updateConfig(func(config *bucketConfig) {
		// The clock keeps the numbers ascending if a restore brings back an older config.
		closure = max(config.LastClosure+1, uint64(time.Now().UnixMicro()))
		config.bucketClosures = bucketClosures{Closures: append(config.Closures, closure), LastClosure: closure}
	}, storageapi.Condition{Prefix: true})
	if errors.Is(err, storageapi.ErrConditionFailed) {
		return 0, s3api.ErrBucketNotEmpty
	}
	return closure, err
}

// isUploadRecord reports whether stored is an open multipart upload or one of its parts.
func isUploadRecord(stored *storageapi.Record) bool {
	key, err := envelope.ParseRecordKey(stored.Key)
	return err == nil && (key.Kind == envelope.KindUpload || key.Kind == envelope.KindPart)
}

// abortAllUploads empties a bucket that has no versions. It returns ErrBucketNotEmpty if one
// has been written meanwhile.
func (r *userRequest) abortAllUploads() error {
	for {
		page, err := r.storage.Scan(r.ctx, storageapi.Scan{User: r.keyHandle.StorageID(), Limit: maxDeletedRecordsPerCommit})
		if err != nil || len(page.Records) == 0 {
			return err
		}
		if slices.ContainsFunc(page.Records, func(stored storageapi.Record) bool { return !isUploadRecord(&stored) }) {
			return s3api.ErrBucketNotEmpty
		}
		if err := r.deleteUnchangedRecords(page.Records); err != nil && !errors.Is(err, wire.ErrConflict) {
			return err
		}
	}
}

// findRestrictions returns the state of each of buckets that is closed or suspended.
func (b *backend) findRestrictions(ctx context.Context, buckets []string) (states map[string]keyapi.UserState, err error) {
	states = map[string]keyapi.UserState{}
	for batch := range slices.Chunk(buckets, keyapi.MaxBatchUserCount) {
		page, err := b.keyService.GetSchedules(ctx, batch)
		if err != nil {
			return nil, err
		}
		for index := range page.Schedules {
			if page.Schedules[index].IsSuspended {
				states[batch[index]] = keyapi.UserSuspended
			} else if page.Schedules[index].IsClosed {
				states[batch[index]] = keyapi.UserClosed
			}
		}
	}
	return states, nil
}
