package iosched

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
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

func TestPacerSpreadsOperationsBesideSlowLog(t *testing.T) {
	for urgency, expected := range map[float64]time.Duration{0: maxDeferral, 0.5: maxDeferral / 2, 1: 0} {
		runBesideLog(t, busyLogBatchBytes, 50*time.Millisecond, congestionStart+time.Second, func(scheduler *Scheduler) {
			startedAt := time.Now()
			_ = scheduler.NewPacer(func() float64 { return urgency }).Exclude(func() error { return nil })
			if elapsed := time.Since(startedAt); (elapsed - expected).Abs() > 5*time.Millisecond {
				t.Errorf("at urgency %.1f the operation waited %v, expected %v", urgency, elapsed, expected)
			}
		})
	}
}

// timedFile takes 1 ms for each write.
type timedFile struct {
	content    []byte
	writeSizes []int
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Millisecond)
	f.writeSizes = append(f.writeSizes, len(data))
	return copy(f.content[offset:], data), nil
}

func TestBulkWriteTakesStepsBesideBusyLog(t *testing.T) {
	const offset, remainderBytes = 4096, 8192
	data := make([]byte, 2*bulkStepBytes+remainderBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	stepSizes := []int{bulkStepBytes, bulkStepBytes, remainderBytes}
	for _, scenario := range []struct {
		name                           string
		batchBytes                     int
		syncDuration, expectedDuration time.Duration
		expectedSizes                  []int
	}{
		{"log with little load", 4 << 10, 10 * time.Millisecond, time.Millisecond, []int{len(data)}},
		{"busy log", busyLogBatchBytes, time.Millisecond, 3 * time.Millisecond, stepSizes},
		{"slow log", busyLogBatchBytes, 10 * time.Millisecond, 9 * time.Millisecond, stepSizes},
	} {
		file := &timedFile{content: make([]byte, offset+len(data))}
		var duration time.Duration
		var err error
		runBesideLog(t, scenario.batchBytes, scenario.syncDuration, congestionStart+time.Second, func(scheduler *Scheduler) {
			startedAt := time.Now()
			err = scheduler.WriteInSteps(file, data, offset)
			duration = time.Since(startedAt)
		})
		testutil.RequireNoError(t, err)
		if !slices.Equal(file.writeSizes, scenario.expectedSizes) || duration != scenario.expectedDuration {
			t.Errorf("%s: writes of %v bytes took %v, expected %v bytes in %v",
				scenario.name, file.writeSizes, duration, scenario.expectedSizes, scenario.expectedDuration)
		}
		if !bytes.Equal(file.content[offset:], data) {
			t.Errorf("%s: the file differs from the written data", scenario.name)
		}
	}
}
