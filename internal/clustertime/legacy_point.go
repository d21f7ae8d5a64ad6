package clustertime

import "time"

// ChooseReading returns the reading in a message that has both fields. Release 0.5.0 sends only estimate, and so
// does a later one below cluster version 5, where reads still expire objects by the clock, which must not go back.
func ChooseReading(interval Interval, estimate time.Time) Interval {
	if interval.IsZero() {
		return NewPoint(estimate)
	}
	return interval
}
