package iosched

import (
	"cmp"
	"context"
	"math"
	"time"
)

// A device's bandwidth can drop for tens of seconds, as when a write cache behind it is full. The duration of the log's
// syncs shows that, and work that can wait then leaves the device to the log. See journal/device-congestion.md.
const (
	// A sync is slow if it exceeds slowSyncRatio times the baseline by syncMargin. The baseline is the least mean of
	// any syncMeanWindow in the last one or two baselinePeriods, so lasting congestion defers nothing for longer than that.
	slowSyncRatio  = 2
	syncMargin     = 2 * time.Millisecond
	syncMeanWindow = time.Second
	baselinePeriod = 30 * time.Second
	// A slow sync defers I/O by deferralFactor times its excess, and by at most maxDeferral.
	deferralFactor = 16
	maxDeferral    = 200 * time.Millisecond

	// A log is busy from a mean growth of minBusyBytesPerSecond.
	minBusyBytesPerSecond = 16 << 20
	// bulkStepBytes delays a sync by about half a millisecond at 500 MB/s.
	bulkStepBytes = 256 << 10
	// A bulk write waits for faster syncs until it has been due for maxBulkDeferral.
	maxBulkDeferral = 1500 * time.Millisecond
)

// syncMeter detects congestion. The logMeter's mutex guards it.
type syncMeter struct {
	windowStart, periodStart time.Time
	windowDuration           time.Duration
	windowSyncCount          int
	// leastMean belongs to the current baselinePeriod. Both are zero until a window has ended.
	leastMean, previousLeastMean time.Duration
	congestionEnd                time.Time
}

func (m *syncMeter) recordSync(now time.Time, duration time.Duration) {
	m.windowDuration += duration
	m.windowSyncCount++
	if now.Sub(m.windowStart) >= syncMeanWindow {
		mean := m.windowDuration / time.Duration(m.windowSyncCount)
		if now.Sub(m.periodStart) >= baselinePeriod {
			m.periodStart, m.previousLeastMean, m.leastMean = now, m.leastMean, mean
		}
		m.leastMean = min(m.leastMean, mean)
		m.windowStart, m.windowDuration, m.windowSyncCount = now, 0, 0
	}
	baseline := min(m.leastMean, cmp.Or(m.previousLeastMean, math.MaxInt64))
	excess := duration - slowSyncRatio*baseline - syncMargin
	if end := now.Add(min(deferralFactor*excess, maxDeferral)); end.After(m.congestionEnd) {
		m.congestionEnd = end
	}
}

// RecordLogSync takes the duration of a log's write with its sync.
func (s *Scheduler) RecordLogSync(duration time.Duration) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.log.syncs.recordSync(time.Now(), duration)
}

// IsLogBusy reports whether the log is taking a relevant part of a device's bandwidth.
func (s *Scheduler) IsLogBusy() bool {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return s.log.meanBytesPerSecond >= minBusyBytesPerSecond && time.Since(s.log.windowStart) < foregroundMemory
}

// getDeferral returns how long I/O that can wait should do so. It is zero unless the log is busy, and slow or in a burst.
func (s *Scheduler) getDeferral() time.Duration {
	if !s.IsLogBusy() {
		return 0
	}
	slowSyncDeferral := s.getSlowSyncDeferral()
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return max(slowSyncDeferral, time.Until(s.log.burstEnd))
}

// getSlowSyncDeferral is getDeferral without bursts. It is the longer, the slower the recent syncs were.
func (s *Scheduler) getSlowSyncDeferral() time.Duration {
	if !s.IsLogBusy() {
		return 0
	}
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return max(time.Until(s.log.syncs.congestionEnd), 0)
}

// IsLogSlow reports whether the log is busy, and one of its recent syncs was slow.
func (s *Scheduler) IsLogSlow() bool { return s.getSlowSyncDeferral() > 0 }

// waitWhileLogIsSlow returns once the deferral is at most getUrgency times maxDeferral. Work with a backlog therefore
// uses the moments in which the log is least slow, and from an urgency of 1 it does not wait.
func (s *Scheduler) waitWhileLogIsSlow(getUrgency func() float64) {
	for {
		excess := s.getSlowSyncDeferral() - time.Duration(min(getUrgency(), 1)*float64(maxDeferral))
		if excess <= 0 {
			return
		}
		time.Sleep(max(excess, time.Millisecond))
	}
}

// RunInSteps is Run for a write of sizeBytes that has been due since queuedAt. It calls write for consecutive ranges. Beside a
// busy log those have bulkStepBytes, so that a sync waits for no more than that. While the log is slow, the steps of all callers
// run one at a time, which leaves them the bandwidth that the log does not need.
func (s *Scheduler) RunInSteps(ctx context.Context, class Class, sizeBytes int, queuedAt time.Time, write func(start, end int) error) (err error) {
	getUrgency := func() float64 { return time.Since(queuedAt).Seconds() / maxBulkDeferral.Seconds() }
	for start, end := 0, 0; start < sizeBytes && err == nil; start = end {
		s.waitWhileLogIsSlow(getUrgency)
		isSerial := s.IsLogSlow()
		if end = sizeBytes; isSerial || (s.IsLogBusy() && getUrgency() < 1) {
			end = min(start+bulkStepBytes, sizeBytes)
		}
		err = s.Run(ctx, class, end-start, func() error {
			if isSerial {
				s.getStepSlot() <- struct{}{}
				defer func() { <-s.getStepSlot() }()
			}
			return write(start, end)
		})
	}
	return err
}

// getStepSlot returns a semaphore of one, which serves its waiters in order.
func (s *Scheduler) getStepSlot() chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stepSlot == nil {
		s.stepSlot = make(chan struct{}, 1)
	}
	return s.stepSlot
}
