package keyservice

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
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

func TestDeposedLeaderReturnsOnlyIssuedReceipts(t *testing.T) {
	t.Parallel()
	for name, getErasures := range map[string]func(*keyclient.Client, context.Context, []string, time.Duration) ([]keyapi.Erasure, error){
		"receipts": (*keyclient.Client).GetErasures, "states": (*keyclient.Client).GetErasureStates,
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startCluster(t, 3)
				c.createUser("live")
				c.createUser("erased")
				c.eraseUser("erased")
				isolated := c.isolateLeaderWithLease("live")
				ctx, cancel := context.WithTimeout(c.ctx, leases.LeaderLeaseDuration)
				defer cancel()
				if erasures, err := getErasures(isolated, ctx, []string{"erased"}, 0); err != nil || erasures[0].State != keyapi.ErasureComplete {
					t.Fatalf("read under the lease = %v, %v, expected a complete erasure", erasures, err)
				}
				if erasures, err := getErasures(isolated, ctx, []string{"erased", "live"}, 0); !errors.Is(err, wire.ErrUnavailable) {
					t.Fatalf("read of a live user without a majority = %v, %v, expected %v", erasures, err, wire.ErrUnavailable)
				}
			})
		})
	}
}

func TestConcurrentErasureReadsWaitForNoTimer(t *testing.T) {
	const connectionCount, readCount, minReadsPerSecond = 64, 20, 14_000
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("erased")
		c.eraseUser("erased")
		for userID, expected := range map[string]keyapi.ErasureState{"erased": keyapi.ErasureComplete, "live": keyapi.ErasureNotRequested} {
			var readers sync.WaitGroup
			startedAt := time.Now()
			for range connectionCount {
				readers.Go(func() {
					for range readCount {
						if erasures, err := c.client.GetErasures(c.ctx, []string{userID}, 0); err != nil || erasures[0].State != expected {
							t.Errorf("erasure of %q = %v, %v, expected %v", userID, erasures, err, expected)
							return
						}
					}
				})
			}
			readers.Wait()
			if elapsed, limit := time.Since(startedAt), connectionCount*readCount*time.Second/minReadsPerSecond; elapsed > limit {
				t.Errorf("the reads of %q took %v of virtual time, expected at most %v", userID, elapsed, limit)
			}
		}
	})
}
