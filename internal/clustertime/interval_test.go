package clustertime

import (
	"testing"
	"time"
)

const (
	day = 24 * time.Hour
	// none stands for the zero time among offsets.
	none = time.Duration(-1)
)

var trueTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func convertOffsets(base time.Time, offsets ...time.Duration) (times []time.Time) {
	for _, offset := range offsets {
		if offset == none {
			times = append(times, time.Time{})
		} else {
			times = append(times, base.Add(offset))
		}
	}
	return times
}

func newInterval(base time.Time, earliest, estimate, latest time.Duration) Interval {
	times := convertOffsets(base, earliest, estimate, latest)
	return Interval{Earliest: times[0], Estimate: times[1], Latest: times[2]}
}

func TestIntervalOfThreeKeyNodes(t *testing.T) {
	type offsets = []time.Duration
	for name, test := range map[string]struct {
		keyNodes, gateways         offsets
		own                        time.Duration
		earliest, estimate, latest time.Duration
	}{
		"no majority":                      {offsets{0}, offsets{0}, 0, none, none, none},
		"wrong leader":                     {offsets{day, 0, 0}, nil, day, 0, 0, 0},
		"wrong gateways":                   {offsets{0, 0, 0}, offsets{day, day}, 0, 0, 0, 0},
		"slow leader in a bare majority":   {offsets{-day, 0}, offsets{0}, -day, -day, 0, 0},
		"fast leader in a bare majority":   {offsets{day, 0}, offsets{0}, day, 0, 0, day},
		"and one fast gateway":             {offsets{day, 0}, offsets{0, day, 0}, day, 0, 0, day},
		"slow follower, two slow gateways": {offsets{-day, 0}, offsets{-3 * day, -2 * day, 0}, 0, -day, 0, 0},
		"and only fast gateways":           {offsets{day, 0}, offsets{2 * day}, day, 0, day, day},
		"and no gateway":                   {offsets{day, 0}, nil, day, 0, none, day},
		"close clocks and no gateway":      {offsets{15 * time.Second, 0}, nil, 15 * time.Second, 0, 0, 15 * time.Second},
		"delayed reports":                  {offsets{0, -4 * time.Second, -4 * time.Second}, nil, 0, -4 * time.Second, 0, 0},
		"leader a few seconds ahead":       {offsets{9 * time.Second, 0, 0}, offsets{0}, 9 * time.Second, 0, 0, 9 * time.Second},
	} {
		actual := Measure(convertOffsets(trueTime, test.keyNodes...), 2, trueTime.Add(test.own), convertOffsets(trueTime, test.gateways...))
		if expected := newInterval(trueTime, test.earliest, test.estimate, test.latest); actual != expected {
			t.Errorf("%s: interval = %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestTableContinuesRecentClocks(t *testing.T) {
	var table Table
	table.RecordTime(1, trueTime.UnixMilli(), time.Second)
	table.RecordTime(2, trueTime.UnixMilli(), time.Minute)
	table.RecordTime(3, 0, time.Minute)
	times := table.ListRecentTimes(10*time.Second, time.Minute+5*time.Second)
	if expected := trueTime.Add(5 * time.Second); len(times) != 1 || !times[0].Equal(expected) {
		t.Errorf("ListRecentTimes = %v, expected only %s", times, expected)
	}
}

func TestMinorityOfFiveClocksMovesNoBoundPastTheTrueTime(t *testing.T) {
	for _, test := range []struct {
		clocks           []time.Duration
		earliest, latest time.Duration
	}{
		{[]time.Duration{9000, 100, 9000, 101, 102}, 102, 102},
		{[]time.Duration{1, 100, 1, 101, 102}, 100, 100},
		{[]time.Duration{9000, 9000, 100}, 100, 9000},
		{[]time.Duration{1, 1, 100}, 1, 100},
		{[]time.Duration{100, 100}, none, none},
	} {
		actual, expected := Agree(convertOffsets(trueTime, test.clocks...), 3), newInterval(trueTime, test.earliest, none, test.latest)
		if actual != expected {
			t.Errorf("Agree(%v) = %+v, expected %+v", test.clocks, actual, expected)
		}
	}
}
