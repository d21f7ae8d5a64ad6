package virtualtime

import (
	"errors"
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

func TestOnlyACrashOfTheDetectorIsRepeated(t *testing.T) {
	const crash = "ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346\n"
	for output, expectedRunCount := range map[string]int{
		crash:                                   2,
		"WARNING: DATA RACE\n" + crash:          1,
		"--- FAIL: TestOther (0.01s)\n" + crash: 1,
		"panic: index out of range\n":           1,
	} {
		runCount := 0
		_, err := RepeatAfterDetectorCrash(t.Logf, func() ([]byte, error) {
			runCount++
			return []byte(output), errors.New("exit status 66")
		})
		if runCount != expectedRunCount || err == nil {
			t.Errorf("output %q: %d runs and error %v, expected %d runs and an error", output, runCount, err, expectedRunCount)
		}
	}
}
