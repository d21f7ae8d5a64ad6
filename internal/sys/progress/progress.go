// Package progress lets a long operation restart the stall timeouts of its context.
package progress

import (
	"context"
	"time"
)

type reporterKey struct{}

// WithReporter returns a context for which Report calls report, and the reporters of parent.
func WithReporter(parent context.Context, report func()) context.Context {
	return context.WithValue(parent, reporterKey{}, func() {
		report()
		Report(parent)
	})
}

// Report records that the operation of ctx has completed a step.
func Report(ctx context.Context) {
	if report, hasReporter := ctx.Value(reporterKey{}).(func()); hasReporter {
		report()
	}
}

// WithStallTimeout returns a context that is canceled after timeout without a call of Report.
func WithStallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return WithReporter(ctx, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}
