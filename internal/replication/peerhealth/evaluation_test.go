package peerhealth

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestTypicalRoundTripIsLongOnlyIfMostAnswersAndMostNodesAreLate(t *testing.T) {
	const short, long = time.Millisecond, 300 * time.Millisecond
	for name, test := range map[string]struct {
		// Each element is the sender of one answer.
		promptNodes, lateNodes []wire.NodeID
		expected               time.Duration
	}{
		"two of five nodes":                {[]wire.NodeID{3, 4, 5}, []wire.NodeID{1, 2, 1, 2, 1, 2}, short},
		"two of four nodes":                {[]wire.NodeID{3, 4, 3, 4}, []wire.NodeID{1, 2, 1, 2, 1}, short},
		"three of five nodes":              {[]wire.NodeID{4, 5, 4, 5}, []wire.NodeID{1, 2, 3, 1, 2}, long},
		"all nodes in two of three rounds": {[]wire.NodeID{1, 2, 3}, []wire.NodeID{1, 2, 3, 1, 2, 3}, long},
		"all nodes in one of three rounds": {[]wire.NodeID{1, 2, 3, 1, 2, 3}, []wire.NodeID{1, 2, 3}, short},
	} {
		var roundTrips []roundTrip
		for _, node := range test.promptNodes {
			roundTrips = append(roundTrips, roundTrip{node: node, duration: short})
		}
		for _, node := range test.lateNodes {
			roundTrips = append(roundTrips, roundTrip{node: node, duration: long})
		}
		if actual := findTypicalRoundTrip(roundTrips); actual != test.expected {
			t.Errorf("%s: typical round trip = %s, expected %s", name, actual, test.expected)
		}
	}
}
