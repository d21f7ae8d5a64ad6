package pacing

import (
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/timing/timingtest"
)

func TestEpochHasItsFullSizeOnlyUnderABacklog(t *testing.T) {
	const userCount = 40_000_000
	schedule := NewEpochSchedule(&timingtest.Clock{}, func() keytree.Shape { return keytree.DefaultShape })
	removalBytes := keytree.DefaultShape.EstimateRemovalBytes(userCount)
	for waitingCount, expectedBytes := range map[uint64]int{minBacklogCount - 1: maxEpochBytes / 2, lowBacklogCount: maxEpochBytes} {
		limit := schedule.GetRemovalLimit(erasure.EpochWork{RemovalCount: waitingCount}, userCount)
		if expected := uint64(expectedBytes / removalBytes); limit != expected {
			t.Errorf("removal limit with %d waiting = %d, expected %d", waitingCount, limit, expected)
		}
		if delay := schedule.GetDelay(erasure.EpochWork{RemovalCount: waitingCount}, userCount); delay != 0 {
			t.Errorf("delay with %d waiting = %s, expected none", waitingCount, delay)
		}
	}
}
