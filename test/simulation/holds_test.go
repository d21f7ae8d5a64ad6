package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSecondHoldOutlastsTheReleaseOfTheFirstAndAPowerLoss(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, userIDs := c.t.Context(), []string{"halina"}
		testutil.RequireValue(c.admin.CreateUsers(ctx, userIDs...))
		for _, reference := range []string{"case-A", "case-B"} {
			testutil.RequireValue(c.admin.SetHolds(ctx, client.HoldsRequest{Users: userIDs, Reference: reference}))
		}
		testutil.RequireValue(c.admin.RequestErasures(ctx, userIDs...))
		released := make(chan struct{})
		go func() {
			defer close(released)
			_, _ = c.admin.ReleaseHolds(ctx, client.HoldsRequest{Users: userIDs, Reference: "case-A"}) // It is repeated below.
		}()
		c.sleepUpTo(20 * time.Millisecond)
		for _, keyNode := range c.listMachines(wire.RoleKey) {
			keyNode.losePower()
		}
		for _, keyNode := range c.listMachines(wire.RoleKey) {
			keyNode.start()
		}
		<-released
		releaseHold := func(reference string) (schedules []client.Schedule) {
			c.waitUntil("the release is acknowledged", func() (err error) {
				schedules, err = c.admin.ReleaseHolds(ctx, client.HoldsRequest{Users: userIDs, Reference: reference})
				return err
			})
			return schedules
		}
		if schedule := releaseHold("case-A")[0]; schedule.State != client.ErasureHeld || len(schedule.ListOpenHolds()) != 1 {
			c.t.Fatalf("schedule = %+v, expected the hold of case-B", schedule)
		}
		releaseHold("case-B")
		c.waitUntil("the erasure is complete", func() error {
			if status, err := c.admin.GetErasure(ctx, userIDs[0], time.Second); status.State != client.ErasureComplete {
				return fmt.Errorf("status = %+v, error = %v", status, err) //nolint:errorlint // It may be nil.
			}
			return nil
		})
	})
}
