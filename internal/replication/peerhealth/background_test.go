package peerhealth

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// queuedLink transmits at a fixed rate, in the order of arrival.
type queuedLink struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	idleAt         time.Time
	maxDelay       time.Duration
}

func (l *queuedLink) transmit(sizeBytes int) {
	l.mutex.Lock()
	delay := max(time.Until(l.idleAt), 0) + time.Duration(float64(sizeBytes)/l.bytesPerSecond*float64(time.Second))
	l.idleAt, l.maxDelay = time.Now().Add(delay), max(l.maxDelay, delay)
	l.mutex.Unlock()
	time.Sleep(delay + linkLatency)
}

// Without pacing, the transfers would keep 64 MiB in the link's queue, which is 670 ms at 100 MB/s.
func TestBackgroundTransfersUseALinkWithoutFillingItsQueue(t *testing.T) {
	const transferCount, transferBytes, duration = 64, 1 << 20, 30 * time.Second
	const minUsedShare, maxDelay = 0.7, 100 * time.Millisecond
	for _, linkRate := range []float64{50e6, 100e6, 1250e6} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			link := &queuedLink{bytesPerSecond: linkRate}
			var goroutines sync.WaitGroup
			m := NewMonitor(MonitorConfig{
				Logger:         slog.New(slog.DiscardHandler),
				StartGoroutine: func(task func(context.Context)) { goroutines.Go(func() { task(t.Context()) }) },
				SendProbe: func(context.Context, wire.NodeID, []byte) ([]byte, error) {
					link.transmit(0)
					return nil, nil
				},
			})
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			sentBytes := make([]int, transferCount)
			for index := range sentBytes {
				goroutines.Go(func() {
					for ctx.Err() == nil && m.WaitForBandwidth(ctx, 1, transferBytes) == nil {
						link.transmit(transferBytes)
						sentBytes[index] += transferBytes
					}
				})
			}
			goroutines.Wait() // The probes must end by themselves.
			usedShare := 0.0
			for _, sizeBytes := range sentBytes {
				usedShare += float64(sizeBytes) / linkRate / duration.Seconds()
			}
			t.Logf("%.0f MB/s: %.0f%% used, with a delay of at most %s", linkRate/1e6, 100*usedShare, link.maxDelay)
			if usedShare < minUsedShare || link.maxDelay > maxDelay {
				t.Errorf("expected a used share of at least %.1f and a delay of at most %s", minUsedShare, maxDelay)
			}
		})
	}
}
