package userdata

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// expiryPauseFactor makes the passes of one user take at most a twentieth of the time.
	expiryPauseFactor = 19
	// expiryPauseCredit is how much of its pauses a user may postpone, so that a few writes in a row each get a pass.
	expiryPauseCredit = 20 * time.Second
	// maxExpiryPauseWait bounds how long a write waits for the next pass.
	maxExpiryPauseWait = 2 * time.Second
)

var errExpiryPending = model.ErrSlowDown.WithMessage("The write exceeds the user's quota, unless objects have just expired. Retry later.")

// expiryPacer bounds the passes over a user's listings that refused writes cause. The zero value is ready for use.
type expiryPacer struct {
	// passes holds an *expiryPass for each user whose pass runs, or whose pause has not ended.
	passes sync.Map
	// sequence orders the calls of runPass and the starts of the passes.
	sequence atomic.Uint64
}

type expiryPass struct {
	sequence uint64
	// hasFailed and pauseEnd, which includes the pauses of earlier passes, are valid once done is closed.
	done      chan struct{}
	hasFailed bool
	pauseEnd  time.Time
}

// runPass returns nil once a pass for user that began during the call has succeeded. An earlier one may have missed what
// is due now. It fails with errExpiryPending if the next pass is too far off, or if that of another call has failed.
func (p *expiryPacer) runPass(ctx context.Context, user wire.StorageID, expire func() error) error {
	for callSequence := p.sequence.Add(1); ; {
		next := &expiryPass{sequence: p.sequence.Add(1), done: make(chan struct{})}
		stored, exists := p.passes.LoadOrStore(user, next)
		if !exists {
			return p.executePass(user, next, 0, expire)
		}
		previous := stored.(*expiryPass)
		select {
		case <-previous.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if isCurrent := previous.sequence > callSequence; isCurrent && previous.hasFailed {
			return errExpiryPending
		} else if isCurrent {
			return nil
		}
		if delay := time.Until(previous.pauseEnd) - expiryPauseCredit; delay > maxExpiryPauseWait {
			return errExpiryPending
		} else if err := wait.Sleep(ctx, max(delay, 0)); err != nil {
			return err
		}
		next.sequence = p.sequence.Add(1)
		if p.passes.CompareAndSwap(user, previous, next) {
			return p.executePass(user, next, max(time.Until(previous.pauseEnd), 0), expire)
		}
	}
}

func (p *expiryPacer) executePass(user wire.StorageID, pass *expiryPass, remainingPause time.Duration, expire func() error) error {
	startedAt := time.Now()
	err := expire()
	pass.hasFailed = err != nil
	pause := remainingPause + expiryPauseFactor*time.Since(startedAt)
	pass.pauseEnd = time.Now().Add(pause)
	close(pass.done)
	time.AfterFunc(pause, func() { p.passes.CompareAndDelete(user, pass) })
	return err
}
