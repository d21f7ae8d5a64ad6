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

func TestFewerStallsKeepAGatewayUnreadyThanMakeItSo(t *testing.T) {
	own := pathQuality{stallCount: minUnreadyStallCount}
	for _, test := range []struct{ isUnready, isSaturated, expectsReason bool }{{false, false, false}, {true, false, true}, {true, true, false}} {
		if reason := describeStalls(wire.RoleKey, own, pathQuality{isSaturated: test.isSaturated}, test.isUnready); (reason != "") != test.expectsReason {
			t.Errorf("%+v: reason = %q", test, reason)
		}
	}
}

func TestLinksAreNoisyIfAnEighthOfTheAnsweringNodesHaveStalled(t *testing.T) {
	const stalledNode = wire.NodeID(1)
	for _, test := range []struct {
		role               wire.Role
		storageNodeCount   int
		isSilent, expected bool
	}{
		{wire.RoleGateway, 3, false, true},
		{wire.RoleGateway, 3, true, false},
		{wire.RoleGateway, 4, false, false},
		{wire.RoleStorage, 3, false, false},
	} {
		m, now := NewMonitor(MonitorConfig{Role: test.role}), time.Now()
		m.groups[wire.RoleKey] = &probeGroup{targets: make([]*target, keyNodeCount), stalls: stallLog{{node: stalledNode, sentAt: now}}}
		m.groups[wire.RoleStorage] = &probeGroup{targets: make([]*target, test.storageNodeCount)}
		if test.isSilent {
			m.GetPeer(stalledNode).RecordFailure(now)
		}
		if actual := m.hasNoisyLinksLocked(now); actual != test.expected {
			t.Errorf("%+v: hasNoisyLinksLocked = %t", test, actual)
		}
	}
}
