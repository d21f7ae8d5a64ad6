package diskprobe

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	probeInterval = time.Second
	// Timeout is how long a probe may take before its disk counts as hung.
	Timeout = 5 * time.Second
)

// Health is what the recent probes of a directory have shown.
type Health struct {
	// Problem is empty if the disk works.
	Problem string `json:"problem,omitempty"`
	// Age is the time since the last successful probe began.
	Age time.Duration `json:"age,omitempty"`
}

// outcome is the result of the last probe that returned.
type outcome struct {
	err error
	// succeededAt is when the last successful probe began.
	succeededAt time.Time
}

// Monitor probes one directory every second. No method waits for the disk. It is
// safe for concurrent use.
type Monitor struct {
	directory string
	latest    atomic.Pointer[outcome]
}

// Start probes an existing directory once, and then until ctx ends. If a probe
// fails with ErrReplaced, it calls onReplaced, which may be nil, with that error:
// the caller's open files are then no longer the ones that a restart would find.
func Start(ctx context.Context, filesystem vfs.FS, directory string, onReplaced func(error)) (*Monitor, error) {
	opened, err := durable.OpenFile(filesystem, directory, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	m, p := &Monitor{directory: directory}, &probe{filesystem: filesystem, directory: opened}
	m.latest.Store(&outcome{succeededAt: time.Now(), err: p.check()})
	go func() {
		defer p.close()
		m.run(ctx, p.check, onReplaced)
	}()
	return m, nil
}

func (m *Monitor) run(ctx context.Context, check func() error, onReplaced func(error)) {
	ticks := time.Tick(probeInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		next := &outcome{succeededAt: time.Now()}
		if next.err = check(); next.err != nil {
			next.succeededAt = m.latest.Load().succeededAt
		}
		m.latest.Store(next)
		if errors.Is(next.err, ErrReplaced) && onReplaced != nil {
			onReplaced(next.err)
		}
	}
}

// GetHealth reports a problem if the last probe failed, or none has succeeded
// within Timeout of being due.
func (m *Monitor) GetHealth() Health {
	latest := m.latest.Load()
	health := Health{Age: time.Since(latest.succeededAt)}
	if latest.err != nil {
		health.Problem = latest.err.Error()
	} else if health.Age > probeInterval+Timeout {
		health.Problem = fmt.Sprintf("no write to %s has completed for %v", m.directory, health.Age.Round(time.Second))
	}
	return health
}
