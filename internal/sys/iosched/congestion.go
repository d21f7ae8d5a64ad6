package iosched

import (
	"cmp"
	"io"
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
	// On a congested device each such step is followed by a pause of bulkPauseFactor times its duration.
	bulkPauseFactor = 3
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
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return max(time.Until(s.log.syncs.congestionEnd), time.Until(s.log.burstEnd), 0)
}

// WriteInSteps writes data, which a client waits for, at offset. Beside a busy log it writes bulkStepBytes at a time, so that
// a sync waits for no more than that. While the log is slow, it also pauses after each step.
func (s *Scheduler) WriteInSteps(file io.WriterAt, data []byte, offset int64) error {
	for len(data) > bulkStepBytes && s.IsLogBusy() {
		startedAt := time.Now()
		if _, err := file.WriteAt(data[:bulkStepBytes], offset); err != nil {
			return err
		}
		data, offset = data[bulkStepBytes:], offset+bulkStepBytes
		time.Sleep(min(bulkPauseFactor*time.Since(startedAt), s.getDeferral()))
	}
	_, err := file.WriteAt(data, offset)
	return err
}
