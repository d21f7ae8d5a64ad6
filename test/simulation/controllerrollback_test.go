package simulation

import (
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRolledBackKeyNodeElectsNoControllerWhileItsKeyReplicaWaits(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		setRepairDelay := func(seconds int64) {
			c.waitUntil("the policy is set", func() error {
				_, err := c.admin.UpdatePolicy(c.t.Context(), map[string]int64{"repair_delay_seconds": seconds})
				return err
			})
		}
		_, holder := c.findLeaders()
		others := c.listOthers(wire.RoleKey, holder)
		rolledBack, lagging := others[0], others[1]
		c.isolate(lagging)
		time.Sleep(5 * time.Second)
		setRepairDelay(1000)
		snapshot := rolledBack.copyDataDirectory()
		setRepairDelay(2000)
		holder.kill()
		rolledBack.wipeDataDirectory()
		testutil.RequireNoError(c.t, os.Rename(snapshot, rolledBack.config.DataDirectory))
		time.Sleep(10 * time.Second) // The connections to the lagging node fail.
		c.endFaults()
		rolledBack.start()
		time.Sleep(15 * time.Second)
		holder.start()
		time.Sleep(time.Minute)
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "later"))
		if seconds := testutil.RequireValue(c.admin.UpdatePolicy(c.t.Context(), nil)).RepairDelaySeconds; seconds != 2000 {
			c.t.Fatalf("the repair delay is %d s, expected 2000", seconds)
		}
	})
}
