package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const limiterBurstBytes = 1 << 20

// byteLimiter limits the rate of transfers, which wait for it one at a time.
type byteLimiter struct {
	*rate.Limiter
	turn *semaphore.Weighted
}

func newByteLimiter() byteLimiter {
	return byteLimiter{Limiter: rate.NewLimiter(rate.Inf, limiterBurstBytes), turn: semaphore.NewWeighted(1)}
}

// taskRepository limits the rate at which a task writes and reads, and counts its traffic.
type taskRepository struct {
	repository.Repository
	*taskProgress
	node *Repositories
	// blobStorageClass is as repository.WriteOptions.StorageClass.
	blobStorageClass string
	// hasPriority marks the reads for which a user waits. They have a limiter of their own, and take
	// their bytes from the other one too, without waiting for it, so that other reads yield.
	hasPriority bool
	// getWaitSignal, unless nil, returns a context that ends once user waits for the restore.
	getWaitSignal func(user wire.StorageID) context.Context
}

// taskProgress is what a running task reports, as in TaskResult.
type taskProgress struct {
	transferredBytes, requestCount atomic.Int64
	isQueued                       atomic.Bool
	doneFraction                   atomic.Pointer[float64]
	// firstName is the first file that the task has written, and writeCount counts all.
	firstName  atomic.Pointer[string]
	writeCount atomic.Int64
	// refusedRanges has a wire.Range as a key for each of TaskResult.RefusedRanges.
	refusedRanges sync.Map
}

// copyWithNewProgress returns the repository for work that outlasts the task.
func (r *taskRepository) copyWithNewProgress() *taskRepository {
	copied := *r
	copied.taskProgress = &taskProgress{}
	return &copied
}

// checkFirstFile fails if the repository has lost the first file of the task, as it does if a copy of it was mounted then.
// The controller reads back the last one.
func (r *taskRepository) checkFirstFile(ctx context.Context) error {
	if r.writeCount.Load() < 2 {
		return nil
	}
	_, err := r.GetRange(ctx, *r.firstName.Load(), 0, 1)
	if layers.IsDamage(err) {
		return newReadBackError(err)
	}
	return err
}

func (r *taskRepository) withPriority() *taskRepository {
	prioritized := *r
	prioritized.hasPriority = true
	return &prioritized
}

// observeProgress counts each advance of a call as a request, so that idleTimeout spares a long listing or transfer.
func (r *taskRepository) observeProgress(ctx context.Context) context.Context {
	return repository.WithProgressCallback(ctx, func() { r.requestCount.Add(1) })
}

func (r *taskRepository) waitForBytes(ctx context.Context, length int) error {
	r.requestCount.Add(1)
	limiter := r.node.limiter
	if r.hasPriority {
		limiter = r.node.priorityLimiter
	}
	// Files take turns. Interleaved, all that wait would arrive only at the end.
	if err := limiter.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer limiter.turn.Release(1)
	for ; length > 0; length -= limiterBurstBytes {
		if err := limiter.WaitN(ctx, min(length, limiterBurstBytes)); err != nil {
			return err
		}
		if r.hasPriority {
			r.node.limiter.ReserveN(time.Now(), min(length, limiterBurstBytes))
		} else if err := r.node.endpoint.GetMonitor().WaitForBandwidth(ctx, 0, min(length, limiterBurstBytes)); err != nil {
			return err
		}
		r.transferredBytes.Add(int64(min(length, limiterBurstBytes)))
	}
	return nil
}

func (r *taskRepository) Put(ctx context.Context, name string, content []byte) error {
	err := r.waitForBytes(ctx, len(content))
	if err == nil {
		// Earlier releases cannot read the replacement of a damaged file.
		options := repository.WriteOptions{IsExclusive: r.node.endpoint.GetClusterVersion() >= wire.ClusterVersion5}
		if layers.IsBlobFile(name) {
			options.StorageClass = r.blobStorageClass
		}
		err = repository.PutOutsideReserve(r.observeProgress(ctx), r.Repository, name, content, options)
	}
	if err == nil {
		r.firstName.CompareAndSwap(nil, &name)
		r.writeCount.Add(1)
	}
	if repository.IsFull(err) && !errors.Is(err, repository.ErrFull) {
		err = fmt.Errorf("%w: %w", err, repository.ErrFull)
	}
	if repository.IsFull(err) {
		return fmt.Errorf("%w; free space with `shredstore backup prune`", err)
	}
	return err
}

func (r *taskRepository) Get(ctx context.Context, name string) ([]byte, error) {
	content, err := r.Repository.Get(r.observeProgress(ctx), name)
	if err != nil {
		return nil, err
	}
	return content, r.waitForBytes(ctx, len(content))
}

func (r *taskRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if err := r.waitForBytes(ctx, length); err != nil {
		return nil, err
	}
	return r.Repository.GetRange(r.observeProgress(ctx), name, offset, length)
}

func (r *taskRepository) List(ctx context.Context, prefix string) ([]repository.File, error) {
	return r.Repository.List(r.observeProgress(ctx), prefix)
}

// ListVersions implements repository.VersionLister.
func (r *taskRepository) ListVersions(ctx context.Context, prefix string) ([]repository.VersionedFile, error) {
	r.requestCount.Add(1)
	return repository.ListVersions(r.observeProgress(ctx), r.Repository, prefix)
}

func (r *taskRepository) Delete(ctx context.Context, name string) error {
	r.requestCount.Add(1)
	return r.Repository.Delete(ctx, name)
}
