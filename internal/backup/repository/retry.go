package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// An attempt that transfers nothing within its stall timeout is abandoned. The timeout doubles
	// after each stall, in case the server is only slow, and a stall of maxStallTimeout fails the request.
	minStallTimeout = 10 * time.Second
	maxStallTimeout = 80 * time.Second

	// A request also fails once it has made no progress for throttlingTimeout, or
	// for failureTimeout of errors other than throttling and stalls.
	failureTimeout    = 30 * time.Second
	throttlingTimeout = 15 * time.Minute

	// maxRetryAfter bounds the delay that a Retry-After header can ask for.
	maxRetryAfter = time.Minute
)

var retryBackoff = wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: 5 * time.Second, Jitter: wait.EqualJitter}

var errStalled = errors.New("the transfer stalled")

type (
	progressCallbackKey struct{}
	attemptMonitorKey   struct{}
	maxRetryDelayKey    struct{}
)

// WithProgressCallback returns a context whose repository calls invoke reportProgress, from any
// goroutine, each time that they advance. A timeout of the caller can then spare a long listing or transfer.
func WithProgressCallback(ctx context.Context, reportProgress func()) context.Context {
	return context.WithValue(ctx, progressCallbackKey{}, reportProgress)
}

// WithMaxRetryDelay returns a context whose repository calls wait at most maxDelay between attempts, whatever the server asks for.
func WithMaxRetryDelay(ctx context.Context, maxDelay time.Duration) context.Context {
	return context.WithValue(ctx, maxRetryDelayKey{}, maxDelay)
}

// attemptMonitor observes one attempt at a request. It is safe for concurrent use.
type attemptMonitor struct {
	stallTimer     *time.Timer
	stallTimeout   time.Duration
	reportProgress func()
	hasProgressed  atomic.Bool
	// retryAfter is the time.Duration that the last response asked the client to wait.
	retryAfter atomic.Int64
	// isUpload extends the stall timeout by getUploadAllowance. extension is the time.Duration of it that has been granted.
	isUpload  atomic.Bool
	extension atomic.Int64
}

// getMonitor returns the monitor of the attempt that ctx belongs to.
func getMonitor(ctx context.Context) *attemptMonitor {
	return ctx.Value(attemptMonitorKey{}).(*attemptMonitor)
}

// recordActivity postpones the stall timeout, because bytes were transferred.
func (m *attemptMonitor) recordActivity() {
	m.extension.Store(0)
	m.stallTimer.Reset(m.stallTimeout)
}

// extendTimeout reports whether the attempt may continue after its stall timer has expired.
func (m *attemptMonitor) extendTimeout() bool {
	allowance := getUploadAllowance()
	addedDuration := allowance - time.Duration(m.extension.Load())
	if !m.isUpload.Load() || addedDuration <= 0 {
		return false
	}
	m.extension.Store(int64(allowance))
	m.stallTimer.Reset(addedDuration)
	return true
}

// recordProgress resets every limit of the request, because it has advanced further than in any earlier attempt.
func (m *attemptMonitor) recordProgress() {
	m.recordActivity()
	m.hasProgressed.Store(true)
	if m.reportProgress != nil {
		m.reportProgress()
	}
}

// monitoredReader reports its reads to a monitor.
type monitoredReader struct {
	io.Reader
	monitor *attemptMonitor
	offset  int64
	// maxOffset, unless nil, is the furthest offset of all attempts. Only reads beyond it are progress.
	maxOffset *atomic.Int64
}

func (r *monitoredReader) Read(buffer []byte) (int, error) {
	length, err := r.Reader.Read(buffer)
	r.offset += int64(length)
	if r.maxOffset != nil && r.offset > r.maxOffset.Load() {
		r.maxOffset.Store(r.offset)
		r.monitor.recordProgress()
	} else if length > 0 {
		r.monitor.recordActivity()
	}
	return length, err
}

func runAttempt(ctx context.Context, stallTimeout time.Duration, attempt func(context.Context) error) (*attemptMonitor, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	monitor := &attemptMonitor{stallTimeout: stallTimeout}
	monitor.stallTimer = time.AfterFunc(math.MaxInt64, func() {
		if ctx.Err() == nil && !monitor.extendTimeout() {
			cancel(errStalled)
		}
	})
	monitor.recordActivity()
	defer monitor.stallTimer.Stop()
	monitor.reportProgress, _ = ctx.Value(progressCallbackKey{}).(func())
	err := attempt(context.WithValue(ctx, attemptMonitorKey{}, monitor))
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		err = fmt.Errorf("%w for %s", errStalled, stallTimeout)
	}
	return monitor, err
}

// failureStreak is the failed attempts of a request since its last progress.
type failureStreak struct {
	attemptCount int
	startedAt    time.Time
	// errorsStartedAt is the first failure after the last throttling or stall.
	errorsStartedAt time.Time
}

// allowRetry records an attempt that had stallTimeout and failed for cause.
func (s *failureStreak) allowRetry(cause failureCause, stallTimeout time.Duration) bool {
	now := time.Now()
	if s.attemptCount++; s.attemptCount == 1 {
		s.startedAt = now
	}
	switch {
	case now.Sub(s.startedAt) > throttlingTimeout:
		return false
	case cause.isThrottling():
		s.errorsStartedAt = time.Time{}
		return true
	case cause == causeStalled:
		s.errorsStartedAt = time.Time{}
		return stallTimeout < maxStallTimeout || s.attemptCount == 1
	case s.errorsStartedAt.IsZero():
		s.errorsStartedAt = now
	}
	return now.Sub(s.errorsStartedAt) <= failureTimeout
}

// retryRequest repeats attempt, which must be idempotent, with jittered exponential
// backoff. If it gives up on a transient error, the result wraps wire.ErrUnavailable.
func retryRequest(ctx context.Context, attempt func(context.Context) error) error {
	var streak failureStreak
	var previousErr error
	for stallTimeout := minStallTimeout; ; {
		monitor, err := runAttempt(ctx, stallTimeout, attempt)
		if err != nil && ctx.Err() != nil && IsThrottled(previousErr) {
			return errors.Join(err, previousErr) // The interrupted attempt does not say why ctx expired.
		} else if err == nil || ctx.Err() != nil {
			return err
		}
		previousErr = err
		cause := findCause(err)
		if !cause.isRetried() && !errors.Is(err, errRetryable) {
			return err
		}
		if monitor.hasProgressed.Load() {
			streak = failureStreak{}
		}
		if !streak.allowRetry(cause, stallTimeout) {
			return fmt.Errorf("%d attempts failed: %w: %w", streak.attemptCount, err, wire.ErrUnavailable)
		}
		if cause == causeStalled {
			stallTimeout = min(2*stallTimeout, maxStallTimeout)
		}
		delay := max(retryBackoff.GetDelay(streak.attemptCount-1), time.Duration(monitor.retryAfter.Load()))
		if maxDelay, isLimited := ctx.Value(maxRetryDelayKey{}).(time.Duration); isLimited {
			delay = min(delay, maxDelay)
		}
		if sleepErr := wait.Sleep(ctx, delay); sleepErr != nil {
			return errors.Join(err, sleepErr)
		}
	}
}
