package pacing

import (
	"testing"
	"time"
)

func TestWindowFollowsTheRoundTripAndNotTheQueue(t *testing.T) {
	const serviceTime = 20 * time.Millisecond
	for roundTrip, expected := range map[time.Duration]int{0: minInFlightEpochCount, 100 * time.Millisecond: maxInFlightEpochCount} {
		window := epochWindow{limit: maxInFlightEpochCount}
		window.RecordCommit(roundTrip + time.Millisecond) // An epoch without removals.
		for range 20 {
			window.RecordCommit(max(roundTrip+serviceTime, time.Duration(window.limit)*serviceTime))
		}
		if window.limit != expected {
			t.Errorf("round trip %s: limit = %d, expected %d", roundTrip, window.limit, expected)
		}
	}
}
