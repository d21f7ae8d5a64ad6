package membership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestUnreportedMemberDoesNotMakeUpForFailedStores(t *testing.T) {
	for _, inheritsShortage := range []bool{false, true} {
		f := newJoinFixture(t)
		f.Tracker = NewTracker(&f.clock)
		f.InheritsStoreShortage = inheritsShortage
		requireRefusal := func(step string, expected bool) {
			if err := f.CheckStoredShares(f.view); errors.Is(err, wire.ErrUnavailable) != expected {
				t.Errorf("InheritsStoreShortage = %t, %s: error = %v, expected refusal = %t", inheritsShortage, step, err, expected)
			}
		}
		f.reportShares()
		requireRefusal("without reports", inheritsShortage)
		f.reportShares(1, 2)
		f.electedAt = f.clock.Now
		for _, index := range []int{3, 4} {
			report := f.newReport(index)
			report.HasStoreFailure = true
			f.ObserveReport(f.view, f.group, report)
		}
		requireRefusal("right after the election", inheritsShortage)
		f.reportShares(1, 2)
		requireRefusal("after reportTimeout", true)
		f.reportShares(0)
		requireRefusal("with three stored shares", false)
	}
}

func TestDelayedReportDoesNotSetAMembersClockBack(t *testing.T) {
	const startMillis = 1_800_000_000_000
	f := newJoinFixture(t)
	f.Tracker = NewTracker(&f.clock)
	var elapsed time.Duration
	for _, step := range []struct {
		name string
		// The report follows the previous one after interval, and its time is reportedLag behind.
		interval, reportedLag, expectedLag time.Duration
	}{
		{"first report", 0, 0, 0},
		{"delayed report", 5 * time.Second, 4500 * time.Millisecond, 0},
		{"overtaken report", 0, 4900 * time.Millisecond, 0},
		{"timely report", time.Second, 10 * time.Millisecond, 10 * time.Millisecond},
		{"small step back", time.Minute, 2 * time.Second, 10 * time.Millisecond},
		{"lasting step back", reportDelayTimeout + time.Second, 2 * time.Second, 2 * time.Second},
		{"large step back", time.Second, time.Hour, time.Hour},
		{"step forward", time.Second, 0, 0},
	} {
		elapsed += step.interval
		f.clock.Now += step.interval
		report := f.newReport(0)
		report.WallTimeMillis = startMillis + (elapsed - step.reportedLag).Milliseconds()
		f.ObserveReport(f.view, f.group, report)
		expected := []int64{startMillis + (elapsed - step.expectedLag).Milliseconds()}
		if actual := f.ListWallTimes(f.view); !slices.Equal(actual, expected) {
			t.Errorf("%s: times = %v, expected %v", step.name, actual, expected)
		}
	}
}
