package clock

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxExtrapolation bounds the age of the system call on which a reading is based.
const maxExtrapolation = time.Millisecond

// clockAnchor is a reading of CLOCK_BOOTTIME that was taken at or after takenAt.
type clockAnchor struct {
	takenAt  time.Time
	bootTime time.Duration
}

var latestAnchor atomic.Pointer[clockAnchor]

func readSystemBootTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(now.Nano())
}

// estimateSystemBootTime returns readSystemBootTime within maxExtrapolation, usually without a
// system call. A suspend stops the monotonic clock but advances the wall clock, so a
// recent reading is reused only while both clocks say that it is recent.
func estimateSystemBootTime() time.Duration {
	now := time.Now()
	if anchor := latestAnchor.Load(); anchor != nil {
		if elapsed := now.Sub(anchor.takenAt); isRecent(elapsed) && isRecent(now.Round(0).Sub(anchor.takenAt)) {
			return anchor.bootTime + elapsed
		}
	}
	anchor := &clockAnchor{takenAt: now, bootTime: readSystemBootTime()}
	latestAnchor.Store(anchor)
	return anchor.bootTime
}

func isRecent(elapsed time.Duration) bool { return elapsed >= 0 && elapsed < maxExtrapolation }
