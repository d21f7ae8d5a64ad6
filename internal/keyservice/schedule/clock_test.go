package schedule

import (
	"testing"
	"time"
)

func TestClusterClockContinuesTheLastAgreedTime(t *testing.T) {
	const startMillis, day = 1_800_000_000_000, 24 * time.Hour
	var clock ClusterClock
	for _, step := range []struct {
		name string
		// All are relative to the start.
		monotonicTime, passed, upcoming, expected time.Duration
		isKnown                                   bool
	}{
		{"no agreement yet", 0, -time.Minute, 0, -time.Minute, false},
		{"agreement", 0, 0, 0, 0, true},
		{"one clock is 5 s behind", time.Second, -4 * time.Second, time.Second, 999 * time.Millisecond, true},
		{"one clock is a day behind", 1000 * time.Second, -day, 1000 * time.Second, 999 * time.Second, true},
		{"one clock is a day ahead", 1000 * time.Second, 1000 * time.Second, day, 1000 * time.Second, true},
		{"no clock is near", 1000 * time.Second, day, 2 * day, day, false},
		{"all clocks step forward", 1000 * time.Second, day, day + time.Second, day, true},
		{"all clocks step back", 1000 * time.Second, 0, time.Second, 0, true},
	} {
		now := AgreedTime{PassedMillis: startMillis + step.passed.Milliseconds(), UpcomingMillis: startMillis + step.upcoming.Milliseconds()}
		actual, isKnown := clock.EstimateMillis(now, now.PassedMillis, step.monotonicTime)
		if expected := startMillis + step.expected.Milliseconds(); actual != expected || isKnown != step.isKnown {
			t.Errorf("%s: EstimateMillis = %d, %t, expected %d, %t", step.name, actual, isKnown, expected, step.isKnown)
		}
	}
}

func TestDelayedReportsDoNotSetTheClusterClockBack(t *testing.T) {
	const startMillis = 1_800_000_000_000
	var clock ClusterClock
	for _, step := range []struct {
		name string
		// All are relative to the start.
		monotonicTime, reported, own, expected time.Duration
	}{
		{"agreement", 0, 0, 0, 0},
		{"only the own clock is ahead", 0, 0, 5 * time.Second, 0},
		{"delayed reports", 5 * time.Second, time.Second, 5 * time.Second, 4995 * time.Millisecond},
		{"lasting delay", 105 * time.Second, 103 * time.Second, 105 * time.Second, 104895 * time.Millisecond},
		{"all clocks step back", 105 * time.Second, 100 * time.Second, 100 * time.Second, 100 * time.Second},
		{"the other clocks step far back", 105 * time.Second, 50 * time.Second, 100 * time.Second, 50 * time.Second},
	} {
		reportedMillis := startMillis + step.reported.Milliseconds()
		actual, isKnown := clock.EstimateMillis(AgreedTime{PassedMillis: reportedMillis, UpcomingMillis: reportedMillis}, startMillis+step.own.Milliseconds(), step.monotonicTime)
		if expected := startMillis + step.expected.Milliseconds(); actual != expected || !isKnown {
			t.Errorf("%s: EstimateMillis = %d, %t, expected %d", step.name, actual, isKnown, expected)
		}
	}
}
