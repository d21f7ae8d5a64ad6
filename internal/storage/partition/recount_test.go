package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDamagedCountFollowsTheReplacementOfRecords(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, value := newTestCluster(t, 1, Config{SegmentBytes: 1 << 20, ReclaimInterval: time.Hour}), newValue(1, 100)
		c.commit(newPut(lowerUser, newKey(1), value))
		c.commit(newPut(upperUser, newKey(1), value))
		time.Sleep(5 * time.Second) // Every node applies both writes.
		for _, node := range c.nodes {
			c.damageLoggedValue(node, value)
		}
		waitForCount := func(expected int) {
			testutil.WaitUntil(t, time.Minute, "every node has counted the damaged records", func() bool {
				return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.server.CountDamagedRecords() != expected })
			})
		}
		for _, node := range c.nodes {
			node.server.RequestScrub()
		}
		waitForCount(2)
		c.commit(newPut(lowerUser, newKey(1), newValue(3, 100)))
		waitForCount(1)
		c.commit(newPut(upperUser, newKey(1), newValue(3, 100)))
		waitForCount(0)
	})
}
