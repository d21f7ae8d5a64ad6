package virtualtime

import (
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/cpus"
)

// With synctest.Test, this crashes the race detector.
func TestGoroutinesRunExpiredTimersConcurrently(t *testing.T) {
	expectedCPUCount := cpus.GetCount()
	requireCPUCount := func(t *testing.T) {
		if actual := cpus.GetCount(); actual != expectedCPUCount {
			t.Errorf("CPU count = %d, expected %d", actual, expectedCPUCount)
		}
	}
	RunInProcess(t, func(t *testing.T) {
		var goroutines sync.WaitGroup
		for range 8 {
			goroutines.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
			})
		}
		goroutines.Wait()
		requireCPUCount(t)
	})
	requireCPUCount(t)
}
