package listing

import (
	"context"
	"sync"
	"time"
)

// buildStallTimeout is how long a scan keeps its build slot without any progress.
const buildStallTimeout = time.Second

// buildSlot is one scan's share of Cache.builds. A stalled scan loses it, so that a failed partition delays no other user.
type buildSlot struct {
	builds *semaphore
	mutex  sync.Mutex
	// stallTimer is nil unless the scan holds a slot.
	stallTimer *time.Timer
}

// acquire waits for a slot, unless the scan has one. Only the scan's goroutine may call it.
func (s *buildSlot) acquire(ctx context.Context) error {
	if s.recordProgress() {
		return nil
	}
	if err := s.builds.acquire(ctx); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stallTimer = time.AfterFunc(buildStallTimeout, s.release)
	return nil
}

// recordProgress reports whether the scan holds a slot.
func (s *buildSlot) recordProgress() (isHeld bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stallTimer != nil {
		s.stallTimer.Reset(buildStallTimeout)
		s.builds.recordProgress()
	}
	return s.stallTimer != nil
}

// release does nothing unless the scan holds a slot.
func (s *buildSlot) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stallTimer != nil {
		s.stallTimer.Stop()
		s.stallTimer = nil
		s.builds.release()
	}
}
