package placement

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestPollerFetchesFrequentlyOnlyWhileACallerWaits(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		poller, startedAt := NewPoller(0), time.Now()
		go poller.Run(ctx, wire.RoleStorage, time.Second, slog.New(slog.DiscardHandler), func(context.Context) error {
			poller.Publish(poller.GetValue() + 1)
			return nil
		})
		time.Sleep(30 * time.Second)
		if fetchCount := poller.GetValue(); fetchCount != 1 {
			t.Errorf("fetch count without a waiting caller = %d, expected 1", fetchCount)
		}
		fetchCount, err := poller.WaitForValue(ctx, time.Minute, func(value int) bool { return value == 4 })
		if duration := time.Since(startedAt); fetchCount != 4 || err != nil || duration != 32*time.Second {
			t.Errorf("WaitForValue = %d, %v after %v, expected 4, nil after 32 s", fetchCount, err, duration)
		}
		cancel()
		fetchCount, err = poller.WaitForValue(ctx, time.Minute, func(int) bool { return false })
		if fetchCount != 0 || !errors.Is(err, context.Canceled) {
			t.Errorf("WaitForValue after the end of ctx = %d, %v, expected 0, %v", fetchCount, err, context.Canceled)
		}
	})
}
