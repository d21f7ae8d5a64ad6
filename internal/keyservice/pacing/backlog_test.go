package pacing

import "testing"

// countRemovalsUntilAdmission removes 100 erasures per step, while a competitor sends
// requests of competingCount erasures whenever it may.
func countRemovalsUntilAdmission(t *testing.T, erasureCount, competingCount int) (removedCount int) {
	var backlog RemovalBacklog
	unremovedCount := lowBacklogCount
	competitor, waiting := backlog.Enqueue(competingCount), backlog.Enqueue(erasureCount)
	for ; removedCount < 100*MaxUnremovedCount; removedCount, unremovedCount = removedCount+100, unremovedCount-100 {
		for competitor.TryAdmit(unremovedCount) == nil {
			competitor.Release()
			competitor, unremovedCount = backlog.Enqueue(competingCount), unremovedCount+competingCount
		}
		if waiting.TryAdmit(unremovedCount) == nil {
			return removedCount
		}
	}
	t.Fatalf("requests of %d starve one of %d", competingCount, erasureCount)
	return 0
}

func TestSmallRequestsDoNotStarveALargeOne(t *testing.T) {
	for _, competingCount := range []int{1, 20, 1000} {
		if count := countRemovalsUntilAdmission(t, 10_000, competingCount); count > 2*max(competingCount, maxPassingCount) {
			t.Errorf("beside requests of %d, a large one waited for %d removals", competingCount, count)
		}
	}
}

func TestSingleErasurePassesBatches(t *testing.T) {
	if count := countRemovalsUntilAdmission(t, 1, 10_000); count != 0 {
		t.Errorf("a single erasure waited for %d removals, expected none", count)
	}
	var backlog RemovalBacklog
	if backlog.Enqueue(1).TryAdmit(MaxUnremovedCount) == nil {
		t.Errorf("a single erasure was admitted beside %d others", MaxUnremovedCount)
	}
}

func TestFloodOfSingleErasuresKeepsTheBacklogShort(t *testing.T) {
	var backlog RemovalBacklog
	unremovedCount, waiting := 0, backlog.Enqueue(1)
	for range 100 {
		for waiting.TryAdmit(unremovedCount) == nil {
			waiting.Release()
			waiting, unremovedCount = backlog.Enqueue(1), unremovedCount+1
		}
		if expected := lowBacklogCount + maxPassingCount; unremovedCount > expected {
			t.Fatalf("unremovedCount = %d, expected at most %d", unremovedCount, expected)
		}
		unremovedCount -= 200
	}
}

func TestBacklogCountsReservationsUntilTheirRelease(t *testing.T) {
	var backlog RemovalBacklog
	admitted, abandoned, last := backlog.Enqueue(lowBacklogCount), backlog.Enqueue(lowBacklogCount), backlog.Enqueue(2)
	if admitted.TryAdmit(0) != nil || last.TryAdmit(0) == nil {
		t.Fatal("expected that only the first request is admitted")
	}
	if admitted.Release(); last.TryAdmit(0) == nil {
		t.Fatal("a request passed an earlier one")
	}
	if abandoned.Release(); last.TryAdmit(0) != nil {
		t.Fatal("a released reservation still counts")
	}
}
