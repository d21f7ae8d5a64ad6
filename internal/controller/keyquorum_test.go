package controller

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestKeyNodeIsNotSafeToStopWhileAnotherCatchesUp(t *testing.T) {
	observed, status := &observation{heartbeats: map[wire.NodeID]lastHeartbeat{}}, keyapi.Status{ShareThreshold: 2}
	for node := wire.NodeID(1); node <= 3; node++ {
		observed.heartbeats[node] = lastHeartbeat{}
		status.Members = append(status.Members, keyapi.MemberStatus{Node: node, Reachable: true, Voter: true, HasShare: true})
	}
	status.Members[0].IsCatchingUp = true
	if reason := observed.checkKeyMembers(status, []wire.NodeID{2}); !strings.Contains(reason, "catching up") {
		t.Errorf("reason for node 2 = %q, expected that node 1 is catching up", reason)
	}
	if reason := observed.checkKeyMembers(status, []wire.NodeID{1}); reason != "" {
		t.Errorf("reason for node 1 = %q, expected none", reason)
	}
}
