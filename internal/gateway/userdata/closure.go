package userdata

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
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

var errBucketClosing = &model.Error{
	Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
	Message: "The bucket is being deleted. Repeat the request.",
}

// PendingBucketDeletions is the part of a BucketConfig that DeleteBucket changes.
type PendingBucketDeletions struct {
	// PendingDeletionCount counts the unfinished closures of release 0.2.0. The next DeleteBucket replaces them.
	PendingDeletionCount int `json:"pending_deletion_count,omitempty"`
	// Closures ascend, and LastClosure is the largest that was ever added.
	Closures    []uint64 `json:"closures,omitempty"`
	LastClosure uint64   `json:"last_closure,omitempty"`
}

func (c *PendingBucketDeletions) isClosed() bool {
	return c.PendingDeletionCount > 0 || len(c.Closures) > 0
}

// checkWritable returns nil if the bucket is open, or if it reopens it. It performs no I/O
// unless the cached flags show a closure.
func (r *Request) checkWritable() error {
	if !r.GetBucketFlags().HasFlag(flagClosed) {
		return nil
	}
	config, err := r.LoadConfig()
	if err == nil && config.isClosed() {
		err = r.removeEndedClosures(config.Closures)
	}
	if err == nil && r.GetBucketFlags().HasFlag(flagClosed) {
		return errBucketClosing
	}
	return err
}

// fetchCancelledClosure returns the number up to which closures are cancelled. It fails if the
// erasure of a closure is scheduled or has started.
func (r *Request) fetchCancelledClosure() (uint64, error) {
	page, err := r.KeyService.GetSchedules(r.Context, []string{r.Bucket})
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
func (r *Request) removeEndedClosures(closures []uint64) error {
	cancelled, err := r.fetchCancelledClosure()
	if abandoned := r.findAbandonedClosure(closures); err == nil && abandoned > cancelled {
		if err = r.KeyService.AbortClosure(r.Context, keyapi.AbandonedClosure{User: r.Bucket, Closure: abandoned}); err == nil {
			cancelled, err = r.fetchCancelledClosure()
		}
	}
	if err != nil || len(closures) > 0 && cancelled < closures[0] {
		return err
	}
	return r.UpdateConfig(func(config *BucketConfig) {
		config.PendingDeletionCount = 0
		config.Closures = slices.DeleteFunc(config.Closures, func(closure uint64) bool { return closure <= cancelled })
	})
}

// findAbandonedClosure returns the last of closures that has timed out, or zero.
func (r *Request) findAbandonedClosure(closures []uint64) (abandoned uint64) {
	for _, closure := range closures {
		if r.EstimateClusterTime().Sub(time.UnixMicro(int64(closure))).Abs() > closureTimeout {
			abandoned = closure
		}
	}
	return abandoned
}

// CheckExists returns model.ErrNoSuchBucket once DeleteBucket has scheduled the user's erasure. configRevision is the
// revision that a read has seen; if the cached flags have another, it loads the config. Unlike checkWritable it never
// changes the config, because a restore would take that for a write of the user and keep the user's current objects.
func (r *Request) CheckExists(configRevision storageapi.Revision) (err error) {
	if configRevision != r.GetBucketFlags().ConfigRevision {
		_, err = r.LoadConfig()
	}
	if errors.Is(err, wire.ErrLostInBackup) && configRevision == 0 {
		// Intact objects stay readable. Storage refuses the reads and commits that depend on the lost settings.
		_, err = r.DecryptConfig(storageapi.UserConfig{})
	}
	if err == nil && r.GetBucketFlags().HasFlag(flagClosed) {
		_, err = r.fetchCancelledClosure()
	}
	return err
}

// LoadOpenConfig is LoadConfig for a bucket that must exist.
func (r *Request) LoadOpenConfig() (*BucketConfig, error) {
	config, err := r.LoadConfig()
	if err != nil {
		return nil, err
	}
	r.resumeRuleChange(config.CachedFlags, config.RuleHistory)
	return config, r.CheckExists(r.GetBucketFlags().ConfigRevision)
}
