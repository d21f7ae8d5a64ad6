package engine

import (
	"context"
	"sync"
	"time"
)

// maxBurst credits the time that the I/O itself took.
const maxBurst = 10 * time.Millisecond

// Pacer spreads background I/O evenly over time. A nil pacer imposes no limit.
type Pacer struct {
	BytesPerSecond int64

	mutex    sync.Mutex
	resumeAt time.Time
}

// Wait accounts for byteCount bytes, and sleeps until the rate allows more.
func (p *Pacer) Wait(ctx context.Context, byteCount int) error {
	if p == nil {
		return ctx.Err()
	}
	p.mutex.Lock()
	if earliest := time.Now().Add(-maxBurst); p.resumeAt.Before(earliest) {
		p.resumeAt = earliest
	}
	p.resumeAt = p.resumeAt.Add(time.Duration(byteCount) * time.Second / time.Duration(p.BytesPerSecond))
	delay := time.Until(p.resumeAt)
	p.mutex.Unlock()
	if delay <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// isBehind reports whether the I/O has been slower than the rate allows.
func (p *Pacer) isBehind() bool {
	if p == nil {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.resumeAt) > maxBurst/2
}
