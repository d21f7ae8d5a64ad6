package keyservice

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *testCluster) confirmNode(node *testNode) {
	c.t.Helper()
	testutil.RequireNoError(c.t, c.client.ConfirmNode(c.ctx, keyapi.ConfirmRequest{Name: node.name}))
}

// confirmAfterSealFault confirms node if fault, a key of nodeFaults, cost it a seal key.
func (c *testCluster) confirmAfterSealFault(fault string, node *testNode) {
	c.t.Helper()
	if strings.HasSuffix(fault, "seal store") || strings.HasSuffix(fault, "seal key") {
		c.confirmNode(node)
	}
}

func (c *testCluster) waitForWaitingNode(expectedReason string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, "a node waits because it "+expectedReason, func() bool {
		waiting := c.getStatus().WaitingNodes
		return len(waiting) == 1 && strings.Contains(waiting[0].Reason, expectedReason)
	})
}

func TestNodeWithoutItsSealKeyDestroysNothingUnconfirmed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.waitUntilHealthy(c.nodes...)
		node := c.nodes[0]
		c.stopNodes(node)
		outdated := node.device.Clone()
		c.startNodes(node)
		c.eraseUser("halina")
		c.waitUntilHealthy(c.nodes...)
		testutil.WaitUntil(t, testTimeout, "the node has rotated its key", func() bool { return c.readRecord(node).CheckpointSize > 0 })
		c.eraseUser("marek")
		c.stopNodes(node)
		current := node.device
		node.device = outdated
		c.startNodes(node)
		c.waitForWaitingNode("has its data directory")
		c.stopNodes(node)
		if len(c.openStore(node).ListKeys()) == 0 {
			t.Fatal("the outdated seal store was reset")
		}
		node.device = current
		c.startNodes(node)
		c.waitUntilHealthy(c.nodes...)
		if status := c.getStatus(); len(status.WaitingNodes)+len(status.AbandonedStores) > 0 {
			t.Fatalf("status = %+v, expected no waiting node and no abandoned store", status)
		}
	})
}

func TestAbandonedStoreIsReportedUntilItIsDestroyed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.waitUntilHealthy(c.nodes...)
		node := c.nodes[0]
		requireErrorClass(t, c.client.ConfirmNode(c.ctx, keyapi.ConfirmRequest{Name: "key-9"}), wire.ErrNotFound)
		original := node.device
		for _, device := range []*sealtest.Device{{}, original} {
			c.stopNodes(node)
			node.device = device
			c.startNodes(node)
			c.confirmNode(node)
			c.waitUntilHealthy(c.nodes...)
			// The original store is reset when it returns, and then the second one is abandoned.
			if abandoned := c.getStatus().AbandonedStores; len(abandoned) != 1 || abandoned[0].Name != node.name {
				t.Fatalf("abandoned stores = %+v, expected one of %s", abandoned, node.name)
			}
		}
		destroyed := keyapi.ConfirmRequest{Name: node.name, IsDestroyed: true}
		testutil.RequireNoError(t, c.client.ConfirmNode(c.ctx, destroyed))
		requireErrorClass(t, c.client.ConfirmNode(c.ctx, destroyed), wire.ErrNotFound)
	})
}

func TestKeyArchivePreventsASecondCreation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		for _, node := range c.nodes {
			nodeFaults["empty data directory and seal store"](c, node)
		}
		c.startNodes(c.nodes...)
		c.waitForRefusal("holds a key archive of this cluster")
	})
}
