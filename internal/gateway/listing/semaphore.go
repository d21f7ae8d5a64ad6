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

func newSemaphore(slotCount int) semaphore { return semaphore{slots: make(chan struct{}, slotCount)} }

// acquire waits for a slot, and meanwhile reports the progress of the holders on ctx.
func (s *semaphore) acquire(ctx context.Context) error {
	select {
	case s.slots <- struct{}{}:
		return nil
	default:
	}
	for seenCount, ticks := s.progressCount.Load(), time.Tick(progressCheckInterval); ctx.Err() == nil; {
		select {
		case s.slots <- struct{}{}:
			return nil
		case <-ctx.Done():
		case <-ticks:
			if count := s.progressCount.Load(); count != seenCount {
				seenCount = count
				progress.Report(ctx)
			}
		}
	}
	return ctx.Err()
}

func (s *semaphore) recordProgress() { s.progressCount.Add(1) }

func (s *semaphore) release() { <-s.slots }
