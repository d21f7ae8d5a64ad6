package listing

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/progress"
)

// progressCheckInterval is far below the stall timeout of a request.
const progressCheckInterval = 500 * time.Millisecond

// semaphore passes the progress of its holders to its waiters. They therefore outlast a
// long scan, and time out together with one that has stalled.
type semaphore struct {
	slots         chan struct{}
	progressCount atomic.Uint64
}

func newSemaphore(slotCount int) *semaphore { return &semaphore{slots: make(chan struct{}, slotCount)} }

// acquire returns the context on which the holder reports its progress.
func (s *semaphore) acquire(ctx context.Context) (context.Context, error) {
	for seenCount, ticks := s.progressCount.Load(), time.Tick(progressCheckInterval); ctx.Err() == nil; {
		select {
		case s.slots <- struct{}{}:
			return progress.WithReporter(ctx, func() { s.progressCount.Add(1) }), nil
		case <-ctx.Done():
		case <-ticks:
			if count := s.progressCount.Load(); count != seenCount {
				seenCount = count
				progress.Report(ctx)
			}
		}
	}
	return nil, ctx.Err()
}

func (s *semaphore) release() { <-s.slots }
