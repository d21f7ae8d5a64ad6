package keyservice

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRollingRestartAddsOrMovesTheArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, func(c *testCluster) { c.settings.BackupRepository = "" })
		storageID := c.createUser("marek")
		for _, userID := range []string{"halina", "zofia"} {
			c.settings.KeyArchive = t.TempDir()
			// The followers first report to a leader that has the old setting.
			leader := c.findLeader()
			for _, node := range append(slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader }), leader) {
				c.stopNodes(node)
				c.startNodes(node)
				c.waitUntilHealthy(c.nodes...)
			}
			testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
			leader = c.findLeader()
			c.stopNodes(leader)
			c.eraseUser(userID)
			c.startNodes(leader)
		}
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		for _, node := range c.nodes {
			testutil.RequireNoError(t, c.recoverNode(node))
		}
		c.startNodes(c.nodes...)
		c.requireLive("marek", storageID)
		c.requireErased("zofia")
	})
}

func TestLeaderWithoutTheArchiveLocationDestroysNoSealKey(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, func(c *testCluster) { c.settings.BackupRepository, c.settings.KeyArchive = "", t.TempDir() })
		c.createUser("marek")
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.settings.KeyArchive = ""
		for _, node := range c.nodes {
			c.waitUntilHealthy(c.nodes...)
			c.stopNodes(node)
			c.startNodes(node)
		}
		c.requestUnarchivedErasure("marek")
		c.waitForBlocker("the key archive")
	})
}
