package agent

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

func TestPreferredLeaderReturnsOnlyIfItIsFit(t *testing.T) {
	const unknown, healthy, low, full = peerhealth.DiskUnknown, peerhealth.DiskHealthy, peerhealth.DiskLow, peerhealth.DiskUnusable
	for _, test := range []struct {
		leaderDisk, preferredDisk peerhealth.DiskState
		slowness                  peerhealth.Slowness
		expected                  bool
	}{
		{healthy, healthy, peerhealth.NotSlow, true},
		{healthy, unknown, peerhealth.NotSlow, true},
		{low, low, peerhealth.NotSlow, true},
		{healthy, low, peerhealth.NotSlow, false},
		{healthy, full, peerhealth.NotSlow, false},
		{full, healthy, peerhealth.NotSlow, false},
		{healthy, healthy, peerhealth.SlowSyncs, false},
		{healthy, healthy, peerhealth.UnreachableFromGateway, false},
	} {
		report, own := peerhealth.Report{Disk: test.preferredDisk, Slowness: test.slowness}, peerhealth.Report{Disk: test.leaderDisk}
		if actual := isFitToLead(report, own); actual != test.expected {
			t.Errorf("%+v: isFitToLead = %t", test, actual)
		}
	}
}

func TestPreferredLeaderReturnsOnlyIfItIsCaughtUp(t *testing.T) {
	var voters []wire.ReplicaID
	for node := range wire.NodeID(4) {
		voters = append(voters, wire.NewReplicaID(node+1, 0))
	}
	status := multiraft.Status{Replica: voters[0], Membership: raftlog.NewMembership(voters, nil), Lagging: voters[2:3]}
	// Node 3 lags in this group, node 4 in another, and node 5 is no voter.
	for node, expected := range map[wire.NodeID]bool{2: true, 3: false, 4: false, 5: false} {
		if actual := isCaughtUp(node, status, []wire.NodeID{4}); actual != expected {
			t.Errorf("node %d: isCaughtUp = %t, expected %t", node, actual, expected)
		}
	}
}
