package simulation

import (
	"fmt"
	"strings"
	"sync"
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

func TestNewKeyLeaderReportsAnOpenRootAndARecoverableArchive(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StopLoad()
		c.degradeLinks(c.listMachines(wire.RoleKey), c.listMachines(wire.RoleKey), newDelayedLink(20*time.Millisecond))
		for range 5 {
			c.waitForRepair()
			time.Sleep(10 * time.Second)
			leader := c.findKeyLeader()
			var restart sync.WaitGroup
			restart.Go(leader.stop)
			for range 100 {
				status, err := c.admin.GetStatus(c.t.Context())
				if problems := fmt.Sprint(status.Problems); err == nil && (strings.Contains(problems, "holds the root") || strings.Contains(problems, "not recoverable")) {
					c.t.Errorf("problems = %s after a clean stop of the key leader", problems)
					break
				}
				time.Sleep(10 * time.Millisecond)
			}
			restart.Wait()
			leader.start()
		}
	})
}
