package multiraft

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
)

func TestSlowLeaderSelectsOnlyBetterSuccessors(t *testing.T) {
	host := &Host{config: Config{Endpoint: transporttest.NewNetwork(t).AddEndpoint("leader", wire.RoleStorage)}}
	voters := []wire.ReplicaID{wire.NewReplicaID(1, 0), wire.NewReplicaID(2, 0), wire.NewReplicaID(3, 0)}
	own := peerhealth.Report{Disk: peerhealth.DiskHealthy, Slowness: peerhealth.SlowForClients}
	healthy := peerhealth.Report{Disk: peerhealth.DiskHealthy}
	// Node 1 leads. expected holds every order in which the successors must occur.
	for name, test := range map[string]struct {
		second, third peerhealth.Report
		lagging       []wire.ReplicaID
		expected      [][2]wire.NodeID
	}{
		"equal voters share the load":       {healthy, healthy, nil, [][2]wire.NodeID{{2, 3}, {3, 2}}},
		"the least slow voter is first":     {peerhealth.Report{Slowness: peerhealth.SlowSyncs}, healthy, nil, [][2]wire.NodeID{{3, 2}}},
		"a lagging voter is not selected":   {healthy, healthy, voters[1:2], [][2]wire.NodeID{{3}}},
		"a worse disk is not selected":      {healthy, peerhealth.Report{Disk: peerhealth.DiskLow}, nil, [][2]wire.NodeID{{2}}},
		"equally slow voters move no group": {own, own, nil, [][2]wire.NodeID{{}}},
	} {
		host.config.Endpoint.GetHealth(2).RecordReport(test.second, time.Now())
		host.config.Endpoint.GetHealth(3).RecordReport(test.third, time.Now())
		status := Status{Replica: voters[0], Membership: raftlog.NewMembership(voters, nil), Lagging: test.lagging}
		orders := map[[2]wire.NodeID]bool{}
		for range 64 {
			var order [2]wire.NodeID
			copy(order[:], host.listBetterSuccessors(status, own))
			orders[order] = true
		}
		actual := slices.SortedFunc(maps.Keys(orders), func(a, b [2]wire.NodeID) int { return slices.Compare(a[:], b[:]) })
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: successors = %v, expected %v", name, actual, test.expected)
		}
	}
}
