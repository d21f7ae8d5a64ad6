package iosched

import (
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// measureComputeShare runs a task beside a log whose rate, in bytes per millisecond, is getLogRate of the time.
// It returns the part of the time from start to end in which the task did not pause.
func measureComputeShare(t *testing.T, urgency float64, getLogRate func(time.Duration) int, start, end time.Duration) (share float64) {
	virtualtime.RunInProcess(t, func(*testing.T) {
		const itemDuration = 100 * time.Microsecond
		var scheduler Scheduler
		startedAt, isLogDone := time.Now(), make(chan struct{})
		go func() {
			defer close(isLogDone)
			for ; time.Since(startedAt) < end; time.Sleep(time.Millisecond) {
				if sizeBytes := getLogRate(time.Since(startedAt)); sizeBytes > 0 {
					scheduler.RecordLogWrite(sizeBytes)
				}
			}
		}()
		time.Sleep(start)
		for pacer := scheduler.NewPacer(func() float64 { return urgency }); time.Since(startedAt) < end; pacer.PauseIfDue() {
			time.Sleep(itemDuration)
			share += float64(itemDuration) / float64(end-start)
		}
		<-isLogDone
	})
	return share
}

func TestPacerFollowsLoadAndBacklog(t *testing.T) {
	const second, steadyRate = time.Second, 100 << 10
	getIdleRate := func(time.Duration) int { return 0 }
	// The rate rises by half after 20 s, and stays there.
	getRisingRate := func(elapsed time.Duration) int { return steadyRate + int(min(elapsed/(20*second), 1))*steadyRate/2 }
	for _, scenario := range []struct {
		name          string
		urgency       float64
		getLogRate    func(time.Duration) int
		start, end    time.Duration
		expectedShare float64
	}{
		{"idle device", 0, getIdleRate, 0, second, 1},
		{"steady load", 0, getRisingRate, 19 * second, 20 * second, 0.25},
		{"some backlog", 2.0 / 3, getRisingRate, 19 * second, 20 * second, 0.5},
		{"burst", 0, getRisingRate, 20*second + 100*time.Millisecond, 21 * second, 1.0 / 13},
		{"full backlog in a burst", 1, getRisingRate, 20 * second, 21 * second, 1},
		{"lasting rise", 0, getRisingRate, 25 * second, 26 * second, 0.25},
	} {
		share := measureComputeShare(t, scenario.urgency, scenario.getLogRate, scenario.start, scenario.end)
		if math.Abs(share-scenario.expectedShare) > 0.02 {
			t.Errorf("%s: the task ran for %.3f of the time, expected %.3f", scenario.name, share, scenario.expectedShare)
		}
	}
}

func TestPacerDoesNotChargeExcludedTime(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var scheduler Scheduler
		scheduler.RecordForeground()
		startedAt, pacer := time.Now(), scheduler.NewPacer(nil)
		_ = pacer.Exclude(func() error {
			time.Sleep(10 * stepDuration)
			return nil
		})
		pacer.PauseIfDue()
		if elapsed := time.Since(startedAt); elapsed != 10*stepDuration {
			t.Errorf("a wait of %v took %v with its pause", 10*stepDuration, elapsed)
		}
	})
}
