package storage

import (
	"context"
	"sync"
	"time"
)

// pacer spreads background I/O evenly over time. A nil pacer imposes no limit.
type pacer struct {
	bytesPerSecond int64

	mutex    sync.Mutex
	resumeAt time.Time
}

// wait accounts for byteCount bytes, and sleeps until the rate allows more.
func (p *pacer) wait(ctx context.Context, byteCount int) error {
	// maxBurst credits the time that the I/O itself took.
	const maxBurst = 50 * time.Millisecond
	if p == nil {
		return ctx.Err()
	}
	p.mutex.Lock()
	if earliest := time.Now().Add(-maxBurst); p.resumeAt.Before(earliest) {
		p.resumeAt = earliest
	}
	p.resumeAt = p.resumeAt.Add(time.Duration(byteCount) * time.Second / time.Duration(p.bytesPerSecond))
	delay := time.Until(p.resumeAt)
	p.mutex.Unlock()
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}
