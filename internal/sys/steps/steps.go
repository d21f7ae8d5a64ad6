// Package steps lets code that is written to block run on an event loop, which must not block.
//
// The loop calls the code with a Context, and each such call is a step:
//  1. At a wait that supports steps, the code starts an operation, calls Suspend and returns. The operation resumes
//     the loop, which calls the code again. That finds the outcome where the previous step has left it.
//  2. Any other wait fails at once, because the Context is always done. The loop then has a goroutine call the code
//     again, with a Context that may block.
//
// After either interruption the results of the step are void, whatever they are. The code must therefore check
// IsInterrupted before it does anything that cannot be repeated.
package steps

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/prefetch"
)

// ErrInterrupted unwinds a step. It never reaches a client.
var ErrInterrupted = errors.New("the step is interrupted")

// Resumer has the next step run. Resume does not block, and may be called at any time: early, late or repeatedly.
type Resumer interface{ Resume() }

// Closer is state that lasts from one step to the next.
type Closer interface {
	Close()
	prefetch.Target
}

// Outcome is how a step has ended.
type Outcome int

// The outcomes of a step.
const (
	Completed Outcome = iota
	Suspended
	MustBlock
)

var closedChannel = func() chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}()

// Context is the context of the steps of one request at a time. A nil Context stands for a caller that uses no steps,
// in the methods that context.Context does not have.
type Context struct {
	// Saved belongs to the code that the steps run, which must close it in the last step.
	Saved Closer

	// blocking is set if the step may block.
	blocking            context.Context //nolint:containedctx // This is a context itself.
	resumer             Resumer
	isSuspended, isLast bool
	mustBlock           atomic.Bool
}

// FromContext returns nil unless ctx itself is a Context. Under a derived context nothing is suspended.
func FromContext(ctx context.Context) *Context {
	step, _ := ctx.(*Context)
	return step
}

type contextKey struct{}

// RequireBlocking is Context.RequireBlocking for the Context from which ctx derives, if there is one. It must precede
// a wait that ignores ctx, and an effect that the next step would repeat.
func RequireBlocking(ctx context.Context) error {
	step, _ := ctx.Value(contextKey{}).(*Context)
	return step.RequireBlocking()
}

// BeginStep prepares c for a step that must not block.
func (c *Context) BeginStep(resumer Resumer) {
	c.resumer, c.isSuspended, c.isLast = resumer, false, false
	if c.mustBlock.Load() {
		c.mustBlock.Store(false)
	}
}

// ContinueBlocking returns the context of the last step. That behaves as parent, and takes over any c.Saved.
func (c *Context) ContinueBlocking(parent context.Context) context.Context {
	if c.Saved == nil {
		return parent
	}
	return &Context{Saved: c.TakeSaved(), blocking: parent}
}

// MayBlock reports whether the caller has a goroutine of its own.
func (c *Context) MayBlock() bool { return c == nil || c.blocking != nil }

// RequireBlocking returns nil if the caller may block. Otherwise it interrupts the step.
func (c *Context) RequireBlocking() error {
	if c.MayBlock() {
		return nil
	}
	c.mustBlock.Store(true)
	return ErrInterrupted
}

// GetResumer returns what a started operation must resume, or nil if the caller may block.
func (c *Context) GetResumer() Resumer {
	if c.MayBlock() {
		return nil
	}
	return c.resumer
}

// Suspend interrupts the step until an operation that has been given GetResumer resumes it.
func (c *Context) Suspend() error {
	c.isSuspended = true
	return ErrInterrupted
}

// Complete makes the step the last one, even if a wait fails from here on. It follows what must not be repeated.
func (c *Context) Complete() {
	if c != nil {
		c.isLast, c.isSuspended = true, false
	}
}

// TakeSaved returns c.Saved, and sets it to nil.
func (c *Context) TakeSaved() (saved Closer) {
	if c != nil && c.Saved != nil {
		saved, c.Saved = c.Saved, nil
	}
	return saved
}

// IsInterrupted reports whether another step will follow.
func (c *Context) IsInterrupted() bool { return c != nil && c.GetOutcome() != Completed }

// GetOutcome is for the caller of BeginStep, once the step has returned.
func (c *Context) GetOutcome() Outcome {
	switch {
	case c.isSuspended:
		return Suspended
	case !c.isLast && c.mustBlock.Load():
		return MustBlock
	}
	return Completed
}

// Done implements context.Context.
func (c *Context) Done() <-chan struct{} {
	if c.RequireBlocking() != nil {
		return closedChannel
	}
	return c.blocking.Done()
}

// Err implements context.Context.
func (c *Context) Err() error {
	if c.RequireBlocking() != nil {
		return context.Canceled
	}
	return c.blocking.Err()
}

// Deadline implements context.Context.
func (c *Context) Deadline() (deadline time.Time, hasDeadline bool) {
	if c.blocking == nil {
		return deadline, false
	}
	return c.blocking.Deadline()
}

// Value implements context.Context. A step that must not block has no values of the request.
func (c *Context) Value(key any) any {
	switch {
	case c.blocking != nil:
		return c.blocking.Value(key)
	case key == contextKey{}:
		return c
	}
	return nil
}
