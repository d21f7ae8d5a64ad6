package storageclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRoundTripTimeIsTheLowestOfTheRecentPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fast, slow = 10 * time.Millisecond, 700 * time.Millisecond
		var meter roundTripMeter
		// Each step reads the result of the earlier pings, and starts one more.
		for index, step := range []struct {
			expected, duration time.Duration
			err                error
		}{
			{0, 3 * slow, nil}, {0, slow, nil}, {0, slow, nil},
			{slow, fast, wire.ErrUnavailable}, {slow, fast, nil},
			{fast, roundTripLifetime, wire.ErrUnavailable}, {0, fast, nil},
		} {
			actual := meter.getRoundTripTime(func() error { time.Sleep(step.duration); return step.err })
			if actual != step.expected {
				t.Errorf("step %d: round-trip time = %s, expected %s", index, actual, step.expected)
			}
			meter.getRoundTripTime(func() error { t.Errorf("step %d: a second ping started", index); return nil })
			time.Sleep(step.duration + minPingInterval)
		}
	})
}

func TestGatewayMeasuresTheRoundTripTimeToTheLeader(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const delay = 20 * time.Millisecond
		network := transporttest.NewNetwork(t)
		leader := network.AddEndpoint("storage", wire.RoleStorage)
		leader.HandleInline(storageapi.MethodPing, wire.RoleGateway, func(request transport.Request) { request.Reply(nil, nil) })
		network.SetDelay(leader.ID(), delay)
		r := newRoute(New(network.AddEndpoint("gateway", wire.RoleGateway), placement.NewStaticWatcher(1, placement.Assignment{})), 0)
		r.leader = leader.ID()
		testutil.WaitUntil(t, time.Minute, "the round-trip time includes the delay", func() bool { return r.getRoundTripTime() >= delay })
	})
}
