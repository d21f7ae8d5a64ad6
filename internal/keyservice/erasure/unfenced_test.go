package erasure

import (
	"testing"
	"time"
)

func TestFenceIsSkippedOnlyForAnOverdueErasure(t *testing.T) {
	f := newTrackerFixture(t)
	f.runSteps()
	f.clock.Now += OverdueTimeout - time.Minute
	if f.runSteps(); len(f.overdue) > 0 {
		t.Fatalf("%d erasures skipped their fences before they were %s old", len(f.overdue), OverdueTimeout)
	}
	f.clock.Now += 2 * time.Minute
	if f.runSteps(); len(f.overdue) == 0 {
		t.Fatalf("no erasure skipped its fence after %s", OverdueTimeout)
	}
}
