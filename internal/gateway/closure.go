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
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// A DeleteBucket has three steps, and deletes only expired records while it can still be refused:
//  1. It adds a numbered closure to the config of an empty bucket. From then on writes are
//     refused, so none is acknowledged and then erased with the bucket.
//  2. The key service schedules the erasure with that number.
//  3. It aborts the open uploads.
//
// A request that finds a closure asks the key service what became of it. The bucket does
// not exist while one is scheduled. A cancellation also refuses a late step 2 of every
// lower number, so a write can then remove those closures. After step 2 the user is
// also restricted (restriction.go), which keeps the bucket closed if its config is lost.
// A write has the key service abort a closure whose step 2 is overdue, with the same effect.
// A late attempt gets a new number, so step 2 also carries a wire.RequestIdentity.

// closureTimeout is how long writes wait for step 2. An abort is safe at any time, but fails a DeleteBucket that still runs.
const closureTimeout = 10 * time.Second

// deletionArchiveTimeout is how long a repeated DeleteBucket waits for the key archive.
const deletionArchiveTimeout = 10 * time.Second

var (
	errDeletionUnarchived = &model.Error{
		Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
		Message: "The deletion is in force, but the key archive is unavailable, so a recovery may lose it. Repeat the request.",
	}
	errBucketClosing = &model.Error{
		Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
		Message: "The bucket is being deleted. Repeat the request.",
	}
	errBucketDeleted = &model.Error{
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
// unless the cached flags show a closure.
func (r *userRequest) checkWritable() error {
	if !r.getBucketFlags().hasFlag(flagClosed) {
		return nil
	}
	config, err := r.loadConfig()
	if err == nil && config.isClosed() {
		err = r.removeEndedClosures(config.Closures)
	}
	if err == nil && r.getBucketFlags().hasFlag(flagClosed) {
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
		return 0, model.ErrNoSuchBucket
	default:
		return current.CancelledClosure, nil
	}
}

// removeEndedClosures removes those of closures that were cancelled or have timed out, and those of release 0.2.0.
func (r *userRequest) removeEndedClosures(closures []uint64) error {
	cancelled, err := r.fetchCancelledClosure()
	if abandoned := r.findAbandonedClosure(closures); err == nil && abandoned > cancelled && r.getClusterVersion() >= wire.ClusterVersion4 {
		if err = r.keyService.AbortClosure(r.ctx, keyapi.AbandonedClosure{User: r.bucket, Closure: abandoned}); err == nil {
			cancelled, err = r.fetchCancelledClosure()
		}
	}
	if err != nil || len(closures) > 0 && cancelled < closures[0] {
		return err
	}
	return r.updateConfig(func(config *bucketConfig) {
		config.PendingDeletionCount = 0
		config.Closures = slices.DeleteFunc(config.Closures, func(closure uint64) bool { return closure <= cancelled })
	})
}

// findAbandonedClosure returns the last of closures that has timed out, or zero.
func (r *userRequest) findAbandonedClosure(closures []uint64) (abandoned uint64) {
	for _, closure := range closures {
		if r.estimateClusterTime().Sub(time.UnixMicro(int64(closure))).Abs() > closureTimeout {
			abandoned = closure
		}
	}
	return abandoned
}

// checkExists is checkWritable for a read that saw the config at configRevision. A bucket
// exists until its DeleteBucket has taken the second step. A read leaves the config as it is,
// because a restore keeps the objects of a user who has written.
func (r *userRequest) checkExists(configRevision storageapi.Revision) (err error) {
	if configRevision != r.getBucketFlags().configRevision {
		_, err = r.loadConfig()
	}
	if errors.Is(err, wire.ErrLostInBackup) && configRevision == 0 {
		// Intact objects stay readable. Storage refuses the reads and commits that depend on the lost settings.
		_, err = r.decryptConfig(storageapi.UserConfig{})
	}
	if err == nil && r.getBucketFlags().hasFlag(flagClosed) {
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
	return config, r.checkExists(r.getBucketFlags().configRevision)
}

func (b *backend) DeleteBucket(ctx context.Context, bucket string, request *model.AdminRequest) error {
	closure, err := serveUser(ctx, b, bucket, (*userRequest).closeEmptyBucket)
	if errors.Is(err, model.ErrNoSuchBucket) {
		return cmp.Or(b.waitUntilDeletionArchived(ctx, bucket), err)
	} else if err != nil {
		return err
	}
	actor := keyapi.Actor{AccessKeyID: request.AccessKey.ID, Source: request.Source}
	submission := keyapi.ErasureSubmission{UsersChange: keyapi.UsersChange{Actor: actor, Users: []string{bucket}}, Closure: closure}
	_, err = b.submitErasures(b.addRequestIdentity(ctx, request), submission)
	switch ctx = exemptFromRestrictions(ctx); {
	case err == nil:
		// The bucket is deleted in any case. What a failure leaves expires, or is erased with the user.
		_ = b.runForUser(ctx, bucket, func(r *userRequest) error { return r.abortAllUploads(closure) })
	case errors.Is(err, wire.ErrQuota), errors.Is(err, wire.ErrDenied):
		return cmp.Or(b.runForUser(ctx, bucket, func(r *userRequest) error { return r.removeClosure(closure) }), err)
	case errors.Is(err, wire.ErrStale) && b.getClusterVersion() >= wire.ClusterVersion4:
		// A superseded attempt must not block writes. If this call fails, a write repeats it after closureTimeout.
		_ = b.keyService.AbortClosure(ctx, keyapi.AbandonedClosure{User: bucket, Closure: closure})
	}
	return err // After another error the erasure may have been accepted, so the bucket stays closed.
}

// waitUntilDeletionArchived fails if a recovery of the key service may lose an earlier DeleteBucket
// of bucket. A client that repeats one after a 503 takes NoSuchBucket for its acknowledgement.
func (b *backend) waitUntilDeletionArchived(ctx context.Context, bucket string) error {
	page, err := b.keyService.GetSchedules(ctx, []string{bucket})
	if err != nil || !page.Schedules[0].IsClosed {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, deletionArchiveTimeout)
	defer cancel()
	if b.keyService.WaitUntilArchived(ctx) != nil {
		return errDeletionUnarchived
	}
	return nil
}

// removeClosure requires that step 2 of closure can no longer take effect.
func (r *userRequest) removeClosure(closure uint64) error {
	return r.updateConfig(func(config *bucketConfig) {
		config.Closures = slices.DeleteFunc(config.Closures, func(other uint64) bool { return other == closure })
	})
}

// closeEmptyBucket returns the number of the closure.
func (r *userRequest) closeEmptyBucket() (closure uint64, err error) {
	if _, err := r.loadOpenConfig(); err != nil {
		return 0, err
	}
	if err := r.requireNoVersions(); err != nil {
		return 0, err
	}
	addClosure := func(config *bucketConfig) {
		// The clock keeps the numbers ascending if a restore brings back an older config.
		closure = max(config.LastClosure+1, uint64(r.estimateClusterTime().UnixMicro()))
		config.bucketClosures = bucketClosures{Closures: append(config.Closures, closure), LastClosure: closure}
	}
	if err := r.updateConfig(addClosure, storageapi.Condition{Prefix: true}); !errors.Is(err, storageapi.ErrConditionFailed) {
		return closure, err
	}
	// No condition tells versions from uploads, so the bucket is checked again once it refuses writes.
	// The check before that spares the writers of a bucket that has just got a version.
	if err = r.requireNoVersions(); err == nil {
		err = r.updateConfig(addClosure)
	}
	if err != nil {
		return 0, err
	}
	if err := r.requireNoVersions(); err != nil {
		return 0, cmp.Or(r.removeClosure(closure), err)
	}
	return closure, nil
}

// isUploadRecord reports whether stored is an open multipart upload or one of its parts.
func isUploadRecord(stored *storageapi.Record) bool {
	key, err := envelope.ParseRecordKey(stored.Key)
	return err == nil && (key.Kind == envelope.KindUpload || key.Kind == envelope.KindPart)
}

// abortAllUploads deletes the open uploads for as long as the bucket has closure.
func (r *userRequest) abortAllUploads(closure uint64) error {
	config, err := r.loadConfig()
	if err != nil || !slices.Contains(config.Closures, closure) {
		return err
	}
	for scan := (storageapi.Scan{User: r.keyHandle.StorageID(), Limit: maxDeletedRecordsPerCommit}); ; {
		page, err := r.storage.Scan(r.ctx, scan)
		commit := storageapi.Commit{User: scan.User, ConfigRevision: config.cachedFlags.configRevision}
		for index := range page.Records {
			if isUploadRecord(&page.Records[index]) {
				addConditionalMutation(&commit, storageapi.OperationDelete, &page.Records[index])
			}
		}
		if len(commit.Mutations) > 0 {
			_, err = r.storage.Commit(r.ctx, &commit)
		}
		if err != nil || !page.More {
			return err
		}
		scan.After = page.Records[len(page.Records)-1].Key
	}
}

// findRestrictions returns the state of each of buckets that is closed, suspended or erased.
func (b *backend) findRestrictions(ctx context.Context, buckets []string) (states map[string]keyapi.UserState, err error) {
	states = map[string]keyapi.UserState{}
	for batch := range slices.Chunk(buckets, keyapi.MaxBatchUserCount) {
		page, err := b.keyService.GetSchedules(ctx, batch)
		if err != nil {
			return nil, err
		}
		for index := range page.Schedules {
			switch current := &page.Schedules[index]; {
			case current.State.HasStarted():
				states[batch[index]] = keyapi.UserErased
			case current.IsSuspended:
				states[batch[index]] = keyapi.UserSuspended
			case current.IsClosed:
				states[batch[index]] = keyapi.UserClosed
			}
		}
	}
	return states, nil
}
