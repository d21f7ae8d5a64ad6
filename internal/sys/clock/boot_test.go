package clock

import (
	"testing"
	"time"
)

func TestEstimateStaysNearTheBootClock(t *testing.T) {
	// An anchor without a monotonic reading is compared on the wall clock, as after a suspend.
	for _, anchorAge := range []time.Duration{time.Hour, -time.Hour} {
		latestAnchor.Store(&clockAnchor{takenAt: time.Now().Round(0).Add(-anchorAge), bootTime: -2 * time.Hour})
		for range 10_000 {
			before, estimate, after := readSystemBootTime(), estimateSystemBootTime(), readSystemBootTime()
			if estimate < before-maxExtrapolation || estimate > after+maxExtrapolation {
				t.Fatalf("estimate = %s, expected %s to %s", estimate, before, after)
			}
		}
	}
}

func BenchmarkBootClock(b *testing.B) {
	for name, readClock := range map[string]func() time.Duration{"read": readSystemBootTime, "estimate": estimateSystemBootTime} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				readClock()
			}
		})
	}
}

func BenchmarkWallClock(b *testing.B) {
	var system *Clock
	for name, readClock := range map[string]func() time.Time{"time": time.Now, "clock": system.Now} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				readClock()
			}
		})
	}
}
