package storageclient

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestRepeatedTakeoverAsksAnotherFollowerIfOneAnswers(t *testing.T) {
	const leader = 1
	r, now := newRoute(new(Client), 0), time.Now()
	var successors []wire.NodeID
	for _, followers := range [][]wire.NodeID{{2, 3}, {2, 3}, {2, 3}, {3}} {
		var successor wire.NodeID
		for attempt := 0; successor == 0; attempt++ {
			now = now.Add(takeoverTimeout)
			successor = r.recordRedirect(followers[attempt%len(followers)], leader, now)
		}
		successors = append(successors, successor)
	}
	if expected := []wire.NodeID{3, 2, 3, 3}; !slices.Equal(successors, expected) {
		t.Errorf("successors = %v, expected %v", successors, expected)
	}
}
