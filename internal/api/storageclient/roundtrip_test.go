package storageclient

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestGatewayMeasuresTheRoundTripTimeToTheLeader(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const delay = 20 * time.Millisecond
		network := transporttest.NewNetwork(t)
		leader, gateway := network.AddEndpoint("storage", wire.RoleStorage), network.AddEndpoint("gateway", wire.RoleGateway)
		network.SetDelay(leader.ID(), delay)
		gateway.GetMonitor().Watch(wire.RoleStorage, func() []wire.NodeID { return []wire.NodeID{leader.ID()} })
		r := newRoute(New(gateway, placement.NewStaticWatcher(1, placement.Assignment{})), 0)
		r.leader = leader.ID()
		testutil.WaitUntil(t, time.Minute, "the round-trip time includes the delay", func() bool { return r.getRoundTripTime() >= delay })
	})
}
