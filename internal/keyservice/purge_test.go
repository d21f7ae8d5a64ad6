package keyservice

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// startPurge requests all batches of userIDs at once, and repeats those that are refused.
func (c *testCluster) startPurge(userIDs []string) (waitUntilAccepted func()) {
	var callers sync.WaitGroup
	for batch := range slices.Chunk(userIDs, keyapi.MaxBatchUserCount) {
		callers.Go(func() {
			err := wire.ErrOverloaded
			for errors.Is(err, wire.ErrOverloaded) {
				_, err = c.client.SubmitErasures(c.ctx, newSubmission(c.accessKey.ID, batch))
			}
			if err != nil {
				c.t.Error(err)
			}
		})
	}
	c.t.Cleanup(callers.Wait)
	return callers.Wait
}

func (c *testCluster) requireCreationsRefused(userIDs []string) {
	c.t.Helper()
	for batch := range slices.Chunk(userIDs, keyapi.MaxBatchUserCount) {
		for index, userState := range testutil.RequireValue(c.client.CreateUsers(c.ctx, batch)) {
			if userState != keyapi.UserErased {
				c.t.Fatalf("state of %s = %v, expected %v", batch[index], userState, keyapi.UserErased)
			}
		}
	}
}

func TestPurgeBeyondTheBacklogLimitSurvivesASnapshotOnEveryNode(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, purgedIDs := startCluster(t, 3), generateUserIDs(0, pacing.MaxUnremovedCount+keyapi.MaxBatchUserCount)
		testutil.RequireValue(c.client.CreateUsers(c.ctx, purgedIDs[:keyapi.MaxBatchUserCount]))
		liveStorageID := c.createUser("live")
		waitUntilAccepted := c.startPurge(purgedIDs)
		for _, userID := range generateUserIDs(len(purgedIDs), 3) {
			c.createUser(userID)
			c.eraseUser(userID)
			c.requireLive("live", liveStorageID)
		}
		waitUntilAccepted()
		for _, node := range c.nodes {
			c.stopNodes(node)
			testutil.RequireNoError(t, os.RemoveAll(node.dataDirectory))
			c.startNodes(node)
			c.waitUntilHealthy(c.nodes...)
		}
		c.requireCreationsRefused(purgedIDs)
		for batch := range slices.Chunk(purgedIDs, keyapi.MaxBatchUserCount) {
			c.waitForReceipt(batch[len(batch)-1])
		}
		c.requireLive("live", liveStorageID)
	})
}
