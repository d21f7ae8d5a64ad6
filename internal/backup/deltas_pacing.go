package backup

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A read of a chain check costs a token for each checkTokenBytes, and at least one. All nodes share the
	// repository, so they also share clusterCheckRate. The rates are in tokens per second.
	checkTokenBytes  = 128 << 10
	clusterCheckRate = 16
	maxNodeCheckRate = 4
	// checkBurstSeconds is the time for which a node accumulates tokens.
	checkBurstSeconds = 64
	// lateCheckDivisor lowers the rate while rounds are late. One stuck task must not stop the checks of all nodes.
	lateCheckDivisor = 32
	// A request of a check or a rollup waits up to maxYieldDuration for the deltas of its node.
	maxYieldDuration  = time.Minute
	yieldPollInterval = 100 * time.Millisecond
)

// getChainCheckRate returns the tokens per second of each of nodeCount nodes.
func getChainCheckRate(nodeCount int, isLate bool) float64 {
	nodeRate := min(maxNodeCheckRate, clusterCheckRate/float64(max(nodeCount, 1)))
	if isLate {
		return nodeRate / lateCheckDivisor
	}
	return nodeRate
}

// getMaxTakeoverDeltaCount returns the length up to which a new leader reads every description of a chain before it
// extends that: one burst of checks. It ignores late rounds, because a failover causes those.
func getMaxTakeoverDeltaCount(nodeCount int) int {
	return max(1, int(getChainCheckRate(nodeCount, false)*checkBurstSeconds))
}

// checkLimiter has the tokens of a node's chain checks. Only the holder of turn reserves one, so a new rate applies at once.
type checkLimiter struct {
	tokens *rate.Limiter
	turn   *semaphore.Weighted
}

func newCheckLimiter() *checkLimiter {
	return &checkLimiter{tokens: rate.NewLimiter(maxNodeCheckRate, maxNodeCheckRate*checkBurstSeconds), turn: semaphore.NewWeighted(1)}
}

// setRate takes a Task.CheckRate.
func (l *checkLimiter) setRate(tokensPerSecond float64) {
	tokensPerSecond = cmp.Or(tokensPerSecond, maxNodeCheckRate)
	l.tokens.SetLimit(rate.Limit(tokensPerSecond))
	l.tokens.SetBurst(max(1, int(tokensPerSecond*checkBurstSeconds)))
}

func (l *checkLimiter) waitForBytes(ctx context.Context, sizeBytes int) (err error) {
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	for ; sizeBytes > 0 && err == nil; sizeBytes -= checkTokenBytes {
		err = l.tokens.Wait(ctx)
	}
	return err
}

// waitForDeltas returns once the node runs no TaskWriteDeltas, or after maxYieldDuration.
func (d *deltaWriters) waitForDeltas(ctx context.Context) (err error) {
	for startedAt := time.Now(); err == nil && d.taskCount.Load() > 0 && time.Since(startedAt) < maxYieldDuration; {
		err = wait.Sleep(ctx, yieldPollInterval)
	}
	return err
}

// checkRepository limits the reads of chain checks.
type checkRepository struct {
	repository.Repository
	writers *deltaWriters
}

func (r checkRepository) waitForRead(ctx context.Context, sizeBytes int) error {
	if err := r.writers.checkLimiter.waitForBytes(ctx, sizeBytes); err != nil {
		return err
	}
	return r.writers.waitForDeltas(ctx)
}

func (r checkRepository) Get(ctx context.Context, name string) ([]byte, error) {
	if err := r.waitForRead(ctx, checkTokenBytes); err != nil {
		return nil, err
	}
	content, err := r.Repository.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	return content, r.writers.checkLimiter.waitForBytes(ctx, len(content)-checkTokenBytes)
}

func (r checkRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if err := r.waitForRead(ctx, length); err != nil {
		return nil, err
	}
	return r.Repository.GetRange(ctx, name, offset, length)
}

// rollupRepository delays the writes of a rollup while its node writes deltas.
type rollupRepository struct {
	repository.Repository
	writers *deltaWriters
}

func (r rollupRepository) Put(ctx context.Context, name string, content []byte) error {
	if err := r.writers.waitForDeltas(ctx); err != nil {
		return err
	}
	return r.Repository.Put(ctx, name, content)
}
