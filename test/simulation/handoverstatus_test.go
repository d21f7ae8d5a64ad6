package simulation

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The blob reports reach a new controller leader later than the nodes' heartbeats.
func TestNewControllerLeaderReportsNoUnavailableVolume(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StopLoad()
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "photographer"))
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), "photographer", "photo", make([]byte, 200<<10)))
		c.degradeLinks(c.listMachines(wire.RoleStorage), c.listMachines(wire.RoleKey), newDelayedLink(100*time.Millisecond))
		for range 20 {
			c.waitForRepair()
			c.sleepUpTo(time.Second)
			leader := c.findControllerLeader()
			leader.stop()
			leader.start()
			for range 100 {
				status, err := c.admin.GetStatus(c.t.Context())
				if err == nil && status.Volumes.Unavailable > 0 {
					c.t.Fatalf("status reports %d unavailable volumes, although every storage node runs", status.Volumes.Unavailable)
				}
				time.Sleep(20 * time.Millisecond)
			}
		}
	})
}
