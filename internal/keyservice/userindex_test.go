package keyservice

import (
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestLargeClusterBuildsItsUserIndexUnasked(t *testing.T) {
	t.Parallel()
	started := make(chan *node, 1)
	c := startCluster(t, 1, func(c *testCluster) {
		c.instrumentNode = func(n *node) {
			n.minIndexedUserCount = 1
			started <- n
		}
	})
	storageID, leader := c.createUser("halina"), getLeaderTerm(c, <-started)
	testutil.WaitUntil(t, testTimeout, "the index has the user", func() bool {
		_, isIndexed, err := leader.state.FindListingPosition(storageID)
		return err == nil && isIndexed
	})
}
