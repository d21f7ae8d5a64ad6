package repository

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// An attempt that transfers less than progressBytes within its stall timeout is
	// abandoned. The timeout doubles after each stall, in case the server is only slow.
	minStallTimeout = 10 * time.Second
	maxStallTimeout = 80 * time.Second
	progressBytes   = 32 << 10

	// A request fails once its errors have lasted for failureTimeout, or for
	// throttlingTimeout if the server asks clients to slow down.
	failureTimeout    = 30 * time.Second
	throttlingTimeout = 15 * time.Minute
)

var retryBackoff = wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: 5 * time.Second, Jitter: wait.EqualJitter}

var errStalled = errors.New("the transfer stalled")

// stallDetector cancels an attempt that makes no progress.
type stallDetector struct {
	timer   *time.Timer
	timeout time.Duration
}

func (d stallDetector) recordProgress() { d.timer.Reset(d.timeout) }

// progressReader reports each progressBytes that are read to a stallDetector.
type progressReader struct {
	io.Reader
	detector        stallDetector
	unreportedBytes int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	length, err := r.Reader.Read(buffer)
	if r.unreportedBytes += length; r.unreportedBytes >= progressBytes {
		r.unreportedBytes = 0
		r.detector.recordProgress()
	}
	return length, err
}

func runAttempt(ctx context.Context, stallTimeout time.Duration, attempt func(context.Context, stallDetector) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	err := attempt(ctx, stallDetector{timer, stallTimeout})
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return fmt.Errorf("%w for %s", errStalled, stallTimeout)
	}
	return err
}

// retryRequest repeats attempt, which must be idempotent, with jittered exponential
// backoff. If it gives up on a transient error, the result wraps wire.ErrUnavailable.
func retryRequest(ctx context.Context, attempt func(context.Context, stallDetector) error) error {
	stallTimeout := minStallTimeout
	var firstFailureAt, lastThrottledAt time.Time
	for attemptIndex := 0; ; attemptIndex++ {
		err := runAttempt(ctx, stallTimeout, attempt)
		response := minio.ToErrorResponse(err)
		// The client has learned the bucket's region from such a response.
		isRedirected := attemptIndex == 0 && response.Region != "" && (response.Code == minio.AuthorizationHeaderMalformed || response.Code == minio.InvalidRegion || response.Code == minio.AccessDenied)
		if err == nil || ctx.Err() != nil || (!isTransient(err) && !isRedirected) {
			return err
		}
		if attemptIndex == 0 {
			firstFailureAt = time.Now()
		}
		if attemptIndex == 0 || isThrottled(response) {
			lastThrottledAt = time.Now()
		}
		if errors.Is(err, errStalled) {
			stallTimeout = min(2*stallTimeout, maxStallTimeout)
		}
		if time.Since(lastThrottledAt) > failureTimeout || time.Since(firstFailureAt) > throttlingTimeout {
			return fmt.Errorf("%d attempts failed: %w: %w", attemptIndex+1, err, wire.ErrUnavailable)
		}
		if sleepErr := retryBackoff.Sleep(ctx, attemptIndex); sleepErr != nil {
			return errors.Join(err, sleepErr)
		}
	}
}

func isThrottled(response minio.ErrorResponse) bool {
	return response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests
}

func isTransient(err error) bool {
	response := minio.ToErrorResponse(err)
	switch response.StatusCode {
	case 0: // No response arrived.
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch) && !errors.Is(err, wire.ErrCorrupt)
	case http.StatusBadRequest:
		return response.Code == "RequestTimeout" || response.Code == "IncompleteBody" || response.Code == "BadDigest"
	case http.StatusNotImplemented, http.StatusInsufficientStorage:
		return false
	default:
		return response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusRequestTimeout || isThrottled(response)
	}
}
