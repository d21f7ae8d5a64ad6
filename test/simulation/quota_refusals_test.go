package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestQuotaRefusesNoWriteThatFits(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, startDelay: 24*time.Hour - time.Minute}, func(c *cluster) {
		ctx, sizesByUser := c.t.Context(), map[string]int{"due-note": 800, "due-photo": 80_000, "racing": 80_000}
		for userID, sizeBytes := range sizesByUser {
			testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
			testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, userID, client.Quota{Bytes: new(int64(sizeBytes * 5 / 4))}))
			c.expectPut(userID, "old", sizeBytes, "")
		}
		var writers sync.WaitGroup
		for _, sizeBytes := range []int{5, sizesByUser["racing"]} {
			writers.Go(func() {
				for range 100 {
					c.expectPut("racing", "old", sizeBytes, "")
				}
			})
		}
		writers.Wait()
		delete(sizesByUser, "racing")
		for userID := range sizesByUser {
			c.setExpirationDate(userID, firstMidnight)
		}
		time.Sleep(time.Until(firstMidnight.Add(3 * time.Second))) // The leader commits an expiry later.
		for userID, sizeBytes := range sizesByUser {
			c.expectPut(userID, "new", sizeBytes, "")
		}
	})
}
