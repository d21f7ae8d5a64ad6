package membership

import (
	"errors"
	"testing"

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
