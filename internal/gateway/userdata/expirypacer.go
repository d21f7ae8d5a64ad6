package userdata

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// expiryPauseFactor makes the passes of one user take at most a twentieth of the time.
const expiryPauseFactor = 19

// expiryPacer bounds the passes over a user's listings that refused writes cause. The zero value is ready for use.
type expiryPacer struct {
	// passes holds an *expiryPass for each user whose pass runs, or has ended too recently for another.
	passes sync.Map
}

type expiryPass struct {
	done         chan struct{}
	hasSucceeded bool
}

// runPass reports whether a pass for user has succeeded during the call. It joins a running one.
func (p *expiryPacer) runPass(ctx context.Context, user wire.StorageID, expire func() error) bool {
	stored, exists := p.passes.LoadOrStore(user, &expiryPass{done: make(chan struct{})})
	pass := stored.(*expiryPass)
	if !exists {
		startedAt := time.Now()
		pass.hasSucceeded = expire() == nil
		close(pass.done)
		time.AfterFunc(expiryPauseFactor*time.Since(startedAt), func() { p.passes.Delete(user) })
		return pass.hasSucceeded
	}
	select {
	case <-pass.done:
		return false
	default:
	}
	select {
	case <-pass.done:
		return pass.hasSucceeded
	case <-ctx.Done():
		return false
	}
}
