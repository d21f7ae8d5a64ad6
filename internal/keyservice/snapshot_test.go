package keyservice

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// restoreCounter counts the log records that start a restore.
type restoreCounter struct{ atomic.Int32 }

func (c *restoreCounter) Write(record []byte) (int, error) {
	c.Add(int32(bytes.Count(record, []byte("restoring a key service snapshot"))))
	return len(record), nil
}

func TestSnapshotTransferIsRepeatedAfterAFailover(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, userIDs := startCluster(t, 5, enableControllers), generateUserIDs(0, keyapi.MaxBatchUserCount)
		testutil.RequireValue(c.client.CreateUsers(c.ctx, userIDs))
		c.eraseUser(userIDs[0])
		liveStorageID, leader := c.createUser("live"), c.findLeader()
		stale := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node != leader })]
		c.stopNodes(stale)
		testutil.RequireNoError(t, os.RemoveAll(stale.dataDirectory))
		var restores restoreCounter
		c.instrumentNode = func(n *node) { n.Logger = slog.New(slog.NewTextHandler(&restores, nil)) }
		c.network.SetDelay(wire.NewNodeID(stale.name), 50*time.Millisecond)
		c.startNodes(stale)
		testutil.WaitUntil(t, testTimeout, "the restore starts", func() bool { return restores.Load() > 0 })
		c.stopNodes(leader)
		testutil.WaitUntil(t, testTimeout, "the restore starts again", func() bool { return restores.Load() > 1 })
		c.network.SetDelay(wire.NewNodeID(stale.name), 0)
		c.startNodes(leader)
		c.waitUntilHealthy(c.nodes...)
		c.transferLeadership(wire.KeyServiceGroup, stale)
		c.requireLive("live", liveStorageID)
		c.requireErased(userIDs[0])
	})
}
