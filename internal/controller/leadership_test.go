package controller

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

func TestLeadershipLeavesSlowNodeAndReturns(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const slowName = "storage-1"
		c := startTestCluster(t)
		var writer sync.WaitGroup
		t.Cleanup(writer.Wait)
		writer.Go(func() {
			user, key := getTestRecord(0)
			for wait.Sleep(c.ctx, 100*time.Millisecond) == nil {
				// The writes only keep the nodes probing, so their results do not matter.
				_, _ = c.storage.Commit(c.ctx, &storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: key, Value: key}}})
			}
		})
		waitUntilLeading := func(expected bool) {
			isExpected := func(node adminapi.NodeStatus) bool {
				return node.Name == slowName && (node.LeaderCount > 0) == expected
			}
			for !slices.ContainsFunc(c.waitForPartitions(0).Nodes, isExpected) {
				time.Sleep(100 * time.Millisecond)
			}
		}
		waitUntilLeading(true)
		c.network.SetDelay(wire.NewNodeID(slowName), 100*time.Millisecond)
		waitUntilLeading(false)
		c.network.SetDelay(wire.NewNodeID(slowName), 0)
		waitUntilLeading(true)
		c.checkRecords()
	})
}
