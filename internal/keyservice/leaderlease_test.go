package keyservice

import (
	"context"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// isolateLeaderWithLease returns a client that reaches only the leader, which has
// just renewed its lease and reaches no other node.
func (c *testCluster) isolateLeaderWithLease(liveUserID string) *keyclient.Client {
	c.waitUntilHealthy(c.nodes...)
	endpoint := c.network.AddEndpoint("gateway-2", wire.RoleGateway)
	isolated, leader := keyclient.New(endpoint), wire.NewNodeID(c.findLeader().name)
	for range 20 {
		info, err := isolated.LookupKey(c.ctx, liveUserID)
		testutil.RequireNoError(c.t, err)
		info.Key.Destroy()
	}
	c.network.Cut(leader, wire.NewNodeID("gateway-1"))
	for _, node := range c.nodes {
		if follower := wire.NewNodeID(node.name); follower != leader {
			c.network.Cut(follower, leader)
			c.network.Cut(follower, endpoint.ID())
		}
	}
	return isolated
}

func TestDeposedLeaderContradictsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	for userID, changeUser := range map[string]func(*testCluster){
		"erased":  func(c *testCluster) { c.requestErasures("erased") },
		"created": func(c *testCluster) { c.createUser("created") },
	} {
		t.Run(userID, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startCluster(t, 3)
				c.createUser("erased")
				isolated := c.isolateLeaderWithLease("erased")
				changeUser(c)
				ctx, cancel := context.WithTimeout(c.ctx, leases.LeaderLeaseDuration)
				defer cancel()
				if _, err := isolated.LookupKey(ctx, userID); !errors.Is(err, wire.ErrUnavailable) {
					t.Fatalf("lookup on the deposed leader has error %v, expected %v", err, wire.ErrUnavailable)
				}
			})
		})
	}
}
