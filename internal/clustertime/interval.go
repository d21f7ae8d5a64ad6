package clustertime

import (
	"slices"
	"time"
)

const (
	// MaxSpread is the largest difference at which clocks agree. It exceeds the delay of the key nodes' reports.
	MaxSpread = 10 * time.Second
	// Tolerance is the difference up to which a node prefers its own clock, because its readings of other clocks lag.
	Tolerance = time.Second
	// maxUnconfirmedSpread is the widest interval that has an estimate without the clock of a gateway.
	maxUnconfirmedSpread = time.Minute
)

// Interval is a reading of the cluster time. The zero value is no reading.
type Interval struct {
	// Earliest is a time that the clocks of a majority of the key nodes have reached. It ends delays and permits
	// deletions. A later reading can have an earlier one.
	Earliest time.Time `json:"earliest"`
	// Latest is a time that the clocks of a majority have not passed. It starts delays and grace periods.
	Latest time.Time `json:"latest"`
	// Estimate is between the two, and dates things. It is zero if they are far apart and no gateway's clock is known.
	Estimate time.Time `json:"estimate,omitzero"`
}

// NewPoint returns the interval of a time that is known exactly, or no reading for the zero time.
func NewPoint(now time.Time) Interval { return Interval{Earliest: now, Latest: now, Estimate: now} }

// Agree returns the bounds for clocks, which are the current times of different key nodes. It returns
// no reading if they are fewer than majority.
func Agree(clocks []time.Time, majority int) Interval {
	if len(clocks) < majority {
		return Interval{}
	}
	sorted := slices.SortedFunc(slices.Values(clocks), time.Time.Compare)
	return Interval{Earliest: sorted[len(sorted)-majority].UTC(), Latest: sorted[majority-1].UTC()}
}

// IsZero reports whether i is no reading.
func (i Interval) IsZero() bool { return i.Earliest.IsZero() }

// Clamp returns the time between the bounds that is closest to t.
func (i Interval) Clamp(t time.Time) time.Time {
	switch {
	case t.Before(i.Earliest):
		return i.Earliest
	case t.After(i.Latest):
		return i.Latest
	default:
		return t
	}
}

// Measure is Agree with an Estimate. own is the time of the key leader, and gateways has the current time of each
// gateway that has reported one.
func Measure(clocks []time.Time, majority int, own time.Time, gateways []time.Time) Interval {
	interval := Agree(clocks, majority)
	if interval.IsZero() {
		return interval
	}
	// A report that was delayed in transit looks like a clock that is behind, and own has no delay.
	if own.After(interval.Latest) && own.Sub(interval.Earliest) <= MaxSpread {
		interval.Latest = own.UTC()
	}
	spread := interval.Latest.Sub(interval.Earliest)
	if spread <= Tolerance {
		gateways = nil
	}
	// Two wrong clocks rarely agree, so a gateway that agrees with a key node is probably right.
	agreeing := slices.DeleteFunc(slices.Clone(gateways), func(gateway time.Time) bool {
		return !slices.ContainsFunc(clocks, func(clock time.Time) bool { return clock.Sub(gateway).Abs() <= MaxSpread })
	})
	var reference time.Time
	switch {
	case len(agreeing) > 0:
		reference = FindMedian(agreeing)
	case spread <= MaxSpread:
		reference = own
	case len(gateways) > 0:
		reference = FindMedian(gateways)
	case spread <= maxUnconfirmedSpread:
		reference = interval.Earliest
	default:
		return interval
	}
	interval.Estimate = interval.Clamp(reference).UTC()
	return interval
}

// advance returns the reading after elapsed.
func (i Interval) advance(elapsed time.Duration) Interval {
	advanced := Interval{Earliest: i.Earliest.Add(elapsed), Latest: i.Latest.Add(elapsed)}
	if !i.Estimate.IsZero() {
		advanced.Estimate = i.Estimate.Add(elapsed)
	}
	return advanced
}

// FindMedian returns the median of times, or the earlier one of the two in the middle. times must not be empty.
func FindMedian(times []time.Time) time.Time {
	return slices.SortedFunc(slices.Values(times), time.Time.Compare)[(len(times)-1)/2]
}
