package keyservice

import (
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestLargeClusterBuildsItsUserIndexUnasked(t *testing.T) {
	t.Parallel()
	started := make(chan *node, 1)
	var version atomic.Uint32
	version.Store(uint32(wire.ClusterVersion5))
	c := startCluster(t, 1, func(c *testCluster) {
		c.settings.InitialVersion = wire.ClusterVersion5
		c.instrumentNode = func(n *node) {
			n.minIndexedUserCount = 1
			n.GetClusterVersion = func() wire.ClusterVersion { return wire.ClusterVersion(version.Load()) }
			started <- n
		}
	})
	storageID, leader := c.createUser("halina"), getLeaderTerm(c, <-started)
	if _, isIndexed, err := leader.state.FindListingPosition(storageID); isIndexed || err != nil {
		t.Fatalf("before the upgrade: isIndexed = %v, error = %v, expected false and nil", isIndexed, err)
	}
	version.Store(uint32(wire.ClusterVersion6))
	testutil.WaitUntil(t, testTimeout, "the index has the user", func() bool {
		_, isIndexed, err := leader.state.FindListingPosition(storageID)
		return err == nil && isIndexed
	})
}
