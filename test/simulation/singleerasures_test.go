package simulation

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Concurrent single erasures of one access key share commands (state.MergedErasures). The leader fails while
// some are in flight, and a later command crosses the quota, so each of its requests needs its own outcome.
func TestConcurrentSingleErasuresUseExactlyTheQuotaAcrossAFailover(t *testing.T) {
	const workerCount, userCount, quota = 16, 160, 101
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx := c.t.Context()
		key := testutil.RequireValue(c.admin.CreateAccessKey(ctx, client.CreateAccessKeyRequest{
			Permissions: []string{"erase"}, DailyErasureQuota: new(uint64(quota)),
		}))
		config := client.Config{HTTPClient: c.newHTTPClient(), AccessKeyID: key.ID, SecretAccessKey: key.Secret}
		for _, gateway := range c.target.Gateways {
			config.Endpoints = append(config.Endpoints, gateway.URL)
		}
		eraser, userIDs := testutil.RequireValue(client.New(config)), make([]string, userCount)
		for index := range userIDs {
			userIDs[index] = fmt.Sprint("single-erasure-", index)
		}
		testutil.RequireValue(c.admin.CreateUsers(ctx, userIDs...))

		leader, _ := c.findLeaders()
		failoverIndex, results := int64(workerCount+c.random.IntN(quota/2)), make([]error, userCount)
		var startedCount atomic.Int64
		var workers sync.WaitGroup
		isFailoverDue := make(chan struct{})
		for range workerCount {
			workers.Go(func() {
				for index := startedCount.Add(1) - 1; index < userCount; index = startedCount.Add(1) - 1 {
					if index == failoverIndex {
						close(isFailoverDue)
					}
					_, results[index] = eraser.RequestErasures(ctx, userIDs[index])
				}
			})
		}
		c.waitForSignal("the erasures are in flight", isFailoverDue)
		c.logEvent("%s loses power at erasure %d", leader, failoverIndex)
		leader.losePower()
		workers.Wait()
		c.waitForRepair()

		acceptedCount := 0
		for index, user := range testutil.RequireValue(c.admin.GetUserStates(ctx, userIDs...)) {
			isAccepted := results[index] == nil
			if (!isAccepted && !errors.Is(results[index], client.ErrQuota)) || isAccepted == (user.State == client.UserExists) {
				c.t.Fatalf("erasure of %s returned %v, and the user's state is %s", user.User, results[index], user.State)
			}
			if isAccepted {
				acceptedCount++
				testutil.RequireNoError(c.t, c.verifyReceipt(user.User, testutil.RequireValue(c.admin.WaitForReceipt(ctx, user.User))))
			}
		}
		if acceptedCount != quota {
			c.t.Errorf("accepted erasure count = %d, expected the quota of %d", acceptedCount, quota)
		}
	})
}
