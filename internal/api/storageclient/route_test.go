package storageclient

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestHealthyReplicaIsAskedBeforeASlowLeader(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const slowLeader, failedFollower, healthyFollower = wire.NodeID(1), wire.NodeID(2), wire.NodeID(3)
		gateway := transporttest.NewNetwork(t).AddEndpoint("gateway", wire.RoleGateway)
		assignment := placement.Assignment{Target: []wire.ReplicaID{wire.NewReplicaID(slowLeader, 1), wire.NewReplicaID(failedFollower, 1), wire.NewReplicaID(healthyFollower, 1)}}
		r := newRoute(New(gateway, placement.NewStaticWatcher(1, assignment)), 0)
		requireNode := func(expected wire.NodeID) {
			t.Helper()
			if actual := r.selectNode(); actual != expected {
				t.Fatalf("selected node %d, expected %d", actual, expected)
			}
		}
		requireNode(slowLeader)
		gateway.GetHealth(slowLeader).RecordReport(peerhealth.Report{Slowness: peerhealth.SlowForClients}, time.Now())
		gateway.GetHealth(failedFollower).RecordFailure(time.Now())
		requireNode(healthyFollower)
		// A slow node that still leads gets the calls until the next check.
		r.recordFailure(healthyFollower, &wire.NotLeaderError{Leader: slowLeader})
		requireNode(slowLeader)
		time.Sleep(slowLeaderCheckInterval)
		requireNode(healthyFollower)
	})
}
