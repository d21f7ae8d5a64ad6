package keyservice

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestBacklogOfEpochsSurvivesCreationsAndAFailover(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const erasureCount = 5000
		c, userIDs := startCluster(t, 3), generateUserIDs(0, erasureCount+100)
		testutil.RequireValue(c.client.CreateUsers(c.ctx, userIDs))
		live := map[string]wire.StorageID{}
		for _, userID := range userIDs[erasureCount:] {
			live[userID] = testutil.RequireValue(c.lookupStorageID(userID))
		}
		leader := c.findLeader()
		c.requestErasures(userIDs[:erasureCount]...)
		for index, userID := range generateUserIDs(len(userIDs), 10) {
			if live[userID] = c.createUser(userID); index == 0 {
				c.stopNodes(leader)
			}
		}
		for index := 0; index < erasureCount; index += 97 {
			c.waitForReceipt(userIDs[index])
			c.requireErased(userIDs[index])
		}
		for userID, expected := range live {
			c.requireLive(userID, expected)
		}
	})
}
