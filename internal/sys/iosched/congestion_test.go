package iosched

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const (
	busyLogBatchBytes = 512 << 10
	congestionStart   = 20 * time.Second
)

// runBesideLog calls task at start, beside a log that writes batchBytes every 5 ms until the task returns. Its syncs
// take 1 ms, and slowSyncDuration from congestionStart on.
func runBesideLog(t *testing.T, batchBytes int, slowSyncDuration, start time.Duration, task func(*Scheduler)) {
	virtualtime.RunInProcess(t, func(*testing.T) {
		var scheduler Scheduler
		startedAt, isTaskDone := time.Now(), make(chan struct{})
		go func() {
			defer close(isTaskDone)
			time.Sleep(start)
			task(&scheduler)
		}()
		for ticks := time.Tick(5 * time.Millisecond); ; {
			select {
			case <-isTaskDone:
				return
			case <-ticks:
			}
			scheduler.RecordLogWrite(batchBytes)
			if time.Since(startedAt) < congestionStart {
				scheduler.RecordLogSync(time.Millisecond)
			} else {
				scheduler.RecordLogSync(slowSyncDuration)
			}
		}
	})
}

func TestDeferringPacerYieldsToSlowLog(t *testing.T) {
	const maxDeferredUrgency, start = 3, congestionStart + time.Second
	for _, scenario := range []struct {
		name             string
		batchBytes       int
		syncDuration     time.Duration
		urgencyPerSecond float64
		expectedSeconds  float64
	}{
		{"fast syncs", busyLogBatchBytes, 3 * time.Millisecond, 0, 0},
		{"slow syncs of a log with little load", 4 << 10, 10 * time.Millisecond, 0, 0},
		{"slow syncs until the backlog is urgent", busyLogBatchBytes, 10 * time.Millisecond, 0.5, 6},
		{"slow syncs until they are the baseline", busyLogBatchBytes, 10 * time.Millisecond, 0, (2*baselinePeriod - start).Seconds()},
	} {
		runBesideLog(t, scenario.batchBytes, scenario.syncDuration, start, func(scheduler *Scheduler) {
			startedAt := time.Now()
			getUrgency := func() float64 { return scenario.urgencyPerSecond * time.Since(startedAt).Seconds() }
			_ = scheduler.NewDeferringPacer(getUrgency, maxDeferredUrgency).Exclude(func() error { return nil })
			if seconds := time.Since(startedAt).Seconds(); math.Abs(seconds-scenario.expectedSeconds) > 0.2 {
				t.Errorf("%s: the operation waited %.1f s, expected %.1f s", scenario.name, seconds, scenario.expectedSeconds)
			}
		})
	}
}

func TestPacerWaitsForFasterSyncsUntilItIsUrgent(t *testing.T) {
	const urgencyPerSecond = 0.1
	for syncDuration, expectedSeconds := range map[time.Duration]float64{3 * time.Millisecond: 0, 10 * time.Millisecond: 4.6, 50 * time.Millisecond: 9.8} {
		runBesideLog(t, busyLogBatchBytes, syncDuration, congestionStart+time.Second, func(scheduler *Scheduler) {
			startedAt := time.Now()
			getUrgency := func() float64 { return urgencyPerSecond * time.Since(startedAt).Seconds() }
			_ = scheduler.NewPacer(getUrgency).Exclude(func() error { return nil })
			if seconds := time.Since(startedAt).Seconds(); math.Abs(seconds-expectedSeconds) > 0.35 {
				t.Errorf("beside syncs of %v the operation waited %.1f s, expected %.1f s", syncDuration, seconds, expectedSeconds)
			}
		})
	}
}

func TestBulkWritesTakeStepsBesideBusyLog(t *testing.T) {
	const writerCount, sizeBytes, stepDuration = 3, 2*bulkStepBytes + 8192, time.Millisecond
	steps, whole := []int{bulkStepBytes, 2 * bulkStepBytes, sizeBytes}, []int{sizeBytes}
	for _, scenario := range []struct {
		name                                  string
		batchBytes                            int
		syncDuration, delay, expectedDuration time.Duration
		expectedEnds                          []int
		expectedConcurrency                   int64
	}{
		{"log with little load", 4 << 10, 50 * time.Millisecond, 0, 0, whole, writerCount},
		{"busy log", busyLogBatchBytes, time.Millisecond, 0, 0, steps, writerCount},
		{"busy log and a backlog", busyLogBatchBytes, time.Millisecond, maxBulkDeferral, 0, whole, writerCount},
		{"slow log", busyLogBatchBytes, 50 * time.Millisecond, 0, maxBulkDeferral, steps, 1},
		{"slow log and a backlog", busyLogBatchBytes, 50 * time.Millisecond, time.Minute, 0, steps, 1},
	} {
		runBesideLog(t, scenario.batchBytes, scenario.syncDuration, congestionStart+time.Second, func(scheduler *Scheduler) {
			var writers sync.WaitGroup
			var runningCount, concurrency atomic.Int64
			startedAt := time.Now()
			for range writerCount {
				writers.Go(func() {
					ends := []int{0}
					err := scheduler.RunInSteps(context.Background(), Foreground, sizeBytes, startedAt.Add(-scenario.delay), func(start, end int) error {
						if start != ends[len(ends)-1] {
							return fmt.Errorf("a step starts at %d after the ends %v", start, ends)
						}
						ends = append(ends, end)
						runningCount.Add(1)
						time.Sleep(stepDuration / 2)
						if count := runningCount.Load(); count > concurrency.Load() {
							concurrency.Store(count)
						}
						time.Sleep(stepDuration / 2)
						runningCount.Add(-1)
						return nil
					})
					if err != nil || !slices.Equal(ends[1:], scenario.expectedEnds) {
						t.Errorf("%s: steps end at %v, error = %v, expected %v", scenario.name, ends[1:], err, scenario.expectedEnds)
					}
				})
			}
			writers.Wait()
			if duration := time.Since(startedAt); (duration-scenario.expectedDuration).Abs() > 50*time.Millisecond || concurrency.Load() != scenario.expectedConcurrency {
				t.Errorf("%s: %d concurrent steps in %v, expected %d in %v", scenario.name, concurrency.Load(), duration, scenario.expectedConcurrency, scenario.expectedDuration)
			}
		})
	}
}
