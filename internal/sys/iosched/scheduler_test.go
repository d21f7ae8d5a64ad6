package iosched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const operationBytes = 1 << 20

// measureShares runs 16 callers of each of classes against a device that serves one operation
// per millisecond, for 10 s of virtual time. It returns each class's share of the device.
func measureShares(t *testing.T, hasReads bool, classes ...Class) (shares [classCount]float64) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var scheduler Scheduler
		var callers sync.WaitGroup
		var pendingCount atomic.Int64
		device := make(chan struct{}, 1)
		for index := range 16 * len(classes) {
			class := classes[index%len(classes)]
			operation := func() error {
				if pendingCount.Add(1)*operationBytes > maxPendingBytes {
					t.Errorf("more than %d bytes are pending", maxPendingBytes)
				}
				device <- struct{}{}
				time.Sleep(time.Millisecond)
				shares[class] += 1.0 / 10_000
				<-device
				pendingCount.Add(-1)
				return ctx.Err()
			}
			callers.Go(func() {
				for scheduler.Run(ctx, class, operationBytes, operation) == nil {
					continue
				}
			})
		}
		for hasReads && wait.Sleep(ctx, time.Millisecond) == nil {
			scheduler.RecordForeground()
		}
		callers.Wait()
		if scheduler.pendingBytes != 0 {
			t.Errorf("%d bytes are pending after every caller has ended", scheduler.pendingBytes)
		}
	})
	t.Logf("classes %v, reads %v: %.2f", classes, hasReads, shares)
	return shares
}

func TestBackgroundUsesAnIdleDeviceAndYieldsABusyOne(t *testing.T) {
	if share := measureShares(t, false, Repair)[Repair]; share < 0.99 {
		t.Errorf("repair has %.2f of an idle device", share)
	}
	if share := measureShares(t, true, Repair)[Repair]; share < 0.2 || share > 0.6 {
		t.Errorf("repair has %.2f of a device that serves reads, expected about half", share)
	}
	if share := measureShares(t, true, Scrub)[Scrub]; share == 0 || share > 0.15 {
		t.Errorf("the scrub has %.2f of a device that serves reads, expected about a tenth", share)
	}
}

func TestNoClassStarvesOnASaturatedDevice(t *testing.T) {
	shares := measureShares(t, false, Foreground, Repair, Reclaim, Scrub)
	if shares[Foreground] < 0.45 || min(shares[Repair], shares[Reclaim]) < 0.1 || shares[Scrub] < 0.005 {
		t.Errorf("shares = %.2f", shares)
	}
}

func TestCancelledCallerRunsNothing(t *testing.T) {
	var scheduler Scheduler
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.RequireNoError(t, scheduler.Run(t.Context(), Foreground, maxPendingBytes, func() error {
		testutil.RequireError(t, scheduler.Run(ctx, Repair, 1, func() error { panic("the device has no room") }), context.Canceled)
		return nil
	}))
}

// The device serves any number of operations at once, so only their latency can bound the repair.
func TestRepairOverlapsOperationsDuringForegroundIO(t *testing.T) {
	const latency, duration, callerCount, expectedOverlap = 4 * time.Millisecond, 8 * time.Second, 16, 8
	virtualtime.RunInProcess(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var scheduler Scheduler
		var callers sync.WaitGroup
		var startCounts [duration/latency + 1]atomic.Int64
		startedAt := time.Now()
		operation := func() error {
			if ctx.Err() == nil {
				startCounts[time.Since(startedAt)/latency].Add(1)
				time.Sleep(latency)
			}
			return ctx.Err()
		}
		scheduler.RecordForeground()
		for range callerCount {
			callers.Go(func() {
				for scheduler.Run(ctx, Repair, minOperationBytes, operation) == nil {
					continue
				}
			})
		}
		for wait.Sleep(ctx, latency) == nil {
			scheduler.RecordForeground()
		}
		callers.Wait()
		for interval := range int(duration / latency) {
			// Each odd interval is a pause.
			if count, expected := startCounts[interval].Load(), int64(expectedOverlap*(1-interval%2)); count != expected {
				t.Fatalf("%d operations started in interval %d, expected %d", count, interval, expected)
			}
		}
	})
}
