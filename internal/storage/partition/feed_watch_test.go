package partition

import (
	"context"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestWatchEndsWithItsLastWaiter(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, Config{}), newUser(1)
		c.commit(newPut(user, newKey(1), []byte("value")))
		leader, _ := c.findLeader()
		endpoint := c.network.AddEndpoint("watching-gateway", wire.RoleGateway)
		endpoint.RaiseClusterVersion(wire.MaxClusterVersion)
		c.client = c.newClient(endpoint)
		since := testutil.RequireValue(c.client.ScanChanges(t.Context(), storageapi.ChangeScan{User: user}, nil)).Position
		expectWatchCount := func(event string, expected int32) {
			time.Sleep(time.Second)
			if actual := leader.getReplica().watches.count.Load(); actual != expected {
				t.Errorf("watch count after %s = %d, expected %d", event, actual, expected)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = c.client.WatchUser(ctx, user, since)
		expectWatchCount("a timeout", 0)

		var cancels [2]context.CancelFunc
		for index := range cancels {
			waitContext, cancel := context.WithCancel(t.Context())
			cancels[index] = cancel
			go func() { _ = c.client.WatchUser(waitContext, user, since) }()
		}
		expectWatchCount("two waits", 1)
		cancels[0]()
		expectWatchCount("the end of one wait", 1)
		cancels[1]()
		expectWatchCount("the end of both", 0)
	})
}
